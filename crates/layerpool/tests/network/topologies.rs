//! Networks that break similar tools, in namespaces. Times are printed, and the timeouts are far above them.

use anyhow::{Context, Result, ensure};
use layerpool_testbed::faults::list_shard_files;
use layerpool_testbed::load::{ChatClient, LoadOptions, Outcome, RunningLoad, create_single_turn_request};
use layerpool_testbed::status::ClusterStatus;
use layerpool_testbed::{
    Cluster, ClusterOptions, Isolation, Network, Testbed, TestbedOptions, skip_unless_root, wait_until,
};
use layerpool_transport::ClusterCredentials;
use std::time::{Duration, Instant};
use std::{collections::BTreeSet, fs::File, io::Write, process::Stdio, sync::Arc};
use tokio::io::{AsyncBufReadExt, BufReader};

const TIMEOUT: Duration = Duration::from_secs(120);
const CABLE: &str = "{ to = 'core', rate = '1 Gbit/s' }";
const WIFI: &str = "{ to = 'cell', rate = '50 Mbit/s', delay_ms = 2 }";

/// One host for each entry of `links`. Two hosts hold the model, and one does not.
fn create_testbed(links: &[&str]) -> Result<Arc<Testbed>> {
    let mut fleet = "switch = [{ name = 'core' }]
        wifi_cell = [{ name = 'cell', rate = '200 Mbit/s', uplink = { to = 'core', rate = '1 Gbit/s' } }]\n"
        .to_owned();
    for (index, links) in links.iter().enumerate() {
        fleet += &format!("[[machine]]\nname = 'host-{index}'\nbudget = '14 MB'\ncores = 1\nlinks = [{links}]\n");
    }
    Testbed::create_for_fleet(fleet.parse()?, &TestbedOptions::new(Isolation::Namespaces))
}

fn prepare_cluster(testbed: &Arc<Testbed>, host_indices: std::ops::Range<usize>) -> Result<Cluster> {
    Cluster::prepare_nodes(
        testbed,
        &ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), "synthetic:micro", 1, 512),
        host_indices,
    )
}

async fn start_cluster(testbed: &Arc<Testbed>, host_indices: std::ops::Range<usize>) -> Result<Cluster> {
    let mut cluster = prepare_cluster(testbed, host_indices)?;
    cluster.start_creator().await?;
    cluster.start_remaining_nodes()?;
    wait_for_answer(&mut cluster).await?;
    Ok(cluster)
}

/// Waits until the last started node completes a request.
async fn wait_for_answer(cluster: &mut Cluster) -> Result<ClusterStatus> {
    let status = cluster.wait_until_serving(TIMEOUT).await?;
    let client = ChatClient::new(cluster.list_endpoints().last().context("no node is started")?, TIMEOUT);
    wait_until("a request completes", TIMEOUT, async || {
        let outcome = client.record_request(create_single_turn_request(40, 4, 1)).await.outcome;
        ensure!(outcome == Outcome::Completed, "it ended with {outcome:?}");
        Ok(())
    })
    .await?;
    Ok(status)
}

async fn wait_for_alive_count(cluster: &mut Cluster, count: usize, event: &str) -> Result<()> {
    let start = Instant::now();
    let is_expected = |status: &ClusterStatus| {
        status.count_alive_members() == count && status.members.iter().all(|member| member.state != "suspect")
    };
    cluster.wait_for_status(event, TIMEOUT, is_expected).await?;
    println!("{event} after {:.1} s", start.elapsed().as_secs_f64());
    Ok(())
}

fn add_input_rules(testbed: &Testbed, host_index: usize, rules: &str) -> Result<()> {
    let script =
        format!("table inet filter {{\n chain input {{\n type filter hook input priority 0\n {rules}\n }}\n }}");
    testbed.get_network()?.get_namespace(host_index).run_nft(&script)
}

/// Disconnects the hosts of `cables` from the switch. Each end of a cable is a host index and its address.
fn replace_links(testbed: &Testbed, cables: &[[(usize, &str); 2]]) -> Result<()> {
    let network = testbed.get_network()?;
    for (index, ends) in cables.iter().enumerate() {
        let peer_path = network.get_namespace(ends[1].0).get_path();
        let command = format!("link add cable{index} type veth peer name cable{index} netns {peer_path}");
        network.get_namespace(ends[0].0).run_ip(&command)?;
        for (host_index, address) in ends {
            let commands =
                format!("link set eth0 down\naddress add {address} dev cable{index}\nlink set cable{index} up");
            network.get_namespace(*host_index).run_ip(&commands)?;
        }
    }
    Ok(())
}

