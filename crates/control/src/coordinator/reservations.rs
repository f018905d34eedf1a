//! The memory and the disk space that each deployment takes on each node. This is all that deployments know of each other.
//!
//! The default model may preempt any added model. An added model takes only what all others leave, and yields to an
//! earlier one if both no longer fit. Drafters take the remainder.

use super::{
    Step,
    chain_health::{ChainHealth, ChainMonitor},
    transition::can_serve_requests,
};
use crate::{
    chain_status::{ChainState, ChainStatus},
    deployment::Deployment,
    members::Members,
};
use layerpool_planner::{Pool, compute_node_bytes, get_share_disk_bytes, get_usable_bytes, sum_assigned_bytes};
use layerpool_types::{
    Chain, ChainPhase, ContentHash, DeploymentId, ModelProfile, NodeFacts, NodeId, ShardKey, Share, Stage,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// By model, key and share, since deployments of one model share their shards.
pub(super) type ShardSizes = BTreeMap<(ContentHash, ShardKey, Share), u64>;

#[derive(Default)]
struct Reservation {
    memory_bytes: u64,
    /// The most that one standby of an added model needs. The default model avoids it if it must preempt a chain.
    standby_bytes: u64,
    stage_shards: ShardSizes,
    /// No chain is placed in their space, and none is preempted for it.
    backup_shards: ShardSizes,
    /// A chain has yet to load here, so it may need the disk space.
    is_loading: bool,
    /// Requests or streams wait for that chain.
    is_urgent: bool,
}

type Row = (DeploymentId, Arc<BTreeMap<NodeId, Reservation>>);

/// The reservations of all deployments but the one that is being reconciled.
#[derive(Clone, Default)]
pub(super) struct Reservations {
    /// From the current step.
    higher_rows: Vec<Row>,
    /// From the previous step.
    lower_rows: Vec<Row>,
    /// The nodes on which a planned change of the default model waits until a preempted chain has drained.
    blocked_nodes: BTreeSet<NodeId>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Preemption {
    /// The chain finishes its streams.
    Graceful,
    /// Its streams must leave this node at once.
    Immediate(NodeId),
}

fn iter_reservations(rows: &[Row], node: NodeId) -> impl Iterator<Item = &Reservation> {
    rows.iter().filter_map(move |(_, reservations)| reservations.get(&node))
}

fn sum_memory_bytes(rows: &[Row], node: NodeId) -> u64 {
    iter_reservations(rows, node).map(|reservation| reservation.memory_bytes).sum()
}

impl Reservations {
    pub fn start_step(self) -> Self {
        let blocked_nodes = if self.higher_rows.len() > 1 { self.blocked_nodes } else { BTreeSet::new() };
        Self { higher_rows: Vec::new(), lower_rows: self.higher_rows, blocked_nodes }
    }

    pub fn remove_deployment(&mut self, id: DeploymentId) {
        self.lower_rows.retain(|(other_id, _)| *other_id != id);
    }

    fn iter_others(&self, node: NodeId) -> impl Iterator<Item = &Reservation> {
        iter_reservations(&self.higher_rows, node).chain(iter_reservations(&self.lower_rows, node))
    }

    /// The memory of the other deployments on `node`.
    pub fn sum_other_bytes(&self, node: NodeId) -> u64 {
        sum_memory_bytes(&self.higher_rows, node) + sum_memory_bytes(&self.lower_rows, node)
    }

    pub fn sum_standby_bytes(&self, node: NodeId) -> u64 {
        self.iter_others(node).map(|other| other.standby_bytes).sum()
    }

    /// Whether `stages` of the default model need the memory of an added model's chain, and whether that of its standby.
    pub fn find_conflicts(&self, members: &Members, stages: &[Stage]) -> [bool; 2] {
        let stage_members = stages.iter().filter_map(|stage| members.get_key_value(&stage.node));
        [Self::sum_other_bytes, Self::sum_standby_bytes].map(|sum_bytes| {
            stage_members.clone().filter(|(id, _)| self.higher_rows.is_empty() && sum_bytes(self, **id) > 0).any(
                |(&id, member)| {
                    sum_assigned_bytes(stages, id) + sum_bytes(self, id) > get_usable_bytes(member.facts.budget_bytes)
                },
            )
        })
    }

    /// The part of `sum_other_bytes` that the current deployment cannot preempt.
    pub fn sum_fixed_bytes(&self, node: NodeId) -> u64 {
        if self.higher_rows.is_empty() { 0 } else { self.sum_other_bytes(node) }
    }

    /// Has a node once for each other deployment that holds memory there.
    pub fn iter_used_nodes(&self) -> impl Iterator<Item = NodeId> {
        let reservations = self.higher_rows.iter().chain(&self.lower_rows).flat_map(|(_, row)| row.iter());
        reservations.filter(|(_, reservation)| reservation.memory_bytes > 0).map(|(node, _)| *node)
    }

    /// Lowers the budgets of `pool`, which is for `model`, to what the other deployments leave.
    pub fn subtract_from_pool(&self, pool: &mut Pool, model: ContentHash) {
        for (&id, node) in &mut pool.nodes {
            node.reserve_memory(self.sum_other_bytes(id));
            let shards = self.iter_others(id).flat_map(|other| other.stage_shards.iter().chain(&other.backup_shards));
            let sizes = BTreeMap::from_iter(shards.filter(|((other_model, ..), _)| *other_model != model));
            node.other_model_disk_bytes += sizes.into_values().sum::<u64>();
        }
    }

    /// Whether `shards` fit the disk of `node` beside the stages of higher priority. Without those, the node decides.
    pub fn fits_disk(&self, (node, facts): (NodeId, &NodeFacts), mut shards: ShardSizes) -> bool {
        let own_count = shards.len();
        shards.extend(iter_reservations(&self.higher_rows, node).flat_map(|higher| &higher.stage_shards));
        [0, shards.len()].contains(&own_count) || shards.values().sum::<u64>() <= facts.disk_budget_bytes
    }
}

impl Step<'_> {
    pub fn iter_blocked_nodes(&self) -> impl Iterator<Item = &NodeId> {
        self.reservations.blocked_nodes.iter().filter(|_| self.deployment.is_default())
    }

    /// Whether `chain` fits beside the deployments that the current one cannot preempt.
    pub fn fits_reservations(&self, chain: &Chain) -> bool {
        chain.stages.iter().all(|stage| {
            let byte_count =
                sum_assigned_bytes(&chain.stages, stage.node) + self.reservations.sum_fixed_bytes(stage.node);
            byte_count <= self.get_usable_bytes(stage.node) && self.fits_disk(chain, stage.node)
        })
    }

    /// A node that gossip has not listed yet keeps its stages.
    pub fn get_usable_bytes(&self, node: NodeId) -> u64 {
        self.find_facts(&node).map_or(u64::MAX, |facts| get_usable_bytes(facts.budget_bytes))
    }

    fn fits_disk(&self, chain: &Chain, node: NodeId) -> bool {
        let list_shards = || list_stage_shards(self.members, &self.deployment, chain, node);
        self.find_facts(&node).is_none_or(|facts| self.reservations.fits_disk((node, facts), list_shards()))
    }

    /// Whether a deployment of higher priority needs the memory or the disk space of `chain`.
    pub fn find_preemption(&self, chain: &Chain, status: &ChainStatus, is_interrupted: bool) -> Option<Preemption> {
        let (rows, is_active) = (&self.reservations.higher_rows, status.get_phase() == ChainPhase::Active);
        let check_node = |node: NodeId| {
            let higher_bytes = Some(sum_memory_bytes(rows, node)).filter(|byte_count| *byte_count > 0)?;
            let draining =
                self.deployment.list_chains().filter(|(_, _, other)| other.get_phase() == ChainPhase::Draining);
            let own_bytes = match status.get_phase() {
                ChainPhase::Draining => self.deployment.sum_memory_bytes(draining.map(|(_, other, _)| &**other), node),
                _ => sum_assigned_bytes(&chain.stages, node),
            };
            let (lacks_memory, lacks_disk) =
                (higher_bytes + own_bytes > self.get_usable_bytes(node), !self.fits_disk(chain, node));
            // A loaded chain needs no disk. Its drain releases its shards.
            let is_awaited = !is_active || iter_reservations(rows, node).any(|higher| higher.is_loading);
            if lacks_memory && iter_reservations(rows, node).any(|higher| higher.is_urgent)
                || lacks_disk && is_interrupted
            {
                return Some(Preemption::Immediate(node));
            }
            (lacks_memory || lacks_disk && is_awaited).then_some(Preemption::Graceful)
        };
        chain.stages.iter().filter_map(|stage| check_node(stage.node)).max()
    }
}

impl Deployment {
    /// The memory of `node` while it runs all of `chains`. Chains of one model share their weights.
    pub(super) fn sum_memory_bytes<'a>(&self, chains: impl IntoIterator<Item = &'a Chain>, node: NodeId) -> u64 {
        let mut chains_by_model = BTreeMap::<_, Vec<&Chain>>::new();
        chains.into_iter().for_each(|chain| chains_by_model.entry(chain.model).or_default().push(chain));
        let compute_model_bytes =
            |(model, chains): (_, Vec<&Chain>)| match self.iter_workloads().find(|each| each.model == model) {
                Some(workload) => compute_node_bytes(&workload.profile, &chains, node),
                None => sum_assigned_bytes(chains.iter().flat_map(|chain| &chain.stages), node),
            };
        chains_by_model.into_iter().map(compute_model_bytes).sum()
    }
}

