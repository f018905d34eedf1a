//! More conversations than slots, with the default options.

use super::*;
use layerpool_testbed::{Reference, load::Outcome};

/// Two stages with one slot.
async fn start_chain(context_tokens: u32) -> Result<Cluster> {
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), "synthetic:micro,layers=8", 1, context_tokens);
    let mut cluster =
        Cluster::prepare_nodes(&Testbed::create_uniform(2, "100 MB", Isolation::Loopback)?, &options, 0..2)?;
    let placement = cluster.testbed.write_placement([("node-0", 4), ("node-1", 4)])?;
    cluster.nodes[0].role_arguments.push(placement);
    start_nodes(cluster).await
}

/// A preempted stream has no event until the others have ended, which takes minutes if other programs use the cores.
/// So the timeout applies to the tokens of all streams together.
struct SharedTimeout {
    client: ChatClient,
    progress: tokio::sync::Notify,
}

impl SharedTimeout {
    fn new(endpoint: &Endpoint) -> Self {
        Self { client: ChatClient::new(endpoint, Duration::MAX), progress: Default::default() }
    }

    /// Fails unless the request completes, and has a token or a comment at least once in `TIMEOUT`.
    async fn complete_request(&self, request: serde_json::Value, mut on_text: impl FnMut()) -> Result<RequestRecord> {
        let answer = self.client.observe_request(request, |_| {
            self.progress.notify_waiters();
            on_text();
        });
        let wait_for_silence = async { while tokio::time::timeout(TIMEOUT, self.progress.notified()).await.is_ok() {} };
        let record = tokio::select! {
            record = answer => record,
            () = wait_for_silence => anyhow::bail!("no stream has had a token for {TIMEOUT:?}"),
        };
        anyhow::ensure!(record.outcome == Outcome::Completed, "a request ended with {:?}", record.outcome);
        let mut times = [&[record.start_time][..], &record.chunk_times[..], &record.comment_times[..]].concat();
        times.sort_by(f64::total_cmp);
        let silence_seconds = times.windows(2).map(|pair| pair[1] - pair[0]).fold(0.0, f64::max);
        anyhow::ensure!(silence_seconds < TIMEOUT.as_secs_f64(), "a stream was silent for {silence_seconds:.1} s");
        Ok(record)
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn conversations_share_one_slot_and_stay_exact_when_each_grows_to_the_context() -> Result<()> {
    let cluster = start_chain(2048).await?;
    let client = SharedTimeout::new(&cluster.nodes[1].endpoint);
    let answers = (0..3).map(|seed| client.complete_request(create_single_turn_request(20, 2048, seed), || {}));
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
    let client = SharedTimeout::new(&cluster.nodes[1].endpoint);
    let mut flex_request = create_single_turn_request(20, 3000, 1);
    flex_request["service_tier"] = "flex".into();
    let has_started = tokio::sync::Notify::new();
    let flex = client.complete_request(flex_request, || has_started.notify_one());
    let (flex, chat) = tokio::join!(flex, async {
        tokio::time::timeout(TIMEOUT, has_started.notified()).await?;
        client.complete_request(create_single_turn_request(20, 1500, 2), || {}).await
    });
    let (flex, chat) = (flex?, chat?);
    let chat_times = chat.chunk_times[500]..chat.chunk_times[1000];
    assert!(flex.end_time > chat.end_time && !flex.chunk_times.iter().any(|time| chat_times.contains(time)));
    assert_eq!(flex.text.len(), 3000);
    Reference::start_processes(&cluster.testbed, &cluster.options, 1).await?.verify_records(&[flex, chat]).await
}
