//! `--draft` on real processes.

use anyhow::Result;
use futures::future::join_all;
use layerpool_testbed::{
    Cluster, ClusterOptions, Isolation, Reference, Testbed,
    load::{ChatClient, Outcome, RequestRecord, create_single_turn_request},
};
use serde_json::{Value, json};
use std::time::{Duration, Instant};

const TIMEOUT: Duration = Duration::from_secs(120);
/// The served model without its last layer, which predicts some of its tokens.
const DRAFT_MODEL: &str = "synthetic:micro,layers=11";

fn create_options() -> ClusterOptions {
    ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), "synthetic:micro,layers=12", 2, 1024)
}

/// The first three of its four nodes have the stages.
async fn start_drafting_cluster() -> Result<Cluster> {
    let (testbed, mut options) = (Testbed::create_uniform(4, "200 MB", Isolation::Loopback)?, create_options());
    let stages = Vec::from_iter((0..3).map(|index| (format!("node-{index}"), 4)));
    options.creator_arguments.extend([testbed.write_placement(stages)?, format!("--draft={DRAFT_MODEL}")]);
    Cluster::start_on_all_hosts(&testbed, &options).await
}

fn fetch_status(cluster: &Cluster) -> Result<Value> {
    Ok(serde_json::from_str(&cluster.nodes[0].run_cli(&["status", "--json"])?)?)
}

/// Sends requests until `node` drafts, and the chain, which begins on the first node, has accepted further drafts.
async fn run_until_drafted(cluster: &Cluster, is_drafter: impl Fn(&Value) -> bool) -> Result<Vec<RequestRecord>> {
    let client = ChatClient::new(&cluster.nodes[0].endpoint, TIMEOUT);
    let count_accepted = |status: &Value| status["local"]["pipeline"]["accepted_draft_token_count"].as_u64().unwrap();
    let (start_time, mut records) = (Instant::now(), Vec::new());
    loop {
        let before = fetch_status(cluster)?;
        let run_request = |seed| {
            let mut request = create_single_turn_request(150, 100, seed);
            (request["frequency_penalty"], request["logprobs"]) = (json!(0.5), json!(true));
            client.record_request(request)
        };
        records.extend(join_all((records.len() as u32..).take(2).map(run_request)).await);
        assert!(records.iter().all(|record| record.outcome == Outcome::Completed));
        let mut drafters = before["draft"]["drafters"].as_array().into_iter().flatten();
        if drafters.any(|drafter| drafter["state"] == "serving" && is_drafter(&drafter["node"]))
            && count_accepted(&fetch_status(cluster)?) > count_accepted(&before)
        {
            return Ok(records);
        }
        assert!(start_time.elapsed() < TIMEOUT, "no draft was accepted: {before:#}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn draft_model_is_lost_replaced_and_removed_beside_one_chain_with_exact_output() -> Result<()> {
    let mut cluster = start_drafting_cluster().await?;
    let chain_id = cluster.wait_until_serving(TIMEOUT).await?.chains[0].id.clone();
    let mut records = run_until_drafted(&cluster, |node| node == "node-3").await?;

    cluster.nodes[3].pause_process()?;
    records.extend(run_until_drafted(&cluster, |node| node != "node-3").await?);
    cluster.nodes[3].resume_process()?;

    let output = cluster.nodes[0].run_cli(&["model", "set", "--draft", "None"])?;
    assert!(output.contains("no draft model") && fetch_status(&cluster)?["draft"].is_null(), "{output}");
    let output = cluster.nodes[1].run_cli(&["model", "set", "--draft", DRAFT_MODEL])?;
    assert!(output.contains("serving on node-"), "{output}");
    records.extend(run_until_drafted(&cluster, |_| true).await?);

    let directory = tempfile::tempdir()?;
    let path = directory.path().join("other.gguf").display().to_string();
    let arguments = ["model", "synth", "micro,layers=1", "--output", &path];
    assert!(std::process::Command::new(&cluster.options.binary).args(arguments).output()?.status.success());
    let (mut bytes, token_texts) = (std::fs::read(&path)?, b"a\x01\0\0\0\0\0\0\0b");
    let offset = bytes.windows(token_texts.len()).position(|window| window == token_texts).unwrap();
    bytes.swap(offset, offset + token_texts.len() - 1);
    std::fs::write(&path, bytes)?;
    let error = format!("{:#}", cluster.nodes[0].run_cli(&["model", "set", "--draft", &path]).unwrap_err());
    assert!(error.contains(&format!("cannot draft with {path}: its vocabulary differs")), "{error}");

    assert!(records.iter().flat_map(|record| &record.chains).all(|chain| chain.id == chain_id));
    Reference::start_processes(&cluster.testbed, &create_options(), 2).await?.verify_records(&records).await
}

/// Stops the thread `compute` of the child process `process_id`, and no other, until the result is dropped.
#[cfg(target_os = "linux")]
fn stop_compute_thread(process_id: u32) -> Result<std::sync::mpsc::Sender<()>> {
    use nix::{
        sys::{ptrace, wait},
        unistd::Pid,
    };
    let mut paths = std::fs::read_dir(format!("/proc/{process_id}/task"))?.flatten().map(|entry| entry.path());
    let path = paths.find(|path| std::fs::read(path.join("comm")).is_ok_and(|name| name == b"compute\n")).unwrap();
    let thread_id = Pid::from_raw(path.file_name().unwrap().to_string_lossy().parse()?);
    let stop_thread = move || {
        ptrace::seize(thread_id, ptrace::Options::empty())?;
        loop {
            ptrace::interrupt(thread_id)?;
            wait::waitpid(thread_id, Some(wait::WaitPidFlag::__WALL))?;
            // Unless it waits for a command, it may hold a lock that the other threads need.
            if std::fs::read_to_string(path.join("syscall"))?.starts_with(&format!("{} ", nix::libc::SYS_futex)) {
                return anyhow::Ok(());
            }
            ptrace::cont(thread_id, None)?;
            std::thread::sleep(Duration::from_millis(10));
        }
    };
    let ((guard, blocker), (result_sender, result)) = (std::sync::mpsc::channel(), std::sync::mpsc::channel());
    // The end of the tracing thread detaches it.
    std::thread::spawn(move || {
        _ = result_sender.send(stop_thread());
        _ = blocker.recv();
    });
    result.recv()??;
    Ok(guard)
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn draft_model_on_a_hung_compute_thread_moves() -> Result<()> {
    if layerpool_testbed::skip_unless_root("draft_model_on_a_hung_compute_thread_moves") {
        return Ok(());
    }
    let mut cluster = start_drafting_cluster().await?;
    cluster.wait_until_serving(TIMEOUT).await?;
    run_until_drafted(&cluster, |node| node == "node-3").await?;
    let _guard = stop_compute_thread(cluster.nodes[3].get_process()?.get_id())?;
    // The timeout starts with the next command to that thread.
    let client = ChatClient::new(&cluster.nodes[0].endpoint, TIMEOUT);
    let has_failed = async || {
        assert_eq!(client.record_request(create_single_turn_request(150, 100, 1)).await.outcome, Outcome::Completed);
        let log = cluster.nodes[3].read_log()?;
        anyhow::ensure!(log.contains("cannot run the draft model: its computation has made no progress"), "{log}");
        Ok(())
    };
    layerpool_testbed::wait_until("the drafter fails", TIMEOUT, has_failed).await?;
    run_until_drafted(&cluster, |node| node != "node-3").await.map(drop)
}
