//! The record of a fault run. Times are seconds since the Unix epoch, and hosts are named as in the fleet.

use crate::load::{RequestRecord, get_unix_time};
use crate::status::{ChainStatus, ClusterStatus, PlanRecord};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

pub type Recorder = Arc<Mutex<History>>;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct History {
    /// Of the synthetic model, or empty.
    #[serde(default)]
    pub preset: String,
    pub session_count: u32,
    /// Empty if the run has only the model that its cluster starts with.
    #[serde(default)]
    pub models: Vec<SelectedModel>,
    /// The largest `--memory` that each host was given.
    pub budgets: BTreeMap<String, u64>,
    /// The most anonymous resident memory that was sampled on each host.
    pub peak_memory_bytes: BTreeMap<String, u64>,
    pub requests: Vec<RequestRecord>,
    /// Each change in any node's status, in order of time.
    pub observations: Vec<Observation>,
    /// Each distinct entry of any node's `/cluster/plans`.
    pub plans: Vec<PlanRecord>,
    /// Each distinct answer of any node's `/cluster/plans/EPOCH`: the epoch, and the ids of its chains.
    pub listings: BTreeSet<(u64, BTreeSet<String>)>,
    pub outages: Vec<Outage>,
    pub checkpoints: Vec<Checkpoint>,
    /// (time, what the harness did).
    pub notes: Vec<(f64, String)>,
}

/// A model that the harness has selected or added. No two have the same context, so that identifies a chain's model.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SelectedModel {
    pub source: String,
    pub context_tokens: u32,
    pub layer_count: u32,
    pub min_weight_bytes: u64,
    /// `None` for the default model, which answers for every name that no added model has.
    pub name: Option<String>,
    /// Before the command was started.
    pub command_time: f64,
    /// After the command had succeeded.
    pub confirmation_time: Option<f64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Observation {
    /// When the answer arrived.
    pub time: f64,
    pub host: String,
    pub status: ClusterStatus,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum OutageKind {
    /// From just before the signal until the restarted process answers HTTP.
    ApiDown,
    /// The process certainly did not run: it had been killed or stopped.
    Halted,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outage {
    pub host: String,
    pub kind: OutageKind,
    pub start_time: f64,
    /// `None` while it lasts.
    pub end_time: Option<f64>,
}

/// The cluster after it has recovered from a fault.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Checkpoint {
    /// Before `status` was requested.
    pub time: f64,
    pub status: ClusterStatus,
    /// The `--memory` in force on each host.
    pub budgets: BTreeMap<String, u64>,
}

impl Outage {
    pub fn get_end_time(&self) -> f64 {
        self.end_time.unwrap_or(f64::INFINITY)
    }
}

/// A node that lost its disk is named `HOST.N`, and status may append to that.
pub fn get_host_name(node_name: &str) -> &str {
    node_name.split_once('.').map_or(node_name, |(host, _)| host)
}

/// The time of day in UTC, as in the nodes' logs.
pub fn format_time(unix_time: f64) -> String {
    let seconds = unix_time % 86_400.0;
    format!("{:02}:{:02}:{:06.3}", (seconds / 3600.0) as u32, (seconds / 60.0) as u32 % 60, seconds % 60.0)
}

impl History {
    pub fn find_chain_model(&self, chain: &ChainStatus) -> Option<&SelectedModel> {
        self.models.iter().find(|model| model.context_tokens == chain.context_tokens)
    }

    /// The model of the plan under which `record` ran.
    pub fn find_request_model(&self, record: &RequestRecord) -> Option<&SelectedModel> {
        let plan = self.plans.iter().find(|plan| Some(plan.epoch) == record.get_epoch())?;
        self.find_chain_model(plan.chains.first()?)
    }

    /// The models that may answer `record`: that of the last command for its name that had succeeded when it was sent,
    /// and those of the later commands that had started when its first token arrived.
    pub fn list_allowed_models(&self, record: &RequestRecord) -> Vec<&SelectedModel> {
        let answer_time = record.chunk_times.first().copied().unwrap_or(record.end_time);
        let is_named =
            |model: &SelectedModel| model.name.as_ref().is_some_and(|name| record.request["model"] == **name);
        let is_confirmed = |model: &SelectedModel| model.confirmation_time.is_some_and(|time| time < record.start_time);
        let started_models = self.models.iter().filter(|model| model.command_time < answer_time);
        let (mut models, default_models) = (
            Vec::from_iter(started_models.clone().filter(|model| is_named(model))),
            started_models.filter(|model| model.name.is_none()),
        );
        if !models.iter().any(|model| is_confirmed(model)) {
            models.splice(..0, default_models);
        }
        models.split_off(models.iter().rposition(|model| is_confirmed(model)).unwrap_or(0))
    }

    pub fn add_note(&mut self, text: impl Into<String>) {
        self.notes.push((get_unix_time(), text.into()));
    }

    pub fn begin_outage(&mut self, host: &str, kind: OutageKind) {
        self.outages.push(Outage { host: host.to_owned(), kind, start_time: get_unix_time(), end_time: None });
    }

    pub fn end_outage(&mut self, host: &str, kind: OutageKind) {
        for outage in self.outages.iter_mut().filter(|outage| outage.host == host && outage.kind == kind) {
            outage.end_time.get_or_insert_with(get_unix_time);
        }
    }

    /// Notes, changes of status and failed requests, one on each line.
    pub fn format_timeline(&self) -> String {
        let mut lines: Vec<_> = self.notes.iter().map(|(time, text)| (*time, format!("== {text}"))).collect();
        let mut last_descriptions = BTreeMap::new();
        for Observation { time, host, status } in &self.observations {
            let description = format!("{}; voters {}", status.describe_state(), status.voters.join(" "));
            if last_descriptions.insert(host, description.clone()).as_ref() != Some(&description) {
                lines.push((*time, format!("{host}: {description}")));
            }
        }
        for record in self.requests.iter().filter(|record| record.has_failed()) {
            let (start, chunk_count) = (format_time(record.start_time), record.chunk_times.len());
            let text = format!("request to {} of {start}, {chunk_count} chunks: {:?}", record.node, record.outcome);
            lines.push((record.end_time, text));
        }
        lines.sort_by(|left, right| left.0.total_cmp(&right.0));
        let plans = self.plans.iter().map(|plan| format!("plan {}: {}\n", plan.epoch, plan.reason));
        lines.iter().map(|(time, text)| format!("{} {text}\n", format_time(*time))).chain(plans).collect()
    }
}
