//! The chains that have left the committed state, and that their nodes may still run.
//!
//! A chain serves without a leader, so nodes that are cut off keep answering from their last state. One node that has
//! applied the removal suffices, since it unloads its stage.

use crate::state::{State, Version};
use layerpool_types::{Chain, ChainId, ModelKey, ModelNameHash, NodeId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Which requests a chain answers, and where it runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChainSummary {
    /// `None` for a chain of the default model.
    pub added_name: Option<ModelNameHash>,
    pub model: ModelKey,
    pub is_embedding_model: bool,
    /// In the order of their stages.
    pub nodes: Vec<NodeId>,
}

impl ChainSummary {
    pub fn new(added_name: Option<&str>, chain: &Chain) -> Self {
        Self {
            added_name: added_name.map(ModelNameHash::new),
            model: chain.get_model_key(),
            is_embedding_model: chain.get_layer_count() == 0,
            nodes: chain.stages.iter().map(|stage| stage.node).collect(),
        }
    }
}

/// The committed version that each node has last reported to this leader.
#[derive(Default)]
pub(crate) struct ReportedVersions {
    versions: BTreeMap<NodeId, Version>,
    /// `layerpool recover` has started this leader's term, and so declared the nodes that stay silent as lost.
    pub is_recovery: bool,
}

impl ReportedVersions {
    pub fn record_version(&mut self, node: NodeId, version: Version) {
        self.versions.insert(node, version);
    }

    /// Adds the chains of `committed` that `next_state` lacks, and deletes those that can no longer run.
    pub fn update_retired_chains(&self, committed: &State, next_state: &mut State) {
        for (id, chain) in committed.retired_chains.iter_rows() {
            let has_applied = |version: &Version| {
                version.generation == committed.version.generation
                    && Some(version.index) >= committed.retired_chains.get_changed_index(&id)
            };
            if self.is_lost(next_state, id, chain)
                || chain.nodes.iter().filter_map(|node| self.versions.get(node)).any(has_applied)
            {
                next_state.retired_chains.remove_row(&id);
            }
        }
        if next_state.placements.values().any(|placement| placement.chains.has_changes()) {
            let remaining_ids = BTreeSet::from_iter(list_chains(next_state).map(|(id, ..)| id));
            for (id, added_name, chain) in list_chains(committed).filter(|(id, ..)| !remaining_ids.contains(id)) {
                let chain = ChainSummary::new(added_name, chain);
                if !self.is_lost(next_state, id, &chain) {
                    next_state.retired_chains.insert_row(id, chain);
                }
            }
        }
        let silent_chains = list_chains(committed).filter(|(id, _, chain)| {
            self.is_declared_off(next_state, *id, chain.stages.iter().map(|stage| &stage.node))
        });
        let lost_chain_ids = BTreeSet::from_iter(silent_chains.map(|(id, ..)| id));
        if next_state.summary.get_row(&()).is_some_and(|summary| summary.lost_chain_ids != lost_chain_ids) {
            next_state.update_summary(|summary| summary.lost_chain_ids = lost_chain_ids);
        }
    }

    /// Whether `layerpool remove` or `layerpool recover` has declared that `chain` will not run again.
    fn is_lost(&self, state: &State, id: ChainId, chain: &ChainSummary) -> bool {
        chain.nodes.iter().any(|node| state.is_removed(node)) || self.is_declared_off(state, id, &chain.nodes)
    }

    /// Whether none of the `nodes` of the chain `id` has reported since a recovery.
    fn is_declared_off<'a>(&self, state: &State, id: ChainId, nodes: impl IntoIterator<Item = &'a NodeId>) -> bool {
        (self.is_recovery || state.summary.get_row(&()).is_some_and(|summary| summary.lost_chain_ids.contains(&id)))
            && !nodes.into_iter().any(|node| self.versions.contains_key(node))
    }
}

impl State {
    pub fn has_retired_stage(&self, node: NodeId) -> bool {
        self.retired_chains.iter_rows().any(|(_, chain)| chain.nodes.contains(&node))
    }
}

fn list_chains(state: &State) -> impl Iterator<Item = (ChainId, Option<&str>, &Chain)> {
    state.placements.iter().flat_map(|(deployment_id, placement)| {
        let name = state.find_added_model(*deployment_id).map(|model| model.name.as_str());
        placement.chains.iter_rows().map(move |(id, chain)| (id, name, &**chain))
    })
}