/// Adds the reservations of the current deployment, once its chains have changed.
pub(super) fn reserve_deployment(step: &mut Step, chain_monitor: &ChainMonitor) {
    let (deployment, can_serve) = (&step.deployment, can_serve_requests(step, chain_monitor));
    let (mut row, mut chains_by_node) = (BTreeMap::<NodeId, Reservation>::new(), BTreeMap::<NodeId, Vec<_>>::new());
    for (id, chain, status) in deployment.list_chains() {
        let is_urgent = match status.is_pending() {
            true => status.is_awaited() || !can_serve,
            // The standby of a draining chain starts in an outage.
            false => status.outage_start_ms.is_some(),
        };
        for node in BTreeSet::from_iter(chain.stages.iter().map(|stage| stage.node)) {
            let is_loaded = chain_monitor
                .get_health(&id)
                .is_some_and(|ChainHealth { observation, .. }| observation.is_loaded(&node));
            let reservation = row.entry(node).or_default();
            reservation.stage_shards.extend(list_stage_shards(step.members, deployment, chain, node));
            reservation.is_loading |= status.is_pending() || status.is_broken();
            reservation.is_urgent |= is_urgent && !is_loaded;
            chains_by_node.entry(node).or_default().push((&**chain, &**status));
        }
    }
    for (node, chains) in chains_by_node {
        let sum_bytes = |is_included: fn(&ChainStatus) -> bool| {
            let selected = chains.iter().filter(|(_, status)| is_included(status));
            deployment.sum_memory_bytes(selected.map(|(chain, _)| *chain), node)
        };
        // Old and new chains hold the memory in turn if they do not fit together, or if the old one serves nobody.
        let fits =
            |byte_count: &u64| byte_count + step.reservations.sum_fixed_bytes(node) <= step.get_usable_bytes(node);
        let joint_bytes = Some(sum_bytes(|status| status.state != ChainState::Replaced)).filter(fits).unwrap_or(0);
        let peak_bytes = sum_bytes(ChainStatus::is_target).max(sum_bytes(|status| !status.is_target()));
        row.entry(node).or_default().memory_bytes = joint_bytes.max(peak_bytes);
    }
    for (node, byte_count) in &chain_monitor.reclamations.preempting_bytes {
        row.entry(*node).or_default().memory_bytes += byte_count;
    }
    let standby_sets = deployment.iter_standby_sets().filter(|set| !deployment.is_default() && set.is_current());
    for stage in standby_sets.flat_map(|set| set.list_standbys()).flat_map(|standby| standby.stages) {
        let reservation = row.entry(stage.node).or_default();
        reservation.standby_bytes = reservation.standby_bytes.max(stage.memory.get_total_bytes());
    }
    if let Some(workload) = deployment.requested.as_ref().filter(|_| deployment.is_default()) {
        for (node, _) in step.next_state.nodes.iter_rows() {
            let parts = step.next_state.list_backup_parts(&node);
            let sizes = list_share_sizes(step.members, node, (workload.model, &workload.profile), parts);
            if sizes.len() > 1 {
                row.entry(node).or_default().backup_shards = sizes;
            }
        }
        let blocked = row.iter().filter(|(node, own)| {
            let other_bytes = step.reservations.sum_other_bytes(**node);
            other_bytes > 0 && !own.is_urgent && own.memory_bytes + other_bytes > step.get_usable_bytes(**node)
        });
        step.reservations.blocked_nodes = blocked.map(|(node, _)| *node).collect();
    }
    step.reservations.higher_rows.push((deployment.id, row.into()));
}