fn assert_contains(text: &str, expected: &str) {
    assert!(text.contains(expected), "expected {expected:?} in:\n{text}");
}

#[tokio::test]
async fn cluster_forms_despite_a_shared_bridge_address_and_a_vpn_default_route() -> Result<()> {
    if skip_unless_root("cluster_forms_despite_a_shared_bridge_address_and_a_vpn_default_route") {
        return Ok(());
    }
    let testbed = create_testbed(&[CABLE; 3])?;
    let network = testbed.get_network()?;
    for index in 0..3 {
        network.get_namespace(index).run_ip(&format!(
            "link add docker0 type veth peer name container\nlink set container up\nlink set docker0 up
             address add 172.17.0.1/16 dev docker0
             link add vpn0 type veth peer name tunnel\nlink set tunnel up\nlink set vpn0 up
             address add 10.8.0.{}/24 dev vpn0\nroute add default dev vpn0 metric 1",
            index + 2
        ))?;
    }
    let mut cluster = prepare_cluster(&testbed, 0..3)?;
    cluster.start_creator().await?;
    network.change_address(0, Network::get_spare_address(0))?;
    cluster.start_remaining_nodes()?;
    assert_eq!(wait_for_answer(&mut cluster).await?.warnings, [""; 0]);
    Ok(())
}

#[tokio::test]
async fn cluster_forms_behind_22_container_networks() -> Result<()> {
    if skip_unless_root("cluster_forms_behind_22_container_networks") {
        return Ok(());
    }
    let testbed = create_testbed(&[CABLE; 2])?;
    let network = testbed.get_network()?;
    for namespace in [0, 1].map(|index| network.get_namespace(index)) {
        for index in 0..22 {
            namespace.run_ip(&format!(
                "link add br{index} up type veth peer name container{index}\nlink set container{index} up
                 address add 172.17.{index}.1/24 dev br{index}"
            ))?;
        }
    }
    // The first host's address ranks with its container networks, so only mDNS can find it.
    replace_links(&testbed, &[[(0, "192.168.77.1/24"), (1, "192.168.77.2/24")]])?;
    start_cluster(&testbed, 0..2).await.map(drop)
}

#[tokio::test]
async fn three_machines_with_a_link_local_cable_for_each_pair_reach_each_other() -> Result<()> {
    if skip_unless_root("three_machines_with_a_link_local_cable_for_each_pair_reach_each_other") {
        return Ok(());
    }
    let testbed = create_testbed(&[CABLE; 3])?;
    let cables = [
        [(0, "169.254.1.2/16"), (1, "169.254.2.1/16")],
        [(1, "169.254.2.3/16"), (2, "169.254.3.2/16")],
        [(0, "169.254.1.3/16"), (2, "169.254.3.1/16")],
    ];
    replace_links(&testbed, &cables)?;
    for node in &start_cluster(&testbed, 0..3).await?.nodes {
        let report = node.run_cli(&["doctor"])?;
        assert!(report.contains("with 2 of 2") && !report.contains("Blocked port"), "{report}");
    }
    Ok(())
}

#[tokio::test]
async fn machine_is_approved_over_a_link_local_cable_that_has_no_route() -> Result<()> {
    if skip_unless_root("machine_is_approved_over_a_link_local_cable_that_has_no_route") {
        return Ok(());
    }
    let testbed = create_testbed(&[CABLE; 3])?;
    // Both machines route the range to the third, which runs no node.
    let cables = [
        [(0, "169.254.1.3/16"), (2, "169.254.3.1/16")],
        [(1, "169.254.2.3/16"), (2, "169.254.3.2/16")],
        [(0, "169.254.1.2/16"), (1, "169.254.2.1/16")],
    ];
    replace_links(&testbed, &cables)?;
    let mut cluster = prepare_cluster(&testbed, 0..2)?;
    cluster.start_creator().await?;
    cluster.nodes[1].role_arguments.clear();
    cluster.nodes[1].start_process()?;
    let code = wait_until("the new machine lists the cluster", TIMEOUT, async || {
        let log = cluster.nodes[1].read_log()?;
        ensure!(log.contains("Heard cluster"), "its output is {log:?}");
        Ok(log.split_once("layerpool approve ").context("it shows no code")?.1[..10].to_owned())
    })
    .await?;
    assert_contains(&cluster.nodes[0].run_cli(&["approve", &code])?, "Admitted host-1");
    wait_for_answer(&mut cluster).await.map(drop)
}

