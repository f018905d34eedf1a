//! The inputs of one decision, indexed for the searches.

use crate::{
    ChainLayout, Hop, Inputs, PolicyState, Pool, PoolNode, Traffic, Workload, compute_member_memory, cost::CostModel,
    get_shard_disk_bytes, get_share_disk_bytes, get_usable_bytes, links::Links, objective::Horizon,
};
use layerpool_types::{
    Availability, Chain, ComputeSpeed, LinkEstimate, NodeId, ShardKey, ShardSet, Share, Stage, list_groups,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

/// Prefers shards that are already on disk where speed is nearly equal.
const DEFAULT_MOVEMENT_SURCHARGE: f64 = 0.01;

/// Standbys and failure reports search one repair for each member, which takes cubic time. In a plan with more members
/// than this, they try only the seed orders and stop at the first small repair.
const MAX_FULLY_ASSESSED_MEMBER_COUNT: usize = 12;

#[derive(Clone)]
pub(crate) struct Context<'a> {
    pub workload: &'a Workload,
    pub pool: &'a Pool,
    pub links: Links<'a>,
    pub layer_count: usize,
    /// `SearchOptions::movement_surcharge` for whole plans.
    pub movement_surcharge: f64,
    pub is_failure_hypothetical: bool,
    pub broken_chain_count: usize,
    /// The search leaves room for the prediction layer. Otherwise a chain has it only where it happens to fit.
    pub reserves_prediction_layer: bool,
    /// A chain that leaves no room for the draft model is predicted without drafts. A repair must not weigh that.
    checks_drafter_room: bool,
    /// Present nodes that the search must do without.
    pub lost_nodes: BTreeSet<NodeId>,
    /// For the choice between whole plans.
    pub horizon: Horizon,
    pub traffic: Traffic,
    state: &'a PolicyState,
    now_ms: u64,
    /// Nodes outside the current chains are excluded from this penalty on.
    node_penalty_limit: f64,
    hop_penalty_limit: f64,
    /// Each node's shards in the current chains of these weights. They stay on its disk during a change.
    assigned_shards: Arc<BTreeMap<NodeId, ShardSet>>,
    /// Those of them of which a node uses only one share. Without the whole shard, it stores a slice.
    pub assigned_slices: Arc<BTreeMap<NodeId, BTreeSet<(ShardKey, Share)>>>,
    contested_nodes: BTreeSet<NodeId>,
}

/// The resources with which one node can hold one stage.
#[derive(Clone)]
pub(crate) struct Host<'a> {
    pub id: NodeId,
    pub node: &'a PoolNode,
    pub speed: ComputeSpeed,
    pub memory_bytes: u64,
    /// For shards that are not pinned on the node.
    pub disk_bytes: u64,
    /// `None` allows every layer.
    pub allowed_layers: Option<Vec<bool>>,
    /// The layers that this host should keep if it can.
    pub current_layers: Option<Range<u32>>,
    pub penalty: f64,
}

impl<'a> Context<'a> {
    pub fn new(state: &'a PolicyState, now_ms: u64, inputs: Inputs<'a>) -> Self {
        let Inputs { workload, pool, chains } = inputs;
        let layer_count = workload.profile.layers.len();
        let mut assigned_shards: BTreeMap<NodeId, ShardSet> = BTreeMap::new();
        let mut assigned_slices: BTreeMap<NodeId, BTreeSet<_>> = BTreeMap::new();
        let has_same_weights = |model| model == workload.model || pool.equivalent_models.contains(&model);
        for current in chains.iter().filter(|current| has_same_weights(current.chain.model)) {
            for stage in &current.chain.stages {
                assigned_shards.entry(stage.node).or_default().extend(stage.list_shards(layer_count as u32));
                for slice in stage.list_shard_shares(layer_count as u32).filter(|(_, share)| !share.is_whole()) {
                    assigned_slices.entry(stage.node).or_default().insert(slice);
                }
            }
        }
        let (mut used_nodes, mut contested_nodes) = (BTreeSet::new(), BTreeSet::new());
        for current in chains {
            let nodes: BTreeSet<NodeId> = current.chain.stages.iter().map(|stage| stage.node).collect();
            contested_nodes.extend(nodes.into_iter().filter(|&node| !used_nodes.insert(node)));
        }
        let links = Links::new(pool, 0).infer_bottlenecks();
        Self {
            workload,
            pool,
            links,
            layer_count,
            movement_surcharge: DEFAULT_MOVEMENT_SURCHARGE,
            is_failure_hypothetical: false,
            broken_chain_count: chains.iter().filter(|current| current.is_broken).count(),
            reserves_prediction_layer: false,
            checks_drafter_room: false,
            lost_nodes: BTreeSet::new(),
            horizon: Horizon::PLAN,
            traffic: Traffic::from_pool(workload, pool),
            state,
            now_ms,
            node_penalty_limit: f64::INFINITY,
            hop_penalty_limit: f64::INFINITY,
            assigned_shards: assigned_shards.into(),
            assigned_slices: assigned_slices.into(),
            contested_nodes,
        }
    }

