//! `layerpool model set`. The cluster's workload is that of the last such command that succeeded.

use super::{BLOCKED_TIMEOUT, POLL_INTERVAL, PlanCommands};
use crate::node::{
    admin::is_model_lost,
    draft_status::wait_for_drafter,
    models::{ModelOptions, ModelRequest, OpenedModel},
    name_confirmation::{confirm_default_model, format_notice_prefix},
};
use anyhow::{Context, bail, ensure};
use layerpool_control::{ControlError, ControlView, ModelSelection, SelectedSource, SelectionChange, Workload};
use layerpool_planner::PlacementError;
use std::{collections::BTreeSet, time::Instant};
use tokio::sync::watch;

/// The ids of the changes that run on this node, which increase in the order of their starts.
pub(super) type RunningChanges = watch::Sender<BTreeSet<u64>>;

impl PlanCommands {
    pub(in crate::node) async fn change_model(
        &self,
        source: Option<String>,
        options: ModelOptions,
    ) -> anyhow::Result<String> {
        let mut id = 0;
        self.model_changes.send_modify(|ids| {
            id = ids.last().map_or(0, |last| last + 1);
            ids.insert(id);
        });
        let notice_prefix = format_notice_prefix("set", source.as_deref());
        let result = self.run_change(id, source, options).await;
        self.model_changes.send_modify(|ids| _ = ids.remove(&id));
        self.shards.reconcile_sources();
        // No other change waits for this step, which lasts as long as a machine is absent.
        let (outcome, new_model) = result?;
        if let Some(workload) = new_model {
            confirm_default_model(&self.context, &notice_prefix, &workload).await?;
            // That wait also ends once a later command's model serves.
            let view = self.context.get_view();
            ensure!(view.find_workload(workload.model).is_some(), "another `layerpool model set` replaced this change");
        }
        Ok(outcome)
    }

    /// Returns the outcome, and the workload if a chain may still have another model.
    async fn run_change(
        &self,
        id: u64,
        source: Option<String>,
        options: ModelOptions,
    ) -> anyhow::Result<(String, Option<Workload>)> {
        self.context.control.synchronize_view().await.context("the model was not changed")?;
        if source.is_none()
            && let Some(workload) = self.shards.change_start_options(&options).await?
        {
            return Ok((format!("The cluster will serve {workload} as soon as it can."), None));
        }
        let view = self.context.get_view();
        let replaced = view.get_latest_revision();
        let opened = match source {
            Some(source) => {
                // The options of a change that may still be withdrawn are not inherited.
                let result = self
                    .open_source(
                        ModelRequest { source: source.clone(), options: options.clone() },
                        view.workload.as_deref(),
                    )
                    .await;
                Some(result.with_context(|| format!("cannot open {source}"))?)
            }
            None => None,
        };
        let (workload, source) = match &opened {
            Some(opened) => (opened.workload.clone(), Some(opened.source.clone())),
            None => self.inherit_model(&view, options.clone()).await?,
        };
        let check_name = |view: &ControlView| match view.find_added_model(&workload.profile.name) {
            Some(added) if opened.is_some() => {
                bail!("an added model has the name {0}: run `layerpool model remove {0}` first", added.name)
            }
            _ => Ok(()),
        };
        check_name(&self.context.get_view())?;
        let mut selection = ModelSelection::new(replaced, workload.clone(), source);
        let _draft = self.shards.select_draft(&mut selection, options.draft.as_deref()).await?;
        // Such a change needs no further resources, and may be what supplies the shards of a cluster that lacks slots.
        let needs_no_resources = self.context.get_view().workload.as_ref().is_some_and(|served| {
            (served.session_count, served.context_tokens) == (workload.session_count, workload.context_tokens)
                && self.shards.store.has_same_weights(served.model, workload.model)
        });
        let capacity_result = if needs_no_resources { Ok(()) } else { self.check_capacity(&workload).await };
        let is_overtaken = self.context.get_view().get_latest_revision() != replaced;
        ensure!(
            !is_overtaken,
            "{}: another command has set the model since this one started",
            describe_refusal(&workload)
        );
        capacity_result.with_context(|| describe_refusal(&workload))?;
        // No chain serves before the first activation. Afterwards, even new options may follow an unconfirmed change.
        let has_served = self.context.get_view().active_epoch > 0;
        // A change that started later takes precedence, even if its source takes longer to read.
        self.model_changes.subscribe().wait_for(|ids| ids.last() == Some(&id)).await?;

        let earlier_view = self.context.get_view();
        check_name(&earlier_view)?;
        let is_provisional = !needs_no_resources && earlier_view.active_epoch > 0;
        let change = SelectionChange::Select { selection: selection.clone(), replaced, is_provisional };
        match self.context.control.change_selection(change).await {
            Err(error @ ControlError::Refused(_)) => return Err(error).context(describe_refusal(&selection.workload)),
            result => result?,
        }
        let outcome = self.wait_for_selection(&selection, is_provisional, &earlier_view).await?;
        let had_placement = earlier_view.requested_workload.as_ref().is_some_and(|old| old.forced_placement.is_some());
        let outcome = match had_placement && workload.forced_placement.is_none() {
            true => format!("{outcome} The earlier --placement no longer applies, so the planner chooses the stages."),
            false => outcome,
        };
        let had_draft = earlier_view.model.as_ref().is_some_and(|model| model.get_current().draft.is_some());
        let outcome = match wait_for_drafter(&self.context).await {
            Some(description) => format!("{outcome} Draft model: {description}."),
            None if had_draft => format!("{outcome} It has no draft model."),
            None => outcome,
        };
        Ok((outcome, has_served.then_some(workload)))
    }