#[tokio::test]
async fn ipv6_network_is_named_by_doctor_and_works_with_a_wildcard_address() -> Result<()> {
    if skip_unless_root("ipv6_network_is_named_by_doctor_and_works_with_a_wildcard_address") {
        return Ok(());
    }
    let testbed = create_testbed(&[CABLE; 2])?;
    replace_links(&testbed, &[[(0, "fd77::1/64 nodad"), (1, "fd77::2/64 nodad")]])?;
    let mut cluster = prepare_cluster(&testbed, 0..2)?;
    cluster.nodes[0].extra_arguments.push("--listen=[::]:7181".into());
    cluster.start_creator().await?;
    let node = &mut cluster.nodes[1];
    node.start_process()?;
    let report = wait_until("the node runs", TIMEOUT, async || node.run_cli(&["doctor"])).await?;
    assert_contains(&report, "on an IPv6 network, pass --listen [::]:7181");
    node.kill_process();
    node.extra_arguments.push("--listen=[::]:7181".into());
    node.start_process()?;
    wait_for_answer(&mut cluster).await.map(drop)
}

#[tokio::test]
async fn ipv6_wildcard_address_also_serves_ipv4_members() -> Result<()> {
    if skip_unless_root("ipv6_wildcard_address_also_serves_ipv4_members") {
        return Ok(());
    }
    let mut cluster = prepare_cluster(&create_testbed(&[CABLE; 2])?, 0..2)?;
    cluster.nodes[0].extra_arguments.push("--listen=[::]:7181".into());
    cluster.start_creator().await?;
    cluster.start_remaining_nodes()?;
    wait_for_answer(&mut cluster).await?;
    assert!(!cluster.nodes[0].run_cli(&["doctor"])?.contains("Blocked port"));
    Ok(())
}

#[tokio::test]
async fn join_code_and_remembered_peers_suffice_without_multicast_or_ipv6() -> Result<()> {
    if skip_unless_root("join_code_and_remembered_peers_suffice_without_multicast_or_ipv6") {
        return Ok(());
    }
    let testbed = create_testbed(&[CABLE; 3])?;
    for index in 0..3 {
        add_input_rules(&testbed, index, "meta pkttype { broadcast, multicast } drop")?;
        testbed.get_network()?.get_namespace(index).set_sysctl("ipv6/conf/all/disable_ipv6", "1")?;
    }
    let mut cluster = start_cluster(&testbed, 0..3).await?;
    assert_contains(&cluster.nodes[1].run_cli(&["doctor"])?, "Blocked multicast: no mDNS to this machine from host-");

    // The hint in the join code is stale from here on.
    for node in &mut cluster.nodes {
        node.kill_process();
        node.role_arguments.clear();
    }
    testbed.get_network()?.change_address(0, Network::get_spare_address(0))?;
    cluster.start_remaining_nodes()?;
    wait_for_answer(&mut cluster).await.map(drop)
}

#[tokio::test]
async fn node_returns_after_a_late_link_and_after_sleep_with_a_new_address() -> Result<()> {
    if skip_unless_root("node_returns_after_a_late_link_and_after_sleep_with_a_new_address") {
        return Ok(());
    }
    let testbed = create_testbed(&[CABLE; 3])?;
    let network = testbed.get_network()?;
    network.get_namespace(2).run_ip("address flush dev eth0\nlink set eth0 down")?;
    let mut cluster = prepare_cluster(&testbed, 0..3)?;
    cluster.start_creator().await?;
    cluster.start_remaining_nodes()?;
    wait_until("the node without a link says so", TIMEOUT, async || {
        let warnings = cluster.nodes[2].endpoint.fetch_status().await?.warnings;
        ensure!(warnings.concat().contains("no other member has been reached"), "its warnings are {warnings:?}");
        Ok(())
    })
    .await?;
    network.get_namespace(2).run_ip("link set eth0 up")?;
    network.change_address(2, Network::get_address(2, 0))?;
    wait_for_alive_count(&mut cluster, 3, "the node with a late link is alive").await?;

    cluster.nodes[2].pause_process()?;
    wait_for_alive_count(&mut cluster, 2, "the sleeping node is dead").await?;
    network.change_address(2, Network::get_spare_address(2))?;
    cluster.nodes[2].resume_process()?;
    wait_for_alive_count(&mut cluster, 3, "the woken node is alive").await?;
    wait_for_answer(&mut cluster).await.map(drop)
}

