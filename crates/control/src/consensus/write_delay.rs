//! How long a member without a vote may postpone the write of a committed state.
//!
//! Both the state and the rate of commits grow with the cluster. A node confirms its state after every start, so a
//! postponed write has the effect of a commit that it has missed.

use crate::{
    commands::count_removed_nodes,
    state::{Header, State},
};
use layerpool_types::NodeId;
use std::time::Duration;

const MAX_UNDELAYED_NODE_COUNT: usize = 32;
/// For each further node. The bytes that a node writes each second then do not grow with the cluster.
const DELAY_PER_NODE: Duration = Duration::from_millis(100);

/// Zero unless `new` differs from `old` only in the placement of other nodes than `id`.
pub(super) fn compute_write_delay(id: NodeId, old: &State, new: &State) -> Duration {
    let delay = DELAY_PER_NODE * new.nodes.iter_rows().len().saturating_sub(MAX_UNDELAYED_NODE_COUNT) as u32;
    if delay.is_zero() || new.header.voters.contains_node(&id) {
        return Duration::ZERO;
    }
    let list_essentials = |state: &State| {
        let own_chains =
            state.iter_all_chains().filter(|(_, chain, _)| chain.stages.iter().any(|stage| stage.node == id));
        (
            (
                state.version.generation,
                state.version.term,
                state.get_default_placement().get_summary().active_epoch > 0,
            ),
            Header { epoch: 0, clock_milliseconds: 0, ..state.header.clone() },
            (state.nodes.iter_rows().len(), count_removed_nodes(state)),
            Vec::from_iter(own_chains.map(|(chain_id, _, status)| (chain_id, status.get_phase()))),
        )
    };
    let mut rest = new.clone();
    (rest.nodes, rest.placements, rest.backups, rest.backup_slices) = Default::default();
    (rest.policy, rest.summary, rest.failed_paths, rest.drafters) = Default::default();
    let is_urgent = rest.has_changed_after(old.version.index) || list_essentials(old) != list_essentials(new);
    delay * u32::from(!is_urgent)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{NodeRecord, state::Entry};

    #[test]
    fn only_the_placement_in_a_large_cluster_is_written_late() {
        let compute_seconds = |node_count: u8, change: fn(&mut State)| {
            let mut state = State::default();
            (0..node_count).for_each(|index| state.nodes.insert_row(NodeId([index; 32]), NodeRecord::default()));
            let old = Entry::default().build_successor(state, 1);
            let mut next_state = State::clone(&old);
            change(&mut next_state);
            next_state.update_summary(|summary| summary.indispensable_nodes.push(NodeId([1; 32])));
            compute_write_delay(NodeId([0; 32]), &old, &old.build_successor(next_state, 1)).as_secs()
        };
        assert_eq!([32, 132].map(|node_count| compute_seconds(node_count, |state| state.header.epoch += 1)), [0, 10]);
        assert_eq!(compute_seconds(132, |state| state.cache_generation.insert_row((), 1)), 0);
        assert_eq!(
            compute_seconds(132, |state| state.nodes.update_row(NodeId([1; 32]), |node| node.is_removed = true)),
            0
        );
        assert_eq!(compute_seconds(132, |state| state.header.leader = Some(NodeId([1; 32]))), 0);
    }
}
