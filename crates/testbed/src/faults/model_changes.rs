//! Changes between models of different depths and contexts, beside chains on demand, replicas, a draft model and an
//! added model.

use super::harness::{CONTEXT_TOKENS, HANG_TIMEOUT, Harness, RECOVERY_TIMEOUT};
use super::history::SelectedModel;
use crate::load::{ChatClient, Outcome, create_single_turn_request, get_unix_time};
use crate::status::ClusterStatus;
use crate::{run_to_completion, wait_until};
use anyhow::{Result, ensure};
use std::process::Command;
use std::time::Duration;
use tokio_util::sync::{CancellationToken, DropGuard};

/// The layer and session counts of the default model, in turn. Twelve sessions run as replicas.
const SELECTIONS: [(u32, u32); 3] = [(12, 1), (20, 1), (8, MAX_SESSION_COUNT)];
const MAX_SESSION_COUNT: u32 = 12;
const ADDED_NAME: &str = "added";
const ADDED_LAYER_COUNT: u32 = 4;
/// The first user asks the added model, and the others queue for one session.
const USER_COUNT: usize = 5;
const ANSWER_TOKENS: usize = 300;
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// Covers two of the periods for which requests must queue.
const DEMAND_TIMEOUT: Duration = Duration::from_secs(50);
/// An upper bound on the part of a synthetic model's file that is no weight.
const METADATA_BYTES: u64 = 64 << 10;

/// Its users stop when it is dropped.
pub struct ModelChanges {
    change_count: usize,
    _users: DropGuard,
}

impl ModelChanges {
    /// Adds a model to the serving cluster, selects the first default model and starts the users.
    pub fn start_changes(harness: &mut Harness, status: &ClusterStatus) -> Result<Self> {
        let source = harness.cluster.options.model.clone();
        let layer_count = status.model.as_ref().map_or(0, |model| model.layer_count);
        record_model(harness, (source, None), layer_count, CONTEXT_TOKENS)?;
        harness.recorder.lock().models[0].command_time = 0.0;
        harness.recorder.lock().session_count = MAX_SESSION_COUNT;
        select_model(harness, 0)?;
        run_model_command(harness, &["add", "--name", ADDED_NAME], Some(ADDED_NAME), ADDED_LAYER_COUNT)?;
        let cancellation = CancellationToken::new();
        (0..USER_COUNT).for_each(|user_index| start_user(harness, user_index, cancellation.clone()));
        Ok(Self { change_count: 0, _users: cancellation.drop_guard() })
    }

    /// Call this once the cluster has recovered from a fault.
    pub async fn wait_for_added_model(&self, harness: &Harness) -> Result<()> {
        let start_time = get_unix_time();
        let check_requests = async || {
            let history = harness.recorder.lock();
            let mut records = history.requests.iter().filter(|record| record.start_time > start_time);
            let has_answer = records.any(|record| {
                let model = history.find_request_model(record).filter(|_| record.outcome == Outcome::Completed);
                record.request["model"] == ADDED_NAME
                    && model.is_some_and(|model| model.layer_count == ADDED_LAYER_COUNT)
            });
            ensure!(has_answer, "no request for {ADDED_NAME:?} has completed");
            Ok(())
        };
        wait_until("the added model answers", RECOVERY_TIMEOUT, check_requests).await
    }

    /// Selects the next model, directly after chains were added for the queue. Returns a label for the chains that it replaces.
    pub async fn change_model(&mut self, harness: &mut Harness) -> Result<String> {
        let (_, session_count) = SELECTIONS[self.change_count % SELECTIONS.len()];
        let has_several_chains = |status: &ClusterStatus| status.list_serving_chains().count() > 1;
        let result = harness.cluster.wait_for_status("several chains serve", DEMAND_TIMEOUT, has_several_chains).await;
        let label = match (result, session_count) {
            (Ok(_), 1) => "change with chains on demand",
            (Ok(_), _) => "change with replicas",
            (Err(error), _) if self.change_count == 0 => return Err(error),
            // Earlier faults may have given the spares a penalty.
            (Err(_), _) => "change with one chain",
        };
        self.change_count += 1;
        select_model(harness, self.change_count)?;
        Ok(label.to_owned())
    }
}

fn select_model(harness: &mut Harness, index: usize) -> Result<()> {
    let (layer_count, session_count) = SELECTIONS[index % SELECTIONS.len()];
    harness.cluster.options.session_count = session_count;
    let arguments = ["set", "--draft=synthetic:sparse,layers=2", &format!("--sessions={session_count}")];
    run_model_command(harness, &arguments, None, layer_count)
}

/// Runs `layerpool model ARGUMENTS` for a new model. Its context, which identifies its chains, differs from all earlier
/// ones, and is longer and shorter than the last in turn.
fn run_model_command(harness: &Harness, arguments: &[&str], name: Option<&str>, layer_count: u32) -> Result<()> {
    let (preset, index) = {
        let history = harness.recorder.lock();
        (history.preset.clone(), history.models.len() as u32)
    };
    let context_tokens = CONTEXT_TOKENS + index + index % 2 * CONTEXT_TOKENS / 2;
    let path = harness.testbed.get_directory().join(format!("model-{index}.gguf")).display().to_string();
    let mut command = Command::new(&harness.cluster.options.binary);
    command.args(["model", "synth", &preset, "--output", &path]);
    run_to_completion(command.args([format!("--layers={layer_count}"), format!("--seed={index}")]))?;
    record_model(harness, (path.clone(), name), layer_count, context_tokens)?;
    let context_argument = format!("--context={context_tokens}");
    let arguments = [&["model"], arguments, &[&path, &context_argument]].concat();
    harness.add_note(format!("layerpool {}", arguments.join(" ")));
    harness.cluster.nodes[0].run_cli(&arguments)?;
    harness.recorder.lock().models[index as usize].confirmation_time = Some(get_unix_time());
    Ok(())
}

fn record_model(
    harness: &Harness,
    (source, name): (String, Option<&str>),
    layer_count: u32,
    context_tokens: u32,
) -> Result<()> {
    let min_weight_bytes = std::fs::metadata(&source)?.len().saturating_sub(METADATA_BYTES);
    harness.recorder.lock().models.push(SelectedModel {
        source,
        context_tokens,
        layer_count,
        min_weight_bytes,
        name: name.map(str::to_owned),
        command_time: get_unix_time(),
        confirmation_time: None,
    });
    Ok(())
}

/// A user repeats one request without a pause, so each model's reference computes it only once.
fn start_user(harness: &mut Harness, user_index: usize, cancellation: CancellationToken) {
    let node = &harness.cluster.nodes[user_index % harness.cluster.nodes.len()];
    let (client, recorder) = (ChatClient::new(&node.endpoint, HANG_TIMEOUT), harness.recorder.clone());
    let mut request = create_single_turn_request(30, ANSWER_TOKENS, user_index as u32);
    request["model"] = if user_index == 0 { ADDED_NAME } else { "default" }.into();
    harness.requests.spawn(async move {
        while !cancellation.is_cancelled() {
            let record = client.record_request(request.clone()).await;
            let has_failed = record.has_failed();
            recorder.lock().requests.push(record);
            tokio::time::sleep(RETRY_DELAY * u32::from(has_failed || user_index == 0)).await;
        }
    });
}
