//! The cost model: a closed loop of sessions over servers that batch what is waiting.
//!
//! Every session needs one *cycle* per output token: a decode row passes all stages and hops, and so does that
//! token's share of the prompts. At a given arrival rate a server's residence time depends on its own load only,
//! which lets the search minimize the cycle by dynamic programming. `journal/cost-model.md` has the validation.

use crate::{
    Pool, PoolNode, Traffic, Workload,
    exchange::GroupLinks,
    links::Links,
    pass_time::{Batch, combine_members},
};
use layerpool_types::{
    ChainLoad, ChunkCost, ComputeSpeed, EXCHANGE_SECONDS_PER_VALUE, LinkEstimate, ModelProfile, NodeId, ShardProfile,
    Share, Stage, TYPICAL_PROMPT_TIME_SHARE, list_groups,
};
use std::{
    borrow::Cow,
    iter::Sum,
    ops::{Add, Sub},
};

/// Chunks are sized and pipelined as in a chain of this length, since no server's cost may depend on the other stages.
const TYPICAL_STAGE_COUNT: usize = 6;
/// A fully loaded stage batches this multiple of its even part of the sessions, and at least `MIN_BATCH_ROW_COUNT`.
const BATCH_SESSION_FACTOR: f64 = 1.5;
const MIN_BATCH_ROW_COUNT: u32 = 3;
/// Encryption, system calls and the wake-up of threads on both ends of a hop, from the pipeline's counters.
const HOP_OVERHEAD_SECONDS: f64 = 300e-6;
const PACKET_BYTES: f64 = 1400.0;
/// The mean stall for a lost packet, beyond one round trip. Forward error correction hides most losses of decode rows.
const LOSS_RECOVERY_SECONDS: f64 = 0.03;
/// What a wireless hop sustains of its probed rate. A probe has the channel to itself, whereas a stage receives and
/// sends at once.
pub(crate) const WIRELESS_RATE_FRACTION: f64 = 0.5;
/// The share of a later chunk's transfer that overlaps with the stages' work. None does where the link is the bottleneck.
const HIDDEN_TRANSFER_FRACTION: f64 = 0.5;
/// The part of an exchange's transfer in which no other decode row advances.
const EXCLUSIVE_TRANSFER_FRACTION: f64 = 0.5;
/// A group's chunks take the root of the summed squares of their computing and this part of their transfers.
const EXPOSED_TRANSFER_FRACTION: f64 = 0.6;
/// The size of the frame that returns a token to the first stage.
const TOKEN_FRAME_BYTES: f64 = 100.0;
/// A thread's matrix rate over its read rate. A node with a higher ratio has more threads than saturate its memory.
const THREAD_OPERATIONS_PER_BYTE: f64 = 12.0;
/// How far an accepted speculative work is behind its predecessor, in stages.
const DRAFT_STAGE_DISTANCE: f64 = 1.0;
/// What an accepted row inside a work costs beyond its own time, in trips: rejected rows, and the wait for the drafter.
const DRAFT_ROW_OVERHEAD: f64 = 0.25;
/// The share of a stage's time with prompts in which speculative works gain nothing.
const PROMPT_BLOCKING_FRACTION: f64 = 0.4;
/// The same for the time in which it computes anything.
const BUSY_BLOCKING_FRACTION: f64 = 0.5;
/// How suddenly drafts lose their gain as a stage runs out of idle time.
const SATURATION_EXPONENT: i32 = 5;
/// Keeps an overloaded server's residence time finite, so that the search can still compare such chains.
const MIN_IDLE_FRACTION: f64 = 1e-6;

/// Output tokens per second that each of `session_count` sessions sees on one chain, counting queueing and prefill.
/// Zero if a node of `stages` has no measured speed or a hop is unreachable.
pub fn predict_tokens_per_second(workload: &Workload, pool: &Pool, stages: &[Stage], session_count: u32) -> f64 {
    let traffic = Traffic::from_pool(workload, pool).adapt_to_chain(stages, pool.draft.is_some());
    let cost_model = CostModel::new(&workload.profile, traffic, session_count).adapt_to_chain(stages);
    cost_model.predict_tokens_per_second(pool, &Links::new(pool, 0), stages)
}

