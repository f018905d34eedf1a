//! Drives a process's `WorkerCore` against models of its disk, its memory ledger and its stages.

use super::{build_workload, machine::Machine, stage_links::StageLinks, world::World};
use crate::{
    ControlView,
    worker::{Assignment, AttemptId, Conditions, Effect, Event, TaskId, WorkerCore},
};
use layerpool_membership::MemberState;
use layerpool_planner::{compute_node_bytes, get_usable_bytes, sum_shard_disk_bytes};
use layerpool_types::{
    Chain, ChainId, ChainPhase, ChainReport, ContentHash, DrafterOutcome, ModelProfile, NodeId, ShardKey, Share,
    WorkerReport,
};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

pub const LOAD_TIME: Duration = Duration::from_millis(300);

#[derive(Clone, Copy, PartialEq)]
enum Activity {
    Idle,
    /// One shard arrives in each tick from `next_tick` on.
    Fetching {
        next_tick: u32,
    },
    Reserving {
        budget_bytes: u64,
    },
    Loading {
        start_time: Duration,
        end_time: Duration,
        loaded_count: usize,
    },
    Running,
}

struct Attempt {
    assignment: Arc<Assignment>,
    profile: Arc<ModelProfile>,
    activity: Activity,
    is_charged: bool,
    phase: Option<ChainPhase>,
    links: StageLinks,
    sent_report: Option<ChainReport>,
}

pub struct Worker {
    core: WorkerCore,
    attempts: BTreeMap<AttemptId, Attempt>,
    /// The inputs that `core` has.
    view: Arc<ControlView>,
    conditions: Conditions,
    pub report: WorkerReport,
    pub drafter_outcome: Option<(ContentHash, DrafterOutcome)>,
}

impl Worker {
    pub fn new(node: NodeId) -> Self {
        let (attempts, view, conditions, report) = Default::default();
        Self { core: WorkerCore::new(node, conditions), attempts, view, conditions, report, drafter_outcome: None }
    }

    /// `None` unless the stages of the chain `id` run.
    pub(super) fn find_links(&self, id: ChainId) -> Option<&StageLinks> {
        let mut running = self.attempts.values().filter(|attempt| attempt.activity == Activity::Running);
        running.find(|attempt| attempt.assignment.id == TaskId::Chain(id)).map(|attempt| &attempt.links)
    }

    /// The memory of the charged attempts and of `candidate`. Chains of one model share their weights.
    fn count_charged_bytes(&self, node: NodeId, candidate: Option<AttemptId>) -> u64 {
        let mut models = BTreeMap::<ContentHash, (&ModelProfile, Vec<&Chain>)>::new();
        for (_, attempt) in self.attempts.iter().filter(|(id, attempt)| attempt.is_charged || Some(**id) == candidate) {
            let chain = &*attempt.assignment.chain;
            models.entry(chain.model).or_insert((&attempt.profile, Vec::new())).1.push(chain);
        }
        models.values().map(|(profile, chains)| compute_node_bytes(profile, chains, node)).sum()
    }
}

impl World {
    /// Advances the worker of a running process by one tick, and returns its report.
    pub fn advance_worker(&mut self, index: usize) -> WorkerReport {
        let process = self.get_process(index);
        let view = process.view.clone();
        if !Arc::ptr_eq(&std::mem::replace(&mut process.worker.view, view.clone()), &view) {
            process.worker.core.set_view(&view);
        }
        let mut has_input = true;
        while std::mem::take(&mut has_input) {
            self.update_conditions(index);
            let now = self.now;
            for (id, effect) in self.get_worker(index).core.advance_time(now) {
                has_input = true;
                self.apply_worker_effect(index, id, effect);
            }
            // The attempts race for the node's memory. Here the newest wins, which is the worst order.
            for id in Vec::from_iter(self.get_worker(index).attempts.keys().rev().copied()) {
                for event in self.advance_attempt(index, id) {
                    has_input |= !matches!(event, Event::DrafterChecked { .. });
                    self.get_worker(index).core.handle_event(id, event);
                }
            }
        }
        if let Some(workload) = view.workload.as_ref().filter(|_| self.has_backups) {
            let slices =
                view.backup_slices.get(&self.machines[index].id).into_iter().flat_map(|slices| slices.iter().copied());
            self.fetch_shard(
                index,
                workload.model,
                view.backup_shards.iter().map(|&key| (key, Share::WHOLE)).chain(slices),
            );
        }
        let worker = self.get_worker(index);
        let (report, outcome) = (worker.core.build_report(), worker.core.build_drafter_outcome());
        if std::mem::replace(&mut worker.drafter_outcome, outcome) != worker.drafter_outcome {
            self.publish_facts(index);
        }
        report
    }