/// Empty for the draining chain of a replaced model, whose shards are not pinned.
fn list_stage_shards(members: &Members, deployment: &Deployment, chain: &Chain, node: NodeId) -> ShardSizes {
    let stages = chain.stages.iter().filter(|stage| stage.node == node);
    let parts = stages.flat_map(|stage| stage.list_shard_shares(chain.get_layer_count()));
    let workload = deployment.iter_workloads().find(|workload| workload.model == chain.model);
    workload
        .map(|workload| list_share_sizes(members, node, (chain.model, &workload.profile), parts))
        .unwrap_or_default()
}

/// The sizes of `parts` and of the metadata. Empty if `node` reads `model` from its source. A member that has a whole
/// shard loads its share from that.
pub(super) fn list_share_sizes(
    members: &Members,
    node: NodeId,
    (model, profile): (ContentHash, &ModelProfile),
    parts: impl Iterator<Item = (ShardKey, Share)>,
) -> ShardSizes {
    // After a start, a node announces its sources only once it has opened them.
    let storage = members.get(&node).map(|member| &member.facts.storage);
    let is_source = storage.is_some_and(|storage| storage.is_opening_source || storage.source_models.contains(&model));
    let measure_part = |(key, share)| {
        let has_shard = members.get(&node).is_some_and(|member| member.facts.has_shard(model, key));
        let share = if has_shard { Share::WHOLE } else { share };
        ((model, key, share), get_share_disk_bytes(profile, key, share))
    };
    parts.chain([(ShardKey::Metadata, Share::WHOLE)]).filter(|_| !is_source).map(measure_part).collect()
}
