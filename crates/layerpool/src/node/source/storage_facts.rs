//! Tells the cluster about a full disk and about a model file that no longer supplies the model.

use super::ShardSupply;
use layerpool_hub::ModelSource;
use layerpool_types::{ContentHash, StorageFacts, format_size};
use std::{sync::Arc, time::Duration};

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// The free space of a full disk changes constantly, and each declaration reaches every member.
const CAPACITY_SIGNIFICANT_BITS: u32 = 7;

fn round_capacity(byte_count: u64) -> u64 {
    let shift = (u64::BITS - byte_count.leading_zeros()).saturating_sub(CAPACITY_SIGNIFICANT_BITS);
    byte_count >> shift << shift
}

impl ShardSupply {
    pub(super) async fn publish_storage_facts(self: Arc<Self>) {
        let mut published = None;
        loop {
            self.mark_transient_sources();
            if self.store.get_disk_budget().capacity_bytes.is_some() {
                let store = self.store.clone();
                _ = tokio::task::spawn_blocking(move || store.measure_capacity()).await;
            }
            let (budget, source_models) = (self.store.get_disk_budget(), self.store.list_source_models());
            let capacity_bytes = budget.capacity_bytes.map(round_capacity);
            let disk_problem = capacity_bytes.map(|byte_count| {
                let (directory, size) = (self.context.data_directory.get_path().display(), format_size(byte_count));
                format!("the disk of {directory} filled up and holds only {size} of shards; free space there")
            });
            let source_problem = self.find_source_problem(&source_models).await;
            let storage = StorageFacts {
                source_models,
                source_problem,
                source_warning: self.find_source_warning().or_else(|| self.source_mismatch.lock().clone()),
                disk_problem,
                budget_problem: self.find_budget_problem(),
            };
            let current = (capacity_bytes.unwrap_or(budget.configured_bytes), storage);
            if published.replace(current.clone()).as_ref() != Some(&current) {
                self.context.membership.update_facts(|facts| (facts.disk_budget_bytes, facts.storage) = current);
            }
            self.context.transport.get_clock().sleep_until_tick(SAMPLE_INTERVAL).await;
        }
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

    fn find_source_warning(&self) -> Option<String> {
        self.context.get_view().workload.as_ref().filter(|workload| self.store.has_detached_source(workload.model))?;
        let source = self.context.data_directory.get_settings().model?.source;
        Some(format!("{source} was deleted or changed while in use, so it no longer counts as a copy of the model"))
    }

    /// The leader shows this only while a shard has no source.
    async fn find_source_problem(&self, source_models: &[ContentHash]) -> Option<String> {
        let view = self.context.get_view();
        let is_opening = self.source_deadline.borrow().is_some() || self.source_progress.lock().is_some();
        let model = view.requested_workload.as_ref()?.model;
        let settings = self.context.data_directory.get_settings();
        let pending =
            settings.pending_sources.into_iter().find(|(_, other)| *other == model).map(|(request, _)| request);
        // A source that supplies the served model is intact, whatever another machine has requested.
        let is_supplied = source_models.contains(&model)
            || pending.is_none() && view.workload.as_ref().is_some_and(|served| source_models.contains(&served.model));
        if view.placement_problem.is_none() || is_opening || is_supplied {
            return None;
        }
        let source = pending.or(settings.model)?.source;
        let cause = match source.parse().ok()? {
            ModelSource::Path(path) => match tokio::fs::metadata(path).await {
                Ok(_) => format!("{source} has changed, is unreadable or holds another model"),
                Err(error) => format!("cannot open {source}: {error}"),
            },
            _ => format!("{source} does not supply the model"),
        };
        Some(format!("{cause}; restore it and restart the node, or run `layerpool model set SOURCE`"))
    }
}