    /// Waits until `selection` serves. A provisional one that cannot is withdrawn. `earlier_view` precedes its commit.
    async fn wait_for_selection(
        &self,
        ModelSelection { revision, workload, .. }: &ModelSelection,
        is_provisional: bool,
        earlier_view: &ControlView,
    ) -> anyhow::Result<String> {
        let is_replaced =
            |view: &ControlView| view.model.as_ref().is_none_or(|model| model.get_requested().revision != *revision);
        let is_served = |view: &ControlView| {
            view.model.as_ref().and_then(|model| model.get_served()).is_some_and(|served| served.revision == *revision)
        };
        let is_complete = |view: &ControlView| {
            let extra_slot_count = view.count_serving_slots().checked_sub(workload.session_count);
            is_served(view) && extra_slot_count.is_some_and(|count| count == 0 || view.allows_extra_slots)
        };
        let problem = self.wait_for_plan(|view| is_replaced(view) || is_complete(view)).await.err();
        let mut view = self.context.get_view();
        if let Some(problem) = problem.as_ref().filter(|_| is_provisional && !is_served(&view) && !is_replaced(&view)) {
            // Otherwise a machine that joins later would trigger a change that was reported as refused.
            let result = self.context.control.change_selection(SelectionChange::Withdraw(*revision)).await;
            result.with_context(|| format!("cannot serve {workload} now ({problem}), nor withdraw the change"))?;
            view = self.context.get_view();
            if let Some(served) = view.workload.as_ref().filter(|_| !is_served(&view)) {
                match view.plans.last() == earlier_view.plans.last() {
                    true => bail!("{}: {problem}", describe_refusal(workload)),
                    false => bail!("cannot serve {workload}, so the cluster keeps {served}: {problem}"),
                }
            }
        }
        ensure!(!is_replaced(&view), "another `layerpool model set` replaced this change");
        Ok(match (problem, view.count_serving_slots()) {
            (None, _) => format!("Serving {workload}."),
            (Some(problem), 1..) if is_served(&view) => {
                format!("The cluster is set to {workload}, and lacks slots for now. {problem}.")
            }
            (Some(problem), _) => format!("The cluster will serve {workload} as soon as it can. {problem}."),
        })
    }

    /// A hub model that the pool cannot hold is refused before its download.
    async fn open_source(&self, request: ModelRequest, inherited: Option<&Workload>) -> anyhow::Result<OpenedModel> {
        let (Workload { model, profile, .. }, is_remote) =
            self.shards.read_unless_stalled(request.clone().read_workload()).await??;
        let workload = request.options.build_workload(model, profile, inherited)?;
        if is_remote && let Some(shortfall) = self.shards.find_download_shortfall(&workload).await {
            bail!("{}", shortfall.explanation);
        }
        self.shards.open_request(&request, inherited).await
    }

    /// Applies `options` to the requested model, or to the served one if nobody can supply the requested one.
    async fn inherit_model(
        &self,
        view: &ControlView,
        options: ModelOptions,
    ) -> anyhow::Result<(Workload, Option<SelectedSource>)> {
        let model = view.model.as_ref().context("the cluster has no model yet; name one")?;
        let requested = model.get_requested();
        let source_node = requested.source.as_ref().map(|source| source.node);
        let ModelSelection { workload, source, .. } =
            match model.get_served().filter(|served| served.workload.model != requested.workload.model) {
                Some(served) if is_model_lost(&self.context, &requested.workload, source_node).await => served,
                _ => requested,
            };
        let options = ModelOptions { forced_placement: workload.forced_placement.clone(), ..options };
        let source = source.clone().map(|source| SelectedSource { start_request: None, ..source });
        Ok((options.build_workload(workload.model, workload.profile.clone(), Some(workload))?, source))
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

fn describe_refusal(workload: &Workload) -> String {
    format!("cannot serve {workload}, so nothing was changed")
}
