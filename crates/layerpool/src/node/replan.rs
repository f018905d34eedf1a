//! Commands that take effect through a new plan: drain, leave and a change of model.

mod departure;
mod model_change;

use super::{
    context::NodeContext, models::ShardSupply, owner::OwnerControls, page_cache::PageCache,
    request_directory::RequestDirectory,
};
use anyhow::{Context, bail, ensure};
use departure::RequestRefusal;
use layerpool_control::ControlView;
use layerpool_pipeline::StageHost;
use layerpool_planner::sum_assigned_bytes;
use layerpool_types::{ChainPhase, DeploymentId, format_size};
use model_change::RunningChanges;
use std::{sync::Arc, time::Duration};
use tokio::{
    sync::{Mutex, SetOnce},
    time::Instant,
};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A shortfall or a missing quorum is final once it has lasted this long: longer than a new plan or an election takes.
const BLOCKED_TIMEOUT: Duration = Duration::from_secs(5);
/// The same for the planner's other problems, which may last until gossip has spread a new source.
const PROBLEM_TIMEOUT: Duration = Duration::from_secs(10);
/// Longer than the leader waits for arrivals and for hop measurements before it commits a plan.
const PLAN_TIMEOUT: Duration = Duration::from_secs(40);
/// How long a drained node waits for its successors to copy its KV pages, of which the most recent move first.
const PAGE_COPY_TIMEOUT: Duration = Duration::from_secs(120);
const UNCOPIED_PAGES_WARNING: &str = "\nWarning: the other machines have not stored all of this one's cached \
    conversations. They compute the rest again once it is off.";

pub struct PlanCommands {
    context: NodeContext,
    owner: Arc<OwnerControls>,
    shards: Arc<ShardSupply>,
    page_cache: Arc<PageCache>,
    requests: Arc<RequestDirectory>,
    host: Arc<StageHost>,
    /// Set when the process should exit.
    departure: SetOnce<RequestRefusal>,
    /// Held during `leave`, so that Ctrl-C does not end the process before its outcome is stored.
    leave_lock: Mutex<()>,
    model_changes: RunningChanges,
}

impl PlanCommands {
    pub(super) fn new(
        context: NodeContext,
        owner: Arc<OwnerControls>,
        shards: Arc<ShardSupply>,
        page_cache: Arc<PageCache>,
        requests: Arc<RequestDirectory>,
        host: Arc<StageHost>,
    ) -> Self {
        Self {
            context,
            owner,
            shards,
            page_cache,
            requests,
            host,
            departure: SetOnce::new(),
            leave_lock: Mutex::default(),
            model_changes: RunningChanges::default(),
        }
    }

    /// A drain that is not possible yet stays in force, and takes place when a machine with room arrives.
    pub(super) async fn drain_node(&self) -> anyhow::Result<String> {
        let is_cancelled = self.owner.start_drain();
        let warning = self.wait_until_drained(&is_cancelled).await?;
        ensure!(!is_cancelled(), "`layerpool resume` cancelled the drain");
        Ok(format!("Drained. This machine holds no layers.{warning}"))
    }

