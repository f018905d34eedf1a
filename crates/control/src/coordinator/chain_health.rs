//! Judges each chain by its observations over time: which nodes and hops are at fault, and which streams it has.

use super::{
    Step, arrivals::Arrival, hop_faults::HopFaults, observation::Observation, paths::Paths, reservations::Preemption,
    standby::Reclamations, timer::Timer,
};
use crate::{
    chain_status::{ChainState, ChainStatus},
    deployment::{Deployment, MovingStreams},
    members::{is_alive, lacks_shard_source},
};
use layerpool_planner::{Hop, is_over_budget};
use layerpool_types::{
    Availability, Chain, ChainId, ChainPhase, ChainReport, ContentHash, HopFault, MAX_DOWNLOAD_COUNT, NodeFacts,
    NodeId, StreamSummary,
};
use std::{collections::BTreeMap, time::Duration};

/// A hard disk's rate while it reads several files at once.
const SLOW_DISK_BYTES_PER_SECOND: u64 = 50_000_000;
const STALL_REASON: &str = "it made no progress in loading its layers";

#[derive(Default)]
pub(super) struct ChainHealth {
    pub observation: Observation,
    /// Since when the chain has been faulty.
    pub fault_time: Option<Duration>,
    /// A stage's process has exited since then. Its successor accepts connections before its first report arrives.
    pub has_exited_stage: bool,
    /// The reason for each node that has refused, stalled, lowered its budget or been removed. Waiting does not help.
    pub refusals: BTreeMap<NodeId, String>,
    /// Since when each has been at fault.
    pub failed_hops: BTreeMap<Hop, Duration>,
    /// When one of the chain's nodes last answered after it had been silent.
    pub return_time: Option<Duration>,
    /// When the chain was last linked although a hop had failed.
    pub relink_time: Option<Duration>,
    /// The oldest plan among the streams that run on the chain or wait for it; `None` if it has none.
    pub stream_epoch: Option<u64>,
    /// When every stage last had its shards, or else when this leader first saw the chain.
    pub fetched_time: Duration,
    /// Since when this leader has seen the chain as outgoing.
    pub outgoing_time: Option<Duration>,
    /// The model and the context.
    model_key: Option<(ContentHash, u32)>,
    pub preemption: Option<Preemption>,
    history: History,
}

/// What earlier steps have observed.
#[derive(Default)]
struct History {
    phase: Option<ChainPhase>,
    progress_time: Duration,
    hop_faults: HopFaults,
    streams: Option<StreamSummary>,
    arrivals: Vec<Arrival>,
    /// See `Summary::router_bits`.
    committed_router_bits: u64,
    /// The time of the activation, if streams have waited for it. They leave a replaced chain at once, so that may have
    /// had none to pass on as `arrivals`.
    move_start_time: Option<Duration>,
}

#[derive(Default)]
pub(super) struct ChainMonitor {
    chains: BTreeMap<ChainId, ChainHealth>,
    pub reclamations: Reclamations,
}

impl ChainMonitor {
    /// Returns `None` for a chain that the current step has added.
    pub fn get_health(&self, id: &ChainId) -> Option<&ChainHealth> {
        self.chains.get(id)
    }

    pub fn find_oldest_stream_epoch(&self) -> Option<u64> {
        self.chains.values().filter_map(|health| health.stream_epoch).min()
    }

    pub fn iter_chains(&self) -> impl Iterator<Item = (ChainId, &ChainHealth)> {
        self.chains.iter().map(|(id, health)| (*id, health))
    }

    pub fn is_fetched(&self, id: &ChainId) -> bool {
        self.get_health(id).is_some_and(|health| health.observation.is_fetched())
    }

    pub fn awaits_streams(&self, now: Duration) -> bool {
        self.chains.values().any(|health| health.awaits_streams(now))
    }

