//! Makes this node run exactly its part of the committed chains.

use super::{
    chain_worker::ChainWorker, context::NodeContext, ledger::MemoryLedger, models::ShardSupply, owner::Limits,
};
use layerpool_control::ControlView;
use layerpool_engine::Isa;
use layerpool_pipeline::StageHost;
use layerpool_types::{ChainId, ChainPhase, ChainReport, WorkerReport};
use std::{collections::BTreeMap, sync::Arc};
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

struct RunningChain {
    phase: watch::Sender<ChainPhase>,
    _task: AbortOnDropHandle<()>,
}

/// What the workers of all of this node's chains share.
#[derive(Clone)]
pub struct Worker {
    /// The default model's chains have a worker of their own. Both write to the same `reports`.
    pub runs_added_models: bool,
    pub context: NodeContext,
    pub shards: Arc<ShardSupply>,
    pub host: Arc<StageHost>,
    pub ledger: Arc<MemoryLedger>,
    pub limits: watch::Receiver<Limits>,
    pub reports: watch::Sender<WorkerReport>,
    pub isa: Isa,
    pub load_thread_count: usize,
}

impl Worker {
    pub async fn reconcile_chains(self: Arc<Self>) {
        let mut views = self.context.control.watch_view();
        let mut running: BTreeMap<ChainId, RunningChain> = BTreeMap::new();
        loop {
            let view = views.borrow_and_update().clone();
            self.shards.update_pins();
            // The view of a removed node is unconfirmed, and has no chains.
            if view.is_confirmed || view.is_removed {
                let mut previous = std::mem::take(&mut running);
                let chains = match self.runs_added_models {
                    true => Vec::from_iter(self.context.list_own_added_chains(&view)),
                    false => Vec::from_iter(self.context.list_own_chains(&view)),
                };
                for chain in chains {
                    // New chains start before old ones stop, so that they can take over resident shards.
                    let entry = previous.remove(&chain.id).unwrap_or_else(|| {
                        let profile = view.find_workload(chain.chain.model).map(|workload| workload.profile.clone());
                        let report = ChainReport::Fetching { done_bytes: 0, total_bytes: 0 };
                        self.reports.send_modify(|reports| _ = reports.insert(chain.id, report));
                        let (phase, phases) = watch::channel(chain.phase);
                        let worker = ChainWorker::new(self.clone(), chain, profile, phases);
                        RunningChain { phase, _task: AbortOnDropHandle::new(tokio::spawn(worker.run_chain())) }
                    });
                    entry.phase.send_if_modified(|phase| std::mem::replace(phase, chain.phase) != chain.phase);
                    running.insert(chain.id, entry);
                }
                self.host
                    .retain_leases(|id| view.chains.iter().chain(view.list_added_chains()).any(|chain| chain.id == id));
                if !previous.is_empty() {
                    self.reports.send_modify(|reports| reports.retain(|id, _| !previous.contains_key(id)));
                }
            }
            if views.changed().await.is_err() {
                return;
            }
        }
    }

    /// Whether a chain with a higher priority than the chain `id` waits for this node's memory.
    pub fn is_preempted(&self, id: ChainId) -> bool {
        let (view, reports) = (self.context.get_view(), self.reports.borrow());
        let Some(chain) = view.chains.iter().find(|chain| chain.id == id) else { return false };
        view.chains.iter().any(|other| chain.phase.is_preempted_by(other.phase, reports.get(&other.id)))
    }

    pub async fn wait_for_preemption(&self, id: ChainId) -> Result<(), watch::error::RecvError> {
        let (mut views, mut reports) = (self.context.control.watch_view(), self.reports.subscribe());
        while !self.is_preempted(id) {
            tokio::select! {
                result = views.changed() => result?,
                result = reports.changed() => result?,
            }
        }
        Ok(())
    }

    /// Keeps `NodeFacts::has_unloaded_stage` current.
    pub async fn publish_load_state(self: Arc<Self>) -> Result<(), watch::error::RecvError> {
        let (mut views, mut reports) = (self.context.control.watch_view(), self.reports.subscribe());
        // The default view precedes the stored state.
        views.wait_for(|view| **view != ControlView::default()).await?;
        let mut published_value = None;
        loop {
            let (view, report) = (views.borrow_and_update().clone(), reports.borrow_and_update().clone());
            let has_unloaded_stage = self.context.list_own_chains(&view).any(|chain| {
                chain.phase == ChainPhase::Active && !matches!(report.get(&chain.id), Some(ChainReport::Loaded { .. }))
            });
            if published_value.replace(has_unloaded_stage) != Some(has_unloaded_stage) {
                self.context.membership.update_facts(|facts| facts.has_unloaded_stage = has_unloaded_stage);
            }
            tokio::select! {
                result = views.changed() => result?,
                result = reports.changed() => result?,
            }
        }
    }
}