    fn get_worker(&mut self, index: usize) -> &mut Worker {
        &mut self.get_process(index).worker
    }

    fn get_attempt(&mut self, index: usize, id: AttemptId) -> &mut Attempt {
        self.get_worker(index).attempts.get_mut(&id).expect("the attempt is between `Fetch` and `Stop`")
    }

    fn update_conditions(&mut self, index: usize) {
        let machine = &self.machines[index];
        let (node, availability, budget_bytes) = (machine.id, machine.availability, machine.budget_bytes);
        let worker = self.get_worker(index);
        let charged_bytes = worker.count_charged_bytes(node, None);
        let conditions = Conditions { availability, budget_bytes, charged_bytes, is_stalled: false };
        if std::mem::replace(&mut worker.conditions, conditions) != conditions {
            worker.core.set_conditions(conditions);
        }
    }

    fn apply_worker_effect(&mut self, index: usize, id: AttemptId, effect: Effect) {
        let (start_time, end_time) = (self.now, self.now + self.load_time);
        match effect {
            Effect::Fetch { assignment, .. } => {
                let profile =
                    assignment.profile.clone().unwrap_or_else(|| build_workload(assignment.chain.model.0[0]).profile);
                let links = StageLinks::new(&self.get_worker(index).view, assignment.id);
                let activity = Activity::Fetching { next_tick: 0 };
                let attempt =
                    Attempt { assignment, profile, activity, is_charged: false, phase: None, links, sent_report: None };
                self.get_worker(index).attempts.insert(id, attempt);
            }
            Effect::CheckPaths => {
                let assignment = self.get_attempt(index, id).assignment.clone();
                let problem = self.is_fetch_blocked(index, &assignment).then(|| "it cannot fetch shards".into());
                self.get_worker(index).core.handle_event(id, Event::PathsChecked { problem });
            }
            Effect::Reserve { budget_bytes } => {
                self.get_attempt(index, id).activity = Activity::Reserving { budget_bytes }
            }
            Effect::Load => {
                self.get_attempt(index, id).activity = Activity::Loading { start_time, end_time, loaded_count: 0 };
            }
            Effect::Start => {
                self.get_attempt(index, id).activity = Activity::Running;
                if let TaskId::Chain(chain_id) = self.get_attempt(index, id).assignment.id {
                    self.checker.record_load(chain_id, self.machines[index].id);
                }
            }
            Effect::SetPhase(phase) => self.get_attempt(index, id).phase = Some(phase),
            Effect::Stop => {
                let worker = self.get_worker(index);
                if worker.attempts.remove(&id).expect("an attempt stops once").is_charged {
                    worker.core.handle_event(id, Event::Released);
                }
            }
        }
    }

    fn advance_attempt(&mut self, index: usize, id: AttemptId) -> Vec<Event> {
        let (node, now, tick_count) = (self.machines[index].id, self.now, self.tick_count);
        let attempt = self.get_attempt(index, id);
        let (assignment, profile) = (attempt.assignment.clone(), attempt.profile.clone());
        match &mut attempt.activity {
            Activity::Fetching { next_tick } if *next_tick <= tick_count => {
                *next_tick = tick_count + 1;
                let parts = assignment.shards.iter().map(|&key| (key, assignment.get_share(key)));
                let missing = self.fetch_shard(index, assignment.chain.model, parts);
                if missing.is_empty() {
                    self.get_attempt(index, id).activity = Activity::Idle;
                    return vec![Event::Fetched { profile }];
                } else if self.machines[index].is_disk_full {
                    return vec![Event::Failed { reason: "the disk is full".into(), is_corrupt_shard: false }];
                }
                let total_bytes = sum_shard_disk_bytes(&profile, assignment.shards.iter().copied());
                vec![Event::FetchProgress {
                    done_bytes: total_bytes - sum_shard_disk_bytes(&profile, missing),
                    total_bytes,
                }]
            }
            Activity::Idle | Activity::Fetching { .. } => Vec::new(),
            &mut Activity::Reserving { budget_bytes } => {
                let total_bytes = self.get_worker(index).count_charged_bytes(node, Some(id));
                let missing_bytes = total_bytes.saturating_sub(get_usable_bytes(budget_bytes));
                let attempt = self.get_attempt(index, id);
                (attempt.activity, attempt.is_charged) = (Activity::Idle, missing_bytes == 0);
                vec![if attempt.is_charged { Event::Reserved } else { Event::Denied { missing_bytes } }]
            }
            Activity::Loading { start_time, end_time, loaded_count } => {
                let shard_count = assignment.shards.len() as u32;
                let is_loaded = |count: u32| now >= *start_time + (*end_time - *start_time) * count / shard_count;
                let keys = assignment.shards.iter().zip(1..).skip(*loaded_count).filter(|(_, count)| is_loaded(*count));
                let events = Vec::from_iter(keys.map(|(&key, _)| Event::ShardLoaded(key)));
                *loaded_count += events.len();
                events
            }
            Activity::Running => {
                let (mut links, phase) = (attempt.links, attempt.phase);
                let view = self.get_worker(index).view.clone();
                let TaskId::Chain(chain_id) = assignment.id else {
                    return vec![Event::DrafterChecked { has_link: self.has_drafter_link(node, &view) }];
                };
                // An unconfirmed view may lack the chain, whose stages then run on.
                let Some((_, chain)) = view.iter_chains().find(|(_, chain)| chain.id == chain_id) else {
                    return Vec::new();
                };
                let report = self.advance_links(index, (chain, phase), &mut links);
                let attempt = self.get_attempt(index, id);
                attempt.links = links;
                let is_new = attempt.sent_report.replace(report.clone()).as_ref() != Some(&report);
                Vec::from_iter(is_new.then_some(Event::StagesChanged(report)))
            }
        }
    }