/// The time that one cycle takes from a node's compute threads.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Load {
    /// Paid once for all rows of a batch.
    pub batch_seconds: f64,
    /// The part of `batch_seconds` for which each row delays others even at a fully loaded node.
    pub unshared_seconds: f64,
    /// Paid for each decode row.
    pub row_seconds: f64,
    /// Paid for each output token's share of the prompts.
    pub prompt_seconds: f64,
    /// `prompt_seconds` over the number of other sessions, which adds a session's own prompts to theirs.
    pub own_prompt_seconds: f64,
    /// The part of `prompt_seconds` for chunks that other stages can work beside.
    pub parallel_seconds: f64,
    /// In a group, the time of a member's link for a decode row's sums, and the rest of the row's exchanges.
    pub exchange_transfer_seconds: f64,
    pub exchange_wait_seconds: f64,
    /// The node's share of the layers.
    pub layer_fraction: f64,
    /// Equal for all layers, and so not summed: the rows that join a decode batch at a fully loaded node.
    pub joining_row_count: f64,
    /// Likewise not summed: `Traffic::draft_acceptance`.
    pub draft_acceptance: f64,
}

impl Load {
    /// The time that a cycle spends at the node while other sessions arrive `arrival_rate` times a second.
    ///
    /// Decode rows go first, and prompts get the remaining time but at least their share. Where that is too
    /// small, sessions pile up in their prompts.
    #[inline]
    pub fn get_residence_seconds(self, arrival_rate: f64) -> f64 {
        let (decode_seconds, prompt_share) =
            (self.batch_seconds + self.row_seconds, f64::from(TYPICAL_PROMPT_TIME_SHARE));
        let unbatched_fraction = arrival_rate * self.batch_seconds;
        let batch_row_count = 1.0 + self.joining_row_count * unbatched_fraction;
        let decode_busy_fraction = unbatched_fraction / batch_row_count + arrival_rate * self.row_seconds;
        let prompt_stretch = compute_queue_factor(decode_busy_fraction).min(1.0 + 1.0 / prompt_share);
        let prompt_busy_fraction = arrival_rate * self.prompt_seconds * prompt_stretch;
        let decode_stretch = 1.0 + prompt_share * prompt_busy_fraction.min(1.0);
        // All rows meet on a node that has all layers.
        let exclusive_seconds = self.row_seconds
            + (1.0 - self.layer_fraction) * self.unshared_seconds
            + EXCLUSIVE_TRANSFER_FRACTION * self.exchange_transfer_seconds;
        let row_busy_fraction = arrival_rate * exclusive_seconds * decode_stretch;
        // Chunks leave a stage evenly spaced, so the stages of a chain have one queue between them and not one each.
        // A stage's share of it must still keep all sessions together within the stage's capacity.
        let own_busy_fraction = (1.0 - self.layer_fraction) * arrival_rate * self.own_prompt_seconds * prompt_stretch;
        let queue_seconds =
            self.prompt_seconds * (compute_queue_factor(prompt_busy_fraction + own_busy_fraction) - 1.0);
        let serial_seconds = self.prompt_seconds - self.parallel_seconds;
        // Decode rows take nearly equal times, which halves their wait.
        let queue_factor = (1.0 + compute_queue_factor(row_busy_fraction)) / 2.0;
        let served_seconds = (decode_seconds + self.exchange_transfer_seconds) * decode_stretch * queue_factor;
        self.compute_draft_factor(arrival_rate, prompt_busy_fraction) * (served_seconds + self.exchange_wait_seconds)
            + prompt_stretch * (serial_seconds + self.layer_fraction * (self.parallel_seconds + queue_seconds))
    }

    /// The share of a decode row's time at this node that a token has to wait. An accepted draft follows its predecessor
    /// by one stage or joins its work, unless other rows take the time for it. `journal/draft-models.md` has the fit.
    #[inline]
    fn compute_draft_factor(self, arrival_rate: f64, prompt_busy_fraction: f64) -> f64 {
        if self.draft_acceptance == 0.0 {
            return 1.0;
        }
        let row_seconds = self.row_seconds + self.exchange_transfer_seconds;
        let row_cost =
            DRAFT_ROW_OVERHEAD + row_seconds / (self.batch_seconds + row_seconds + self.exchange_wait_seconds);
        let busy_fraction = arrival_rate * (self.unshared_seconds + self.row_seconds + self.prompt_seconds);
        let draft_cost = row_cost.min(DRAFT_STAGE_DISTANCE * self.layer_fraction)
            + PROMPT_BLOCKING_FRACTION * prompt_busy_fraction
            + busy_fraction.powi(SATURATION_EXPONENT)
            + BUSY_BLOCKING_FRACTION * busy_fraction;
        1.0 - self.draft_acceptance * (1.0 - draft_cost).max(0.0)
    }

