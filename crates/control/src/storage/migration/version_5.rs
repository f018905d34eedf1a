//! Format 5 kept the default model's chains in tables of the state, and those of added models in tables of their own.
//!
//! Its fields are named. So a record is decoded twice: into the current types, which skip those tables and give later
//! fields their defaults, and into the types here, which skip everything else.

use crate::{
    PlanRecord,
    chain_status::{ChainState, ChainStatus},
    consensus::DurableState,
    deployment::{MovingStreams, Placement, PlacementSummary},
    standby_set::{StandbySet, StandbySetId},
    state::{Entry, State},
    table::{Table, TableDelta},
};
use layerpool_types::{Chain, ChainId, ChainPhase, ClusterId, ContentHash, DeploymentId, NodeId};
use serde::Deserialize;
use std::collections::BTreeMap;

#[derive(Deserialize)]
struct Record {
    committed: Tables,
    accepted: Option<Delta>,
}

#[derive(Clone, Default, Deserialize)]
pub struct Header {
    pub active_epoch: u64,
    pub complete_epoch: u64,
}

#[derive(Clone, Default, PartialEq, Deserialize)]
#[serde(default)]
pub struct Summary {
    problem: String,
    awaited_nodes: Vec<NodeId>,
    shortfall_bytes: u64,
    moving_streams: BTreeMap<ChainId, Vec<MovingStreams>>,
    router_bits: BTreeMap<ChainId, u64>,
}

#[derive(Clone, PartialEq, Deserialize)]
pub struct AddedPlacement {
    /// Oldest first.
    chains: Vec<AddedChain>,
}

#[derive(Clone, PartialEq, Deserialize)]
struct AddedChain {
    id: ChainId,
    chain: Chain,
    phase: ChainPhase,
    #[serde(default)]
    outage_start_ms: Option<u64>,
    #[serde(default)]
    drain_start_ms: u64,
}

macro_rules! define_tables {
    ($($table:ident: $key:ty => $value:ty,)*) => {
        #[derive(Clone, Default, Deserialize)]
        #[serde(default)]
        pub struct Tables {
            pub header: Header,
            $(pub $table: Table<$key, $value>,)*
        }

        #[derive(Deserialize)]
        struct Delta {
            base_index: u64,
            header: Header,
            $($table: Option<TableDelta<$key, $value>>,)*
        }

        impl Tables {
            fn apply_delta(&self, delta: Delta) -> Self {
                let mut tables = if delta.base_index == 0 { Self::default() } else { self.clone() };
                tables.header = delta.header;
                $(tables.$table.apply_delta(delta.$table);)*
                tables
            }
        }
    };
}

define_tables! {
    chains: ChainId => Chain,
    statuses: ChainId => ChainStatus,
    listings: StandbySetId => StandbySet,
    plans: u64 => PlanRecord,
    summary: () => Summary,
    added_placements: ContentHash => AddedPlacement,
    added_plans: u64 => PlanRecord,
}

/// Returns `None` if `bytes` are corrupt.
pub fn decode_record(bytes: &[u8]) -> Option<(ClusterId, DurableState)> {
    let (cluster_id, mut state) = crate::storage::decode_record(bytes)?;
    let Record { committed, accepted } = rmp_serde::from_slice(bytes).ok()?;
    let accepted = accepted.map_or_else(|| committed.clone(), |delta| committed.apply_delta(delta));
    for (entry, tables) in [(&mut state.committed, committed), (&mut state.accepted, accepted)] {
        *entry = Entry::from(tables.add_placements(State::clone(entry)));
    }
    Some((cluster_id, state))
}

impl Tables {
    /// The rows that this creates have changed at the index of `state`. So the result depends on nothing else, and the
    /// delta for a node that has converted an earlier state replaces them all.
    pub fn add_placements(self, mut state: State) -> State {
        let (index, epoch) = (state.version.index, state.header.epoch);
        for (key, model) in state.added_models.clone().iter_rows() {
            let chains = self.added_placements.get_row(&key).map_or(&[][..], |placement| &placement.chains);
            let prefix = format!("placed the added model {} on ", model.name).to_ascii_lowercase();
            let plans = self.added_plans.iter_rows().filter(|(epoch, plan)| {
                plan.reason.to_ascii_lowercase().starts_with(&prefix)
                    || chains.iter().any(|added| added.id.epoch == *epoch)
            });
            let placement = convert_added_placement(index, chains, plans.map(|(_, plan)| PlanRecord::clone(plan)));
            state.header.epoch = state.header.epoch.max(placement.get_summary().epoch);
            state.placements.insert(model.get_deployment_id(), placement);
        }
        let Self {
            header: Header { active_epoch, complete_epoch },
            chains,
            statuses,
            listings: standby_sets,
            plans,
            ..
        } = self;
        let Summary { problem, awaited_nodes, shortfall_bytes, moving_streams, router_bits } =
            self.summary.get_row(&()).map(|summary| Summary::clone(summary)).unwrap_or_default();
        let summary = PlacementSummary {
            epoch,
            active_epoch,
            complete_epoch,
            problem,
            shortfall_bytes,
            exclusion: None,
            awaited_nodes,
            moving_streams,
            router_bits,
        };
        let summary = Table::from_rows(index, (index > 0).then_some(((), summary)));
        state.placements.insert(DeploymentId::Default, Placement { chains, statuses, standby_sets, plans, summary });
        state
    }
}