    /// Returns once other nodes have this one's layers and KV pages, or once `is_cancelled`. The result is
    /// `UNCOPIED_PAGES_WARNING` or empty.
    async fn wait_until_drained(&self, is_cancelled: impl Fn() -> bool) -> anyhow::Result<&'static str> {
        ensure!(
            !(self.context.is_only_member() && self.owner.has_own_layers()),
            "the cluster has no other machine to take this one's layers"
        );
        self.wait_for_plan(|_| is_cancelled() || !self.owner.has_own_layers())
            .await
            .context("the other machines cannot take this one's layers now, so service needs it")?;
        poll_views(
            || self.build_added_view(),
            |view| is_cancelled() || self.owner.is_paused() || view.chains.is_empty(),
        )
        .await
        .context("the other machines cannot take this one's added models now")?;
        let is_copied = tokio::select! {
            result = tokio::time::timeout(PAGE_COPY_TIMEOUT, self.page_cache.wait_until_copied()) => result == Ok(true),
            () = wait_for_cancellation(&is_cancelled) => false,
        };
        Ok(if is_copied { "" } else { UNCOPIED_PAGES_WARNING })
    }

    /// The view in which the added models that have a stage here take the place of the default model.
    fn build_added_view(&self) -> Arc<ControlView> {
        let view = self.context.get_view();
        let deployments = view.deployments.iter().filter(|deployment| {
            deployment.id != DeploymentId::Default
                && deployment.chains.iter().any(|chain| self.context.has_stage(chain))
        });
        let chains = Vec::from_iter(deployments.flat_map(|deployment| &deployment.chains).cloned());
        let models =
            view.added_models.iter().filter(|model| model.chains.iter().any(|chain| self.context.has_stage(chain)));
        let stages = chains.iter().filter(|chain| !chain.is_broken).flat_map(|chain| &chain.chain.stages);
        let shortfall_bytes = sum_assigned_bytes(stages, self.context.get_id());
        let explanation = match view.missing_voters.is_empty() {
            true => format!(
                "no other machine has {} free for {}: add one, or run `layerpool model remove`",
                format_size(shortfall_bytes),
                Vec::from_iter(models.map(|model| model.name.as_str())).join(", ")
            ),
            false => view.explanation.clone(),
        };
        Arc::new(ControlView {
            is_awaiting_stage: view.leader.is_some() && chains.iter().any(|chain| chain.is_broken),
            missing_voters: view.missing_voters.clone(),
            chains,
            shortfall_bytes,
            explanation,
            ..ControlView::default()
        })
    }

    /// Pauses once other nodes serve this one's layers. If they cannot, the node serves on as before.
    pub(super) async fn hand_over_and_pause(&self, duration_seconds: Option<u64>) -> anyhow::Result<String> {
        let id = self.owner.start_handover();
        if let Err(error) = self.wait_until_drained(|| self.owner.is_handover_cancelled(id)).await {
            self.owner.fail_handover(id, format!("{error:#}"));
            return Err(error.context("this machine was not paused"));
        }
        self.owner.finish_handover(id, duration_seconds).await
    }

    async fn wait_for_plan(&self, is_done: impl Fn(&ControlView) -> bool) -> anyhow::Result<()> {
        poll_views(|| self.context.get_view(), is_done).await
    }
}

/// Waits until `is_done` for as long as chains are loading or draining, or the leader awaits a stage. Otherwise fails
/// with the cluster's explanation, once the leader has had its time to commit a plan.
async fn poll_views(
    get_view: impl Fn() -> Arc<ControlView>,
    is_done: impl Fn(&ControlView) -> bool,
) -> anyhow::Result<()> {
    let [mut change_time, mut unblocked_time, mut problem_free_time] = [Instant::now(); 3];
    loop {
        let view = get_view();
        if is_done(&view) {
            return Ok(());
        }
        let has_quorum = view.missing_voters.is_empty();
        let is_changing =
            has_quorum && view.chains.iter().any(|chain| chain.phase != ChainPhase::Active && !chain.is_broken);
        if is_changing || view.is_awaiting_stage {
            change_time = Instant::now();
        }
        if is_changing || (has_quorum && view.shortfall_bytes == 0) {
            unblocked_time = Instant::now();
        }
        if is_changing || view.placement_problem.is_none() {
            problem_free_time = Instant::now();
        }
        if unblocked_time.elapsed() > BLOCKED_TIMEOUT
            || problem_free_time.elapsed() > PROBLEM_TIMEOUT
            || change_time.elapsed() > PLAN_TIMEOUT
        {
            bail!("{}", view.explanation);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

async fn wait_for_cancellation(is_cancelled: impl Fn() -> bool) {
    while !is_cancelled() {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn plan_timeout_starts_when_the_leader_stops_awaiting_a_stage() {
        let grace_period = Duration::from_secs(60);
        for (plan_delay, is_success_expected) in [(PLAN_TIMEOUT / 2, true), (PLAN_TIMEOUT * 2, false)] {
            let start_time = Instant::now();
            let get_view = || {
                Arc::new(ControlView {
                    is_awaiting_stage: start_time.elapsed() < grace_period,
                    ..ControlView::default()
                })
            };
            let result = poll_views(get_view, |_| start_time.elapsed() > grace_period + plan_delay).await;
            assert_eq!(result.is_ok(), is_success_expected);
        }
    }
}
