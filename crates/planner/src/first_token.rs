//! The time to the first token of a prompt that has its chain to itself.

use crate::{Pool, Workload, cost::HopCost, pass_time::Batch};
use layerpool_types::{
    ChunkCost, EXCHANGE_SECONDS_PER_VALUE, PACKED_SUM_FRACTION, ShardKey, ShardProfile, Stage, count_active_chunks,
    count_session_chunks, count_window_rows, list_group_speeds, list_groups,
};
use std::collections::VecDeque;

/// Follows each chunk of `prompt_tokens` uncached tokens through the groups and hops. `None` if a node has no measured
/// speed or a hop is unreachable.
pub fn predict_first_token_seconds(
    workload: &Workload,
    pool: &Pool,
    stages: &[Stage],
    slot_count: u32,
    prompt_tokens: u32,
) -> Option<f64> {
    let profile = &workload.profile;
    let get_speed = |stage: &Stage| pool.nodes.get(&stage.node)?.speed;
    let compute_hop = |index: usize| {
        let hop = (stages[index].node, stages[(index + 1) % stages.len()].node);
        match hop.0 == hop.1 {
            true => Some(HopCost::default()),
            false => Some(HopCost::from_link(profile, pool.estimate_hop(hop)?, index + 1 == stages.len())),
        }
    };
    let hops: Vec<HopCost> = (0..stages.len()).map(compute_hop).collect::<Option<_>>()?;
    let max_rows = profile.get_max_prompt_rows(slot_count);
    let speeds = list_group_speeds(stages, get_speed)?;
    let row_limit = ChunkCost::from_profile(profile).adapt_to_speeds(&speeds).choose_row_limit(
        0..prompt_tokens as usize,
        max_rows,
        speeds.len(),
        Default::default(),
    );
    let chunk_count = prompt_tokens.div_ceil(row_limit).max(1);
    let chunk = Batch::new(profile, prompt_tokens.div_ceil(chunk_count));
    let active_count = count_active_chunks(stages);
    let window_chunk_count =
        (f64::from(count_window_rows(profile.max_batch_rows, active_count)) / chunk.row_count) as usize;

    // When each group, and the hop after it, has finished the previous chunk.
    let mut free_times = vec![(0.0, 0.0); speeds.len()];
    let mut completion_times =
        VecDeque::from(vec![0.0; window_chunk_count.clamp(1, count_session_chunks(active_count))]);
    for chunk_index in 0..chunk_count {
        let position = (f64::from(chunk_index) + 0.5) * chunk.row_count;
        let (mut time, mut later_hops): (f64, _) = (completion_times.pop_front()?, &hops[..]);
        for ((members, (_, speed)), (group_time, hop_time)) in list_groups(stages).zip(&speeds).zip(&mut free_times) {
            let (hop, inner_hops) = later_hops.split_off(..members.len())?.split_last()?;
            let value_count = if inner_hops.is_empty() { 0 } else { 2 * profile.activation_bytes_per_token / 4 };
            let sum_seconds = chunk.row_count * value_count as f64 * EXCHANGE_SECONDS_PER_VALUE;
            let compute_seconds = |layer: u32| {
                let shard = &profile.layers[layer as usize];
                sum_seconds
                    + chunk.compute_matrix_seconds(speed, shard)
                    + chunk.compute_attention_seconds(speed, shard, position)
            };
            // The chunk passes from member to member.
            time +=
                inner_hops.iter().map(|hop| chunk.row_count * hop.transfer_seconds + hop.delay_seconds).sum::<f64>();
            let estimate_disk_seconds = |member: &Stage| {
                let experts = ShardProfile { expert_bytes: member.get_on_disk_bytes(), ..ShardProfile::default() };
                chunk.count_weight_bytes(&experts) / pool.nodes[&member.node].get_disk_read_rate() as f64
            };
            let busy_seconds = members[0].get_layers().map(compute_seconds).sum::<f64>()
                + members.iter().map(estimate_disk_seconds).fold(0.0, f64::max);
            // Each of a layer's two blocks ends in a reduce-scatter and an all-gather.
            let phase_count = 4.0 * f64::from(members[0].layer_count);
            let sent_rows = PACKED_SUM_FRACTION * chunk.row_count * inner_hops.len() as f64 / members.len() as f64;
            let phase_times = inner_hops.iter().map(|hop| sent_rows * hop.transfer_seconds + hop.delay_seconds);
            let exchange_seconds = phase_count * phase_times.fold(0.0, f64::max);
            // One chunk's exchanges overlap only partly with the next one's blocks.
            time = time.max(*group_time);
            *group_time = time + busy_seconds.hypot(exchange_seconds);
            *hop_time =
                f64::max(*hop_time, time + busy_seconds + exchange_seconds) + chunk.row_count * hop.transfer_seconds;
            time = *hop_time + hop.delay_seconds;
        }
        completion_times.push_back(time);
    }
    let last_stage = stages.last()?;
    let head = profile.select_head_share(last_stage.get_shard_share(ShardKey::Head));
    Some(completion_times.back()? + Batch::new(profile, 1).compute_matrix_seconds(&get_speed(last_stage)?, &head))
}