    /// Monitors each chain of the deployment, and passes on the streams of those that have left it.
    fn follow_chains(&mut self, step: &mut Step) {
        let deployment = step.deployment.clone();
        let summary = deployment.get_summary();
        let is_committed = |id: &ChainId| deployment.chains.get_row(id).is_some();
        let ended = self.chains.iter().filter(|(id, _)| !is_committed(id)).map(|(_, health)| health);
        for health in ended.filter(|health| health.is_pending()) {
            for (node, reason) in health.list_faulty_nodes(step) {
                step.record_failed_plan(node, reason);
            }
        }
        let ended = self.chains.extract_if(.., |id, _| !is_committed(id));
        let lost_chains = Vec::from_iter(ended.filter(|(_, health)| health.stream_epoch.is_some()));
        for (id, chain, status) in step.deployment.list_chains() {
            let health = self.chains.entry(id).or_insert_with(|| {
                let inherited = summary.moving_streams.get(&id).into_iter().flatten();
                let arrivals = inherited.map(|streams| Arrival::new(step.now, streams.clone(), true));
                let history = History { arrivals: arrivals.collect(), ..History::default() };
                ChainHealth { fetched_time: step.now, history, ..ChainHealth::default() }
            });
            health.history.committed_router_bits = summary.router_bits.get(&id).copied().unwrap_or(0);
            health.model_key = Some((chain.model, chain.context_tokens));
            let can_take_streams = |lost: &ChainHealth| {
                lost.model_key.is_some_and(|(model, context_tokens)| {
                    model == chain.model
                        && (context_tokens == chain.context_tokens || status.find_waiting_epoch().is_some())
                })
            };
            for (lost_id, lost) in lost_chains.iter().filter(|(_, lost)| can_take_streams(lost)) {
                let Some(epoch) = lost.stream_epoch.filter(|epoch| id.is_listed_by(*epoch)) else { continue };
                // A pending chain has the other streams in its committed state.
                let is_successor = status.predecessor == Some(*lost_id) || status.find_waiting_epoch().is_some();
                if is_successor || !status.is_pending() {
                    let routers = if is_successor { lost.list_routers(step) } else { Vec::new() };
                    let streams = MovingStreams { epoch, routers, loss_ms: step.clock_ms };
                    health.history.arrivals.push(Arrival::new(step.now, streams, is_successor));
                }
            }
        }
    }

    /// Adds to the next state what a new leader could not observe: the streams that are moving to a successor.
    pub fn record_moving_streams(&mut self, step: &mut Step) {
        self.follow_chains(step);
        let list_streams = |(id, health): (&ChainId, &ChainHealth)| {
            Some((*id, Vec::from_iter(health.iter_expected_streams().cloned())))
                .filter(|(_, streams)| !streams.is_empty())
        };
        let moving_streams = BTreeMap::from_iter(self.chains.iter().filter_map(list_streams));
        let header = &step.next_state.header;
        let router_bits = BTreeMap::from_iter(self.chains.iter().filter_map(|(id, health)| {
            let is_leader_only = header.voters.current.len() > 1 && health.observation.nodes.iter().eq(&header.leader);
            let new_bits = health.history.streams.filter(|_| is_leader_only).map_or(0, |streams| streams.router_bits);
            Some((*id, health.history.committed_router_bits | new_bits)).filter(|(_, bits)| *bits != 0)
        }));
        step.deployment
            .update_summary(|summary| (summary.moving_streams, summary.router_bits) = (moving_streams, router_bits));
    }

    pub fn update_chains(&mut self, step: &mut Step, paths: &Paths) {
        self.follow_chains(step);
        for (id, chain, status) in step.deployment.clone().list_chains() {
            let mut observation = Observation::from_reports(step, paths, (id, chain, status));
            observation.request_reports(step, status.get_phase());
            let health = self.chains.get_mut(&id).expect("each chain of the next state is monitored");
            health.preemption = step.find_preemption(chain, status, observation.is_interrupted);
            // For its streams, an immediate preemption is the loss of that node.
            let evicted_node = match (health.preemption, status.get_phase()) {
                (Some(Preemption::Immediate(node)), ChainPhase::Draining) => Some(node),
                _ => None,
            };
            if evicted_node.is_some() {
                (observation.is_linked, observation.is_interrupted) = (false, true);
            }
            health.record_observation(step, status, observation);
            health.update_failed_hops(step, status);
            if health.observation.is_linked && !health.failed_hops.is_empty() {
                health.relink_time = Some(step.now);
            }
            let find_refusal = |node: &NodeId| Some((*node, health.check_refusal(step, id, chain, *node)?));
            health.refusals = health.observation.nodes.iter().filter_map(find_refusal).collect();
            health.refusals.extend(evicted_node.map(|node| (node, "a model of higher priority needs it".into())));
            health.check_progress(step, id, chain);
            health.fault_time = health.is_faulty().then(|| health.fault_time.unwrap_or(step.now));
            health.has_exited_stage =
                health.is_faulty() && (health.has_exited_stage || health.observation.has_exited_stage());
        }
        // Spares may have failed together with the stages, and each one in a repair costs `Timer::BudgetReplyTimeout`.
        if self.chains.values().any(|health| !health.observation.is_linked) {
            let (members, state) = (step.members, step.next_state.clone());
            for id in members.keys().filter(|id| is_alive(members, id) && state.is_admitted(id)) {
                step.request_report(*id, Timer::MaxReportAge.get_duration());
            }
        }
    }
}