    /// Copies one of `parts` from a reachable holder, or joins its whole shard from reachable slices. Returns the keys of
    /// those that were missing before.
    fn fetch_shard(
        &mut self,
        index: usize,
        model: ContentHash,
        parts: impl Iterator<Item = (ShardKey, Share)>,
    ) -> Vec<ShardKey> {
        let missing = Vec::from_iter(parts.filter(|part| !self.has_part(index, model, *part)));
        let find_source = |&(key, share): &(ShardKey, Share)| {
            let holders = (0..self.machines.len()).filter(|holder| self.can_connect(index, *holder));
            if holders.clone().any(|holder| self.has_part(holder, model, (key, Share::WHOLE))) {
                return Some((key, share));
            }
            let slices = holders.flat_map(|holder| &self.machines[holder].slices);
            let slices = slices.filter(|((other, _), keys)| *other == model && keys.contains(&key));
            Share::select_cover(slices.map(|((_, share), _)| ((), *share))).map(|_| (key, Share::WHOLE))
        };
        let is_due = !(self.machines[index].is_disk_full || self.machines[index].is_fetch_stalled)
            && self.tick_count.is_multiple_of(self.ticks_per_shard);
        if let Some((key, share)) = missing.iter().filter(|_| is_due).find_map(find_source) {
            let machine = &mut self.machines[index];
            // A node fetches the metadata before any weights.
            machine.shards.entry(model).or_default().insert(ShardKey::Metadata);
            match share.is_whole() {
                true => machine.shards.entry(model).or_default().insert(key),
                false => machine.slices.entry((model, share)).or_default().insert(key),
            };
            self.transfer_count += 1;
            self.publish_facts(index);
        }
        missing.into_iter().map(|(key, _)| key).collect()
    }

    fn has_part(&self, index: usize, model: ContentHash, (key, share): (ShardKey, Share)) -> bool {
        let Machine { shards, slices, .. } = &self.machines[index];
        [shards.get(&model), slices.get(&(model, share))].into_iter().flatten().any(|keys| keys.contains(&key))
    }

    /// Whether gossip lists live holders for the missing shard that has the fewest, and none is reachable.
    fn is_fetch_blocked(&mut self, index: usize, assignment: &Assignment) -> bool {
        let (members, model) = (self.get_process(index).swim.build_member_map(), assignment.chain.model);
        let list_holders = |&key: &ShardKey| {
            let live_members = members.iter().filter(|(_, member)| member.state != MemberState::Dead);
            Vec::from_iter(
                live_members.filter(|(_, member)| member.facts.can_send_shard(model, key)).map(|(id, _)| *id),
            )
        };
        let missing =
            assignment.shards.iter().filter(|key| !self.has_part(index, model, (**key, assignment.get_share(**key))));
        let holders = missing.map(list_holders).min_by_key(Vec::len).unwrap_or_default();
        !holders.is_empty() && holders.iter().all(|holder| !self.can_nodes_connect(self.machines[index].id, *holder))
    }
}