#[tokio::test]
async fn traffic_returns_to_a_replugged_cable_with_no_failed_stream() -> Result<()> {
    if skip_unless_root("traffic_returns_to_a_replugged_cable_with_no_failed_stream") {
        return Ok(());
    }
    // Wi-Fi has the better route, so only measurement can select the cable.
    let testbed = create_testbed(&[CABLE, &format!("{WIFI}, {CABLE}")])?;
    let network = testbed.get_network()?;
    let mut cluster = start_cluster(&testbed, 0..2).await?;
    let start_load =
        |cluster: &Cluster| RunningLoad::start_users(&cluster.list_endpoints()[..1], &LoadOptions::new(1, 300), 512, 1);
    let wait_for_device = async |load: &RunningLoad, device: &str| {
        let start = Instant::now();
        wait_until(&format!("{device} carries the chain"), TIMEOUT, async || {
            let (before, token_count) = (network.get_namespace(1).read_device_byte_counts()?, load.get_token_count());
            tokio::time::sleep(Duration::from_secs(1)).await;
            let after = network.get_namespace(1).read_device_byte_counts()?;
            ensure!(load.get_token_count() > token_count + 10, "too few tokens arrived");
            let changes = before.iter().zip(&after).map(|((name, old), (_, new))| (name, new.0 - old.0, new.1 - old.1));
            let (used, other): (Vec<_>, Vec<_>) =
                changes.filter(|each| each.0.starts_with("eth")).partition(|each| each.0 == device);
            ensure!(used[0].1 > 10 * other[0].1 && used[0].2 > 10 * other[0].2, "the bytes are {used:?} and {other:?}");
            Ok(())
        })
        .await?;
        println!("{device} carries the chain after {:.1} s", start.elapsed().as_secs_f64());
        anyhow::Ok(())
    };
    let load = start_load(&cluster);
    wait_for_device(&load, "eth1").await?;
    network.set_link_connected(1, 1, false)?;
    wait_for_device(&load, "eth0").await?;
    drop(load);
    wait_for_answer(&mut cluster).await?;

    let load = start_load(&cluster);
    network.set_link_connected(1, 1, true)?;
    wait_for_device(&load, "eth1").await?;
    assert_eq!(load.drain_requests().await.iter().find(|record| record.has_failed()), None);
    Ok(())
}

#[tokio::test]
async fn node_that_can_only_dial_out_is_named_and_the_rest_serve() -> Result<()> {
    if skip_unless_root("node_that_can_only_dial_out_is_named_and_the_rest_serve") {
        return Ok(());
    }
    let testbed = create_testbed(&[CABLE; 4])?;
    add_input_rules(&testbed, 3, "iifname eth0 ct state new drop")?;
    let mut cluster = prepare_cluster(&testbed, 0..4)?;
    cluster.start_creator().await?;
    cluster.start_remaining_nodes()?;
    let is_named = |status: &ClusterStatus| {
        status.warnings.concat().contains("inbound connections to host-3 are blocked")
            && !status.voters.contains(&"host-3".into())
    };
    cluster.wait_for_status("the blocked direction is named", TIMEOUT, is_named).await?;
    let status = wait_for_answer(&mut cluster).await?;
    assert!(status.chains.iter().flat_map(|chain| &chain.stages).all(|stage| stage.node != "host-3"));
    assert_contains(&cluster.nodes[3].run_cli(&["doctor"])?, "no TCP connection to this machine from host-");
    assert_contains(&cluster.nodes[0].run_cli(&["doctor"])?, "no TCP connection from this machine to host-3");
    Ok(())
}

#[tokio::test]
async fn blocked_path_between_members_that_are_not_neighbors_is_named() -> Result<()> {
    if skip_unless_root("blocked_path_between_members_that_are_not_neighbors_is_named") {
        return Ok(());
    }
    let testbed = create_testbed(&[CABLE; 4])?;
    let path = testbed.get_directory().join("placement.toml");
    std::fs::write(&path, "[[stage]]\nnodes = ['host-0', 'host-1', 'host-2', 'host-3']\nlayer_count = 96")?;
    let mut options = ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), "synthetic:micro", 1, 128);
    options.creator_arguments.push(format!("--placement={}", path.display()));
    let mut cluster = Cluster::prepare_nodes(&testbed, &options, 0..4)?;
    cluster.start_creator().await?;
    cluster.start_remaining_nodes()?;
    wait_for_answer(&mut cluster).await?;

    testbed.get_network()?.partition_hosts(&[1], &[3])?;
    let is_named = |status: &ClusterStatus| {
        let paths = ["path between host-1 and host-3", "path between host-3 and host-1"];
        paths.iter().any(|path| status.warnings.concat().contains(path))
    };
    cluster.wait_for_status("the blocked path is named", TIMEOUT, is_named).await?;
    testbed.get_network()?.heal_partitions()?;
    wait_for_answer(&mut cluster).await.map(drop)
}

