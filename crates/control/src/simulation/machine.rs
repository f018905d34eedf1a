//! A simulated machine: its hardware, its disk and its process.

use super::worker::Worker;
use crate::{ControlView, consensus::DurableState, coordinator::PlanOutcome, message::Message, node::ControlNode};
use layerpool_membership::{
    AccessLink, HopError, Member, MemberState,
    swim::{self, Swim},
};
use layerpool_planner::{Hop, Workload, compute_stage_memory, get_required_budget_bytes};
use layerpool_types::{
    Availability, ComputeSpeed, ContentHash, DividedTensors, LayerDivision, LinkEstimate, ModelProfile, NodeFacts,
    NodeId, ShardProfile, ShardSet, Share, StorageFacts,
};
use rand::Rng;
use std::{collections::BTreeMap, sync::Arc, time::Duration};

pub const LAYER_COUNT: u32 = 12;
pub const SESSION_COUNT: u32 = 6;
pub const CONTEXT_TOKENS: u32 = 1024;
const KV_BYTES_PER_TOKEN: u64 = 512;

pub const WIRED_LINK: LinkEstimate = LinkEstimate {
    bits_per_second: 1_000_000_000,
    round_trip_microseconds: 300,
    spread_microseconds: 0,
    was_wired: false,
    loss_per_million: 0,
};
pub const WIRELESS_LINK: LinkEstimate = LinkEstimate {
    bits_per_second: 50_000_000,
    round_trip_microseconds: 20_000,
    spread_microseconds: 0,
    was_wired: false,
    loss_per_million: 10_000,
};

const SPEED: ComputeSpeed = ComputeSpeed {
    read_bytes_per_second: 10_000_000_000,
    matrix_operations_per_second: 200_000_000_000,
    attention_operations_per_second: 50_000_000_000,
    layer_overhead_nanoseconds: 10_000,
    hardware_class: None,
    error_percent: 0,
};

/// From this seed on, the planner forms groups wherever they fit. Lower seeds have none, so that each keeps its placement.
pub const FIRST_GROUP_SEED: u64 = 1_000_000_000;
/// From this seed on, it forms them where they are faster.
pub const FIRST_FASTER_GROUP_SEED: u64 = 2_000_000_000;
/// Of each divided tensor. It is also the number of KV heads.
pub const PART_COUNT: u32 = 64;

/// This model and the next are models 0 and 1 as mixtures of experts.
pub const FIRST_MIXTURE_INDEX: u8 = 250;

/// Makes routed experts of 96% of each layer.
pub fn add_experts(workload: &mut Workload) {
    let profile = Arc::make_mut(&mut workload.profile);
    (profile.expert_count, profile.active_expert_count) = (PART_COUNT, 4);
    for layer in &mut profile.layers {
        let scale_tensors = |percent: u64| {
            let [disk_bytes, resident_bytes, read_bytes] = [layer.resident_bytes * percent / 100; 3];
            let matrix_operations = layer.matrix_operations * percent / 100;
            DividedTensors { part_count: PART_COUNT, disk_bytes, resident_bytes, read_bytes, matrix_operations }
        };
        (layer.division.dense, layer.division.experts) = (scale_tensors(4), scale_tensors(96));
        (layer.shared_read_bytes, layer.expert_bytes) =
            (layer.division.dense.read_bytes, layer.division.experts.read_bytes);
    }
}

/// Models 0 to 4 need the same memory. Model 1 has many short sessions, for which the planner prefers replica chains.
/// Model 3 has twice the layers, and model 4 half. Later ones have a quarter, for draft models and added models.
pub fn build_workload(model_index: u8) -> Workload {
    if let Some(dense_index) = model_index.checked_sub(FIRST_MIXTURE_INDEX) {
        let mut workload = Workload { model: ContentHash([model_index; 32]), ..build_workload(dense_index) };
        add_experts(&mut workload);
        return workload;
    }
    let build_shard = |bytes, kv_bytes_per_token| ShardProfile {
        disk_bytes: bytes,
        resident_bytes: bytes,
        shared_read_bytes: bytes,
        matrix_operations: 2 * bytes,
        kv_bytes_per_token,
        ..ShardProfile::default()
    };
    let divide_shard = |shard: ShardProfile| {
        let ShardProfile { disk_bytes, resident_bytes, shared_read_bytes: read_bytes, matrix_operations, .. } = shard;
        let dense =
            DividedTensors { part_count: PART_COUNT, disk_bytes, resident_bytes, read_bytes, matrix_operations };
        let heads = DividedTensors { part_count: PART_COUNT, ..DividedTensors::default() };
        let division = LayerDivision { queries: heads, keys_and_values: heads, dense, ..LayerDivision::default() };
        ShardProfile { division, ..shard }
    };
    let (layer_count, layer_size_percent) = match model_index {
        0..3 => (LAYER_COUNT, 100),
        3 => (2 * LAYER_COUNT, 50),
        4 => (LAYER_COUNT / 2, 200),
        _ => (LAYER_COUNT / 4, 100),
    };
    let layer = build_shard(100_000 * layer_size_percent, KV_BYTES_PER_TOKEN * layer_size_percent / 100);
    let profile = ModelProfile {
        name: format!("model-{model_index}"),
        embedding: build_shard(100_000, 0),
        layers: vec![divide_shard(layer); layer_count as usize],
        head: divide_shard(build_shard(100_000, 0)),
        activation_bytes_per_token: 1024,
        max_batch_rows: 32,
        context_limit: CONTEXT_TOKENS,
        ..ModelProfile::default()
    };
    let model = ContentHash([model_index; 32]);
    let factor = if model_index == 1 { 16 } else { 1 };
    let (session_count, context_tokens) = (SESSION_COUNT * factor, CONTEXT_TOKENS / factor);
    Workload { model, profile: profile.into(), session_count, context_tokens, forced_placement: None }
}

