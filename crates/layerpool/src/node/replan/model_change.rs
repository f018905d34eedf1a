//! `layerpool model set`. The cluster's workload is that of the last such command that succeeded.

use super::{BLOCKED_TIMEOUT, POLL_INTERVAL, PlanCommands};
use crate::node::{
    admin::is_model_lost,
    data_directory::ModelRequest,
    defaults::{DEFAULT_SESSION_COUNT, check_session_count},
    source::apply_options,
};
use anyhow::{Context, bail, ensure};
use layerpool_control::{ControlError, ControlView, Workload, WorkloadRequest};
use layerpool_planner::PlacementError;
use std::{collections::BTreeSet, time::Instant};
use tokio::sync::watch;

/// The ids of the changes that run on this node, which increase in the order of their starts.
pub(super) type RunningChanges = watch::Sender<BTreeSet<u64>>;

impl PlanCommands {
    pub(in crate::node) async fn change_model(
        &self,
        source: Option<String>,
        session_count: Option<u32>,
        context_tokens: Option<u32>,
    ) -> anyhow::Result<String> {
        let (mut id, source_guard) = (0, self.shards.retain_open_sources());
        self.model_changes.send_modify(|ids| {
            id = ids.last().map_or(0, |last| last + 1);
            ids.insert(id);
        });
        let result = self.run_change(id, source, session_count, context_tokens).await;
        self.model_changes.send_modify(|ids| _ = ids.remove(&id));
        drop(source_guard);
        self.shards.mark_transient_sources();
        result
    }

    async fn run_change(
        &self,
        id: u64,
        source: Option<String>,
        session_count: Option<u32>,
        context_tokens: Option<u32>,
    ) -> anyhow::Result<String> {
        self.context.control.synchronize_view().await.context("the model was not changed")?;
        let replaced = self.context.get_view().get_request();
        let (workload, request) = self.build_workload(&replaced, source, session_count, context_tokens).await?;
        let description = describe_workload(&workload);
        let describe_refusal = || format!("cannot serve {description}, so nothing was changed");
        // Such a change needs no further resources, and may be what supplies the shards of a cluster that lacks slots.
        let is_reload = self.context.get_view().workload.as_ref().is_some_and(|served| {
            (served.session_count, served.context_tokens) == (workload.session_count, workload.context_tokens)
                && (served.model == workload.model || self.shards.has_same_weights(served.model, workload.model))
        });
        let capacity_result = if is_reload { Ok(()) } else { self.check_capacity(&workload).await };
        let is_overtaken = self.context.get_view().get_request().is_later_than(&replaced);
        ensure!(!is_overtaken, "{}: another command has set the model since this one started", describe_refusal());
        capacity_result.with_context(describe_refusal)?;
        // A change that started later takes precedence, even if its source takes longer to read.
        self.model_changes.subscribe().wait_for(|ids| ids.last() == Some(&id)).await?;

        let earlier_plan = self.context.get_view().plans.last().cloned();
        if let Some(request) = &request {
            let result = self.shards.add_pending_source(request, workload.model);
            result.inspect_err(|_| self.shards.remove_pending_source(request)).with_context(describe_refusal)?;
        }
        let forget_source = || request.iter().for_each(|request| self.shards.remove_pending_source(request));
        match self.context.control.set_model(workload.clone(), replaced.clone()).await {
            Err(error @ ControlError::Refused(_)) => {
                forget_source();
                return Err(error).with_context(describe_refusal);
            }
            result => result?,
        }
        if let Some(request) = &request {
            self.shards.commit_source_change(request, &workload, &replaced).await;
        }

        let is_replaced = |view: &ControlView| !is_same_request(view.requested_workload.as_deref(), &workload);
        let is_served = |view: &ControlView| is_same_request(view.workload.as_deref(), &workload);
        let is_complete = |view: &ControlView| is_served(view) && view.count_serving_slots() == workload.session_count;
        let problem = self.wait_for_plan(|view| is_replaced(view) || is_complete(view)).await.err();
        let mut view = self.context.get_view();
        if let Some(problem) = problem.as_ref().filter(|_| !is_reload && !is_served(&view) && !is_replaced(&view)) {
            // Otherwise a machine that joins later would trigger a change that was reported as refused.
            let result = self.context.control.withdraw_model(workload.clone()).await;
            result.with_context(|| format!("cannot serve {description} now ({problem}), nor withdraw the change"))?;
            view = self.context.get_view();
            if let Some(served) = view.workload.as_ref().filter(|_| !is_served(&view)) {
                forget_source();
                match view.plans.last() == earlier_plan.as_ref() {
                    true => bail!("{}: {problem}", describe_refusal()),
                    false => bail!(
                        "cannot serve {description}, so the cluster keeps {}: {problem}",
                        describe_workload(served)
                    ),
                }
            }
        }
        ensure!(!is_replaced(&view), "a later `layerpool model set` replaced this change");
        self.shards.adopt_served_source();
        Ok(match (problem, view.count_serving_slots()) {
            (None, _) => format!("Serving {description}."),
            (Some(problem), 1..) if is_served(&view) => {
                format!("The cluster is set to {description}, and lacks slots for now. {problem}.")
            }
            (Some(problem), _) => format!("The cluster will serve {description} as soon as it can. {problem}."),
        })
    }