    /// Restricts the context for a change that is not forced.
    pub fn with_penalty_limit(self, penalty_limit: f64) -> Self {
        Self { hop_penalty_limit: penalty_limit, ..self.with_node_penalty_limit(penalty_limit) }
    }

    pub fn with_node_penalty_limit(self, node_penalty_limit: f64) -> Self {
        Self { node_penalty_limit, ..self }
    }

    pub fn with_drafter_room_check(self) -> Self {
        Self { checks_drafter_room: true, ..self }
    }

    /// For the repairs of all the failures that could happen.
    pub fn with_hypothetical_failure(self) -> Self {
        Self { is_failure_hypothetical: true, ..self }
    }

    /// Whether a node runs and has layers of a current chain that its owner wants moved.
    pub fn is_draining_member(&self, id: NodeId) -> bool {
        let is_draining = |node: &PoolNode| node.is_present && node.availability == Availability::Draining;
        self.assigned_shards.contains_key(&id) && self.pool.nodes.get(&id).is_some_and(is_draining)
    }

    pub fn has_many_members(&self) -> bool {
        self.assigned_shards.len() > MAX_FULLY_ASSESSED_MEMBER_COUNT
    }

    /// Ignores hop measurements taken before `oldest_ms`.
    pub fn with_measurements_since(self, oldest_ms: u64) -> Self {
        Self { links: Links::new(self.pool, oldest_ms).infer_bottlenecks(), ..self }
    }