/// A report does not change while a node syncs, verifies or loads whole shards, which takes minutes for a large model.
fn compute_stall_timeout(chain: &Chain) -> Duration {
    let layer_bytes = chain.stages.iter().map(|stage| stage.memory.weight_bytes / u64::from(stage.layer_count.max(1)));
    let shard_seconds = layer_bytes.max().unwrap_or(0) / SLOW_DISK_BYTES_PER_SECOND;
    Duration::from_secs(shard_seconds * MAX_DOWNLOAD_COUNT as u64) + Timer::MinStallTimeout
}

impl ChainHealth {
    /// Whether the chain needs other nodes or another order, as opposed to time for loading.
    pub fn is_faulty(&self) -> bool {
        !self.refusals.is_empty() || !self.observation.silent_nodes.is_empty() || !self.failed_hops.is_empty()
    }

    /// Whether the only fault is a hop that keeps breaking, so that the streams will probably advance again soon.
    pub fn is_relinking(&self, now: Duration) -> bool {
        self.refusals.is_empty()
            && self.observation.silent_nodes.is_empty()
            && self.relink_time.is_some_and(|time| now < time + Timer::MaxHopGrace)
    }

    /// Whether the chain was pending when it was last observed.
    pub fn is_pending(&self) -> bool {
        self.history.phase == Some(ChainPhase::Pending)
    }

    /// Whether a stage has reported the chain's streams. Otherwise `stream_epoch` is an assumption.
    pub fn has_stream_report(&self) -> bool {
        self.history.streams.is_some()
    }

    /// The time since a later plan followed that of the oldest reported stream. Zero if none has.
    pub fn estimate_stream_age(&self, step: &Step) -> Duration {
        let epoch = self.stream_epoch.filter(|_| self.has_stream_report()).unwrap_or(u64::MAX);
        let next_plan = step.deployment.plans.iter_rows().find(|(other, _)| *other > epoch);
        let next_plan = next_plan.filter(|(other, _)| *other <= step.deployment.get_summary().active_epoch);
        Duration::from_secs(next_plan.map_or(0, |(_, plan)| step.unix_seconds.saturating_sub(plan.unix_seconds)))
    }

    /// Whether streams of another chain may be moving here, and have no lease yet.
    pub fn awaits_streams(&self, now: Duration) -> bool {
        self.iter_expected_streams().next().is_some()
            || self.history.move_start_time.is_some_and(|time| now < time + Timer::StreamMoveTimeout)
    }

    /// Whether the streams of a lost chain may still move here.
    pub fn has_arrivals(&self) -> bool {
        !self.history.arrivals.is_empty()
    }

    pub fn iter_expected_streams(&self) -> impl Iterator<Item = &MovingStreams> {
        self.history.arrivals.iter().filter(|arrival| arrival.is_expected).map(|arrival| &arrival.streams)
    }

    /// The nodes that may have the clients of the chain's streams, and of those that it awaits. A process that has
    /// exited has none.
    fn list_routers(&self, step: &Step) -> Vec<NodeId> {
        let router_bits =
            self.history.streams.map_or(self.history.committed_router_bits, |streams| streams.router_bits);
        let has_exited =
            |node: &NodeId| self.observation.has_exited_stage() && self.observation.silent_nodes.contains(node);
        let is_awaited = |node: &NodeId| {
            step.is_silent(node) && self.history.arrivals.iter().any(|arrival| arrival.streams.routers.contains(node))
        };
        let is_router = |node: &NodeId| router_bits & StreamSummary::compute_router_bit(*node) != 0 || is_awaited(node);
        let nodes = step.next_state.nodes.iter_rows().filter(|(_, record)| !record.is_removed).map(|(node, _)| node);
        nodes.filter(|node| is_router(node) && !has_exited(node)).collect()
    }

