//! Commands that take effect through a new plan: drain, leave and a change of model.

use super::{
    admin::{describe_shard_loss, format_loss_warning},
    context::NodeContext,
    data_directory::{ModelRequest, Settings},
    defaults::{DEFAULT_SESSION_COUNT, check_session_count, resolve_context_tokens},
    owner::OwnerControls,
    page_cache::PageCache,
    source::ShardSupply,
};
use anyhow::{Context, bail, ensure};
use layerpool_control::{ControlView, Workload};
use layerpool_types::ChainPhase;
use std::{
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::sync::Notify;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A shortfall or a missing quorum is final once it has lasted this long: longer than a new plan or an election takes.
const BLOCKED_TIMEOUT: Duration = Duration::from_secs(5);
/// The same for the planner's other problems, which may last until gossip has spread a new source.
const PROBLEM_TIMEOUT: Duration = Duration::from_secs(10);
/// Longer than the leader waits for arrivals and for hop measurements before it commits a plan.
const PLAN_TIMEOUT: Duration = Duration::from_secs(40);
/// How long a drained node waits for its successors to copy its KV pages, of which the most recent move first.
const PAGE_COPY_TIMEOUT: Duration = Duration::from_secs(120);
/// Lets the reply to `leave` reach its caller before the process exits.
const EXIT_DELAY: Duration = Duration::from_millis(500);

pub struct PlanCommands {
    context: NodeContext,
    owner: Arc<OwnerControls>,
    shards: Arc<ShardSupply>,
    page_cache: Arc<PageCache>,
    departure: Notify,
}

impl PlanCommands {
    pub(super) fn new(
        context: NodeContext,
        owner: Arc<OwnerControls>,
        shards: Arc<ShardSupply>,
        page_cache: Arc<PageCache>,
    ) -> Self {
        Self { context, owner, shards, page_cache, departure: Notify::new() }
    }

    /// A drain that is not possible yet stays in force, and takes place when a machine with room arrives.
    pub(super) async fn drain_node(&self) -> anyhow::Result<String> {
        self.owner.set_draining(true);
        let is_cancelled = || !self.owner.is_draining();
        let is_alone = self.context.get_view().nodes.values().filter(|record| !record.is_removed).count() == 1;
        ensure!(
            !(is_alone && self.owner.has_own_layers()),
            "the cluster has no other machine to take this one's layers"
        );
        self.wait_for_plan(|_| is_cancelled() || !self.owner.has_own_layers())
            .await
            .context("the other machines cannot take this one's layers now, so service needs it")?;
        ensure!(!is_cancelled(), "`layerpool resume` cancelled the drain");
        _ = tokio::time::timeout(PAGE_COPY_TIMEOUT, self.page_cache.pages.wait_until_copied()).await;
        Ok("Drained. This machine holds no layers.".to_owned())
    }

    /// Pauses once other nodes serve this one's layers. If they cannot, the node serves on as before.
    pub(super) async fn hand_over_and_pause(&self, duration_seconds: Option<u64>) -> anyhow::Result<String> {
        let was_draining = self.owner.is_draining();
        let result = match self.drain_node().await {
            Ok(_) => self.owner.pause_node(duration_seconds).await,
            Err(error) => Err(error.context("this machine was not paused")),
        };
        self.owner.set_draining(was_draining && self.owner.is_draining());
        result
    }

    pub(super) async fn leave_cluster(&self) -> anyhow::Result<String> {
        self.drain_node().await.context("cannot leave without stopping service (to leave regardless, pause first)")?;
        let warning = format_loss_warning(describe_shard_loss(&self.context, self.context.get_id()));
        self.context.control.remove_node(self.context.get_id()).await?;
        self.context.data_directory.update_settings(|settings| settings.has_left = true)?;
        self.departure.notify_one();
        let path = self.context.data_directory.get_path().display();
        Ok(format!(
            "This machine has left the cluster. Delete {path} to free its disk space, or to join again.{warning}"
        ))
    }

    /// Returns once this node has left the cluster.
    pub async fn wait_for_departure(&self) {
        self.departure.notified().await;
        tokio::time::sleep(EXIT_DELAY).await;
    }

    /// If the change cannot be placed, the earlier workload is requested again, so that a machine which joins later
    /// does not trigger a change that was reported as refused.
    pub(super) async fn change_model(
        &self,
        source: Option<String>,
        session_count: Option<u32>,
        context_tokens: Option<u32>,
    ) -> anyhow::Result<String> {
        let view = self.context.get_view();
        let (workload, request) = self.build_workload(&view, source, session_count, context_tokens).await?;
        self.context.control.set_model(workload.clone(), view.get_request()).await?;
        let old_settings = self.context.data_directory.get_settings();
        if let Some(request) = request {
            self.context.data_directory.update_settings(|settings| replace_source(settings, request))?;
        }

        let is_replaced = |view: &ControlView| view.requested_workload.as_deref() != Some(&workload);
        let result = self.wait_for_plan(|view| is_replaced(view) || is_serving_in_full(view, &workload)).await;
        ensure!(!is_replaced(&self.context.get_view()), "a later `layerpool model set` replaced this change");
        let Workload { profile, session_count, context_tokens, .. } = &workload;
        let description = format!("{} for {session_count} sessions of {context_tokens} tokens", profile.name);
        match (result, view.workload.as_ref().filter(|_| view.active_epoch > 0)) {
            (Ok(()), _) => Ok(format!("Serving {description}.")),
            (Err(error), None) => Ok(format!("The cluster will serve {description} as soon as it can. {error}.")),
            (Err(error), Some(old_workload)) => {
                let replaced = self.context.get_view().get_request();
                self.context.control.set_model(Workload::clone(old_workload), replaced).await?;
                self.context.data_directory.update_settings(|settings| {
                    (settings.model, settings.replaced_model) = (old_settings.model, old_settings.replaced_model);
                })?;
                Err(error.context(format!("cannot serve {description}, so nothing was changed")))
            }
        }
    }

    /// Also returns the request under which a new source is opened again after a restart.
    async fn build_workload(
        &self,
        view: &ControlView,
        source: Option<String>,
        session_count: Option<u32>,
        context_tokens: Option<u32>,
    ) -> anyhow::Result<(Workload, Option<ModelRequest>)> {
        let current = view.requested_workload.as_deref();
        let session_count = session_count.or(current.map(|workload| workload.session_count));
        let session_count = check_session_count(session_count.unwrap_or(DEFAULT_SESSION_COUNT))?;
        let (workload, request) = match source {
            Some(source) => {
                let request = ModelRequest { source, session_count, context_tokens, forced_placement: None };
                let workload = self.shards.open_source(request.clone()).await;
                (workload.with_context(|| format!("cannot open {}", request.source))?, Some(request))
            }
            None => (current.context("the cluster has no model yet; name one")?.clone(), None),
        };
        let context_limit = workload.profile.context_limit;
        let context_tokens = context_tokens.or(current.map(|workload| workload.context_tokens.min(context_limit)));
        let context_tokens = resolve_context_tokens(context_tokens, context_limit)?;
        Ok((Workload { session_count, context_tokens, ..workload }, request))
    }

    /// Waits until `is_done` for as long as chains are loading or draining. Otherwise fails with the cluster's
    /// explanation, once the leader has had its time to commit a plan.
    async fn wait_for_plan(&self, is_done: impl Fn(&ControlView) -> bool) -> anyhow::Result<()> {
        let [mut change_time, mut unblocked_time, mut problem_free_time] = [Instant::now(); 3];
        loop {
            let view = self.context.get_view();
            if is_done(&view) {
                return Ok(());
            }
            let has_quorum = view.missing_voters.is_empty();
            let is_changing =
                has_quorum && view.chains.iter().any(|chain| chain.phase != ChainPhase::Active && !chain.is_broken);
            if is_changing {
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
}

fn replace_source(settings: &mut Settings, request: ModelRequest) {
    let old_request = settings.model.replace(request);
    settings.replaced_model = settings.replaced_model.take().or(old_request);
}

fn is_serving_in_full(view: &ControlView, workload: &Workload) -> bool {
    let chains = view.chains.iter().filter(|chain| chain.phase == ChainPhase::Active && !chain.is_broken);
    view.workload.as_deref() == Some(workload)
        && chains.map(|chain| chain.chain.slot_count).sum::<u32>() == workload.session_count
}
