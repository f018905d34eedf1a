//! Tells the cluster what this node holds, what it is reading, and about a full disk or a changed source.

use super::{
    ShardSupply,
    selection::{SourceCondition, SourceKey, SourceRole, describe_source_problem, join_problems},
};
use crate::node::names::{DisplayNames, is_removed};
use layerpool_api::PreparationStatus;
use layerpool_control::ControlView;
use layerpool_membership::{MemberMap, MemberState, SMALL_CLUSTER_SIZE};
use layerpool_store::Holdings;
use layerpool_types::{ModelPreparation, StorageFacts, format_size};
use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};
use tokio::sync::watch;

/// Every change of a fact reaches every member, so progress is published in this many steps.
const PUBLISHED_STEP_COUNT: u64 = 100;
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// The free space of a full disk changes constantly, and each declaration reaches every member.
const CAPACITY_SIGNIFICANT_BITS: u32 = 7;
/// Beyond `SMALL_CLUSTER_SIZE`, new shards are announced when their fetch ends, or after this long for each member.
const ADDITION_DELAY_PER_MEMBER: Duration = Duration::from_millis(250);

fn round_capacity(byte_count: u64) -> u64 {
    let shift = (u64::BITS - byte_count.leading_zeros()).saturating_sub(CAPACITY_SIGNIFICANT_BITS);
    byte_count >> shift << shift
}

impl ShardSupply {
    pub(super) async fn publish_holdings(self: Arc<Self>) -> Result<(), watch::error::RecvError> {
        let mut holdings = self.store.watch_holdings();
        loop {
            let published = holdings.borrow_and_update().clone();
            let Holdings { durable, volatile, slices, equivalent_models } = published.clone();
            self.context.membership.update_facts(|facts| {
                (facts.holdings, facts.volatile_holdings) = (durable, volatile);
                (facts.slice_holdings, facts.equivalent_models) = (slices, equivalent_models);
            });
            holdings.changed().await?;
            let member_count = self.context.get_members().len().saturating_sub(SMALL_CLUSTER_SIZE);
            tokio::select! {
                _ = holdings.wait_for(|current| !current.extends_holdings(&published)) => {}
                () = self.exchange.wait_for_fetches() => {}
                () = tokio::time::sleep(ADDITION_DELAY_PER_MEMBER * member_count as u32) => {}
            }
        }
    }

    /// Also logs each problem when it appears.
    pub(super) async fn publish_facts(self: Arc<Self>) {
        let (mut sources, clock) = (self.sources.subscribe(), self.context.transport.get_clock());
        let mut previous = StorageFacts::default();
        loop {
            let (disk_budget_bytes, storage) = self.collect_storage_facts().await;
            let source_problem =
                storage.source_problem.iter().filter(|_| storage.source_problem != previous.source_problem);
            let backup_problem = storage.backup_problem.iter().filter(|_| previous.backup_problem.is_none());
            source_problem.chain(backup_problem).for_each(|problem| tracing::warn!("{problem}"));
            previous.clone_from(&storage);
            let mut preparation = self.get_model_preparation();
            if let Some(ModelPreparation::Reading(progress)) = &mut preparation {
                progress.done_bytes -= progress.done_bytes % (progress.total_bytes / PUBLISHED_STEP_COUNT).max(1);
            }
            let has_model_request = self.get_settings().unfinished_start.is_some();
            self.context.membership.update_facts(|facts| {
                (facts.disk_budget_bytes, facts.storage) = (disk_budget_bytes, storage);
                (facts.model_preparation, facts.has_model_request) = (preparation, has_model_request);
            });
            tokio::select! {
                Ok(()) = sources.changed() => {}
                () = clock.sleep_until_tick(SAMPLE_INTERVAL) => {}
            }
        }
    }

    /// Also returns the disk budget to declare.
    async fn collect_storage_facts(&self) -> (u64, StorageFacts) {
        if self.store.get_disk_budget().capacity_bytes.is_some() {
            let store = self.store.clone();
            _ = tokio::task::spawn_blocking(move || store.measure_capacity()).await;
        }
        let view = self.context.get_view();
        let (budget, conditions) = (self.store.get_disk_budget(), self.list_conditions());
        // Any other source waits for the manifest, which may be lost with the model.
        let is_opening = |(key, role, condition): &(SourceKey, _, _)| {
            *condition == SourceCondition::Opening
                && (*role == SourceRole::Selected || self.store.find_manifest(key.model).is_some())
        };
        let capacity_bytes = budget.capacity_bytes.map(round_capacity);
        let write_problem = self.find_write_problem().await;
        let disk_problem = capacity_bytes.map(|byte_count| {
            let (directory, size) = (self.context.data_directory.get_path().display(), format_size(byte_count));
            format!("the disk of {directory} filled up and holds only {size} of shards; free space there")
        });
        let storage = StorageFacts {
            source_models: self.store.list_source_models(),
            // The default view precedes the stored state, which names the sources.
            is_opening_source: view.nodes.is_empty() || conditions.iter().any(is_opening),
            damaged_models: self.get_settings().list_own_damaged_models(self.context.get_id()),
            source_problem: describe_source_problem(&view, &conditions),
            backup_problem: join_problems(self.backup_problems.lock().values().cloned()),
            disk_problem: write_problem.clone().or(disk_problem),
            budget_problem: self.find_budget_problem(),
        };
        (write_problem.map(|_| 0).or(capacity_bytes).unwrap_or(budget.configured_bytes), storage)
    }