    /// Also returns the request under which a new source is opened again after a restart.
    async fn build_workload(
        &self,
        replaced: &WorkloadRequest,
        source: Option<String>,
        session_count: Option<u32>,
        context_tokens: Option<u32>,
    ) -> anyhow::Result<(Workload, Option<ModelRequest>)> {
        // The options of a change that may still be withdrawn are not inherited.
        let view = self.context.get_view();
        let served = view.workload.as_deref();
        let (workload, request) = match source {
            Some(source) => {
                let session_count = session_count.or(served.map(|workload| workload.session_count));
                let session_count = check_session_count(session_count.unwrap_or(DEFAULT_SESSION_COUNT))?;
                let request = ModelRequest { source, session_count, context_tokens, forced_placement: None };
                let workload = self.shards.open_source(request.clone(), served).await;
                (workload.with_context(|| format!("cannot open {}", request.source))?, Some(request))
            }
            None => {
                let requested = replaced.workload.as_deref().context("the cluster has no model yet; name one")?;
                let sources = self.shards.list_request_sources(requested.model);
                match served.filter(|served| served.model != requested.model) {
                    Some(served) if is_model_lost(&self.context, requested, &sources).await => (served.clone(), None),
                    _ => (requested.clone(), None),
                }
            }
        };
        let inherited = if request.is_some() { served } else { Some(&workload) };
        Ok((apply_options(workload.clone(), inherited, session_count, context_tokens)?, request))
    }

    /// Fails if `workload` cannot fit, before it displaces another request or causes a plan. A cluster that has never
    /// served waits for more machines instead.
    async fn check_capacity(&self, workload: &Workload) -> anyhow::Result<()> {
        let start_time = Instant::now();
        loop {
            let view = self.context.get_view();
            let Some(served) = view.workload.as_ref().filter(|_| view.active_epoch > 0) else { return Ok(()) };
            // Members compare their own copies with another model only once it is requested, so the leader checks disks.
            let is_same_model = served.model == workload.model;
            let is_final = |error: &PlacementError| match error {
                PlacementError::Memory { .. } => true,
                PlacementError::Disk { .. } | PlacementError::Forced(_) => is_same_model,
                _ => false,
            };
            let Some(error) = self.shards.find_placement_error(workload, !is_same_model).await.filter(is_final) else {
                return Ok(());
            };
            // A machine that has just joined counts once it is measured.
            if start_time.elapsed() > BLOCKED_TIMEOUT {
                let records = error.get_helpful_nodes().iter().filter_map(|id| view.nodes.get(id));
                match Vec::from_iter(records.map(|record| record.name.as_str())).join(", ") {
                    names if names.is_empty() => bail!(error),
                    names => bail!("{error}: switch on or resume {names}"),
                }
            }
            tokio::time::sleep(10 * POLL_INTERVAL).await;
        }
    }
}

fn is_same_request(current: Option<&Workload>, workload: &Workload) -> bool {
    current.is_some_and(|current| current.is_same_request(workload))
}

fn describe_workload(Workload { profile, session_count, context_tokens, .. }: &Workload) -> String {
    format!("{} for {session_count} sessions of {context_tokens} tokens", profile.name)
}