    /// The nodes that make the chain faulty, each with the reason.
    fn list_faulty_nodes(&self, step: &Step) -> BTreeMap<NodeId, String> {
        let silent = self.observation.silent_nodes.iter().map(|node| (*node, "it stopped answering".to_owned()));
        let ends = self.failed_hops.keys().flat_map(|&(from, to)| [(from, to), (to, from)]);
        let ends =
            ends.map(|(node, peer)| (node, format!("its path to {} failed", step.next_state.get_node_name(&peer))));
        silent.chain(ends).chain(self.refusals.clone()).collect()
    }

    fn record_observation(&mut self, step: &mut Step, status: &ChainStatus, observation: Observation) {
        let (history, phase) = (&mut self.history, status.get_phase());
        let was_pending = history.phase == Some(ChainPhase::Pending);
        let is_new_phase = history.phase.replace(phase) != Some(phase);
        if is_new_phase && phase == ChainPhase::Active {
            observation.nodes.iter().for_each(|node| step.record_activation(*node));
        }
        if was_pending && is_new_phase && self.stream_epoch.is_some() {
            history.move_start_time = Some(step.now);
        }
        if is_new_phase || observation.reports != self.observation.reports {
            history.progress_time = step.now;
        }
        if observation.is_fetched() {
            self.fetched_time = step.now;
        }
        let is_outgoing = matches!(status.state, ChainState::Outgoing { .. });
        self.outgoing_time = is_outgoing.then(|| self.outgoing_time.unwrap_or(step.now));
        self.return_time = observation.nodes.iter().filter_map(|node| step.find_return_time(node)).max();
        history.streams = observation.streams.or(history.streams);
        self.stream_epoch = match (status.state, history.streams) {
            (ChainState::Pending { stream_epoch, .. }, _) => stream_epoch,
            (_, Some(streams)) => streams.has_streams.then_some(streams.oldest_epoch),
            // No stage has told this leader, so it assumes that the chain is in use.
            (_, None) => Some(status.min_stream_epoch),
        };
        history.arrivals.retain_mut(|arrival| arrival.advance_time(step, observation.is_linked));
        self.stream_epoch = history.arrivals.iter().map(|arrival| arrival.streams.epoch).chain(self.stream_epoch).min();
        self.observation = observation;
    }

    fn is_stalled(&self, now: Duration, chain: &Chain) -> bool {
        let Observation { hop_faults, nodes, .. } = &self.observation;
        let lacks_only_own_hop =
            hop_faults.keys().any(|(from, to)| from == to) && nodes.iter().all(|node| self.observation.is_loaded(node));
        let timeout =
            if lacks_only_own_hop { Timer::OwnHopTimeout.get_duration() } else { compute_stall_timeout(chain) };
        now >= self.history.progress_time + timeout
    }

    /// Returns why `node` has given up its part, if it has. A node whose declarations do not explain why is excluded.
    fn check_refusal(&self, step: &mut Step, id: ChainId, chain: &Chain, node: NodeId) -> Option<String> {
        let (observation, facts) = (&self.observation, step.find_facts(&node));
        // A node that lowers its budget keeps its layers for the running streams, unless its own process exits.
        let has_streams = self.history.phase == Some(ChainPhase::Draining)
            || !observation.is_linked && self.stream_epoch.is_some()
            || self.awaits_streams(step.now);
        let has_exited = observation.has_exited_stage() && observation.silent_nodes.contains(&node);
        let keeps_layers = has_streams
            && !has_exited
            && matches!(
                observation.reports.get(&node),
                None | Some(ChainReport::Loading { .. } | ChainReport::Loaded { .. })
            );
        let declared_reason = facts.and_then(|facts| match facts.availability {
            Availability::Paused | Availability::MemoryPressure => Some("it gave up its memory"),
            _ if keeps_layers => None,
            _ => is_over_budget(&chain.stages, node, facts.budget_bytes).then_some("it lowered its memory budget"),
        });
        if let Some(ChainReport::Refused { reason }) = observation.reports.get(&node) {
            if facts.is_some_and(|facts| supplies_only_replacement(&step.deployment, facts, chain)) {
                step.readmit_node(node, id);
            } else if declared_reason.is_none() && facts.is_none_or(|facts| facts.storage.disk_problem.is_none()) {
                step.exclude_node(node, Timer::RefusalExclusion, Some(id), reason.clone());
            }
            return Some(reason.clone());
        }
        if observation.is_linked {
            step.readmit_node(node, id);
        }
        let is_stalled = observation.is_interrupted && self.is_stalled(step.now, chain) && step.is_excluded(&node);
        let removal = step.next_state.is_removed(&node).then_some("it was removed");
        // Its links may predate its firewall, but other nodes open a connection for each request.
        let is_blocked = chain.stages.first().is_some_and(|first| first.node == node)
            && step.members.get(&node).is_some_and(|member| member.link.is_inbound_blocked);
        let firewall = is_blocked.then_some("it accepts no inbound connection");
        declared_reason.or(is_stalled.then_some(STALL_REASON)).or(removal).or(firewall).map(str::to_owned)
    }

