//! Which nodes the leader can count on: their reports, pings, refusals and failures.
//!
//! Gossip takes seconds to declare a death. When a chain is interrupted, the leader pings its nodes itself.

use super::{Step, timer::Timer};
use crate::{members::is_alive, message::Message};
use layerpool_types::{Availability, ChainId, ChainReport, DeploymentId, NodeFacts, NodeId, WorkerReport};
use std::{collections::BTreeMap, time::Duration};

/// A start id with the number of that process's suspensions. It changes whenever the process has not run for a while.
pub(super) type RunId = (u64, u32);

struct Contact {
    start_id: u64,
    suspension_count: u32,
    sequence: u64,
    report: WorkerReport,
    time: Duration,
}

struct Ping {
    start_time: Duration,
    retry_due: Duration,
    timeout_factor: u32,
}

impl Ping {
    fn has_timed_out(&self, now: Duration, timeout: Timer) -> bool {
        now >= self.start_time + timeout * self.timeout_factor
    }
}

/// The declarations under which a node refused. The refusal no longer applies once they change.
type Declaration = (Availability, u64, u64);

struct Exclusion {
    end_time: Duration,
    declaration: Declaration,
    /// The chain whose recovery ends the exclusion.
    chain: Option<ChainId>,
    reason: String,
}

/// Consecutive plans that failed on one node before they activated.
pub(super) struct Backoff {
    pub failure_count: u32,
    pub delay: Duration,
    /// Of the last failure.
    pub reason: String,
    failure_time: Duration,
}

#[derive(Default)]
struct NodeHealth {
    contact: Option<Contact>,
    ping: Option<Ping>,
    /// Its machine has refused a member's connection since its last report.
    has_refused_connection: bool,
    /// When the node last answered after it had been silent.
    return_time: Option<Duration>,
    /// When it last reported a suspension of its process.
    suspension_time: Option<Duration>,
    /// A failure of one deployment's chain excludes the node from no other.
    exclusions: BTreeMap<DeploymentId, Exclusion>,
    backoffs: BTreeMap<DeploymentId, Backoff>,
    /// The start id under which gossip reported the node alive at the previous step.
    live_start_id: Option<u64>,
    availability: Availability,
    /// The start id and `NodeFacts::resume_count` at the previous step.
    resume_id: Option<(u64, u64)>,
}

#[derive(Default)]
pub(super) struct NodeMonitor {
    nodes: BTreeMap<NodeId, NodeHealth>,
}

fn get_declaration(facts: &NodeFacts) -> Declaration {
    (facts.availability, facts.budget_bytes, facts.disk_budget_bytes)
}

/// Streams start and end all the time in a large cluster.
fn differs_only_in_streams(old: &WorkerReport, new: &WorkerReport) -> bool {
    let omit_streams = |(id, report): (&ChainId, &ChainReport)| {
        let mut report = report.omit_samples();
        if let ChainReport::Loaded { streams, .. } = &mut report {
            *streams = None;
        }
        (*id, report)
    };
    old.iter().map(omit_streams).eq(new.iter().map(omit_streams))
}

impl NodeMonitor {
    /// Returns whether the next step is urgent.
    pub fn handle_report(
        &mut self,
        now: Duration,
        from: NodeId,
        (start_id, suspension_count): RunId,
        sequence: u64,
        report: WorkerReport,
    ) -> bool {
        let node = self.nodes.entry(from).or_default();
        node.has_refused_connection = false;
        let was_silent = node.ping.take().is_some_and(|ping| ping.has_timed_out(now, Timer::PingTimeout));
        node.return_time = was_silent.then_some(now).or(node.return_time);
        let is_further_suspension =
            |known: &Contact| known.start_id == start_id && suspension_count > known.suspension_count;
        if node.contact.as_ref().is_some_and(is_further_suspension) {
            node.suspension_time = Some(now);
        }
        match &mut node.contact {
            Some(contact) if contact.start_id == start_id && sequence <= contact.sequence => {
                (contact.time, contact.suspension_count) = (now, contact.suspension_count.max(suspension_count));
                was_silent
            }
            contact => {
                let is_urgent = contact
                    .as_ref()
                    .is_none_or(|known| known.start_id != start_id || !differs_only_in_streams(&known.report, &report));
                *contact = Some(Contact { start_id, suspension_count, sequence, report, time: now });
                is_urgent || was_silent
            }
        }
    }