    #[inline]
    pub fn multiply_by(self, factor: f64) -> Self {
        self.combine_fields(self, |seconds, _| seconds * factor)
    }

    #[inline]
    fn combine_fields(self, other: Self, operation: impl Fn(f64, f64) -> f64) -> Self {
        Self {
            batch_seconds: operation(self.batch_seconds, other.batch_seconds),
            unshared_seconds: operation(self.unshared_seconds, other.unshared_seconds),
            row_seconds: operation(self.row_seconds, other.row_seconds),
            prompt_seconds: operation(self.prompt_seconds, other.prompt_seconds),
            own_prompt_seconds: operation(self.own_prompt_seconds, other.own_prompt_seconds),
            parallel_seconds: operation(self.parallel_seconds, other.parallel_seconds),
            exchange_transfer_seconds: operation(self.exchange_transfer_seconds, other.exchange_transfer_seconds),
            exchange_wait_seconds: operation(self.exchange_wait_seconds, other.exchange_wait_seconds),
            layer_fraction: operation(self.layer_fraction, other.layer_fraction),
            joining_row_count: self.joining_row_count.max(other.joining_row_count),
            draft_acceptance: self.draft_acceptance.max(other.draft_acceptance),
        }
    }
}

/// How much longer work takes on a server that other work occupies for `busy_fraction` of the time.
#[inline]
fn compute_queue_factor(busy_fraction: f64) -> f64 {
    1.0 / (1.0 - busy_fraction).max(MIN_IDLE_FRACTION)
}

impl Add for Load {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.combine_fields(other, f64::add)
    }
}

impl Sub for Load {
    type Output = Self;

    #[inline]
    fn sub(self, other: Self) -> Self {
        self.combine_fields(other, f64::sub)
    }
}