#[tokio::test]
async fn model_that_only_a_machine_behind_a_firewall_has_replaces_none() -> Result<()> {
    if skip_unless_root("model_that_only_a_machine_behind_a_firewall_has_replaces_none") {
        return Ok(());
    }
    let testbed = create_testbed(&[CABLE; 3])?;
    add_input_rules(&testbed, 2, "iifname eth0 ct state new drop")?;
    let mut cluster = prepare_cluster(&testbed, 0..3)?;
    cluster.nodes.iter_mut().for_each(|node| node.budget_bytes = 100_000_000);
    cluster.start_creator().await?;
    cluster.start_remaining_nodes()?;
    let is_named =
        |status: &ClusterStatus| status.warnings.concat().contains("inbound connections to host-2 are blocked");
    cluster.wait_for_status("the blocked direction is named", TIMEOUT, is_named).await?;
    wait_for_answer(&mut cluster).await?;
    let add_model = |index: usize, source: &str, name: &str| {
        let context = if index == 0 { "--context=128" } else { "--context=64" };
        let result = cluster.nodes[index].run_cli(&["model", "add", source, "--name", name, context]);
        result.unwrap_or_else(|error| format!("{error:#}"))
    };
    let [old_source, new_source] = ["synthetic:micro,layers=4", "synthetic:micro,layers=5"];
    // Each command waits only a few seconds for gossip and the leader.
    let wait_for_listing = async |expected: &str| {
        wait_until(expected, TIMEOUT, async || {
            let listing = cluster.nodes[2].run_cli(&["model", "list"])?;
            ensure!(listing.contains(expected), "the models are {listing}");
            Ok(())
        })
        .await
    };
    assert_contains(&add_model(0, old_source, "extra"), "Added extra");
    wait_for_listing("128 tokens): serving on").await?;
    assert_contains(
        &add_model(2, new_source, "extra"),
        "nothing was changed, because no machine can fetch it from host-2",
    );
    wait_until("model set names the firewall", TIMEOUT, async || {
        let error = cluster.nodes[2].run_cli(&["model", "set", new_source]).expect_err("model set succeeded");
        ensure!(format!("{error:#}").contains("check the firewall of host-2"), "{error:#}");
        Ok(())
    })
    .await?;
    assert_contains(&add_model(2, new_source, "other"), "Added other");
    wait_for_listing("waiting, because no machine can fetch it from host-2").await?;
    // The other machines have these weights.
    assert_contains(&add_model(2, old_source, "extra"), "Added extra");
    wait_for_listing("64 tokens): serving on").await
}

#[tokio::test]
async fn node_whose_firewall_starts_later_still_learns_new_plans() -> Result<()> {
    if skip_unless_root("node_whose_firewall_starts_later_still_learns_new_plans") {
        return Ok(());
    }
    let testbed = create_testbed(&[CABLE; 4])?;
    let mut cluster = start_cluster(&testbed, 0..4).await?;
    add_input_rules(&testbed, 3, "iifname eth0 tcp flags syn / syn,ack drop")?;
    // A workload's profile is too large for a datagram.
    let output = cluster.nodes[0].run_cli(&["model", "set", "--context=256"])?;
    assert_contains(&output, "256 tokens");
    wait_until("the node behind the firewall has the new plan", TIMEOUT, async || {
        let status = cluster.nodes[3].endpoint.fetch_status().await?;
        let has_new_plan = status.list_serving_chains().any(|chain| chain.context_tokens == 256);
        ensure!(has_new_plan, "it reports {}", status.describe_state());
        Ok(())
    })
    .await?;
    wait_for_answer(&mut cluster).await.map(drop)
}

/// Changes the context while the leader, and with `has_sender_firewall` the command's machine, accept no connection.
async fn set_context_behind_firewalls(
    testbed: &Testbed,
    cluster: &mut Cluster,
    context_tokens: u32,
    has_sender_firewall: bool,
) -> Result<()> {
    let status = cluster.wait_for_status("a leader exists", TIMEOUT, |status| status.leader.is_some()).await?;
    let leader = cluster.nodes.iter().find(|node| Some(&node.name) == status.leader.as_ref()).context("no leader")?;
    let sender = cluster.nodes.iter().rfind(|node| node.name != leader.name).context("no other node")?;
    for node in [leader].into_iter().chain(has_sender_firewall.then_some(sender)) {
        add_input_rules(testbed, node.host_index, "iifname eth0 tcp flags syn / syn,ack drop")?;
    }
    let output = sender.run_cli(&["model", "set", &format!("--context={context_tokens}")])?;
    assert_contains(&output, &format!("{context_tokens} tokens"));
    if let Err(error) = wait_for_answer(cluster).await {
        return Err(error.context(cluster.nodes[0].run_cli(&["status"])?));
    }
    (0..4).try_for_each(|index| testbed.get_network()?.get_namespace(index).run_nft("flush ruleset"))
}