    pub fn handle_refused_connection(&mut self, id: NodeId) {
        self.nodes.entry(id).and_modify(|node| node.has_refused_connection = true);
    }

    pub fn is_busy(&self, now: Duration) -> bool {
        self.nodes
            .values()
            .any(|node| node.ping.as_ref().is_some_and(|ping| !ping.has_timed_out(now, Timer::PingTimeout)))
    }
}

impl Step<'_> {
    pub fn has_recent_suspension(&self, id: &NodeId) -> bool {
        self.node_monitor
            .nodes
            .get(id)
            .and_then(|node| node.suspension_time)
            .is_some_and(|time| self.now < time + Timer::SuspensionPeriod)
    }

    pub fn has_refused_connection(&self, id: &NodeId) -> bool {
        self.node_monitor.nodes.get(id).is_some_and(|node| node.has_refused_connection)
    }

    /// Repeats pings, and records a penalty for each death, restart and memory shortage that gossip shows.
    /// A resume clears it.
    pub fn update_node_healths(&mut self) {
        for (id, member) in self.members.iter() {
            let node = self.node_monitor.nodes.entry(*id).or_default();
            let live_start_id = is_alive(self.members, id).then_some(member.start_id);
            let availability = member.facts.availability;
            let was_stopping = matches!(node.availability, Availability::Paused | Availability::Draining);
            // After a cold start, gossip may list a node's previous process, which never reported to this leader.
            let was_running = node.live_start_id.is_some() && node.contact.is_some();
            let has_failed = was_running && node.live_start_id != live_start_id && !was_stopping;
            let has_failed =
                has_failed || availability == Availability::MemoryPressure && node.availability != availability;
            let resume_id = (member.start_id, member.facts.resume_count);
            let has_resumed =
                node.resume_id.replace(resume_id).is_some_and(|known| known != resume_id) && resume_id.1 > 0;
            (node.live_start_id, node.availability) = (live_start_id, availability);
            let declaration = get_declaration(&member.facts);
            // A node's refusal during a short pause can precede its gossip, which then shows only the resume.
            node.exclusions
                .retain(|_, each| self.now < each.end_time && each.declaration == declaration && !has_resumed);
            if has_failed {
                self.update_policy(|policy, clock_ms| policy.record_node_failure(*id, clock_ms));
            }
            if has_resumed {
                self.update_policy(|policy, _| policy.clear_penalties(*id));
            }
        }
        for (id, node) in &mut self.node_monitor.nodes {
            let Some(ping) = node.ping.as_mut().filter(|ping| self.now >= ping.retry_due) else { continue };
            let is_silent = ping.has_timed_out(self.now, Timer::PingTimeout);
            // A node that gossip has given up on reports by itself when it returns.
            if !is_silent || node.live_start_id.is_some() {
                self.outbox.send_message(*id, Message::Ping);
                let interval = if is_silent { Timer::SilentPingInterval } else { Timer::PingInterval };
                ping.retry_due = self.now + interval * ping.timeout_factor;
            }
        }
    }

    /// Pings `id` unless its last report is at most `max_age` old.
    pub fn request_report(&mut self, id: NodeId, max_age: Duration) {
        let node = self.node_monitor.nodes.entry(id).or_default();
        if node.ping.is_none() && node.contact.as_ref().is_none_or(|contact| self.now - contact.time > max_age) {
            let timeout_factor = self.next_state.get_timeout_factor();
            node.ping = Some(Ping {
                start_time: self.now,
                retry_due: self.now + Timer::PingInterval * timeout_factor,
                timeout_factor,
            });
            self.outbox.send_message(id, Message::Ping);
        }
    }

    /// Gives `id` no layers for `duration`, or until it declares other budgets or `chain` links.
    pub fn exclude_node(&mut self, id: NodeId, duration: Timer, chain: Option<ChainId>, reason: String) {
        if let Some(member) = self.members.get(&id) {
            let (end_time, declaration) = (self.now + duration, get_declaration(&member.facts));
            let exclusion = Exclusion { end_time, declaration, chain, reason };
            self.node_monitor.nodes.entry(id).or_default().exclusions.insert(self.deployment.id, exclusion);
        }
    }

    pub fn readmit_node(&mut self, id: NodeId, linked_chain: ChainId) {
        self.node_monitor
            .nodes
            .entry(id)
            .or_default()
            .exclusions
            .retain(|_, exclusion| exclusion.chain != Some(linked_chain));
    }

    /// The reason for each excluded node.
    pub fn list_exclusions(&self) -> BTreeMap<NodeId, String> {
        self.node_monitor
            .nodes
            .iter()
            .filter_map(|(id, node)| Some((*id, node.exclusions.get(&self.deployment.id)?.reason.clone())))
            .collect()
    }

    /// The first failure delays nothing, and each further one doubles the delay.
    pub fn record_failed_plan(&mut self, id: NodeId, reason: String) {
        let backoffs = &mut self.node_monitor.nodes.entry(id).or_default().backoffs;
        let (failure_count, delay) = backoffs.get(&self.deployment.id).map_or((1, Duration::ZERO), |backoff| {
            (backoff.failure_count + 1, Timer::MaxBackoff.get_duration().min(2 * backoff.delay + Timer::MinBackoff))
        });
        backoffs.insert(self.deployment.id, Backoff { failure_count, delay, reason, failure_time: self.now });
    }

    /// The nodes on which a plan last failed for `reason`, and none has activated since.
    pub fn list_failed_nodes(&self, reason: &str) -> Vec<NodeId> {
        let has_failed =
            |node: &NodeHealth| node.backoffs.get(&self.deployment.id).is_some_and(|last| last.reason == reason);
        self.node_monitor.nodes.iter().filter(|(_, node)| has_failed(node)).map(|(id, _)| *id).collect()
    }

    pub fn record_activation(&mut self, id: NodeId) {
        self.node_monitor.nodes.entry(id).or_default().backoffs.remove(&self.deployment.id);
    }

    /// Present while no plan may name `id`.
    pub fn find_backoff(&self, id: &NodeId) -> Option<&Backoff> {
        self.node_monitor
            .nodes
            .get(id)?
            .backoffs
            .get(&self.deployment.id)
            .filter(|last| self.now < last.failure_time + last.delay)
    }

    pub fn is_silent(&self, id: &NodeId) -> bool {
        self.has_missed_pings(id, Timer::PingTimeout)
    }

    /// Whether `id` has left pings unanswered for `timeout`.
    pub fn has_missed_pings(&self, id: &NodeId, timeout: Timer) -> bool {
        self.node_monitor
            .nodes
            .get(id)
            .and_then(|node| node.ping.as_ref())
            .is_some_and(|ping| ping.has_timed_out(self.now, timeout))
    }

    pub fn is_excluded(&self, id: &NodeId) -> bool {
        self.node_monitor.nodes.get(id).is_some_and(|node| node.exclusions.contains_key(&self.deployment.id))
    }

    /// Whether `id` has reported at any time in this leader's term.
    pub fn has_reported(&self, id: &NodeId) -> bool {
        self.node_monitor.nodes.get(id).is_some_and(|node| node.contact.is_some())
    }

    pub fn has_reported_since(&self, id: &NodeId, time: Duration) -> bool {
        self.find_report_time(id) > Some(time)
    }

    pub fn find_report_time(&self, id: &NodeId) -> Option<Duration> {
        Some(self.node_monitor.nodes.get(id)?.contact.as_ref()?.time)
    }

    pub fn find_return_time(&self, id: &NodeId) -> Option<Duration> {
        self.node_monitor.nodes.get(id)?.return_time
    }

    /// Of the latest report of `id`.
    pub fn find_run_id(&self, id: &NodeId) -> Option<RunId> {
        self.node_monitor.nodes.get(id)?.contact.as_ref().map(|contact| (contact.start_id, contact.suspension_count))
    }

    /// The latest report of `id`, unless the node has fallen silent since.
    pub fn get_report(&self, id: &NodeId) -> Option<&WorkerReport> {
        let contact = self.node_monitor.nodes.get(id)?.contact.as_ref()?;
        (!self.is_silent(id)).then_some(&contact.report)
    }
}