/// The budget that holds any `layer_count` layers with all slots.
pub fn compute_budget_bytes(layer_count: u32) -> u64 {
    let memory = compute_stage_memory(&build_workload(0).profile, 0..layer_count, SESSION_COUNT, CONTEXT_TOKENS);
    get_required_budget_bytes(memory.get_total_bytes() + 100_000)
}

pub enum Input {
    Timeout,
    Control(NodeId, Message),
    Gossip(NodeId, swim::Message),
    Write(DurableState),
    Plan(PlanOutcome),
    PathCheck(Hop, Result<(), HopError>),
    Hop(Hop, Result<LinkEstimate, HopError>),
}

pub struct Process {
    pub start_id: u64,
    pub start_time: Duration,
    pub control: ControlNode,
    pub swim: Swim,
    pub worker: Worker,
    pub view: Arc<ControlView>,
    /// The time of the earliest queued `Input::Timeout`.
    pub wake_time: Option<Duration>,
    /// Inputs that arrived while the process was stopped; `None` while it runs.
    pub held_inputs: Option<Vec<Input>>,
}

pub struct Machine {
    pub id: NodeId,
    pub name: String,
    pub budget_bytes: u64,
    pub disk_budget_bytes: u64,
    pub storage: StorageFacts,
    pub availability: Availability,
    pub resume_count: u64,
    /// The current process has received SIGTERM.
    pub is_terminating: bool,
    pub cpu_share_percent: Option<u8>,
    /// Of the planned speed, while the machine computes a stream. With zero it reports no sample.
    pub speed_percent: u16,
    pub link: LinkEstimate,
    /// Every control state that was synced, oldest first.
    pub disks: Vec<DurableState>,
    pub is_disk_full: bool,
    /// Its fetches of shards neither advance nor fail.
    pub is_fetch_stalled: bool,
    /// Added to each write of the control state.
    pub write_delay: Duration,
    /// Only messages that fit one datagram reach or leave the machine.
    pub drops_large_packets: bool,
    pub shards: BTreeMap<ContentHash, ShardSet>,
    pub slices: BTreeMap<(ContentHash, Share), ShardSet>,
    pub process: Option<Process>,
}

/// A random id that ends in the machine's index.
pub fn generate_node_id(index: usize, random: &mut impl Rng) -> NodeId {
    let mut id = NodeId(random.random());
    id.0[30..].copy_from_slice(&(index as u16).to_le_bytes());
    id
}

pub fn get_machine_index(id: NodeId) -> usize {
    usize::from(u16::from_le_bytes([id.0[30], id.0[31]]))
}

impl Machine {
    pub fn new(index: usize, layer_count: u32, link: LinkEstimate, random: &mut impl Rng) -> Self {
        Self {
            id: generate_node_id(index, random),
            name: format!("node-{index}"),
            budget_bytes: compute_budget_bytes(layer_count),
            disk_budget_bytes: 1 << 40,
            storage: StorageFacts::default(),
            availability: Availability::Available,
            resume_count: 0,
            is_terminating: false,
            cpu_share_percent: None,
            speed_percent: 100,
            link,
            disks: Vec::new(),
            is_disk_full: false,
            is_fetch_stalled: false,
            write_delay: Duration::ZERO,
            drops_large_packets: false,
            shards: BTreeMap::new(),
            slices: BTreeMap::new(),
            process: None,
        }
    }

    /// The process, unless there is none or it is stopped.
    pub fn get_running_process(&self) -> Option<&Process> {
        self.process.as_ref().filter(|process| process.held_inputs.is_none())
    }

    pub fn build_facts(&self) -> Arc<NodeFacts> {
        Arc::new(NodeFacts {
            name: self.name.clone(),
            budget_bytes: self.budget_bytes,
            disk_budget_bytes: self.disk_budget_bytes,
            disk_read_bytes_per_second: Some(1_000_000_000),
            storage: self.storage.clone(),
            speed: Some(SPEED),
            cpu_share_percent: self.cpu_share_percent,
            availability: self.availability,
            resume_count: self.resume_count,
            is_terminating: self.is_terminating,
            drafter_outcome: self.process.as_ref().and_then(|process| process.worker.drafter_outcome.clone()),
            holdings: self.shards.clone().into_iter().collect(),
            slice_holdings: self.slices.iter().map(|(&(model, share), keys)| (model, share, keys.clone())).collect(),
            ..NodeFacts::default()
        })
    }

    pub fn start_process(&mut self, now: Duration, is_new_cluster: bool, random: &mut impl Rng) {
        self.disks.extend(is_new_cluster.then(|| DurableState::create_cluster(self.id)));
        (self.process, self.is_terminating) = (None, false);
        let start_id = (now.as_millis() as u64) << 12 | random.random_range(0..1 << 12);
        let link = AccessLink { uplink: Some(self.link), downlink: Some(self.link), ..AccessLink::default() };
        let member =
            Member { state: MemberState::Alive, start_id, facts: self.build_facts(), addresses: [].into(), link };
        let swim = Swim::new(Duration::ZERO, self.id, member, random.random());
        let durable = self.disks.last().cloned().unwrap_or_default();
        let mut control = ControlNode::new(self.id, durable, is_new_cluster, random.random());
        control.set_members(swim.build_member_map().into());
        let (worker, view) = (Worker::new(self.id), Arc::default());
        self.process = Some(Process {
            start_id,
            start_time: now,
            control,
            swim,
            worker,
            view,
            wake_time: None,
            held_inputs: None,
        });
    }
}
