//! How many slots a recovered cluster must have.

use super::checker::KV_BYTES_PER_TOKEN_AND_LAYER;
use super::fleets::LAYER_COUNT;
use crate::status::ClusterStatus;

/// Precedes the names of the nodes that are left out, or whose hops are, until they have been stable.
const PENALTY_TEXT: &str = "failed repeatedly, and return once these have been stable: ";
const USABLE_PERCENT: u64 = 97;

/// All slots, unless status blames repeated failures. Then as many as the nodes that it does not name can hold.
pub fn count_required_slots(status: &ClusterStatus, session_count: u32) -> u32 {
    let Some((_, names)) = status.explanation.split_once(PENALTY_TEXT) else { return session_count };
    let (Some(model), Some(chain)) = (&status.model, status.chains.first()) else { return session_count };
    let stable_members = status
        .members
        .iter()
        .filter(|member| member.state == "alive" && names.split(", ").all(|name| name != member.name));
    let scratch_bytes = chain.stages.iter().map(|stage| stage.scratch_bytes).max().unwrap_or(0);
    let can_hold_slots = |&slot_count: &u32| {
        let cache_bytes = KV_BYTES_PER_TOKEN_AND_LAYER * u64::from(slot_count * chain.context_tokens);
        let layer_bytes = model.weight_bytes.div_ceil(LAYER_COUNT) + cache_bytes;
        let free_bytes = stable_members.clone().map(|member| member.budget_bytes * USABLE_PERCENT / 100);
        // The room of two layers covers the embedding and the head.
        free_bytes.map(|bytes| bytes.saturating_sub(scratch_bytes) / layer_bytes).sum::<u64>() >= LAYER_COUNT + 2
    };
    (1..=session_count).rev().find(can_hold_slots).unwrap_or(1)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::status::{ChainStatus, MemberStatus, ModelStatus};

    #[test]
    fn only_the_named_nodes_excuse_missing_slots() {
        // A layer needs 1,024 bytes, and as many for each slot. A node holds 25 layers with six slots.
        let build_member = |index| MemberStatus {
            name: format!("node-{index}"),
            state: "alive".into(),
            budget_bytes: 185_000,
            ..Default::default()
        };
        let count_slots = |explanation: String| {
            let status = ClusterStatus {
                explanation,
                model: Some(ModelStatus { layer_count: 96, weight_bytes: 96 * 1024 }),
                members: [0, 1, 2, 10].map(build_member).into(),
                chains: vec![ChainStatus { context_tokens: 4, ..Default::default() }],
                ..Default::default()
            };
            count_required_slots(&status, 6)
        };
        assert_eq!(count_slots("Serving with 5 of 6 slots".into()), 6);
        assert_eq!(count_slots(format!("{PENALTY_TEXT}node-7")), 6);
        assert_eq!(count_slots(format!("{PENALTY_TEXT}node-10")), 4);
        assert_eq!(count_slots(format!("{PENALTY_TEXT}node-0, node-2")), 2);
    }
}
