//! The models that `layerpool model add` has put beside the default one. Their chains are in no plan of the default model,
//! so its planner sees their memory as free.

use crate::{
    ChainView, DeploymentView, DiscardedHistory, PlanRecord, Revision, SelectedSource,
    chain_status::{ChainState, ChainStatus},
    listing::PLAN_HISTORY_LENGTH,
    members::{Members, is_alive},
    selection::{add_known_revisions, is_known_revision},
    state::State,
};
use layerpool_planner::Workload;
use layerpool_types::{Chain, ChainId, ChainPhase, ContentHash, DeploymentId, ModelNameHash, NodeId};
use serde::{Deserialize, Serialize};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// Each chain of an added model is a plan of its own, whose epoch exceeds that of the default model by at least this.
const FIRST_ADDED_EPOCH: u64 = 1_000_000_000;

/// The result of the latest `model add` or `model remove` of one name. The higher revision remains, also in a merge.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddedModel {
    pub name: String,
    pub revision: Revision,
    /// Of the command that added the name. It orders the models, so a replacement keeps its position.
    pub first_revision: Revision,
    /// `None` after a removal.
    pub selection: Option<(Arc<Workload>, SelectedSource)>,
    /// The most recent commands about this name, here or in a merged history. The leader sets it. It starts with the
    /// default revision while it is complete, and is empty if an earlier release has committed the model.
    #[serde(default)]
    pub known_revisions: BTreeSet<Revision>,
}

impl AddedModel {
    pub(crate) fn compute_key(&self) -> ContentHash {
        ContentHash::hash_value(&self.name.to_ascii_lowercase())
    }

    pub(crate) fn find_workload(&self) -> Option<&Arc<Workload>> {
        self.selection.as_ref().map(|(workload, _)| workload)
    }

    pub(crate) fn is_applied(&self, state: &State) -> bool {
        state.added_models.get_row(&self.compute_key()).is_some_and(|model| model.revision >= self.revision)
    }

    /// Whether the history of `state` has had this command, or has merged it.
    pub(crate) fn is_merged(&self, state: &State) -> bool {
        state.added_models.get_row(&self.compute_key()).is_some_and(|model| model.knows_revision(self.revision))
    }

    fn knows_revision(&self, revision: Revision) -> bool {
        revision <= self.revision
            && (self.known_revisions.is_empty() || is_known_revision(&self.known_revisions, revision))
    }

    /// Makes this command the latest about its name.
    pub(crate) fn apply_to_state(&self, state: &mut State) {
        let (key, mut model) = (self.compute_key(), self.clone());
        let earlier = state.added_models.get_row(&key);
        model.known_revisions = earlier.map(|earlier| earlier.known_revisions.clone()).unwrap_or_default();
        let earlier_revision = earlier.map(|earlier| earlier.revision).unwrap_or_default();
        add_known_revisions(&mut model.known_revisions, [earlier_revision, self.revision]);
        state.added_models.insert_row(key, model);
    }

