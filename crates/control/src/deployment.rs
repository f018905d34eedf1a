//! Deployments: the default model and each added one, with their chains and plans.
//!
//! The coordinator runs the same lifecycle on each `Deployment`, which contains no chain of another.

use crate::{
    PlanRecord,
    chain_status::ChainStatus,
    standby_set::{StandbySet, StandbySetId},
    state::State,
    table::{Table, TableDelta},
    view::is_chain_for,
};
use layerpool_planner::{ChainError, MemoryCheck, Workload, check_chain};
use layerpool_types::{Chain, ChainId, ContentHash, DeploymentId, NodeId};
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    ops::{Deref, DerefMut},
    sync::{Arc, LazyLock},
};

/// A copy of a deployment's `Placement`, with the workloads that the commands have selected for it.
#[derive(Clone, Default)]
pub struct Deployment {
    pub id: DeploymentId,
    /// The workload to place. `None` before the first command, and after `model remove`.
    pub requested: Option<Arc<Workload>>,
    /// The workload that answers requests. The default model keeps its former one until a chain of `requested` has
    /// activated. A command about an added model takes effect at once.
    pub served: Option<Arc<Workload>>,
    pub placement: Placement,
}

macro_rules! define_placement {
    ($($(#[$doc:meta])* $table:ident: $key:ty => $value:ty,)*) => {
        /// The replicated tables of one deployment.
        #[derive(Clone, Debug, Default, Serialize, Deserialize)]
        pub struct Placement {
            $($(#[$doc])* pub $table: Table<$key, $value>,)*
        }

        #[derive(Clone, Debug, Serialize, Deserialize)]
        pub struct PlacementDelta {
            $($table: Option<TableDelta<$key, $value>>,)*
        }

        impl Placement {
            pub fn has_changed_after(&self, index: u64) -> bool {
                false $(|| self.$table.has_changed_after(index))*
            }

            pub fn stamp_changes(&mut self, index: u64) {
                $(self.$table.stamp_changes(index);)*
            }

            pub fn compute_hash(&self) -> ContentHash {
                ContentHash::hash_value(&[$(self.$table.compute_hash()),*])
            }

            pub fn compute_delta(&self, base_index: u64) -> PlacementDelta {
                PlacementDelta { $($table: self.$table.compute_delta(base_index),)* }
            }

            pub fn apply_delta(&mut self, delta: PlacementDelta) {
                $(self.$table.apply_delta(delta.$table);)*
            }
        }
    };
}

define_placement! {
    chains: ChainId => Chain,
    /// Has the keys of `chains`. It is separate so that a change of phase does not resend the chain.
    statuses: ChainId => ChainStatus,
    /// Every chain in `chains` has at least one.
    standby_sets: StandbySetId => StandbySet,
    plans: u64 => PlanRecord,
    summary: () => PlacementSummary,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlacementSummary {
    /// The deployment's newest plan. All deployments take their epochs from `Header::get_next_epoch`.
    pub epoch: u64,
    /// The plan to which new requests belong.
    pub active_epoch: u64,
    /// The placement has every chain that the plans from this one on have listed.
    pub complete_epoch: u64,
    /// Why the requested workload cannot be fully placed; empty if it is.
    pub problem: String,
    pub shortfall_bytes: u64,
    /// A node that is excluded from an added model, with the reason.
    pub exclusion: Option<(NodeId, String)>,
    /// Lost nodes for whose return a repair is held back.
    pub awaited_nodes: Vec<NodeId>,
    /// By the chain that awaits them. A new leader continues that wait.
    pub moving_streams: BTreeMap<ChainId, Vec<MovingStreams>>,
    /// The union of `StreamSummary::router_bits` for each chain whose only node has led. Its successor has no other source.
    pub router_bits: BTreeMap<ChainId, u64>,
}

/// The streams of a chain that has left service, until they have a lease on another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MovingStreams {
    /// The oldest plan among them.
    pub epoch: u64,
    /// The nodes that may have their clients. A stream moves only while its router answers.
    pub routers: Vec<NodeId>,
    /// On the cluster clock.
    pub loss_ms: u64,
}

impl Placement {
    pub fn list_chains(&self) -> impl Iterator<Item = (ChainId, &Arc<Chain>, &Arc<ChainStatus>)> {
        self.chains.iter_rows().zip(self.statuses.iter_rows()).map(|((id, chain), (_, status))| (id, chain, status))
    }

    /// The chains that remain once every pending chain has activated.
    pub fn list_target_chains(&self) -> impl Iterator<Item = (ChainId, &Arc<Chain>, &Arc<ChainStatus>)> {
        self.list_chains().filter(|(_, _, status)| status.is_target())
    }

    pub fn find_chain(&self, id: &ChainId) -> Option<(&Arc<Chain>, &Arc<ChainStatus>)> {
        self.chains.get_row(id).zip(self.statuses.get_row(id))
    }

    /// Whether the chain `id` is in service, with a status that satisfies `predicate`.
    pub fn has_status(&self, id: &ChainId, predicate: impl FnOnce(&ChainStatus) -> bool) -> bool {
        self.statuses.get_row(id).is_some_and(|status| predicate(status))
    }

    pub fn has_any_status(&self, predicate: impl Fn(&ChainStatus) -> bool) -> bool {
        self.statuses.iter_rows().any(|(_, status)| predicate(status))
    }

    /// Whether a plan has served, and its chains are gone although no successor has activated.
    pub fn has_only_pending_chains(&self) -> bool {
        self.get_summary().active_epoch > 0 && !self.has_any_status(|status| !status.is_pending())
    }

    pub fn get_summary(&self) -> &PlacementSummary {
        static EMPTY: LazyLock<PlacementSummary> = LazyLock::new(PlacementSummary::default);
        self.summary.get_row(&()).map_or(&EMPTY, |summary| summary)
    }

    pub fn update_summary(&mut self, change: impl FnOnce(&mut PlacementSummary)) {
        let mut summary = self.get_summary().clone();
        change(&mut summary);
        self.summary.insert_row((), summary);
    }

    /// Panics if the tables contradict each other.
    pub fn assert_invariants(&self) {
        let PlacementSummary { epoch, active_epoch, .. } = *self.get_summary();
        assert!(active_epoch <= epoch, "plan {active_epoch} is active, and the newest is {epoch}");
        let status_ids = self.statuses.iter_rows().map(|(id, _)| id);
        assert!(self.chains.iter_rows().map(|(id, _)| id).eq(status_ids), "chains and statuses have different ids");
        let listed_ids = Vec::from_iter(self.iter_standby_sets().map(|set| set.chain_id));
        for (id, _, status) in self.list_chains() {
            assert!((id.epoch..=epoch).contains(&status.epoch), "the chain {id} has the plan {}", status.epoch);
            assert!(listed_ids.binary_search(&id).is_ok(), "the chain {id} has no standby set");
        }
    }
}

impl Deployment {
    pub fn is_default(&self) -> bool {
        self.id == DeploymentId::Default
    }

    /// The requested and the served workload.
    pub fn iter_workloads(&self) -> impl Iterator<Item = &Arc<Workload>> {
        self.requested.iter().chain(&self.served)
    }

    /// Whether `chain` has the model and the context of the served workload.
    pub fn is_served(&self, chain: &Chain) -> bool {
        self.served.as_ref().is_some_and(|served| is_chain_for(chain, served))
    }

    pub fn is_requested(&self, chain: &Chain) -> bool {
        self.requested.as_ref().is_some_and(|requested| is_chain_for(chain, requested))
    }

    /// Why `chain` must not serve. A draining chain of a replaced model has no profile here, so only its stages check it.
    pub fn find_chain_error(&self, chain: &Chain) -> Option<ChainError> {
        let workload = self.iter_workloads().find(|workload| workload.model == chain.model)?;
        check_chain(&workload.profile, chain, MemoryCheck::LayersOnly).err()
    }
}

impl Deref for Deployment {
    type Target = Placement;

    fn deref(&self) -> &Placement {
        &self.placement
    }
}

impl DerefMut for Deployment {
    fn deref_mut(&mut self) -> &mut Placement {
        &mut self.placement
    }
}

impl State {
    pub fn get_placement(&self, id: DeploymentId) -> &Placement {
        static EMPTY: LazyLock<Placement> = LazyLock::new(Placement::default);
        self.placements.get(&id).unwrap_or(&EMPTY)
    }

    pub fn get_default_placement(&self) -> &Placement {
        self.get_placement(DeploymentId::Default)
    }

    /// By descending priority: the default model, and then the added ones in the order of their addition.
    pub fn list_deployments(&self) -> Vec<Deployment> {
        let (requested, served) = (self.get_requested_workload(), self.get_served_workload());
        let mut models = Vec::from_iter(self.added_models.iter_rows().map(|(_, model)| model));
        models.sort_by_key(|model| model.first_revision);
        let added = models.iter().map(|model| (model.get_deployment_id(), [model.find_workload(); 2]));
        let workloads = [(DeploymentId::Default, [requested, served])].into_iter().chain(added);
        let build_deployment = |(id, workloads): (_, [Option<&Arc<Workload>>; 2])| {
            let [requested, served] = workloads.map(Option::<&_>::cloned);
            Deployment { id, requested, served, placement: self.get_placement(id).clone() }
        };
        workloads.map(build_deployment).collect()
    }

    /// The chains of all deployments.
    pub fn iter_all_chains(&self) -> impl Iterator<Item = (ChainId, &Arc<Chain>, &Arc<ChainStatus>)> {
        self.placements.values().flat_map(Placement::list_chains)
    }
}
