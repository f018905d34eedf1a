//! The chains that plans list beside those in service: standbys, and former chains that streams may return to.
//!
//! A chain is listed by every plan of its model from `Chain::epoch` until it is dropped for good. So a stream may use any
//! chain in service whose epoch is at most that of its own plan, and no plan needs a list of its own.

use crate::{chain_status::ChainStatus, deployment::Placement};
use layerpool_planner::ChainLayout;
use layerpool_types::{Chain, ChainId, ModelKey, Stage};
use serde::{Deserialize, Serialize};
use std::{ops::Range, sync::Arc};

/// Plans and ended standby sets that no stream needs are kept up to these numbers.
const PLAN_HISTORY_LENGTH: usize = 64;
const ENDED_STANDBY_SET_COUNT: usize = 32;
/// A chain that outlives many spares keeps the standbys of this many plans.
const MAX_CURRENT_STANDBY_SET_COUNT: usize = 8;

/// A chain, and the epoch of a plan that has listed standbys for it.
pub type StandbySetId = (ChainId, u64);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StandbySet {
    state: StandbySetState,
    /// Present once the chain has left service.
    former_chain: Option<Arc<Chain>>,
    standbys: Vec<Standby>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum StandbySetState {
    #[default]
    Current,
    /// Plans from this epoch on list it only while streams of earlier ones run.
    Superseded(u64),
    /// Plans from this epoch on do not list it.
    Ended(u64),
}

/// A chain with this slot count, in which a range of another chain's stages is replaced by these.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Standby(u32, Range<usize>, Vec<Stage>);

impl Standby {
    fn from_layout(base: &Chain, ChainLayout { slot_count, stages }: &ChainLayout) -> Self {
        let start = base.stages.iter().zip(stages).take_while(|(old, new)| old == new).count();
        let from_end = base.stages[start..].iter().rev().zip(stages[start..].iter().rev());
        let suffix_count = from_end.take_while(|(old, new)| old == new).count();
        Self(*slot_count, start..base.stages.len() - suffix_count, stages[start..stages.len() - suffix_count].to_vec())
    }

    fn build_chain(&self, base: &Chain, epoch: u64) -> Chain {
        let Self(slot_count, replaced, stages) = self;
        let stages = base.stages.iter().take(replaced.start).chain(stages).chain(base.stages.iter().skip(replaced.end));
        Chain { epoch, slot_count: *slot_count, stages: stages.cloned().collect(), ..*base }
    }
}

/// A chain with the standbys that one plan has added for it.
#[derive(Clone, Debug, PartialEq)]
pub struct StandbySetView {
    pub chain_id: ChainId,
    pub chain: Arc<Chain>,
    epoch: u64,
    set: Arc<StandbySet>,
}

impl StandbySetView {
    pub fn list_standbys(&self) -> Vec<Chain> {
        self.set.standbys.iter().map(|standby| standby.build_chain(&self.chain, self.epoch)).collect()
    }

    /// The chain and its standbys.
    pub fn list_chains(&self) -> Vec<Chain> {
        [Chain::clone(&self.chain)].into_iter().chain(self.list_standbys()).collect()
    }

    /// Whether the standbys are meant for a chain in service, so that their shards are kept on disk.
    pub fn is_current(&self) -> bool {
        self.set.state == StandbySetState::Current
    }

    pub fn is_in_plan(&self, epoch: u64) -> bool {
        self.epoch <= epoch && !matches!(self.set.state, StandbySetState::Ended(end_epoch) if end_epoch <= epoch)
    }
}

impl Placement {
    pub fn iter_standby_sets(&self) -> impl Iterator<Item = StandbySetView> {
        self.standby_sets.iter_rows().filter_map(|((chain_id, epoch), set)| {
            let chain = set.former_chain.as_ref().or(self.chains.get_row(&chain_id))?.clone();
            Some(StandbySetView { chain_id, chain, epoch, set: set.clone() })
        })
    }

    /// The standby sets whose chains a later plan may still put into service.
    pub fn iter_open_standby_sets(&self) -> impl Iterator<Item = StandbySetView> {
        self.iter_standby_sets().filter(|set| set.is_in_plan(u64::MAX))
    }

    /// The oldest plan whose streams can move from `chain` to the chain `id`. With another context, only those of the plan
    /// that put `id` into service are known to fit, since `DeploymentView::limit_context` applies from its activation on.
    pub fn find_move_epoch(&self, chain: &Chain, id: &ChainId) -> Option<u64> {
        let (other, status) = self.find_chain(id)?;
        match other.can_exchange_streams(chain) {
            true => Some(id.epoch),
            false => Some(status.epoch)
                .filter(|epoch| other.model == chain.model && *epoch <= self.get_summary().active_epoch),
        }
    }

    /// The listed chains that are not in service, and have the model and the context of `key`.
    pub fn list_reserve_chains(&self, key: ModelKey) -> Vec<Chain> {
        let standby_sets = self.iter_open_standby_sets().filter(|set| set.chain.get_model_key() == key);
        standby_sets.flat_map(|set| set.list_chains()).filter(|chain| !self.is_in_service(chain)).collect()
    }

    pub fn is_in_service(&self, chain: &Chain) -> bool {
        self.chains.get_row(&chain.compute_id()).is_some()
    }

    /// Makes the plan that is being added list `standbys` for the chain `id`, which is in service.
    pub fn add_standby_set(&mut self, id: ChainId, standbys: &[ChainLayout]) {
        let Some(chain) = self.chains.get_row(&id) else { return };
        let standbys = standbys.iter().map(|layout| Standby::from_layout(chain, layout)).collect();
        let epoch = self.get_summary().epoch;
        self.standby_sets
            .insert_row((id, epoch), StandbySet { state: StandbySetState::Current, former_chain: None, standbys });
        let current = Vec::from_iter(self.iter_standby_sets().filter(|set| set.chain_id == id && set.is_current()));
        if let Some(oldest) = current.first().filter(|_| current.len() > MAX_CURRENT_STANDBY_SET_COUNT) {
            self.standby_sets.update_row((id, oldest.epoch), |set| set.state = StandbySetState::Superseded(epoch));
        }
    }

    /// Puts `chain` into service without a plan. An open standby set must have it, so that no plan's list changes.
    pub fn add_listed_chain(&mut self, chain: Chain, status: ChainStatus) {
        let id = chain.compute_id();
        if self.standby_sets.get_row(&(id, self.get_summary().epoch)).is_none() {
            self.standby_sets.insert_row((id, self.get_summary().epoch), StandbySet::default());
        }
        self.chains.insert_row(id, chain);
        self.statuses.insert_row(id, status);
    }

    /// Takes the chain `id` out of service. With `has_streams`, it and its standbys stay listed for those.
    pub fn remove_chain(&mut self, id: &ChainId, has_streams: bool) {
        let next_epoch = self.get_summary().epoch + 1;
        let state =
            if has_streams { StandbySetState::Superseded(next_epoch) } else { StandbySetState::Ended(next_epoch) };
        for view in Vec::from_iter(self.iter_standby_sets().filter(|set| set.chain_id == *id)) {
            self.standby_sets.update_row((*id, view.epoch), |set| {
                set.state = if view.is_current() { state } else { set.state };
                set.former_chain = Some(view.chain);
            });
        }
        self.chains.remove_row(id);
        self.statuses.remove_row(id);
    }

    /// Leaves what only streams before `oldest_stream_epoch` could use out of the plan that is being added, and
    /// shortens the history.
    pub fn prune_plans(&mut self, oldest_stream_epoch: u64) {
        let (new_epoch, mut ended) = (self.get_summary().epoch, Vec::new());
        for (id, set) in self.standby_sets.clone().iter_rows() {
            match set.state {
                StandbySetState::Superseded(epoch) if epoch <= oldest_stream_epoch => {
                    self.standby_sets.update_row(id, |set| set.state = StandbySetState::Ended(new_epoch));
                }
                StandbySetState::Ended(epoch) if epoch <= oldest_stream_epoch => ended.push((epoch, id)),
                _ => {}
            }
        }
        ended.sort();
        for (epoch, id) in ended.into_iter().rev().skip(ENDED_STANDBY_SET_COUNT) {
            self.standby_sets.remove_row(&id);
            self.update_summary(|summary| summary.complete_epoch = summary.complete_epoch.max(epoch));
        }
        let epochs = self.plans.iter_rows().rev().skip(PLAN_HISTORY_LENGTH).map(|(epoch, _)| epoch);
        for epoch in Vec::from_iter(epochs.filter(|epoch| *epoch < oldest_stream_epoch)) {
            self.plans.remove_row(&epoch);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::simulation::build_workload;
    use layerpool_types::{NodeId, StageMemory};
    use proptest::{collection::vec, prelude::*};

    fn build_layout(nodes: Vec<u8>) -> ChainLayout {
        let build_stage = |node| Stage::new(NodeId([node; 32]), 0, 1, StageMemory::default());
        ChainLayout { slot_count: nodes.len() as u32, stages: nodes.into_iter().map(build_stage).collect() }
    }

    #[test]
    fn standbys_of_a_thousand_nodes_take_less_than_100_kilobytes() {
        let mut state = Placement::default();
        let memory = StageMemory { weight_bytes: 44 << 30, cache_bytes: 8 << 30, scratch_bytes: 1 << 30 };
        let build_sized_layout = |nodes| {
            let mut layout = build_layout(nodes);
            layout.stages.iter_mut().for_each(|stage| stage.memory = memory);
            layout
        };
        for first in 0..85 {
            let list_nodes = |lost| (first..first + 10).map(|node| if node == lost { 255 } else { node }).collect();
            let chain = build_sized_layout(list_nodes(255)).into_chain(1, &build_workload(0));
            let id = chain.compute_id();
            state.chains.insert_row(id, chain);
            state.add_standby_set(id, &Vec::from_iter((first..first + 10).map(list_nodes).map(build_sized_layout)));
        }
        let byte_count = postcard::to_stdvec(&state.standby_sets).unwrap().len();
        println!("{byte_count} bytes of standbys, {} of chains", postcard::to_stdvec(&state.chains).unwrap().len());
        assert!(byte_count < 100_000);
    }

    proptest! {
        #[test]
        fn standby_restores_its_layout(base in vec(0u8..3, 1..6), standby in vec(0u8..3, 1..6)) {
            let (base, layout) = (build_layout(base).into_chain(1, &build_workload(0)), build_layout(standby));
            let restored = Standby::from_layout(&base, &layout).build_chain(&base, 2);
            prop_assert_eq!(restored, layout.into_chain(2, &build_workload(0)));
        }
    }
}