    pub fn build_cost_model(&self, session_count: u32) -> CostModel<'a> {
        CostModel::new(&self.workload.profile, self.traffic, session_count)
    }

    pub fn get_node_penalty(&self, id: NodeId) -> f64 {
        self.state.get_node_penalty(id, self.now_ms)
    }

    /// The hop's estimate and penalty, or `None` if no chain may use it.
    pub fn get_usable_hop(&self, hop: Hop) -> Option<(LinkEstimate, f64)> {
        let penalty = self.state.get_hop_penalty(hop, self.now_ms);
        self.links.estimate_hop(hop).filter(|_| penalty < self.hop_penalty_limit).map(|link| (link, penalty))
    }

    /// The hosts of all nodes that can take layers and that `is_included`.
    pub fn list_hosts(&self, is_included: impl Fn(NodeId) -> bool) -> Vec<Host<'a>> {
        self.pool.nodes.keys().filter(|&&id| is_included(id)).filter_map(|&id| self.build_host(id)).collect()
    }

    pub fn build_host(&self, id: NodeId) -> Option<Host<'a>> {
        let node = self.pool.nodes.get(&id).filter(|node| node.can_hold_layers() && !self.lost_nodes.contains(&id))?;
        let assigned = self.assigned_shards.get(&id);
        let penalty = self.get_node_penalty(id);
        if assigned.is_none() && (penalty >= self.node_penalty_limit || node.availability == Availability::OnBattery) {
            return None;
        }
        let allowed_layers = (node.availability == Availability::OnBattery)
            .then(|| (0..self.layer_count as u32).map(|layer| self.is_assigned(id, ShardKey::Layer(layer))).collect());
        let memory_bytes = get_usable_bytes(node.budget_bytes);
        let disk_bytes = self.get_free_disk_bytes(id);
        Some(Host {
            id,
            node,
            speed: node.speed?,
            memory_bytes,
            disk_bytes,
            allowed_layers,
            current_layers: None,
            penalty,
        })
    }

    /// Whether two current chains name the node. That happens when a repair is aborted after another chain has taken a
    /// node that the repair left out. The broken chain's next repair must do without that node.
    pub fn is_contested(&self, id: NodeId) -> bool {
        self.contested_nodes.contains(&id)
    }

    pub fn is_assigned(&self, id: NodeId, key: ShardKey) -> bool {
        self.assigned_shards.get(&id).is_some_and(|shards| shards.contains(&key))
    }

    /// The disk bytes of `layer`, with the embedding or head that goes with it, leaving out what `is_excluded`.
    pub fn sum_layer_disk_bytes(&self, layer: usize, is_excluded: impl Fn(ShardKey) -> bool) -> u64 {
        let embedding = (layer == 0).then_some(ShardKey::Embedding);
        let head = (layer + 1 == self.layer_count).then_some(ShardKey::Head);
        let prediction =
            head.filter(|_| self.reserves_prediction_layer).map(|_| [ShardKey::Prediction, ShardKey::Embedding]);
        let keys = [embedding, Some(ShardKey::Layer(layer as u32)), head].into_iter().flatten();
        let keys = keys.chain(prediction.into_iter().flatten());
        keys.filter(|&key| !is_excluded(key)).map(|key| get_shard_disk_bytes(&self.workload.profile, key)).sum()
    }

    /// The nodes, layers and shares of `stages`, with the memory that they need for `slot_count`.
    pub fn rebuild_layout(&self, slot_count: u32, stages: &[Stage]) -> ChainLayout {
        self.build_group_layout(slot_count, stages.iter().map(|stage| (stage.node, stage.get_layers(), stage.share)))
    }

    /// Builds a chain from the members of consecutive groups, merging neighboring single stages on one node.
    pub fn build_group_layout(
        &self,
        slot_count: u32,
        members: impl Iterator<Item = (NodeId, Range<u32>, Share)>,
    ) -> ChainLayout {
        let mut merged: Vec<(NodeId, Range<u32>, Share)> = Vec::new();
        for (node, layers, share) in members {
            match merged.last_mut() {
                Some(previous) if previous.0 == node && previous.2.is_whole() && share.is_whole() => {
                    previous.1.end = layers.end
                }
                _ => merged.push((node, layers, share)),
            }
        }
        let stages = merged.into_iter().map(|member| self.build_stage(slot_count, member)).collect();
        let layout = ChainLayout { slot_count, stages };
        self.add_prediction_layer(&layout).unwrap_or(layout)
    }

    pub fn build_stage(&self, slot_count: u32, (node, layers, share): (NodeId, Range<u32>, Share)) -> Stage {
        let Workload { profile, context_tokens, .. } = self.workload;
        let memory = compute_member_memory(profile, layers.clone(), share, slot_count, *context_tokens);
        Stage { share, ..Stage::new(node, layers.start, layers.end - layers.start, memory) }
    }

    /// Output tokens per second of all sessions of a chain whose slots are all in use.
    pub fn predict_throughput(&self, slot_count: u32, stages: &[Stage]) -> f64 {
        let has_draft_model = self.pool.draft.is_some() && (!self.checks_drafter_room || self.has_drafter_room(stages));
        let traffic = self.traffic.adapt_to_chain(stages, has_draft_model);
        let cost_model = CostModel::new(&self.workload.profile, traffic, slot_count).adapt_to_chain(stages);
        f64::from(slot_count) * cost_model.predict_tokens_per_second(self.pool, &self.links, stages)
    }

    pub fn sum_throughput(&self, layouts: &[ChainLayout]) -> f64 {
        layouts.iter().map(|layout| self.predict_throughput(layout.slot_count, &layout.stages)).sum()
    }

    pub fn has_share(&self, id: NodeId, key: ShardKey, share: Share) -> bool {
        self.pool.nodes[&id].has_share(key, share)
    }

    /// The share of a node that is a member of a current chain's group.
    pub fn find_current_share(&self, id: NodeId) -> Option<Share> {
        self.assigned_slices.get(&id)?.first().map(|&(_, share)| share)
    }

    /// The shards that the node of `stage` must fetch, and the bytes of its share.
    pub fn list_missing_shares(&self, stage: &Stage) -> impl Iterator<Item = (ShardKey, u64)> {
        let parts = stage.list_shard_shares(self.layer_count as u32);
        let missing = parts.filter(|&(key, share)| !self.has_share(stage.node, key, share));
        missing.map(|(key, share)| (key, get_share_disk_bytes(&self.workload.profile, key, share)))
    }

    fn list_missing_shards(&self, layouts: &[ChainLayout]) -> Vec<(NodeId, ShardKey, u64)> {
        let list_entries = |stage| self.list_missing_shares(stage).map(move |(key, bytes)| (stage.node, key, bytes));
        layouts.iter().flat_map(|layout| &layout.stages).flat_map(list_entries).collect()
    }

    pub fn sum_missing_bytes(&self, layouts: &[ChainLayout]) -> u64 {
        self.list_missing_shards(layouts).iter().map(|&(.., byte_count)| byte_count).sum()
    }

    /// The time of the busiest link, when the missing part of each shard leaves its best connected holder once.
    pub fn estimate_transfer_seconds(&self, layouts: &[ChainLayout]) -> f64 {
        let (mut download_bits, mut upload_seconds) = (BTreeMap::<NodeId, Vec<f64>>::new(), BTreeMap::new());
        let mut upload_bytes = BTreeMap::<ShardKey, u64>::new();
        for (id, key, byte_count) in self.list_missing_shards(layouts) {
            download_bits.entry(id).or_default().push(8.0 * byte_count as f64);
            *upload_bytes.entry(key).or_default() += byte_count;
        }
        let download_seconds = download_bits
            .iter()
            .map(|(id, bits)| bits.iter().sum::<f64>() / self.pool.nodes[id].estimate_download_rate());
        for (key, byte_count) in upload_bytes {
            let bits = 8.0 * byte_count.min(get_shard_disk_bytes(&self.workload.profile, key)) as f64;
            let holders = self.pool.nodes.iter().filter(|(_, node)| node.is_present && node.shards.contains(&key));
            if let Some((rate, id)) = holders.map(|(&id, node)| (node.get_uplink().bits_per_second, id)).max() {
                *upload_seconds.entry(id).or_insert(0.0) += bits / rate.max(1) as f64;
            }
        }
        download_seconds.chain(upload_seconds.into_values()).fold(0.0, f64::max)
    }
}

