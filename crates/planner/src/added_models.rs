//! Where an added model runs: in memory that nothing else uses, and on machines that compute nothing else if possible.

use crate::{Workload, compute_stage_memory, sum_shard_disk_bytes};
use layerpool_types::{NodeId, Stage};
use std::cmp::Reverse;

/// What a node can give to an added model.
#[derive(Clone, Copy, Debug)]
pub struct Vacancy {
    pub node: NodeId,
    pub memory_bytes: u64,
    pub disk_bytes: u64,
    pub runs_default_model: bool,
    /// Of a decode step's reads, as far as other added models leave it.
    pub bytes_per_second: u64,
}

/// One machine if any can hold the model, and otherwise the fewest. `has_path` says whether two nodes can be linked.
pub fn place_added_model(
    workload: &Workload,
    vacancies: &[Vacancy],
    has_path: impl Fn(NodeId, NodeId) -> bool,
) -> Option<Vec<Stage>> {
    let layer_count = workload.profile.layers.len() as u32;
    [false, true].into_iter().find_map(|may_share| {
        let mut vacancies = Vec::from_iter(vacancies.iter().filter(|vacancy| may_share || !vacancy.runs_default_model));
        vacancies.sort_by_key(|vacancy| Reverse(vacancy.bytes_per_second));
        let mut whole_stages = vacancies.iter().filter_map(|vacancy| fit_stage(workload, vacancy, 0, layer_count));
        if let Some(stage) = whole_stages.next() {
            return Some(vec![stage]);
        }
        vacancies.sort_by_key(|vacancy| (vacancy.runs_default_model, Reverse(vacancy.memory_bytes)));
        let (mut stages, mut first_layer) = (Vec::<Stage>::new(), 0);
        for vacancy in vacancies {
            if stages.iter().all(|stage| has_path(stage.node, vacancy.node)) {
                let mut counts = (1..=layer_count - first_layer).rev();
                stages.extend(counts.find_map(|count| fit_stage(workload, vacancy, first_layer, count)));
                first_layer = stages.last().map_or(0, |stage| stage.get_layers().end);
            }
        }
        Some(stages).filter(|stages| !stages.is_empty() && first_layer == layer_count)
    })
}

fn fit_stage(workload: &Workload, vacancy: &Vacancy, first_layer: u32, layer_count: u32) -> Option<Stage> {
    let (profile, layers) = (&workload.profile, first_layer..first_layer + layer_count);
    let memory = compute_stage_memory(profile, layers, workload.session_count, workload.context_tokens);
    let stage = Stage::new(vacancy.node, first_layer, layer_count, memory);
    let fits = memory.get_total_bytes() <= vacancy.memory_bytes
        && sum_shard_disk_bytes(profile, stage.list_shards(profile.layers.len() as u32)) <= vacancy.disk_bytes;
    fits.then_some(stage)
}

#[cfg(test)]
mod tests {
    use super::*;
    use layerpool_types::{ContentHash, ModelProfile, ShardProfile};

    /// Each machine has its free memory in layers, and whether it runs the default model. Later ones are faster.
    fn place_ten_layers(machines: &[(u64, bool)], isolated_index: u8) -> Option<Vec<(u8, u32)>> {
        let layer = ShardProfile { resident_bytes: 1 << 30, ..ShardProfile::default() };
        let profile = ModelProfile { layers: vec![layer; 10], ..ModelProfile::default() }.into();
        let workload = Workload {
            model: ContentHash([0; 32]),
            profile,
            session_count: 1,
            context_tokens: 64,
            forced_placement: None,
        };
        let vacancies = machines.iter().zip(0..).map(|(&(layer_count, runs_default_model), index)| Vacancy {
            node: NodeId([index; 32]),
            memory_bytes: (layer_count << 30) + (1 << 20),
            disk_bytes: 0,
            runs_default_model,
            bytes_per_second: index.into(),
        });
        let has_path = |left, right| ![left, right].contains(&NodeId([isolated_index; 32]));
        let stages = place_added_model(&workload, &Vec::from_iter(vacancies), has_path)?;
        Some(stages.iter().map(|stage| (stage.node.0[0], stage.layer_count)).collect())
    }

    #[test]
    fn other_machines_go_first_then_fewer_and_then_faster_ones() {
        assert_eq!(place_ten_layers(&[(20, false), (10, false), (9, false), (20, true)], 9), Some(vec![(1, 10)]));
        assert_eq!(place_ten_layers(&[(4, false), (7, false), (5, false), (20, true)], 9), Some(vec![(1, 7), (2, 3)]));
        assert_eq!(place_ten_layers(&[(4, false), (7, false), (5, false), (20, true)], 2), Some(vec![(1, 7), (0, 3)]));
        assert_eq!(place_ten_layers(&[(4, false), (8, true)], 9), Some(vec![(0, 4), (1, 6)]));
        assert_eq!(place_ten_layers(&[(4, false), (5, true)], 9), None);
    }
}