    fn update_failed_hops(&mut self, step: &mut Step, status: &ChainStatus) {
        let Observation { reports, silent_nodes, hop_faults, .. } = &self.observation;
        let mut faults = hop_faults.clone();
        // A stage that cannot reach the leader cannot report the fault of its own hop.
        if let Some(leader) = step.next_state.header.leader.filter(|_| faults.is_empty() && !status.is_pending()) {
            faults.extend(silent_nodes.iter().map(|node| ((leader, *node), HopFault::Silent)));
        }
        // A node drops the link to itself when its computation stalls, and then refuses the chain with that reason.
        faults.retain(|(from, to), _| from != to);
        let is_loading = |(_, next)| !matches!(reports.get(&next), None | Some(ChainReport::Loaded { .. }));
        let failed_hops = self.history.hop_faults.update_faults(step, &faults, is_loading);
        for &(from, to) in failed_hops.keys().filter(|hop| !self.failed_hops.contains_key(hop)) {
            let [from_name, to_name] = [from, to].map(|node| step.next_state.get_node_name(&node));
            tracing::info!("the hop from {from_name} to {to_name} has failed");
            step.update_policy(|policy, clock_ms| policy.record_hop_failure((from, to), clock_ms));
        }
        self.failed_hops = failed_hops;
    }

    /// Blames a stall on the nodes that are still fetching or loading, or else on the first stage.
    fn check_progress(&mut self, step: &mut Step, id: ChainId, chain: &Chain) {
        let observation = &self.observation;
        let awaits_memory = observation.is_fetched() && observation.has_waiting_node();
        if observation.is_linked || awaits_memory || !observation.silent_nodes.is_empty() {
            self.history.progress_time = step.now;
        } else if self.is_stalled(step.now, chain) && !self.is_faulty() {
            let is_stalled = |node: &&NodeId| !observation.is_loaded(node) && !observation.is_waiting(node);
            let mut stalled = Vec::from_iter(observation.nodes.iter().filter(is_stalled));
            stalled.extend(chain.stages.first().map(|stage| &stage.node).filter(|_| stalled.is_empty()));
            if stalled.iter().any(|node| lacks_shard_source(step.members, chain, **node)) {
                return self.history.progress_time = step.now;
            }
            for node in stalled {
                step.exclude_node(*node, Timer::RefusalExclusion, Some(id), STALL_REASON.into());
                if step.deployment.is_default() {
                    step.update_policy(|policy, clock_ms| policy.record_node_failure(*node, clock_ms));
                }
            }
            // This attempt has outlasted their exclusions, and the next one should try other nodes first.
            for node in step.list_failed_nodes(STALL_REASON) {
                if !step.is_excluded(&node) && !observation.nodes.contains(&node) {
                    step.exclude_node(node, Timer::EarlierStallExclusion, None, STALL_REASON.into());
                }
            }
        }
    }
}

/// Whether a node has a source of the requested model and none of the model of `chain`. Its refusal of `chain` then does
/// not apply to the requested model, for which it needs no disk space.
fn supplies_only_replacement(deployment: &Deployment, facts: &NodeFacts, chain: &Chain) -> bool {
    let (requested, models) = (deployment.requested.as_ref(), &facts.storage.source_models);
    requested.is_some_and(|requested| models.contains(&requested.model)) && !models.contains(&chain.model)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::simulation::build_workload;
    use layerpool_planner::ChainLayout;
    use layerpool_types::{Stage, StageMemory};

    #[test]
    fn stall_timeout_grows_with_the_size_of_a_layer() {
        let compute_seconds = |layer_bytes: u64| {
            let memory = StageMemory { weight_bytes: 10 * layer_bytes, ..StageMemory::default() };
            let stages = vec![Stage::new(NodeId([0; 32]), 0, 10, memory)];
            compute_stall_timeout(&ChainLayout { slot_count: 1, stages }.into_chain(1, &build_workload(0))).as_secs()
        };
        assert_eq!([44_000_000, 4_400_000_000].map(compute_seconds), [120, 472]);
    }
}
