//! Keys as cluster state, the cache scope, and the cluster's request list.

use super::*;
use http_body_util::BodyExt;
use layerpool_testbed::load::{Outcome, create_chat_request, create_message};
use serde_json::json;

async fn count_cached_tokens(endpoint: &Endpoint, salary: &str, fields: Value) -> Result<u64> {
    let text = format!("Write an offer letter for our new designer. The salary is {salary} euros.");
    let mut request = create_chat_request(&[create_message("user", &text)], 2, 1);
    request.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
    let record = ChatClient::new(endpoint, TIMEOUT).complete_request(request).await?;
    Ok(record.usage.context("the stream has no usage")?.cached_tokens)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cached_tokens_reveal_a_prompt_only_to_its_sender_on_any_node() -> Result<()> {
    let cluster = start_loopback_cluster(2).await?;
    let [first, second] = [0, 1].map(|index| &cluster.nodes[index].endpoint);
    let link = share_on_loopback(&cluster.nodes[0])?;
    let (ana_key, ben_key) = (create_key(&cluster.nodes[0], "Ana")?, create_key(&cluster.nodes[1], "Ben")?);
    let remote_link = Endpoint { api_key: link.api_key.clone(), ..second.clone() };
    let people = [
        (attach_key(first, &ana_key), attach_key(second, &ana_key), json!({})),
        (attach_key(second, &ben_key), attach_key(first, &ben_key), json!({})),
        (link.clone(), remote_link.clone(), json!({"user": "x", "cache_salt": "x"})),
        (link, remote_link, json!({"cache_salt": "x"})),
        (first.clone(), first.clone(), json!({})),
        (second.clone(), second.clone(), json!({})),
    ];
    for (index, (endpoint, later_endpoint, fields)) in people.into_iter().enumerate() {
        // Each person after the first guesses the previous one's whole prompt.
        assert_eq!(count_cached_tokens(&endpoint, "73412", fields.clone()).await?, 0, "person {index}");
        let wrong_count = count_cached_tokens(&later_endpoint, "10000", fields.clone()).await?;
        assert!(wrong_count > 50, "person {index}");
        assert!(count_cached_tokens(&later_endpoint, "73412", fields).await? > wrong_count, "person {index}");
    }
    let exit_status = wait_until("no file is renamed during the search", TIMEOUT, async || {
        let mut search = std::process::Command::new("grep");
        let exit_status = search.args(["-rqF", &ana_key]).arg(cluster.testbed.get_directory()).status()?;
        ensure!(exit_status.code() != Some(2), "grep could not read a file");
        Ok(exit_status)
    })
    .await?;
    assert_eq!(exit_status.code(), Some(1), "a file holds a personal key");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn clients_of_one_link_behind_one_address_cannot_confirm_a_part_of_a_prompt() -> Result<()> {
    let cluster = start_loopback_cluster(2).await?;
    let link = share_on_loopback(&cluster.nodes[0])?;
    let remote_link = Endpoint { api_key: link.api_key.clone(), ..cluster.nodes[1].endpoint.clone() };
    for fields in [json!({}), json!({"user": "x"}), json!({"user": "y", "cache_salt": ""})] {
        // Each scope begins with the previous one's whole prompt.
        for salary in ["73412", "10000", "73000", "73419", "7341"] {
            assert_eq!(count_cached_tokens(&link, salary, fields.clone()).await?, 0, "{salary} with {fields}");
        }
        assert!(count_cached_tokens(&remote_link, "73412", fields).await? > 50);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn follow_up_in_a_shared_scope_is_cached_after_a_restart() -> Result<()> {
    let mut cluster = start_loopback_cluster(1).await?;
    let link = share_on_loopback(&cluster.nodes[0])?;
    let count_tokens = async |messages: &[Value]| {
        let record = ChatClient::new(&link, TIMEOUT).complete_request(create_chat_request(messages, 2, 1)).await?;
        record.usage.context("the stream has no usage")
    };
    let question = create_message("user", &"Is this a long question? ".repeat(10));
    count_tokens(std::slice::from_ref(&question)).await?;
    let expected = count_tokens(&[question.clone(), create_message("assistant", "Yes."), question.clone()]).await?;
    assert!(expected.cached_tokens >= 249, "{expected:?}");
    cluster.nodes[0].terminate_process(TIMEOUT).await?;
    cluster.nodes[0].start_process()?;
    cluster.wait_until_serving(TIMEOUT).await?;
    let usage = count_tokens(&[question.clone(), create_message("assistant", "Yet no."), question]).await?;
    assert_eq!(usage.cached_tokens, expected.cached_tokens);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn cache_clear_deletes_the_items_of_responses() -> Result<()> {
    let cluster = start_loopback_cluster(1).await?;
    let endpoint = &cluster.nodes[0].endpoint;
    let request_response = async |input: Value| {
        let body = json!({"input": input, "max_output_tokens": 16, "seed": 1}).to_string();
        let response =
            endpoint.send_request(endpoint.open_connection().await?, "POST".parse()?, "/v1/responses", body).await?;
        anyhow::Ok(serde_json::from_slice::<Value>(&response.into_body().collect().await?.to_bytes())?)
    };
    let id = request_response("Hello".into()).await?["output"][0]["id"].take();
    let input = json!([{"type": "item_reference", "id": id}, {"role": "user", "content": "Again"}]);
    assert_eq!(request_response(input.clone()).await?["error"], Value::Null);
    cluster.nodes[0].run_cli(&["cache", "clear"])?;
    wait_until("the item is deleted", TIMEOUT, async || {
        let response = request_response(input.clone()).await?;
        ensure!(response["error"]["code"] == "item_not_found", "{response}");
        Ok(())
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn administrator_sees_cancels_and_revokes_from_another_node() -> Result<()> {
    let mut cluster = start_loopback_cluster(3).await?;
    let observer = &cluster.nodes[2];
    let (ana_key, ben_key) = (create_key(&cluster.nodes[0], "Ana")?, create_key(&cluster.nodes[1], "Ben")?);
    assert!(create_key(&cluster.nodes[0], " ana").unwrap_err().to_string().contains("already has a key"));
    let mut ana_requests = start_long_requests(&attach_key(&cluster.nodes[0].endpoint, &ana_key), 1);
    wait_for_requests(&observer.endpoint, |list| list.tokens_per_second > 0.0).await?;
    let mut ben_requests = start_long_requests(&attach_key(&cluster.nodes[1].endpoint, &ben_key), 2);
    for node in &cluster.nodes {
        let is_full = |list: &RequestList| (list.running_count, list.waiting_count) == (1, 2);
        let list = wait_for_requests(&attach_key(&node.endpoint, &ben_key), is_full).await?;
        assert_eq!(list.requests.iter().filter(|request| request.is_own).count(), 2);
        assert!(list.requests.iter().all(|request| request.user.is_none() && request.node.is_none()));
        assert_eq!(list.cache, None);
    }

    wait_for_requests(&observer.endpoint, |list| list.cache.is_some_and(|cache| cache.used_tokens > 0)).await?;
    let status = observer.run_cli(&["status"])?;
    assert!(status.contains("\nCache in use: ") && !status.contains("in use: 0 of"), "{status}");
    let row = status.lines().find(|line| line.contains(" Ana ") && line.contains("node-0")).context(status.clone())?;
    observer.run_cli(&["cancel", &row[..16]])?;
    let outcome = ana_requests.join_next().await.unwrap()?.outcome;
    assert!(matches!(&outcome, Outcome::ErrorEvent(message) if message.contains("cancelled")), "{outcome:?}");

    cluster.nodes[2].run_cli(&["keys", "revoke", "ben"])?;
    while let Some(record) = ben_requests.join_next().await {
        let outcome = record?.outcome;
        assert!(matches!(&outcome, Outcome::ErrorEvent(message) if message.contains("revoked")), "{outcome:?}");
    }
    wait_for_requests(&cluster.nodes[2].endpoint, |list| list.requests.is_empty()).await?;
    wait_for_requests(&cluster.nodes[2].endpoint, |list| list.cache.is_some_and(|cache| cache.used_tokens == 0))
        .await?;
    request_answer(&attach_key(&cluster.nodes[2].endpoint, &ana_key)).await?;

    cluster.nodes.iter_mut().for_each(Node::kill_process);
    cluster.start_remaining_nodes()?;
    for node in &cluster.nodes {
        wait_for_error_code(&attach_key(&node.endpoint, &ben_key), Some("key_revoked")).await?;
        let keys = node.run_cli(&["keys", "list"])?;
        assert!(keys.contains("Ana") && !keys.contains("Ben"), "{keys}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn key_list_sums_the_usage_of_all_machines_and_keeps_it_across_a_restart() -> Result<()> {
    let mut cluster = start_loopback_cluster(3).await?;
    let (ana_key, _) = (create_key(&cluster.nodes[0], "Ana")?, create_key(&cluster.nodes[0], "Ben")?);
    let mut expected = [0; 3];
    for node in &cluster.nodes[..2] {
        let client = ChatClient::new(&attach_key(&node.endpoint, &ana_key), TIMEOUT);
        let record = client.complete_request(create_chat_request(&[create_message("user", &node.name)], 7, 1)).await?;
        let usage = record.usage.context("the stream has no usage")?;
        expected = [expected[0] + 1, expected[1] + usage.prompt_tokens, expected[2] + usage.completion_tokens];
    }
    let read_counts = |cluster: &Cluster, name: &str| -> Result<Vec<u64>> {
        let text = cluster.nodes[2].run_cli(&["keys", "list"])?;
        let row = text.lines().find(|line| line.contains(name)).context(text.clone())?;
        row.split_whitespace().skip(3).map(|cell| Ok(cell.parse()?)).collect()
    };
    let wait_for_counts = async |cluster: &Cluster| {
        wait_until("the list has the counts", TIMEOUT, async || {
            let counts = [read_counts(cluster, "Ana")?, read_counts(cluster, "Ben")?];
            anyhow::ensure!(counts == [expected, [0; 3]], "the counts are {counts:?}, expected {expected:?} and zeros");
            Ok(())
        })
        .await
    };
    wait_for_counts(&cluster).await?;

    let path = cluster.nodes[1].data_directory.join("key-usage");
    wait_until("the counts are stored", TIMEOUT, async || {
        let totals: layerpool_api::UsageByKey = layerpool_transport::read_state_file(&path)?.unwrap_or_default();
        totals.into_values().find(|usage| 2 * usage.output_tokens == expected[2]).context("the file is outdated")
    })
    .await?;
    cluster.nodes[1].kill_process();
    assert_eq!(read_counts(&cluster, "Ana")?[0], 1);
    cluster.start_remaining_nodes()?;
    wait_for_counts(&cluster).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn restarted_node_neither_accepts_a_revoked_key_nor_rejects_a_new_one() -> Result<()> {
    let mut cluster = start_loopback_cluster(2).await?;
    let leader = cluster.nodes[0].endpoint.fetch_status().await?.leader.context("there is no leader")?;
    let leader_index = cluster.find_node(&leader)?;
    let [leader, member] = cluster.nodes.get_disjoint_mut([leader_index, 1 - leader_index])?;
    member.run_cli(&["drain"])?;
    let endpoint = attach_key(&member.endpoint, &create_key(leader, "Ana")?);
    request_answer(&endpoint).await?;
    wait_until("the member lists the key", TIMEOUT, async || {
        member.run_cli(&["keys", "list"])?.find("Ana").context("the key is missing")
    })
    .await?;
    let shared_endpoint = share_on_loopback(member)?;
    member.interrupt_process()?;
    member.wait_for_clean_exit(TIMEOUT).await?;
    leader.run_cli(&["keys", "revoke", "Ana"])?;
    let new_endpoint = attach_key(&shared_endpoint, &create_key(leader, "Ben")?);
    leader.pause_process()?;
    member.start_process()?;
    wait_until("the member answers", TIMEOUT, async || member.endpoint.fetch_status().await).await?;
    check_error_code(&endpoint, Some("not_serving")).await?;
    check_error_code(&new_endpoint, Some("not_serving")).await?;
    leader.resume_process()?;
    wait_for_error_code(&endpoint, Some("key_revoked")).await?;
    for index in 0..10 {
        member.pause_process()?;
        let endpoint = attach_key(&shared_endpoint, &create_key(leader, &index.to_string())?);
        let resume_member = async { member.resume_process() };
        tokio::try_join!(check_error_code(&endpoint, None), resume_member)?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_name_gets_a_key_and_is_printed_as_text() -> Result<()> {
    let cluster = start_loopback_cluster(1).await?;
    let (node, name) = (&cluster.nodes[0], "अनुष्का शर्मा");
    let output = node.run_cli(&["keys", "create", "ana", name, "carla"])?;
    assert!(create_key(node, name).unwrap_err().to_string().contains(&format!("\"{name}\" already has a key")));
    for _ in 0..2 {
        assert!(node.run_cli(&["keys", "revoke", name])?.contains(name));
    }
    assert_eq!(output.lines().count(), 3);
    for (key, expected) in output.lines().zip([None, Some("key_revoked"), None]) {
        check_error_code(&attach_key(&node.endpoint, key), expected).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn request_of_a_member_that_accepts_no_connection_can_be_cancelled() -> Result<()> {
    if layerpool_testbed::skip_unless_root("request_of_a_member_that_accepts_no_connection_can_be_cancelled") {
        return Ok(());
    }
    let mut cluster = prepare_cluster(2, Isolation::Namespaces)?;
    cluster.nodes[1].budget_bytes = 1_000_000;
    cluster.testbed.get_network()?.get_namespace(1).run_nft(
        "table inet filter {\n chain input {\n type filter hook input priority 0\n iifname eth0 ct state new drop\n }\n }",
    )?;
    let cluster = start_nodes(cluster).await?;
    wait_until("the member is served", TIMEOUT, async || request_answer(&cluster.nodes[1].endpoint).await).await?;
    wait_for_requests(&cluster.nodes[0].endpoint, |list| list.requests.is_empty()).await?;
    let mut requests = start_long_requests(&cluster.nodes[1].endpoint, 1);
    wait_for_requests(&cluster.nodes[0].endpoint, |list| list.running_count == 1).await?;
    let status = cluster.nodes[0].run_cli(&["status"])?;
    let id = status.lines().filter_map(|line| line.get(..16)).find(|id| u64::from_str_radix(id, 16).is_ok());
    cluster.nodes[0].run_cli(&["cancel", id.context(status.clone())?])?;
    let outcome = requests.join_next().await.context("no request runs")??.outcome;
    assert!(matches!(&outcome, Outcome::ErrorEvent(message) if message.contains("cancelled")), "{outcome:?}");
    Ok(())
}