impl Sum for Load {
    fn sum<I: Iterator<Item = Self>>(loads: I) -> Self {
        loads.fold(Self::default(), Add::add)
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct HopCost {
    /// Does not depend on the arrival rate.
    pub delay_seconds: f64,
    /// The link's time for each output token: its decode row and its share of the prompts.
    pub transfer_seconds: f64,
    /// The part of `transfer_seconds` for chunks that the stages can work beside.
    parallel_seconds: f64,
}

impl HopCost {
    /// The cost of one row's activations, or only of the sampled token if `is_return`.
    pub fn from_link(profile: &ModelProfile, link: LinkEstimate, is_return: bool) -> Self {
        let frame_bytes = if is_return { TOKEN_FRAME_BYTES } else { profile.activation_bytes_per_token as f64 };
        let round_trip_seconds = f64::from(link.round_trip_microseconds) * 1e-6;
        let lost_packets = (frame_bytes / PACKET_BYTES).ceil() * f64::from(link.loss_per_million) * 1e-6;
        let recovery_seconds = lost_packets.min(1.0) * (round_trip_seconds + LOSS_RECOVERY_SECONDS);
        let rate_fraction = if link.is_wired() { 1.0 } else { WIRELESS_RATE_FRACTION };
        Self {
            delay_seconds: HOP_OVERHEAD_SECONDS + round_trip_seconds / 2.0 + recovery_seconds,
            transfer_seconds: frame_bytes * 8.0 / (link.bits_per_second.max(1) as f64 * rate_fraction),
            parallel_seconds: 0.0,
        }
    }

    /// The part of `delay_seconds` from `from_link` that is not spent in the two machines.
    pub fn get_link_delay_seconds(self) -> f64 {
        self.delay_seconds - HOP_OVERHEAD_SECONDS
    }

    /// Decode rows overtake prompt chunks, and those share one pipeline and one queue with the stages.
    pub fn get_seconds(self, arrival_rate: f64) -> f64 {
        let queue_seconds = self.transfer_seconds * (compute_queue_factor(arrival_rate * self.transfer_seconds) - 1.0);
        let hidden_seconds = HIDDEN_TRANSFER_FRACTION * self.parallel_seconds;
        self.delay_seconds + self.transfer_seconds - hidden_seconds + queue_seconds / TYPICAL_STAGE_COUNT as f64
    }
}

/// The servers and delays of one chain.
#[derive(Debug, Default)]
pub(crate) struct Cycle {
    node_loads: Vec<(NodeId, Load)>,
    hops: Vec<HopCost>,
}

impl Cycle {
    /// Stages on one node share its compute threads.
    pub fn add_stage(&mut self, node: NodeId, load: Load) {
        match self.node_loads.iter_mut().find(|(other, _)| *other == node) {
            Some((_, total)) => *total = *total + load,
            None => self.node_loads.push((node, load)),
        }
    }

    pub fn add_hop(&mut self, hop: HopCost) {
        self.hops.push(hop);
    }

    /// Solves `seconds = sum of residence times at the arrival rate (session_count - 1) / seconds` by bisection.
    pub fn solve_seconds(&self, session_count: u32) -> f64 {
        let sum_seconds = |arrival_rate: f64| {
            self.node_loads.iter().map(|(_, load)| load.get_residence_seconds(arrival_rate)).sum::<f64>()
                + self.hops.iter().map(|hop| hop.get_seconds(arrival_rate)).sum::<f64>()
        };
        let mut low = sum_seconds(0.0);
        let mut high = low * f64::from(session_count);
        while sum_seconds(f64::from(session_count - 1) / high) > high {
            high *= 2.0;
        }
        while session_count > 1 && high > low * (1.0 + 1e-6) {
            let middle = (low * high).sqrt();
            *(if sum_seconds(f64::from(session_count - 1) / middle) > middle { &mut low } else { &mut high }) = middle;
        }
        low
    }
}

/// The largest usual batch of a stage with `layer_fraction` of the layers. `journal/large-fleets.md` has the fit.
fn build_decode_batch(profile: &ModelProfile, session_count: u32, layer_fraction: f64) -> Batch {
    let row_count = (BATCH_SESSION_FACTOR * layer_fraction * f64::from(session_count)).round() as u32;
    let max_row_count = (session_count / 2).min(profile.get_max_decode_rows(session_count));
    Batch::new(profile, row_count.max(MIN_BATCH_ROW_COUNT).min(max_row_count).max(2))
}

pub(crate) struct CostModel<'a> {
    profile: &'a ModelProfile,
    traffic: Traffic,
    pub session_count: u32,
    single: Batch,
    /// Decode time is linearized between `single` and this batch.
    decode: Batch,
    prefill: Batch,
    /// The share of a mean prompt that follows its first chunk.
    parallel_fraction: f64,
}

impl<'a> CostModel<'a> {
    pub fn new(profile: &'a ModelProfile, traffic: Traffic, session_count: u32) -> Self {
        let build_batch = |row_count| Batch::new(profile, row_count);
        let start_position = traffic.mean_prompt_position as usize;
        let row_limit = ChunkCost::from_profile(profile).choose_row_limit(
            start_position..start_position + traffic.mean_prompt_tokens.ceil() as usize,
            profile.get_max_prompt_rows(session_count),
            TYPICAL_STAGE_COUNT,
            ChainLoad { session_count: session_count.saturating_sub(1) as usize, prompt_count: 0 },
        );
        // Rounding a prompt up to whole chunks adds half a chunk on average.
        let chunk_count = (traffic.mean_prompt_tokens / f64::from(row_limit) + 0.5).max(1.0);
        Self {
            profile,
            traffic,
            session_count,
            single: build_batch(1),
            decode: build_decode_batch(profile, session_count, (TYPICAL_STAGE_COUNT as f64).recip()),
            prefill: build_batch((traffic.mean_prompt_tokens / chunk_count).ceil() as u32),
            parallel_fraction: 1.0 - 1.0 / chunk_count,
        }
    }

    /// A longer chain spreads its sessions over more stages, which then have smaller batches.
    pub fn adapt_to_chain(self, stages: &[Stage]) -> Self {
        let get_fraction = |members: &[Stage]| f64::from(members[0].layer_count) / self.profile.layers.len() as f64;
        let mean_fraction = list_groups(stages).map(|members| get_fraction(members).powi(2)).sum();
        Self { decode: build_decode_batch(self.profile, self.session_count, mean_fraction), ..self }
    }

    /// The load of one layer. That of the last layer includes the output head, which prompts do not pass.
    pub fn compute_layer_load(&self, speed: &ComputeSpeed, layer: usize) -> Load {
        self.sum_shard_loads(speed, layer, &self.profile.layers[layer], || Cow::Borrowed(&self.profile.head))
    }