#[tokio::test]
async fn layers_move_from_second_copies_once_the_firewall_of_the_leader_starts() -> Result<()> {
    if skip_unless_root("layers_move_from_second_copies_once_the_firewall_of_the_leader_starts") {
        return Ok(());
    }
    let testbed = create_testbed(&[CABLE; 4])?;
    let mut cluster = start_cluster(&testbed, 0..4).await?;
    let model = cluster.nodes[0].endpoint.fetch_status().await?.model.context("no model is selected")?;
    wait_until("each of the creator's shards has a second copy", TIMEOUT, async || {
        let paths = cluster.nodes[1..].iter().flat_map(|node| list_shard_files(&node.data_directory));
        let shard_count = BTreeSet::from_iter(paths.filter_map(|path| Some(path.file_name()?.to_owned()))).len();
        // The embedding, the head and the metadata are shards too.
        ensure!(shard_count == model.layer_count as usize + 3, "the other nodes have {shard_count} shards");
        Ok(())
    })
    .await?;
    set_context_behind_firewalls(&testbed, &mut cluster, 256, false).await
}

#[tokio::test]
async fn leader_whose_firewall_starts_later_commits_large_commands() -> Result<()> {
    if skip_unless_root("leader_whose_firewall_starts_later_commits_large_commands") {
        return Ok(());
    }
    let testbed = create_testbed(&[CABLE; 4])?;
    let mut cluster = prepare_cluster(&testbed, 0..4)?;
    cluster.start_creator().await?;
    // Two firewalls can hide both copies of a shard, and the next test shows that none is fetched through one.
    cluster.nodes[1..].iter_mut().for_each(|node| node.role_arguments.push("--model=synthetic:micro".into()));
    cluster.start_remaining_nodes()?;
    wait_for_answer(&mut cluster).await?;
    set_context_behind_firewalls(&testbed, &mut cluster, 256, false).await?;
    set_context_behind_firewalls(&testbed, &mut cluster, 128, true).await
}

#[tokio::test]
#[should_panic(expected = "known bug leader-behind-late-firewall")]
async fn layers_leave_a_machine_whose_firewall_hides_their_only_copy() {
    let start_and_block = async || {
        let testbed = create_testbed(&[CABLE; 2])?;
        let mut cluster = prepare_cluster(&testbed, 0..2)?;
        cluster.nodes[0].budget_bytes = 100_000_000;
        cluster.nodes[1].extra_arguments.push("--disk=1MB".into());
        cluster.start_creator().await?;
        cluster.wait_until_serving(TIMEOUT).await?;
        cluster.start_remaining_nodes()?;
        wait_for_answer(&mut cluster).await?;
        add_input_rules(&testbed, 0, "iifname eth0 tcp flags syn / syn,ack drop")?;
        let node = &mut cluster.nodes[1];
        node.kill_process();
        (node.extra_arguments, node.budget_bytes) = (vec!["--disk=1GB".into()], 100_000_000);
        node.start_process()?;
        let result = tokio::time::timeout(Duration::from_secs(45), wait_for_answer(&mut cluster)).await;
        if result.is_err() {
            let status = cluster.nodes[0].run_cli(&["status"])?;
            assert_contains(&status, "inbound connections to host-0 are blocked");
            assert_contains(&status, "no present node has the model's shard");
        }
        anyhow::Ok(result.is_ok())
    };
    let is_served = !skip_unless_root("layers_leave_a_machine_whose_firewall_hides_their_only_copy")
        && start_and_block().await.unwrap();
    assert!(is_served, "known bug leader-behind-late-firewall");
}

#[tokio::test]
async fn outbound_firewall_of_a_member_marks_no_other_as_blocked() -> Result<()> {
    if skip_unless_root("outbound_firewall_of_a_member_marks_no_other_as_blocked") {
        return Ok(());
    }
    let testbed = create_testbed(&[CABLE; 3])?;
    let mut cluster = prepare_cluster(&testbed, 0..3)?;
    cluster.nodes[2].budget_bytes = 1_000_000;
    cluster.start_creator().await?;
    cluster.start_remaining_nodes()?;
    wait_for_answer(&mut cluster).await?;
    let rule = "oifname eth0 tcp dport 7181 reject with tcp reset";
    let script =
        format!("table inet filter {{\n chain output {{\n type filter hook output priority 0\n {rule}\n }}\n }}");
    testbed.get_network()?.get_namespace(2).run_nft(&script)?;
    let _load = RunningLoad::start_users(&cluster.list_endpoints()[2..], &LoadOptions::new(48, 300), 512, 1);
    for _ in 0..60 {
        tokio::time::sleep(Duration::from_millis(500)).await;
        let warnings = cluster.nodes[0].endpoint.fetch_status().await?.warnings.concat();
        assert!(!warnings.contains("inbound connections to"), "{warnings}");
    }
    Ok(())
}