    /// Keeps the later of this command and the one in `state`. Records the other if the later one's history never had it.
    pub(crate) fn merge_into_state(&self, state: &mut State, unix_seconds: u64) {
        let key = self.compute_key();
        let Some(own) = state.added_models.get_row(&key).cloned() else {
            return state.added_models.insert_row(key, self.clone());
        };
        let (earlier, later) = if self.revision > own.revision { (&*own, self) } else { (self, &*own) };
        if !later.knows_revision(earlier.revision) && earlier.find_workload() != later.find_workload() {
            let description = match earlier.find_workload() {
                Some(workload) => format!("the `model add` of {workload} as {}", earlier.name),
                None => format!("the `model remove` of {}", earlier.name),
            };
            state.discarded_additions.insert_row(earlier.revision, DiscardedHistory { unix_seconds, description });
        }
        let (mut model, revisions) = (later.clone(), [earlier.revision, later.revision]);
        add_known_revisions(&mut model.known_revisions, earlier.known_revisions.iter().copied().chain(revisions));
        state.added_models.insert_row(key, model);
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct AddedPlacement {
    /// Oldest first. There are several only during a move.
    pub chains: Vec<AddedChain>,
    /// The nodes that are avoided, each with the cluster time of its failure and the reason.
    pub failures: BTreeMap<NodeId, (u64, String)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AddedChain {
    pub id: ChainId,
    pub chain: Arc<Chain>,
    pub phase: ChainPhase,
    /// As in `ChainStatus`.
    #[serde(default)]
    pub outage_start_ms: Option<u64>,
    /// On the cluster clock, while the chain drains.
    #[serde(default)]
    pub drain_start_ms: u64,
}

impl AddedChain {
    pub fn new(chain: Chain) -> Self {
        let (id, chain) = (chain.compute_id(), chain.into());
        Self { id, chain, phase: ChainPhase::Pending, outage_start_ms: None, drain_start_ms: 0 }
    }

    pub fn start_drain(&mut self, clock_ms: u64) {
        if std::mem::replace(&mut self.phase, ChainPhase::Draining) != ChainPhase::Draining {
            self.drain_start_ms = clock_ms;
        }
    }

    /// The status that a chain of the default model would have in this phase.
    pub fn build_status(&self) -> ChainStatus {
        let state = match self.phase {
            ChainPhase::Pending => ChainState::Pending { is_repair: false, is_blocked: false, stream_epoch: None },
            ChainPhase::Active => ChainState::Active,
            ChainPhase::Draining => ChainState::Draining { start_ms: self.drain_start_ms, is_final: true },
        };
        ChainStatus {
            state,
            epoch: self.id.epoch,
            outage_start_ms: self.outage_start_ms,
            min_stream_epoch: self.id.epoch,
            predecessor: None,
            successors: Vec::new(),
            hops: Vec::new(),
        }
    }

    /// `members` is present while there is no leader, when gossip is the only evidence of an outage.
    fn build_view(&self, members: Option<&Members>) -> ChainView {
        let has_absent_stage = |members| self.chain.stages.iter().any(|stage| !is_alive(members, &stage.node));
        ChainView {
            id: self.id,
            chain: self.chain.clone(),
            epoch: self.id.epoch,
            request_epoch: self.id.epoch,
            predecessor: None,
            phase: self.phase,
            is_broken: members.map_or_else(|| self.build_status().is_broken(), has_absent_stage),
            is_replaced: false,
            hops: Vec::new(),
        }
    }
}

impl State {
    pub(crate) fn iter_added_chains(&self) -> impl Iterator<Item = &AddedChain> {
        self.added_placements.iter_rows().flat_map(|(_, placement)| &placement.chains)
    }

    /// It follows `Header::get_next_epoch`, so it also exceeds the epochs that an old disk or a recovery has lost.
    pub(crate) fn get_next_added_epoch(&self) -> u64 {
        let recorded = self.added_plans.iter_rows().next_back().map(|(epoch, _)| epoch);
        let epochs = self.iter_added_chains().map(|added| added.id.epoch).chain(recorded);
        epochs.map(|epoch| epoch + 1).fold(FIRST_ADDED_EPOCH + self.header.get_next_epoch(), u64::max)
    }

    /// Records the plan of `chain`, and shortens the history by plans whose chain has left service.
    pub(crate) fn record_added_plan(&mut self, name: &str, chain: Arc<Chain>, unix_seconds: u64) {
        let (epoch, node_names) = (chain.epoch, self.join_node_names(chain.stages.iter().map(|stage| &stage.node)));
        let reason = format!("placed the added model {name} on {node_names}");
        tracing::info!("committing plan {epoch}: {reason}");
        self.added_plans.insert_row(epoch, PlanRecord { epoch, unix_seconds, reason, chains: vec![chain] });
        for (epoch, _) in self.added_plans.clone().iter_rows().rev().skip(PLAN_HISTORY_LENGTH) {
            if self.iter_added_chains().all(|added| added.id.epoch != epoch) {
                self.added_plans.remove_row(&epoch);
            }
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct AddedModelView {
    pub name: String,
    pub first_revision: Revision,
    pub workload: Arc<Workload>,
    pub source: SelectedSource,
    pub chains: Vec<ChainView>,
    pub failure: Option<(NodeId, String)>,
}

/// In the order of their addition. `members` is as for `AddedChain::build_view`.
pub(crate) fn build_views(state: &State, members: Option<&Members>) -> Vec<AddedModelView> {
    let mut models = Vec::from_iter(state.added_models.iter_rows());
    models.sort_by_key(|(_, model)| model.first_revision);
    let build_view = |(key, model): (ContentHash, &Arc<AddedModel>)| {
        let (workload, source) = model.selection.clone()?;
        let placement = state.added_placements.get_row(&key).cloned().unwrap_or_default();
        let failure = placement.failures.first_key_value().map(|(node, (_, reason))| (*node, reason.clone()));
        let chains = placement.chains.iter().map(|added| added.build_view(members)).collect();
        Some(AddedModelView {
            name: model.name.clone(),
            first_revision: model.first_revision,
            workload,
            source,
            chains,
            failure,
        })
    };
    models.into_iter().filter_map(build_view).collect()
}

/// The chains that finish their requests after `model remove`.
pub(crate) fn list_removed_chains(state: &State, members: Option<&Members>) -> Vec<(String, ChainView)> {
    let removed_models = state.added_models.iter_rows().filter(|(_, model)| model.selection.is_none());
    let placements =
        removed_models.filter_map(|(key, model)| Some((&model.name, state.added_placements.get_row(&key)?)));
    let chains = placements.flat_map(|(name, placement)| placement.chains.iter().map(move |added| (name, added)));
    chains.map(|(name, added)| (name.clone(), added.build_view(members))).collect()
}

/// In the order of their addition. `members` is as for `AddedChain::build_view`.
pub(crate) fn build_deployment_views(state: &State, members: Option<&Members>) -> impl Iterator<Item = DeploymentView> {
    let mut models = Vec::from_iter(state.added_models.iter_rows());
    models.sort_by_key(|(_, model)| model.first_revision);
    models.into_iter().filter_map(move |(key, model)| {
        let chains = &state.added_placements.get_row(&key)?.chains;
        let active_chains = chains.iter().filter(|added| added.phase != ChainPhase::Pending);
        Some(DeploymentView {
            id: DeploymentId::Added(ModelNameHash::new(&model.name)),
            workload: model.find_workload().cloned(),
            active_epoch: active_chains.map(|added| added.id.epoch).max().unwrap_or(0),
            chains: chains.iter().map(|added| added.build_view(members)).collect(),
            plans: chains.iter().filter_map(|added| state.added_plans.get_row(&added.id.epoch).cloned()).collect(),
            listings: Vec::new(),
            complete_epoch: u64::MAX,
        })
    })
}