fn convert_added_placement(index: u64, chains: &[AddedChain], plans: impl Iterator<Item = PlanRecord>) -> Placement {
    let mut plans = BTreeMap::from_iter(plans.map(|plan| (plan.epoch, plan)));
    // Wire version 9 recorded no plans of added models.
    for AddedChain { id: ChainId { epoch, .. }, chain, .. } in chains {
        let (reason, chains) = ("placed an added model".into(), vec![chain.clone().into()]);
        plans.entry(*epoch).or_insert(PlanRecord { epoch: *epoch, unix_seconds: 0, reason, chains });
    }
    let pending_ids = chains.iter().filter(|added| added.phase == ChainPhase::Pending).map(|added| added.id);
    let convert_status = |added: &AddedChain| ChainStatus {
        state: match added.phase {
            ChainPhase::Pending => ChainState::Pending { is_repair: false, is_blocked: false, stream_epoch: None },
            ChainPhase::Active => ChainState::Active,
            ChainPhase::Draining => ChainState::Draining { start_ms: added.drain_start_ms, is_final: true },
        },
        epoch: added.id.epoch,
        outage_start_ms: added.outage_start_ms,
        min_stream_epoch: added.id.epoch,
        predecessor: None,
        successors: pending_ids.clone().filter(|_| added.phase == ChainPhase::Active).collect(),
        hops: vec![None; added.chain.stages.len()],
    };
    let epoch = plans.last_key_value().map_or(0, |(epoch, _)| *epoch);
    let activated = chains.iter().filter(|added| added.phase != ChainPhase::Pending);
    let summary = PlacementSummary {
        epoch,
        active_epoch: activated.map(|added| added.id.epoch).max().unwrap_or(0),
        complete_epoch: chains.first().map_or(epoch + 1, |added| added.id.epoch),
        ..PlacementSummary::default()
    };
    Placement {
        chains: Table::from_rows(index, chains.iter().map(|added| (added.id, added.chain.clone()))),
        statuses: Table::from_rows(index, chains.iter().map(|added| (added.id, convert_status(added)))),
        standby_sets: Table::from_rows(
            index,
            chains.iter().map(|added| ((added.id, added.id.epoch), StandbySet::default())),
        ),
        plans: Table::from_rows(index, plans),
        summary: Table::from_rows(index, [((), summary)]),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The record of a leader with two added models, `kept` and `moved`, and a removed one, `gone`. Its uncommitted entry
    /// adds a pending chain beside the active one of `moved`.
    const RECORD: &[u8] = include_bytes!("version_5.msgpack");

    fn list_phases(state: &State, name: &str) -> Vec<ChainPhase> {
        let placement = state.get_placement(DeploymentId::Added(layerpool_types::ModelNameHash::new(name)));
        placement.list_chains().map(|(_, _, status)| status.get_phase()).collect()
    }

    #[test]
    fn every_chain_and_plan_keeps_its_id_in_the_committed_and_the_uncommitted_state() {
        let DurableState { committed, accepted, .. } = decode_record(RECORD).unwrap().1;
        assert_eq!(list_phases(&committed, "moved"), [ChainPhase::Active]);
        assert_eq!(list_phases(&accepted, "moved"), [ChainPhase::Active, ChainPhase::Pending]);
        for (state, plan_count) in [(&committed, 3), (&accepted, 4)] {
            assert_eq!([list_phases(state, "kept"), list_phases(state, "gone")], [vec![ChainPhase::Active], vec![]]);
            let (default, added) = (state.get_default_placement(), &state.list_deployments()[1..]);
            assert!(default.get_summary().active_epoch > 0 && default.has_any_status(ChainStatus::is_serving));
            assert!(default.iter_standby_sets().any(|set| !set.list_standbys().is_empty()));
            assert_eq!(added.iter().map(|each| each.plans.iter_rows().len()).sum::<usize>(), plan_count);
            assert!(added.iter().all(|each| each.list_target_chains().count() == each.requested.iter().count()));
            state.placements.values().for_each(Placement::assert_invariants);
            for (id, chain, _) in state.iter_all_chains() {
                assert!(id == chain.compute_id() && id.epoch < state.header.get_next_epoch(), "{id}");
            }
        }
    }

    #[test]
    fn node_that_has_converted_an_earlier_state_accepts_the_delta_of_a_later_one() {
        let DurableState { committed, accepted, .. } = decode_record(RECORD).unwrap().1;
        let updated = committed.apply_delta(*accepted.compute_delta(committed.version)).unwrap();
        assert_eq!(updated.get_checksum(), accepted.get_checksum());
    }
}
