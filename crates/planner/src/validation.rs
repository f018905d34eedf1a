//! Checks a chain against its model. The leader and each worker do so independently of the search that produced it.

use crate::{Workload, compute_member_memory, compute_prediction_memory, page_stage};
use layerpool_types::{Chain, ExpertPaging, ModelProfile, Share, Stage, StageMemory, list_groups};
use std::{collections::BTreeSet, ops::Range};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChainError {
    #[error("the chain has another model or context than its workload")]
    Workload,
    #[error("the chain has no slot")]
    NoSlot,
    #[error("the chain has the layers {ranges:?}, expected each of the model's {layer_count} layers once")]
    Layers { ranges: Vec<Range<u32>>, layer_count: usize },
    #[error("the group at layer {first_layer} has the shares {shares:?}, expected a partition of the whole")]
    Shares { first_layer: u32, shares: Vec<Share> },
    #[error("the group at layer {0} has two members on one node")]
    Members(u32),
    #[error("stage {0} has a prediction layer, which only the last stage of a model with one can hold")]
    PredictionLayer(usize),
    #[error("stage {stage_index} is assigned {assigned:?}, expected {expected:?}")]
    Memory { stage_index: usize, assigned: StageMemory, expected: StageMemory },
    #[error(
        "stage {stage_index} has {weight_bytes} bytes for weights and {paging:?}, expected only its pageable \
         experts outside of `pinned_bytes`"
    )]
    Paging { stage_index: usize, weight_bytes: u64, paging: Option<ExpertPaging> },
}

/// How closely the memory figures of a chain must equal those that this release computes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MemoryCheck {
    /// For a chain that this release has planned.
    Exact,
    /// For a listed chain that enters service. An earlier release may have assigned more.
    Sufficient,
    /// For a chain in service. The weights and the cache of its layers depend only on the model, the context and the
    /// slots. The rest depends on the release too, and a chain that lacks some of it serves until it is replaced.
    LayersOnly,
}

/// Requires that `chain` has every layer of `profile` once, with the memory for its context and slots.
pub fn check_chain(profile: &ModelProfile, chain: &Chain, memory_check: MemoryCheck) -> Result<(), ChainError> {
    check_layers(profile, &chain.stages)?;
    list_groups(&chain.stages).try_for_each(check_group)?;
    if chain.slot_count == 0 {
        return Err(ChainError::NoSlot);
    }
    for (stage_index, stage) in chain.stages.iter().enumerate() {
        let mut expected =
            compute_member_memory(profile, stage.get_layers(), stage.share, chain.slot_count, chain.context_tokens);
        let layer_cache_bytes = expected.cache_bytes;
        if stage.has_prediction_layer {
            let added = compute_prediction_memory(
                profile,
                (stage.first_layer, stage.share),
                chain.slot_count,
                chain.context_tokens,
            )
            .filter(|_| stage_index + 1 == chain.stages.len())
            .ok_or(ChainError::PredictionLayer(stage_index))?;
            expected.weight_bytes += added.weight_bytes;
            expected.cache_bytes += added.cache_bytes;
        }
        let resident = page_stage(profile, stage, None);
        let repaged = resident
            .as_ref()
            .and_then(|resident| page_stage(profile, resident, stage.expert_paging.map(|paging| paging.on_disk_bytes)));
        let Some(Stage { memory: assigned, .. }) = resident.filter(|_| repaged.as_ref() == Some(stage)) else {
            let (weight_bytes, paging) = (stage.memory.weight_bytes, stage.expert_paging);
            return Err(ChainError::Paging { stage_index, weight_bytes, paging });
        };
        let layer_weight_bytes =
            stage.get_layers().map(|layer| profile.select_layer_share(layer, stage.share).resident_bytes).sum();
        let holds_layers = assigned.weight_bytes >= layer_weight_bytes && assigned.cache_bytes >= layer_cache_bytes;
        let is_valid = match memory_check {
            MemoryCheck::Exact => assigned == expected,
            MemoryCheck::Sufficient => holds_layers && assigned.get_total_bytes() >= expected.get_total_bytes(),
            MemoryCheck::LayersOnly => holds_layers,
        };
        if !is_valid {
            return Err(ChainError::Memory { stage_index, assigned, expected });
        }
    }
    Ok(())
}

fn check_layers(profile: &ModelProfile, stages: &[Stage]) -> Result<(), ChainError> {
    let layer_count = profile.layers.len();
    // An embedding model has no layers, and one stage.
    let append_stage = |end: u32, stage: &Stage| {
        end.checked_add(stage.layer_count).filter(|&next| stage.first_layer == end && (next > end || stages.len() == 1))
    };
    let groups = list_groups(stages).map(|members| &members[0]);
    if !stages.is_empty() && groups.clone().try_fold(0, append_stage).is_some_and(|end| end as usize == layer_count) {
        return Ok(());
    }
    let ranges = groups.map(|stage| stage.first_layer..stage.first_layer.saturating_add(stage.layer_count));
    Err(ChainError::Layers { ranges: ranges.collect(), layer_count })
}

pub(crate) fn check_group(members: &[Stage]) -> Result<(), ChainError> {
    let (first_layer, shares) = (members[0].first_layer, members.iter().map(|member| member.share));
    if !Share::is_partition(shares.clone()) {
        return Err(ChainError::Shares { first_layer, shares: shares.collect() });
    }
    let nodes = BTreeSet::from_iter(members.iter().map(|member| member.node));
    (nodes.len() == members.len()).then_some(()).ok_or(ChainError::Members(first_layer))
}

impl Workload {
    /// `check_chain` for a chain that must also have this workload's model and context.
    pub fn check_chain(&self, chain: &Chain, memory_check: MemoryCheck) -> Result<(), ChainError> {
        match (chain.model, chain.context_tokens) == (self.model, self.context_tokens) {
            true => check_chain(&self.profile, chain, memory_check),
            false => Err(ChainError::Workload),
        }
    }

    /// Whether a search for this workload may start from `chain`.
    pub(crate) fn owns_chain(&self, chain: &Chain) -> bool {
        self.check_chain(chain, MemoryCheck::LayersOnly).is_ok()
    }
}
