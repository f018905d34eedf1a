//! The time to the first token of a prompt that has its chain to itself.

use crate::{Pool, Workload, cost::HopCost, pass_time::Batch};
use layerpool_types::{ChunkCost, Stage, count_window_rows};
use std::collections::VecDeque;

/// Follows each chunk of `prompt_tokens` uncached tokens through the stages and hops. `None` if a node has no measured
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
    let speeds = Vec::from_iter(
        stages.iter().filter_map(|stage| Some((stage.layer_count, pool.nodes.get(&stage.node)?.speed?))),
    );
    let row_limit = ChunkCost::from_profile(profile).adapt_to_speeds(&speeds).choose_row_limit(
        0..prompt_tokens as usize,
        max_rows,
        stages.len(),
        Default::default(),
    );
    let chunk_count = prompt_tokens.div_ceil(row_limit).max(1);
    let chunk = Batch::new(profile, prompt_tokens.div_ceil(chunk_count));
    let window_chunk_count =
        (f64::from(count_window_rows(profile.max_batch_rows, stages.len())) / chunk.row_count) as usize;

    // When each stage, and the hop after it, has finished the previous chunk.
    let mut free_times = vec![(0.0, 0.0); stages.len()];
    let mut completion_times = VecDeque::from(vec![0.0; window_chunk_count.clamp(1, stages.len() + 1)]);
    for chunk_index in 0..chunk_count {
        let position = (f64::from(chunk_index) + 0.5) * chunk.row_count;
        let mut time: f64 = completion_times.pop_front()?;
        for ((stage, hop), (stage_time, hop_time)) in stages.iter().zip(&hops).zip(&mut free_times) {
            let speed = get_speed(stage)?;
            let compute_seconds = |layer: u32| {
                let shard = &profile.layers[layer as usize];
                chunk.compute_matrix_seconds(&speed, shard) + chunk.compute_attention_seconds(&speed, shard, position)
            };
            *stage_time = time.max(*stage_time) + stage.get_layers().map(compute_seconds).sum::<f64>();
            *hop_time = stage_time.max(*hop_time) + chunk.row_count * hop.transfer_seconds;
            time = *hop_time + hop.delay_seconds;
        }
        completion_times.push_back(time);
    }
    let head_seconds = Batch::new(profile, 1).compute_matrix_seconds(&get_speed(stages.last()?)?, &profile.head);
    Some(completion_times.back()? + head_seconds)
}