impl PoolNode {
    /// Whether it can hold layers once it has measured its speed.
    pub(crate) fn is_unmeasured(&self) -> bool {
        self.is_present && self.speed.is_none() && self.availability == Availability::Available
    }

    /// Whether a new chain may name this node. One on battery only keeps the layers that it has.
    pub(crate) fn can_hold_layers(&self) -> bool {
        self.is_present
            && self.speed.is_some()
            && matches!(self.availability, Availability::Available | Availability::OnBattery)
    }
}

impl From<&Chain> for ChainLayout {
    fn from(chain: &Chain) -> Self {
        Self { slot_count: chain.slot_count, stages: chain.stages.clone() }
    }
}

pub(crate) fn count_slots(layouts: &[ChainLayout]) -> u32 {
    layouts.iter().map(|layout| layout.slot_count).sum()
}

pub(crate) fn list_nodes(layouts: &[ChainLayout]) -> impl Iterator<Item = NodeId> {
    layouts.iter().flat_map(|layout| &layout.stages).map(|stage| stage.node)
}

/// The hop after each stage, including the one from the last stage to the first, and those within one node.
pub fn list_ring_hops(stages: &[Stage]) -> impl Iterator<Item = Hop> {
    stages.iter().zip(stages.iter().cycle().skip(1)).map(|(from, to)| (from.node, to.node))
}

/// The hops that are measured before and while a chain serves. They stand in for the other ones between the members of
/// a group, whose number grows with the square of its size.
pub(crate) fn list_measured_hops(stages: &[Stage]) -> impl Iterator<Item = Hop> {
    list_ring_hops(stages).filter(|(from, to)| from != to)
}

/// The hops between different nodes: those of the ring, and then the other ones between the members of each group.
pub fn list_hops(stages: &[Stage]) -> impl Iterator<Item = Hop> {
    let member_hops = list_groups(stages)
        .flat_map(|members| members.iter().flat_map(move |from| members.iter().map(move |to| (from.node, to.node))));
    let member_hops = member_hops.filter(|hop| hop.0 != hop.1 && list_ring_hops(stages).all(|other| other != *hop));
    list_measured_hops(stages).chain(member_hops)
}

/// Slot counts to try when `max_slot_count` may not fit, in descending order: every small one, and 15% steps above.
pub(crate) fn list_slot_counts(max_slot_count: u32) -> impl Iterator<Item = u32> {
    std::iter::successors(Some(max_slot_count), |&count| Some(count.saturating_sub((count / 7).max(1))))
        .take_while(|&count| count > 0)
}
