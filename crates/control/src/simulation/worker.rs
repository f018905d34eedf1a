//! A model of a node's worker: it fetches, reserves memory for, loads and links each chain of its confirmed view.

use super::{build_workload, world::World};
use crate::{ChainView, coordinator::list_hops, view::is_chain_for};
use layerpool_planner::{compute_node_bytes, get_usable_bytes};
use layerpool_types::{
    Availability, Chain, ChainId, ChainPhase, ChainReport, ChainUsage, ContentHash, HopFault, NodeId, ShardKey,
    StreamSummary, WorkerReport,
};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

pub const LOAD_TIME: Duration = Duration::from_millis(300);
/// How long a chain link stays silent before its stage gives it up. A closed link is noticed at once.
pub const SILENCE_TIMEOUT: Duration = Duration::from_millis(4500);

#[derive(Clone, Copy, PartialEq)]
enum Activity {
    Fetching,
    Loading { end_time: Duration },
    Loaded,
}

#[derive(Clone)]
struct Task {
    chain: Arc<Chain>,
    activity: Activity,
    /// When the whole chain was last linked, and when this node's own hops last worked.
    linked_time: Option<Duration>,
    hop_time: Option<Duration>,
    /// When the last request ends, once the chain drains.
    idle_time: Option<Duration>,
    streams: Option<StreamSummary>,
    /// The chain of a replaced model has drained since this task began, and has had no stream.
    is_empty_standby: bool,
}

#[derive(Default)]
pub struct Worker {
    tasks: BTreeMap<ChainId, Task>,
    pub report: WorkerReport,
}

impl Worker {
    pub fn is_loaded(&self, id: &ChainId) -> bool {
        self.tasks.get(id).is_some_and(|task| task.activity == Activity::Loaded)
    }
}

impl World {
    /// Advances the worker of a running process by one tick, and returns its report.
    pub fn advance_worker(&mut self, index: usize) -> WorkerReport {
        let (id, mut report) = (self.machines[index].id, WorkerReport::new());
        let view = self.get_process(index).view.clone();
        let is_own = |chain: &&ChainView| view.is_confirmed && chain.chain.stages.iter().any(|stage| stage.node == id);
        let own_chains: Vec<&ChainView> = view.chains.iter().chain(view.list_added_chains()).filter(is_own).collect();
        self.get_process(index).worker.tasks.retain(|id, _| own_chains.iter().any(|chain| chain.id == *id));
        // The workers of a node's chains race for its memory. Here the newest wins, which is the worst order.
        for chain in own_chains.into_iter().rev() {
            let built_workload = build_workload(chain.chain.model.0[0]);
            let workload = view.find_workload(chain.chain.model).map_or(&built_workload, |workload| workload);
            let fits = |world: &World, chains: &[&Chain]| {
                compute_node_bytes(&workload.profile, chains, id)
                    <= get_usable_bytes(world.machines[index].budget_bytes)
            };
            let (linked_time, hop_time, idle_time, streams) = Default::default();
            let task = Task {
                chain: chain.chain.clone(),
                activity: Activity::Fetching,
                linked_time,
                hop_time,
                idle_time,
                streams,
                is_empty_standby: chain.predecessor.is_some()
                    && view.chains.contains(chain)
                    && view.workload.as_ref().is_some_and(|served| !is_chain_for(&chain.chain, served)),
            };
            let mut activity = self.get_process(index).worker.tasks.entry(chain.id).or_insert(task).activity;
            let last_report = &self.get_process(index).worker.report;
            let is_default = view.chains.iter().any(|other| other.id == chain.id);
            let is_preempted = is_default
                && view.chains.iter().any(|other| chain.phase.is_preempted_by(other.phase, last_report.get(&other.id)));
            if is_preempted {
                activity = Activity::Fetching;
            }
            let is_paused = self.machines[index].availability == Availability::Paused;
            let state = match activity {
                _ if is_paused || activity == Activity::Fetching && !fits(self, &[&chain.chain]) => {
                    activity = Activity::Fetching;
                    ChainReport::Refused { reason: "paused or over budget".into() }
                }
                Activity::Fetching => self.fetch_stage_shards(index, &chain.chain).unwrap_or_else(|| {
                    let tasks = self.machines[index].process.iter().flat_map(|process| process.worker.tasks.values());
                    let resident = tasks.filter(|task| task.activity != Activity::Fetching).map(|task| &*task.chain);
                    if is_preempted || !fits(self, &resident.chain([&*chain.chain]).collect::<Vec<_>>()) {
                        return ChainReport::WaitingForMemory;
                    }
                    activity = Activity::Loading { end_time: self.now + self.load_time };
                    ChainReport::Loading { done_bytes: 0, total_bytes: 1 }
                }),
                Activity::Loading { end_time } if self.now < end_time => {
                    ChainReport::Loading { done_bytes: 0, total_bytes: 1 }
                }
                Activity::Loading { .. } | Activity::Loaded => {
                    activity = Activity::Loaded;
                    self.checker.record_load(chain.id, id);
                    self.get_process(index).worker.tasks.entry(chain.id).and_modify(|task| task.activity = activity);
                    self.advance_link(index, chain).expect("the chain is loaded")
                }
            };
            self.get_process(index).worker.tasks.entry(chain.id).and_modify(|task| task.activity = activity);
            report.insert(chain.id, state);
        }
        if let Some(workload) = view.workload.as_ref().filter(|_| self.has_backups) {
            self.fetch_shard(index, workload.model, view.backup_shards.iter().copied());
        }
        report
    }