    /// The load of one layer on a group of `members`, each of which has a speed and a share.
    pub fn compute_group_load(&self, members: &[(ComputeSpeed, Share)], links: GroupLinks, layer: usize) -> Load {
        let shard = combine_members(members, |share| self.profile.select_layer_share(layer as u32, share));
        let get_head = || Cow::Owned(combine_members(members, |share| self.profile.select_head_share(share)));
        let layer_overhead_nanoseconds =
            members.iter().map(|(speed, _)| speed.layer_overhead_nanoseconds).max().unwrap_or(0);
        let speed = ComputeSpeed { layer_overhead_nanoseconds, ..members[0].0 };
        let load = self.sum_shard_loads(&speed, layer, &shard, get_head);
        let (block_count, straggler_factor) = (2.0, links.compute_straggler_factor());
        let value_count = (self.profile.activation_bytes_per_token / size_of::<f32>() as u64) as f64;
        let sum_seconds = block_count * value_count * EXCHANGE_SECONDS_PER_VALUE;
        let prompt_transfer_seconds = block_count * self.traffic.prompt_ratio * links.compute_prompt_transfer_seconds();
        let prompt_seconds = straggler_factor
            * (load.prompt_seconds + self.traffic.prompt_ratio * sum_seconds)
                .hypot(EXPOSED_TRANSFER_FRACTION * prompt_transfer_seconds);
        let block_seconds = (load.batch_seconds + load.row_seconds) / block_count;
        Load {
            batch_seconds: straggler_factor * load.batch_seconds,
            unshared_seconds: straggler_factor * load.unshared_seconds,
            row_seconds: straggler_factor * (load.row_seconds + sum_seconds),
            exchange_transfer_seconds: block_count * links.compute_decode_transfer_seconds(),
            exchange_wait_seconds: block_count * links.compute_wait_seconds(block_seconds),
            ..self.set_prompt_seconds(load, prompt_seconds)
        }
    }

    fn set_prompt_seconds(&self, load: Load, prompt_seconds: f64) -> Load {
        let own_prompt_seconds = prompt_seconds / f64::from(self.session_count.max(2) - 1);
        Load { prompt_seconds, own_prompt_seconds, parallel_seconds: self.parallel_fraction * prompt_seconds, ..load }
    }

    /// The hops on which works reach the further members of a group. A decode work goes to all of them at once.
    pub fn list_inner_hops(&self, links: GroupLinks) -> Vec<HopCost> {
        let build_hop = |index| {
            let delay_seconds = if index == 1 { links.delay_seconds } else { 0.0 };
            self.add_prompts(
                HopCost { delay_seconds, transfer_seconds: links.row_seconds, parallel_seconds: 0.0 },
                false,
            )
        };
        (1..links.member_count).map(build_hop).collect()
    }

    fn sum_shard_loads(
        &self,
        speed: &ComputeSpeed,
        layer: usize,
        shard: &ShardProfile,
        get_head: impl Fn() -> Cow<'a, ShardProfile>,
    ) -> Load {
        let load = self.compute_shard_load(speed, shard, self.traffic.prompt_ratio);
        let load = Load { layer_fraction: 1.0 / self.profile.layers.len() as f64, ..load };
        match layer + 1 == self.profile.layers.len() {
            true => load + self.compute_shard_load(speed, &get_head(), 0.0),
            false => load,
        }
    }

    /// The load of reading the selected ones among `on_disk_bytes` of experts from the disk of `node`.
    pub fn compute_disk_load(&self, node: &PoolNode, on_disk_bytes: u64) -> Load {
        let speed = ComputeSpeed {
            read_bytes_per_second: node.get_disk_read_rate(),
            matrix_operations_per_second: u64::MAX,
            attention_operations_per_second: u64::MAX,
            layer_overhead_nanoseconds: 0,
            hardware_class: None,
            error_percent: 0,
        };
        let experts = ShardProfile { expert_bytes: on_disk_bytes, ..ShardProfile::default() };
        self.compute_shard_load(&speed, &experts, self.traffic.prompt_ratio)
    }

    /// The members of a group read side by side, so the slowest one counts.
    fn compute_group_disk_load(&self, pool: &Pool, members: &[Stage]) -> Load {
        let paged = members.iter().filter(|member| member.get_on_disk_bytes() > 0);
        let loads = paged.map(|member| self.compute_disk_load(&pool.nodes[&member.node], member.get_on_disk_bytes()));
        loads.max_by(|a, b| a.batch_seconds.total_cmp(&b.batch_seconds)).unwrap_or_default()
    }

    /// The cost of sending activations over `link`, or only the sampled token if `is_return`.
    pub fn compute_hop_cost(&self, link: LinkEstimate, is_return: bool) -> HopCost {
        self.add_prompts(HopCost::from_link(self.profile, link, is_return), is_return)
    }

