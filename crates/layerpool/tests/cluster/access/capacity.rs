//! More conversations than slots, with the default options.

use super::*;
use layerpool_testbed::Reference;

/// Two stages with one slot.
async fn start_chain(context_tokens: u32) -> Result<Cluster> {
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), "synthetic:micro,layers=8", 1, context_tokens);
    let mut cluster =
        Cluster::prepare_nodes(&Testbed::create_uniform(2, "100 MB", Isolation::Loopback)?, &options, 0..2)?;
    let placement = cluster.testbed.write_placement([("node-0", 4), ("node-1", 4)])?;
    cluster.nodes[0].role_arguments.push(placement);
    start_nodes(cluster).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn conversations_share_one_slot_and_stay_exact_when_each_grows_to_the_context() -> Result<()> {
    let cluster = start_chain(2048).await?;
    let client = ChatClient::new(&cluster.nodes[1].endpoint, TIMEOUT);
    let answers = (0..3).map(|seed| client.complete_request(create_single_turn_request(20, 2048, seed)));
    let records = futures::future::try_join_all(answers).await?;
    for record in &records {
        assert!(
            record.text.len() > 1900 && records.iter().all(|other| other.chunk_times[0] < record.chunk_times[1000])
        );
    }
    Reference::start_processes(&cluster.testbed, &cluster.options, 1).await?.verify_records(&records).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn flex_answer_pauses_during_a_chat_and_stays_exact() -> Result<()> {
    let cluster = start_chain(8192).await?;
    let client = ChatClient::new(&cluster.nodes[1].endpoint, TIMEOUT);
    let mut flex_request = create_single_turn_request(20, 3000, 1);
    flex_request["service_tier"] = "flex".into();
    let has_started = tokio::sync::Notify::new();
    let flex = client.observe_request(flex_request, |record| {
        if !record.text.is_empty() {
            has_started.notify_one();
        }
    });
    let (flex, chat) = tokio::join!(flex, async {
        tokio::time::timeout(TIMEOUT, has_started.notified()).await?;
        client.complete_request(create_single_turn_request(20, 1500, 2)).await
    });
    let chat = chat?;
    let chat_times = chat.chunk_times[500]..chat.chunk_times[1000];
    assert!(flex.end_time > chat.end_time && !flex.chunk_times.iter().any(|time| chat_times.contains(time)));
    assert_eq!(flex.text.len(), 3000);
    Reference::start_processes(&cluster.testbed, &cluster.options, 1).await?.verify_records(&[flex, chat]).await
}