    /// Returns `None` once the machine has all shards of its stages.
    fn fetch_stage_shards(&mut self, index: usize, chain: &Chain) -> Option<ChainReport> {
        let id = self.machines[index].id;
        let stages = chain.stages.iter().filter(|stage| stage.node == id);
        let missing_count =
            self.fetch_shard(index, chain.model, stages.flat_map(|stage| stage.list_shards(chain.get_layer_count())));
        match missing_count {
            0 => None,
            _ if self.machines[index].is_disk_full => Some(ChainReport::Refused { reason: "the disk is full".into() }),
            _ => Some(ChainReport::Fetching { done_bytes: 0, total_bytes: missing_count as u64 }),
        }
    }

    /// Copies one of `keys` from a reachable holder, and returns how many were missing before.
    fn fetch_shard(&mut self, index: usize, model: ContentHash, keys: impl Iterator<Item = ShardKey>) -> usize {
        let has_shard =
            |holder: usize, key| self.machines[holder].shards.get(&model).is_some_and(|keys| keys.contains(&key));
        let missing: Vec<ShardKey> = keys.filter(|key| !has_shard(index, *key)).collect();
        let has_source = |key: &&ShardKey| {
            (0..self.machines.len()).any(|holder| has_shard(holder, **key) && self.can_connect(index, holder))
        };
        let is_due = !(self.machines[index].is_disk_full || self.machines[index].is_fetch_stalled)
            && self.tick_count.is_multiple_of(self.ticks_per_shard);
        if let Some(key) = missing.iter().filter(|_| is_due).find(has_source) {
            self.machines[index].shards.entry(model).or_default().insert(*key);
            self.transfer_count += 1;
            self.publish_facts(index);
        }
        missing.len()
    }

    /// Returns `None` unless this machine has loaded `chain`.
    fn advance_link(&mut self, index: usize, chain: &ChainView) -> Option<ChainReport> {
        let (id, now) = (self.machines[index].id, self.now);
        let is_loaded =
            |node: NodeId| self.find_process(node).is_some_and(|process| process.worker.is_loaded(&chain.id));
        let hops = list_hops(&chain.chain);
        let down_hops: Vec<_> =
            hops.filter(|&(from, to)| !is_loaded(to) || !self.can_nodes_connect(from, to)).collect();
        let own_down_hop = down_hops.iter().find(|(from, _)| *from == id).map(|&(_, next)| (next, !is_loaded(next)));
        let hop_fault = own_down_hop.and_then(|(next, _)| match self.find_process(next) {
            None => Some((next, HopFault::Closed)),
            Some(_) => (!self.can_nodes_connect(id, next)).then_some((next, HopFault::Silent)),
        });
        let unstable_hop = self.unstable_hop.map(|(from, to)| (self.machines[from].id, self.machines[to].id));
        let unstable_hop =
            unstable_hop.filter(|hop| layerpool_planner::list_hops(&chain.chain.stages).any(|own| own == *hop));
        let is_reset = unstable_hop.is_some() && now.as_millis() % 2000 < 400;
        let reset_fault = unstable_hop
            .filter(|(from, _)| *from == id && down_hops.is_empty())
            .map(|(_, next)| (next, if is_reset { HopFault::Silent } else { HopFault::Unstable }));
        let (request_time, speed_percent) = (self.request_time, self.machines[index].speed_percent);
        let is_ring_closed = !chain.chain.stages.iter().all(|stage| is_loaded(stage.node));
        let first_node = chain.chain.stages[0].node;
        let serving_count = self.checker.newest.statuses.iter_rows().filter(|(_, status)| status.is_serving()).count();
        let is_default = self.checker.newest.chains.get_row(&chain.id).is_some();
        let takes_requests = id == first_node && chain.phase == ChainPhase::Active && is_default;
        let request_count = u32::from(takes_requests) * self.request_count / serving_count.max(1) as u32;
        let running_count = request_count.min(chain.chain.slot_count);
        let load = ChainUsage { running_count, queued_count: request_count - running_count, ..ChainUsage::default() };
        let first_streams =
            self.find_process(first_node).and_then(|process| process.worker.tasks.get(&chain.id)?.streams);
        let task = self.machines[index]
            .process
            .as_mut()?
            .worker
            .tasks
            .get_mut(&chain.id)
            .filter(|task| task.activity == Activity::Loaded)?;
        let track_time = |time: Option<Duration>, is_up: bool, is_closed: bool| {
            if is_up { Some(now) } else { time.filter(|time| !is_closed && now < *time + SILENCE_TIMEOUT) }
        };
        task.linked_time = track_time(task.linked_time, down_hops.is_empty(), is_ring_closed);
        task.hop_time =
            track_time(task.hop_time, own_down_hop.is_none(), own_down_hop.is_some_and(|(_, is_closed)| is_closed));
        let has_streams = self.streams.running.iter().any(|stream| stream.chain_id == chain.id);
        task.is_empty_standby &= chain.phase == ChainPhase::Draining && !has_streams;
        if chain.phase == ChainPhase::Draining && !task.is_empty_standby {
            task.idle_time.get_or_insert(now + request_time);
        }
        let is_idle = chain.phase == ChainPhase::Draining && self.streams.idle_chain_ids.contains(&chain.id);
        let has_requests = !task.is_empty_standby && !is_idle && task.idle_time.is_none_or(|time| now < time);
        if id == first_node {
            task.streams = Some(self.streams.summarize_chain(chain, !has_requests));
        } else if down_hops.is_empty() {
            task.streams = first_streams;
        }
        Some(ChainReport::Loaded {
            is_linked: task.linked_time.is_some() && !is_reset,
            hop_fault: hop_fault.filter(|_| task.hop_time.is_none()).or(reset_fault),
            has_requests,
            streams: task.streams,
            load,
            speed_percent: task
                .streams
                .is_some_and(|streams| streams.has_streams && speed_percent > 0)
                .then_some(speed_percent),
        })
    }
}