    /// From a failed backup until a write succeeds, tests whether the store accepts any file.
    async fn find_write_problem(&self) -> Option<String> {
        if self.backup_problems.lock().is_empty() && !self.is_unwritable.load(Ordering::Relaxed) {
            return None;
        }
        let store = self.store.clone();
        let error = tokio::task::spawn_blocking(move || store.test_write()).await.ok()?.err();
        // A full disk declares its capacity instead.
        let error = error.filter(|error| !error.is_storage_full());
        self.is_unwritable.store(error.is_some(), Ordering::Relaxed);
        error.map(|error| format!("no shard can be stored: {error}"))
    }

    /// The warnings about the retained models that no single node's facts state.
    pub fn list_model_warnings(&self, view: &ControlView, members: &MemberMap) -> Vec<String> {
        let warnings = [self.describe_damaged_models(view, members), self.describe_missing_copies(view, members)];
        warnings.into_iter().flatten().chain(describe_unchecked_settings(view, members)).collect()
    }

    /// This node's own preparation, or else that of any running member.
    pub fn find_model_preparation(&self, members: &MemberMap, names: &DisplayNames) -> Option<PreparationStatus> {
        let mut others =
            members.iter().filter(|(id, member)| **id != self.context.get_id() && member.state != MemberState::Dead);
        let (id, preparation) = (self.get_model_preparation().map(|preparation| (self.context.get_id(), preparation)))
            .or_else(|| others.find_map(|(id, member)| Some((*id, member.facts.model_preparation.clone()?))))?;
        let progress = match preparation {
            ModelPreparation::WaitingForCapacity => None,
            ModelPreparation::Reading(progress) => Some(progress),
        };
        Some(PreparationStatus { node: names.get_name(&id), progress })
    }

    fn get_model_preparation(&self) -> Option<ModelPreparation> {
        let progress = self.get_source_progress();
        let is_waiting = self.download_shortfall.lock().is_some();
        progress.map(ModelPreparation::Reading).or(is_waiting.then_some(ModelPreparation::WaitingForCapacity))
    }

    /// Only an explicit `--disk` counts. A full disk, or a default that follows the free space, must not move layers.
    fn find_budget_problem(&self) -> Option<String> {
        let budget_bytes = self.store.get_disk_budget().configured_bytes;
        if self.store.get_used_bytes() <= budget_bytes
            || self.context.data_directory.get_settings().disk_bytes.is_none()
        {
            return None;
        }
        let stage_bytes = Some(self.store.sum_stage_bytes()).filter(|&byte_count| byte_count > budget_bytes)?;
        let (size, budget) = (format_size(stage_bytes), format_size(budget_bytes));
        Some(format!(
            "{size} of shards in use exceed the --disk of {budget}; they stay until other machines can take its layers"
        ))
    }
}

/// An earlier release, which recorded no source, may have stored wrong settings. A member that has the model's files
/// compares them and reports a difference, so this is for a cluster without such a member.
fn describe_unchecked_settings(view: &ControlView, members: &MemberMap) -> Option<String> {
    let selection = view.model.as_ref().filter(|_| view.is_confirmed)?.get_requested();
    let may_compare = |StorageFacts { source_models, is_opening_source, source_problem, .. }: &StorageFacts| {
        source_models.contains(&selection.workload.model) || *is_opening_source || source_problem.is_some()
    };
    let mut members = members.iter().filter(|(id, _)| !is_removed(view, id));
    (selection.source.is_none() && !members.any(|(_, member)| may_compare(&member.facts.storage))).then(|| {
        format!(
            "an earlier release selected {} and may have stored wrong settings, and no machine has its files to \
             compare; `layerpool model set SOURCE` reads them again",
            selection.workload.profile.name
        )
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use layerpool_control::{ModelSelection, ModelState, Revision, Workload};
    use layerpool_membership::Member;
    use layerpool_types::{ContentHash, NodeFacts, NodeId};

    #[test]
    fn status_names_model_set_if_no_member_can_check_the_settings_of_an_earlier_release() {
        let (model, profile) = (ContentHash([1; 32]), Arc::default());
        let workload = Workload { model, profile, session_count: 1, context_tokens: 64, forced_placement: None };
        let state = ModelState::new(ModelSelection::new(Revision::default(), workload, None));
        let view = ControlView { is_confirmed: true, model: Some(state.into()), ..ControlView::default() };
        for (source_models, is_named) in [(vec![], true), (vec![model], false)] {
            let storage = StorageFacts { source_models, ..StorageFacts::default() };
            let (facts, (start_id, addresses, link)) =
                (NodeFacts { storage, ..NodeFacts::default() }, Default::default());
            let mut members = MemberMap::new();
            members.insert(
                NodeId([1; 32]),
                Member { state: MemberState::Alive, start_id, facts: facts.into(), addresses, link },
            );
            let warning = describe_unchecked_settings(&view, &members);
            assert_eq!(warning.is_some_and(|text| text.contains("`layerpool model set SOURCE`")), is_named);
        }
    }
}
