//! Drives `WorkerCore`, which makes this node run exactly its part of the committed state.

mod attempt;
mod loading;
mod stages;

pub use loading::ExpertReads;

use super::{
    context::NodeContext, ledger::MemoryLedger, models::ShardSupply, owner::Limits, stall::wait_for_stall_state,
};
use attempt::Attempt;
use layerpool_control::{
    ControlView,
    worker::{Conditions, Effect, WorkerCore},
};
use layerpool_engine::Isa;
use layerpool_pipeline::StageHost;
use layerpool_types::{ChainPhase, ChainReport, WorkerReport};
use std::{collections::BTreeMap, sync::Arc};
use tokio::{
    sync::{mpsc, watch},
    time::{Instant, sleep_until},
};
use tokio_util::task::AbortOnDropHandle;

/// What this node's stages and its drafter share.
pub struct Worker {
    pub context: NodeContext,
    pub shards: Arc<ShardSupply>,
    pub host: Arc<StageHost>,
    pub ledger: Arc<MemoryLedger>,
    pub limits: watch::Receiver<Limits>,
    pub reports: watch::Sender<WorkerReport>,
    pub isa: Isa,
    pub load_thread_count: usize,
    pub experts: ExpertReads,
}

impl Worker {
    pub async fn run_core(self: Arc<Self>) -> Result<(), watch::error::RecvError> {
        let (mut views, mut limits) = (self.context.control.watch_view(), self.limits.clone());
        let (mut charged_bytes, mut is_stalled) = (self.ledger.watch_charged_bytes(), false);
        let read_conditions = |is_stalled| {
            let Limits { availability, budget_bytes, .. } = *self.limits.borrow();
            let charged_bytes = *self.ledger.watch_charged_bytes().borrow();
            Conditions { availability, budget_bytes, charged_bytes, is_stalled }
        };
        let wait_for_stall_change = |is_stalled: bool| wait_for_stall_state(!is_stalled, || self.host.is_stalled());
        let mut stall_change = std::pin::pin!(wait_for_stall_change(is_stalled));
        let (event_sender, mut events) = mpsc::unbounded_channel();
        let (mut core, start_time) = (WorkerCore::new(self.context.get_id(), read_conditions(false)), Instant::now());
        let (mut attempts, mut published_outcome) = (BTreeMap::new(), None);
        views.mark_changed();
        loop {
            let deadline = core.get_deadline();
            tokio::select! {
                result = views.changed() => {
                    result?;
                    let view = views.borrow_and_update().clone();
                    self.shards.update_pins();
                    core.set_view(&view);
                    if view.is_confirmed || view.is_removed {
                        self.host.retain_leases(|id| view.iter_chains().any(|(_, chain)| chain.id == id));
                    }
                }
                result = limits.changed() => result.map(|()| core.set_conditions(read_conditions(is_stalled)))?,
                result = charged_bytes.changed() => result.map(|()| core.set_conditions(read_conditions(is_stalled)))?,
                () = &mut stall_change, if core.has_tasks() || is_stalled => {
                    is_stalled = !is_stalled;
                    stall_change.set(wait_for_stall_change(is_stalled));
                    core.set_conditions(read_conditions(is_stalled));
                }
                Some((id, event)) = events.recv() => core.handle_event(id, event),
                () = sleep_until(start_time + deadline.unwrap_or_default()), if deadline.is_some() => {}
            }
            for (id, effect) in core.advance_time(start_time.elapsed()) {
                match effect {
                    Effect::Fetch { assignment, inherits_shards } => {
                        let (effects, receiver) = mpsc::unbounded_channel();
                        let attempt =
                            Attempt::new(self.clone(), (id, event_sender.clone()), assignment, inherits_shards);
                        attempts
                            .insert(id, (effects, AbortOnDropHandle::new(tokio::spawn(attempt.run_effects(receiver)))));
                    }
                    Effect::Stop => _ = attempts.remove(&id),
                    // The attempt may have failed meanwhile.
                    effect => _ = attempts[&id].0.send(effect),
                }
            }
            if !core.has_tasks() {
                self.host.release_retained_rows();
            }
            let (report, outcome) = (core.build_report(), core.build_drafter_outcome());
            self.reports.send_if_modified(|current| std::mem::replace(current, report) != *current);
            if std::mem::replace(&mut published_outcome, outcome.clone()) != outcome {
                self.context.membership.update_facts(|facts| facts.drafter_outcome = outcome);
            }
        }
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
            let is_waiting =
                view.chains.iter().any(|chain| report.get(&chain.id) == Some(&ChainReport::WaitingForMemory));
            let value = (has_unloaded_stage, is_waiting);
            if published_value.replace(value) != Some(value) {
                self.context
                    .membership
                    .update_facts(|facts| (facts.has_unloaded_stage, facts.is_waiting_for_memory) = value);
            }
            tokio::select! {
                result = views.changed() => result?,
                result = reports.changed() => result?,
            }
        }
    }
}