    fn add_prompts(&self, cost: HopCost, is_return: bool) -> HopCost {
        let prompt_seconds = if is_return { 0.0 } else { self.traffic.prompt_ratio * cost.transfer_seconds };
        HopCost {
            transfer_seconds: cost.transfer_seconds + prompt_seconds,
            parallel_seconds: self.parallel_fraction * prompt_seconds,
            delay_seconds: cost.delay_seconds * (1.0 - self.traffic.draft_acceptance),
        }
    }

    pub fn predict_tokens_per_second(&self, pool: &Pool, links: &Links, stages: &[Stage]) -> f64 {
        self.build_cycle(pool, links, stages).map_or(0.0, |cycle| 1.0 / cycle.solve_seconds(self.session_count))
    }

    fn build_cycle(&self, pool: &Pool, links: &Links, stages: &[Stage]) -> Option<Cycle> {
        let mut cycle = Cycle::default();
        let mut end_index = 0;
        for members in list_groups(stages) {
            let get_speed = |stage: &Stage| Some((pool.nodes.get(&stage.node)?.speed?, stage.share));
            let speeds: Vec<_> = members.iter().map(get_speed).collect::<Option<_>>()?;
            let ids = Vec::from_iter(members.iter().map(|member| member.node));
            let group_links = GroupLinks::estimate_group(self.profile, links, &ids)?;
            let compute_load = |layer: u32| match speeds[..] {
                [(speed, _)] => self.compute_layer_load(&speed, layer as usize),
                _ => self.compute_group_load(&speeds, group_links, layer as usize),
            };
            let load: Load = members[0].get_layers().map(compute_load).sum();
            cycle.add_stage(ids[0], load + self.compute_group_disk_load(pool, members));
            cycle.hops.extend(self.list_inner_hops(group_links));
            end_index += members.len();
            let hop = (stages[end_index - 1].node, stages[end_index % stages.len()].node);
            if hop.0 != hop.1 {
                cycle.add_hop(self.compute_hop_cost(links.estimate_hop(hop)?, end_index == stages.len()));
            }
        }
        (!stages.is_empty()).then_some(cycle)
    }

    fn compute_shard_load(&self, speed: &ComputeSpeed, shard: &ShardProfile, prompt_ratio: f64) -> Load {
        let Traffic { mean_context_tokens, mean_prompt_position, .. } = self.traffic;
        let single_seconds = self.single.compute_matrix_seconds(speed, shard);
        let row_seconds =
            (self.decode.compute_matrix_seconds(speed, shard) - single_seconds) / (self.decode.row_count - 1.0);
        let chunk_seconds = self.prefill.compute_matrix_seconds(speed, shard)
            + self.prefill.compute_attention_seconds(speed, shard, mean_prompt_position);
        let attention_seconds = self.single.compute_attention_seconds(speed, shard, mean_context_tokens);
        let chunks_per_token = prompt_ratio / self.prefill.row_count;
        let mut prompt_seconds = chunks_per_token * chunk_seconds;
        if self.profile.expert_count > 0 && prompt_seconds > 0.0 {
            // Prompts run in the background. While one is present, the threads that decode rows leave do its arithmetic.
            let read_rate = speed.read_bytes_per_second.max(1) as f64;
            let decode_thread_fraction =
                THREAD_OPERATIONS_PER_BYTE * read_rate / speed.matrix_operations_per_second.max(1) as f64;
            let spare_seconds = (1.0 - decode_thread_fraction).max(0.0) * (single_seconds + attention_seconds);
            let read_seconds = chunks_per_token * self.prefill.count_weight_bytes(shard) / read_rate;
            prompt_seconds -= (prompt_seconds - read_seconds) * spare_seconds / (spare_seconds + prompt_seconds);
        }
        let batch_seconds = (single_seconds - row_seconds).max(0.0);
        let load = Load {
            batch_seconds,
            // The rows of a dense model wait for each other, and those of a mixture of experts travel alone.
            unshared_seconds: if self.profile.expert_count > 0 { batch_seconds / self.decode.row_count } else { 0.0 },
            row_seconds: row_seconds + attention_seconds,
            joining_row_count: self.decode.row_count - 1.0,
            draft_acceptance: self.traffic.draft_acceptance,
            ..Load::default()
        };
        self.set_prompt_seconds(load, prompt_seconds)
    }
}
