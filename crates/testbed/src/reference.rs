//! Comparison of recorded streams with `layerpool reference`.

use crate::load::{ChatClient, Outcome, RequestRecord};
use crate::{ClusterOptions, CoreList, Endpoint, Process, Testbed, run_to_completion, wait_until};
use anyhow::{Result, bail, ensure};
use parking_lot::Mutex;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

const REFERENCE_TIMEOUT: Duration = Duration::from_secs(900);

/// Writes the synthetic model `preset` into `directory`, and returns its path.
pub fn synthesize_model(binary: &Path, preset: &str, directory: &Path) -> Result<String> {
    let path = directory.join(format!("{preset}.gguf")).display().to_string();
    run_to_completion(Command::new(binary).args(["model", "synth", preset, "--output", &path]))?;
    Ok(path)
}

/// Fails unless `layerpool reference --check` accepts every answer in `record_path`.
pub fn check_recorded_answers(binary: &Path, model: &Path, context_tokens: u32, record_path: &Path) -> Result<()> {
    let mut command = Command::new(binary);
    command.args(["reference", &format!("--context={context_tokens}"), "--model"]).arg(model);
    command.arg(format!("--threads={}", std::thread::available_parallelism()?));
    let output = command.arg("--check").arg(record_path).output()?;
    let [differences, notices] = [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    ensure!(output.status.success(), "{differences}{}", notices.lines().last().unwrap_or_default());
    Ok(())
}

/// One or more reference processes on loopback. Each answers one request at a time.
pub struct Reference {
    servers: Vec<(Endpoint, Process)>,
}

impl Reference {
    /// Starts `process_count` processes, which share the cores of all hosts.
    pub async fn start_processes(testbed: &Testbed, options: &ClusterOptions, process_count: usize) -> Result<Self> {
        let cores = CoreList::merge_lists((0..testbed.fleet.machines.len()).map(|index| testbed.get_cores(index)));
        let thread_count = (cores.get_indices().len() / process_count).max(1);
        let mut servers = Vec::new();
        for _ in 0..process_count {
            let address = Testbed::allocate_loopback_address();
            // The nodes of a concurrent testbed would yield to a normal priority, as to their machine's owner.
            let mut command = testbed.create_pinned_command(0, "nice", &cores);
            command.args(["-n", "19"]).arg(&options.binary);
            command.args(["reference", "--model", &options.model, &format!("--context={}", options.context_tokens)]);
            command.args([format!("--threads={thread_count}"), format!("--api-listen={address}")]);
            let endpoint = Endpoint { name: "reference".to_owned(), ..testbed.create_endpoint(0, address) };
            servers.push((endpoint, testbed.spawn_process(&mut command, "reference")?));
        }
        for (endpoint, process) in &mut servers {
            endpoint.wait_until_healthy(process, REFERENCE_TIMEOUT).await?;
        }
        Ok(Self { servers })
    }

    /// Repeats each request that delivered output, and describes every difference. A completed stream must equal
    /// the reference; any other must be a prefix of it.
    pub async fn find_mismatches(&self, records: &[RequestRecord]) -> Result<Vec<String>> {
        let has_output = |record: &&RequestRecord| record.outcome == Outcome::Completed || !record.text.is_empty();
        let remaining = Mutex::new(records.iter().filter(has_output));
        let check_share = async |(endpoint, _): &(Endpoint, Process)| {
            let mut mismatches = Vec::new();
            while let Some(record) = { remaining.lock().next() } {
                let client = ChatClient::new(endpoint, REFERENCE_TIMEOUT);
                let cancel_beyond_record = |expected: &RequestRecord| {
                    if expected.text.len() > record.text.len() {
                        client.cancellation.cancel();
                    }
                };
                let expected = client.observe_request(record.request.clone(), cancel_beyond_record).await;
                ensure!(!expected.has_failed(), "the reference ended with {:?}", expected.outcome);
                if let Err(error) = compare_with_expected(record, &expected) {
                    mismatches.push(format!("the request to {} at {:.3}: {error}", record.node, record.start_time));
                }
            }
            Ok(mismatches)
        };
        Ok(futures::future::try_join_all(self.servers.iter().map(check_share)).await?.concat())
    }

    /// Fails if any record differs from the reference, or if none has output.
    pub async fn verify_records(&self, records: &[RequestRecord]) -> Result<()> {
        ensure!(records.iter().any(|record| !record.text.is_empty()), "none of {} requests has output", records.len());
        match &self.find_mismatches(records).await?[..] {
            [] => Ok(()),
            all @ [first, ..] => {
                bail!("{} of {} requests differ from the reference; {first}", all.len(), records.len())
            }
        }
    }
}

impl Endpoint {
    /// Waits until `/health` returns 200. Fails at once if the server's `process` exits.
    pub async fn wait_until_healthy(&self, process: &mut Process, timeout: Duration) -> Result<()> {
        let check = async || {
            process.check_running()?;
            self.check_health().await
        };
        wait_until(&format!("{} is healthy", self.name), timeout, check).await
    }
}

fn compare_with_expected(actual: &RequestRecord, expected: &RequestRecord) -> Result<()> {
    ensure!(expected.text.starts_with(&actual.text), "the text is {:?}, expected {:?}", actual.text, expected.text);
    for (index, logprob) in actual.logprobs.iter().enumerate() {
        let expected_logprob = expected.logprobs.get(index).unwrap_or_default();
        ensure!(logprob == expected_logprob, "log-probability {index} is {logprob}, expected {expected_logprob}");
    }
    if actual.finish_reason.is_some() {
        let describe_end =
            |record: &RequestRecord| (record.text.len(), record.logprobs.len(), record.finish_reason.clone());
        let (end, expected_end) = (describe_end(actual), describe_end(expected));
        ensure!(
            end == expected_end,
            "(text bytes, log-probabilities, finish reason) is {end:?}, expected {expected_end:?}"
        );
    }
    if actual.outcome == Outcome::Completed {
        let get_counts =
            |record: &RequestRecord| record.usage.map(|usage| (usage.prompt_tokens, usage.completion_tokens));
        ensure!(
            get_counts(actual) == get_counts(expected),
            "usage is {:?}, expected {:?}",
            actual.usage,
            expected.usage
        );
    }
    Ok(())
}