#[tokio::test]
async fn doctor_names_a_one_way_udp_filter_and_a_slow_link() -> Result<()> {
    if skip_unless_root("doctor_names_a_one_way_udp_filter_and_a_slow_link") {
        return Ok(());
    }
    let testbed = create_testbed(&[CABLE, CABLE, "{ to = 'core', rate = '20 Mbit/s' }"])?;
    let cluster = start_cluster(&testbed, 0..3).await?;
    assert!(!cluster.nodes[0].run_cli(&["doctor"])?.contains("Blocked"));
    add_input_rules(&testbed, 1, &format!("ip saddr {} udp dport 7181 drop", Network::get_address(0, 0)))?;
    let report = cluster.nodes[0].run_cli(&["doctor"])?;
    assert_contains(&report, "no UDP from this machine to host-1");
    assert_eq!(report.matches("Blocked").count(), 1, "{report}");
    assert_contains(report.lines().find(|line| line.contains("Slow link")).unwrap_or_default(), "host-2");
    Ok(())
}

#[tokio::test]
async fn restarts_leave_no_stale_members_and_equal_names_are_told_apart() -> Result<()> {
    if skip_unless_root("restarts_leave_no_stale_members_and_equal_names_are_told_apart") {
        return Ok(());
    }
    let mut cluster = start_cluster(&create_testbed(&[CABLE; 3])?, 0..3).await?;
    cluster.nodes[2].name = "host-1".into();
    for _ in 0..20 {
        cluster.nodes[2].kill_process();
        cluster.nodes[2].start_process()?;
        wait_until("the restarted node knows its peers", TIMEOUT, async || {
            ensure!(cluster.nodes[2].endpoint.fetch_status().await?.count_alive_members() == 3, "it does not");
            Ok(())
        })
        .await?;
    }
    let status = wait_for_answer(&mut cluster).await?;
    let names: Vec<_> = status.members.iter().map(|member| &member.name).collect();
    assert!(matches!(names[..], [_, first, second] if first != second && first.starts_with("host-1-")), "{names:?}");
    Ok(())
}

#[tokio::test]
async fn two_clusters_with_equal_names_crossed_peers_and_swapped_addresses_stay_apart() -> Result<()> {
    if skip_unless_root("two_clusters_with_equal_names_crossed_peers_and_swapped_addresses_stay_apart") {
        return Ok(());
    }
    let testbed = create_testbed(&[CABLE; 6])?;
    let mut clusters = [prepare_cluster(&testbed, 0..3)?, prepare_cluster(&testbed, 3..6)?];
    let get_counterpart_address = |host_index: usize| Network::get_address((host_index + 3) % 6, 0);
    for cluster in &mut clusters {
        for node in &mut cluster.nodes {
            node.name = format!("machine-{}", node.host_index % 3);
            node.extra_arguments.push(format!("--peer={}:7181", get_counterpart_address(node.host_index)));
        }
        cluster.start_creator().await?;
        cluster.start_remaining_nodes()?;
    }
    let before = [wait_for_answer(&mut clusters[0]).await?, wait_for_answer(&mut clusters[1]).await?];
    for host_index in [1, 4] {
        testbed.get_network()?.change_address(host_index, get_counterpart_address(host_index))?;
    }
    // This empties the neighbour table at once. `neighbour flush` fails if the node keeps adding entries meanwhile.
    let flush_commands = "link set eth0 arp off\nlink set eth0 arp on";
    (0..6).try_for_each(|host_index| testbed.get_network()?.get_namespace(host_index).run_ip(flush_commands))?;
    tokio::time::sleep(Duration::from_secs(10)).await;

    let list_ids = |status: &ClusterStatus| status.members.iter().map(|member| member.id.clone()).collect::<Vec<_>>();
    for (index, cluster) in clusters.iter_mut().enumerate() {
        wait_for_answer(cluster).await?;
        for endpoint in cluster.list_endpoints() {
            let status = endpoint.fetch_status().await?;
            assert_eq!((list_ids(&status), status.members.len()), (list_ids(&before[index]), 3));
            assert_eq!(status.foreign_clusters, [before[1 - index].cluster_id.clone()]);
        }
        assert_contains(&cluster.nodes[0].run_cli(&["doctor"])?, &before[1 - index].cluster_id[..8]);
    }
    Ok(())
}

#[tokio::test]
async fn new_machine_joins_only_after_approval_with_its_code() -> Result<()> {
    if skip_unless_root("new_machine_joins_only_after_approval_with_its_code") {
        return Ok(());
    }
    let mut cluster = prepare_cluster(&create_testbed(&[CABLE; 3])?, 0..3)?;
    cluster.start_creator().await?;
    cluster.nodes[1].start_process()?;
    let error = cluster.nodes[2].run_cli(&["up", "--model=synthetic:micro"]).unwrap_err();
    assert_contains(&format!("{error:#}"), "add --new");

    cluster.nodes[2].role_arguments.clear();
    cluster.nodes[2].start_process()?;
    let code = wait_until("the new machine lists the cluster", TIMEOUT, async || {
        let log = cluster.nodes[2].read_log()?;
        ensure!(log.contains("Heard cluster"), "its output is {log:?}");
        Ok(log.split_once("layerpool approve ").context("it shows no code")?.1[..10].to_owned())
    })
    .await?;
    let wrong_code = format!("{}{}", &code[..9], if code.ends_with('0') { 1 } else { 0 });
    let error = cluster.nodes[1].run_cli(&["approve", &wrong_code]).unwrap_err();
    assert_contains(&format!("{error:#}"), "host-2 shows another code");
    let status: serde_json::Value = cluster.nodes[1].endpoint.fetch_json("/cluster/status").await?;
    assert_eq!((status["pairing_requests"][0].as_str(), status["members"][2].is_null()), (Some("host-2"), true));

    let start = Instant::now();
    assert_contains(&cluster.nodes[1].run_cli(&["approve", &code.replace('-', " ")])?, "Admitted host-2");
    println!("`approve` took {:.2?}", start.elapsed());
    wait_for_answer(&mut cluster).await.map(drop)
}

#[tokio::test]
async fn second_cluster_is_created_only_if_the_user_agrees_on_a_terminal() -> Result<()> {
    if skip_unless_root("second_cluster_is_created_only_if_the_user_agrees_on_a_terminal") {
        return Ok(());
    }
    let mut cluster = prepare_cluster(&create_testbed(&[CABLE; 2])?, 0..2)?;
    cluster.start_creator().await?;
    let first_id = cluster.nodes[0].endpoint.fetch_status().await?.cluster_id;
    let node = &cluster.nodes[1];
    for (answer, is_accepted) in [("\n", false), ("no\n", false), (" Y \n", true)] {
        let terminal = nix::pty::openpty(None, None)?;
        let mut input = File::from(terminal.master);
        input.write_all(answer.as_bytes())?;
        let mut command = node.create_cli_command(&["up", "--model=synthetic:micro", "--memory=14MB", "--threads=1"]);
        command.stdin(terminal.slave).stdout(Stdio::piped()).stderr(Stdio::null());
        let mut process = tokio::process::Command::from(command).kill_on_drop(true).spawn()?;
        // A node that creates a cluster continues the prompt's line, and one that does not exits.
        let mut lines = BufReader::new(process.stdout.take().context("no output")?).lines();
        let line = tokio::time::timeout(TIMEOUT, lines.next_line()).await??.unwrap_or_default();
        assert_contains(&line, &format!("cluster {first_id:.8} (machines: 1) is already on this network. Create a"));
        assert_eq!(line.ends_with("On each other machine, run:"), is_accepted, "{answer:?}: {line}");
        let credentials = ClusterCredentials::load_from_directory(&node.data_directory)?;
        let is_new = credentials.map(|credentials| credentials.cluster_id.to_string() != first_id);
        assert_eq!(is_new, is_accepted.then_some(true), "{answer:?}");
        process.kill().await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lost_removal_notice_does_not_fail_leave() -> Result<()> {
    if skip_unless_root("lost_removal_notice_does_not_fail_leave") {
        return Ok(());
    }
    let testbed = Testbed::create_uniform(2, "100 MB", Isolation::Namespaces)?;
    let mut cluster = start_cluster(&testbed, 0..2).await?;
    // The notice has a payload of one byte. The other messages of `leave` are longer.
    add_input_rules(&testbed, 1, "udp length <= 90 drop")?;
    cluster.nodes[1].run_cli(&["leave"])?;
    cluster.nodes[1].wait_for_clean_exit(TIMEOUT).await
}
