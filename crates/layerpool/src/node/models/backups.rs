//! Keeps this node's share of each retained model on its disk: its backup shards, and whatever a lost copy has supplied.

use super::{ShardSupply, slices::list_slice_requests};
use crate::node::{
    names::is_removed,
    peers::{is_suspected, is_wireless},
};
use futures::future::try_join_all;
use layerpool_control::{ChainView, ControlView, RetainedModel};
use layerpool_membership::MemberState;
use layerpool_store::Priority;
use layerpool_types::{Chain, ChainPhase, ContentHash, ShardKey, ShardSet, Share, ShareSet};
use std::{convert::Infallible, fmt::Display, sync::Arc, time::Duration};

const RETRY_DELAY: Duration = Duration::from_secs(10);

#[derive(Clone, PartialEq)]
struct Assignment {
    model: RetainedModel,
    backup_parts: ShareSet,
    /// The shares of this node's active stages and drafter, and the metadata.
    stage_parts: ShareSet,
}

impl ShardSupply {
    pub(super) async fn maintain_copies(self: Arc<Self>) {
        let select_assignments = |view: &ControlView| {
            let models = view.is_confirmed.then(|| view.list_retained_models())?;
            Some(Vec::from_iter(models.into_iter().map(|model| self.build_assignment(view, model))))
        };
        let maintain_assignments = async |assignments: Vec<Assignment>| {
            self.backup_problems.lock().retain(|model, _| model.is_none());
            self.update_pins();
            try_join_all(assignments.into_iter().map(|assignment| self.maintain_assignment(assignment))).await.map(drop)
        };
        tokio::spawn(self.exchange.clone().maintain_budget());
        self.context.follow_view(select_assignments, maintain_assignments).await;
    }

    pub(super) fn set_backup_problem(&self, model: Option<ContentHash>, problem: Option<String>) {
        match problem {
            Some(problem) => self.backup_problems.lock().insert(model, problem),
            None => self.backup_problems.lock().remove(&model),
        };
    }

    fn build_assignment(&self, view: &ControlView, model: RetainedModel) -> Assignment {
        let chains = self.context.iter_own_chains(view).map(|(_, chain)| chain);
        let chains = chains.filter(|chain| chain.phase == ChainPhase::Active && chain.chain.model == model.hash);
        let mut stage_parts = ShareSet::from_iter(chains.flat_map(|chain| self.context.list_own_shares(&chain.chain)));
        if view.drafters.get(&self.context.get_id()).is_some_and(|drafter| drafter.model == model.hash) {
            stage_parts.extend(model.list_drafter_shards().into_iter().map(|key| (key, Share::WHOLE)));
        }
        let is_served = view.workload.as_ref().is_some_and(|workload| workload.model == model.hash);
        if is_served || !stage_parts.is_empty() {
            stage_parts.insert((ShardKey::Metadata, Share::WHOLE));
        }
        let slices =
            view.backup_slices.get(&self.context.get_id()).into_iter().flat_map(|slices| slices.iter().copied());
        let parts = list_backup_keys(view, &model).into_iter().map(|key| (key, Share::WHOLE)).chain(slices);
        Assignment { model, backup_parts: parts.filter(|_| is_served).collect(), stage_parts }
    }

    /// Fetches the backup shards. After each loss of a copy it also fetches those of the stages, which are in memory.
    async fn maintain_assignment(
        self: &Arc<Self>,
        Assignment { model: retained, backup_parts, stage_parts }: Assignment,
    ) -> anyhow::Result<()> {
        let model = retained.hash;
        if let Err(error) = self.wait_for_sources(model).await {
            self.set_backup_problem(Some(model), Some(format!("a model's manifest cannot be stored: {error}")));
            return Err(error);
        }
        let mut loss_counts = self.store.watch_loss_count();
        loop {
            let (mut parts, mut problem) = (backup_parts.clone(), None);
            if *loss_counts.borrow_and_update() > 0 {
                parts.extend(&stage_parts);
                let unheld_keys = retained.list_shards().filter(|&key| !self.has_other_holder(model, key));
                let preserved_keys = Vec::from_iter(list_whole_keys(&parts).into_iter().chain(unheld_keys));
                if let Err(error) = self.exchange.preserve_shards(model, &preserved_keys).await {
                    problem = Some(format!("the shards of a deleted or changed model file cannot be kept: {error}"));
                    self.set_backup_problem(Some(model), problem.clone());
                }
            }
            let fetch_keys = async {
                self.fetch_shares(model, &(&parts & &self.list_wireless_cover()), Priority::Background).await?;
                self.fetch_shares(model, &parts, Priority::Background).await
            };
            let result = tokio::select! {
                result = fetch_keys => result,
                Err(error) = self.fetch_for_suspected_stages(model, &parts) => Err(error),
                Ok(()) = loss_counts.changed() => continue,
            };
            problem = problem.or(result.as_ref().err().map(describe_backup_error));
            self.set_backup_problem(Some(model), problem.clone());
            tokio::select! {
                () = tokio::time::sleep(RETRY_DELAY), if problem.is_some() => {}
                result = loss_counts.changed() => result?,
            }
        }
    }

    /// Fetches the whole shards of `parts` first, since only they are copies.
    async fn fetch_shares(
        self: &Arc<Self>,
        model: ContentHash,
        parts: &ShareSet,
        priority: Priority,
    ) -> anyhow::Result<()> {
        self.exchange.fetch_shards(model, &list_whole_keys(parts), priority, |_, _| {}).await?;
        let slices = ShareSet::from_iter(parts.iter().copied().filter(|(_, share)| !share.is_whole()));
        if !slices.is_empty() {
            let requests = list_slice_requests(&self.fetch_metadata(model).await?.header, &slices);
            self.exchange.fetch_parts(model, (&ShardSet::new(), &requests), priority, |_, _| {}).await?;
        }
        Ok(())
    }

    /// While gossip suspects a stage, those of `parts` that its standbys need come at the link's full rate.
    async fn fetch_for_suspected_stages(
        self: &Arc<Self>,
        model: ContentHash,
        parts: &ShareSet,
    ) -> anyhow::Result<Infallible> {
        let list_urgent_parts = || parts & &self.list_suspect_cover();
        let mut members = self.context.membership.watch_members();
        loop {
            let urgent_parts = list_urgent_parts();
            let wait_for_change =
                async { while members.changed().await.is_ok() && list_urgent_parts() == urgent_parts {} };
            tokio::select! {
                Err(error) = self.fetch_shares(model, &urgent_parts, Priority::Foreground) => return Err(error),
                () = wait_for_change => {}
            }
        }
    }

    /// This node's shares in the standbys that do without the suspected stages of an active chain.
    fn list_suspect_cover(&self) -> ShareSet {
        let (view, members) = (self.context.get_view(), self.context.get_members());
        let has_suspect = |chain: &Chain| chain.stages.iter().any(|stage| is_suspected(&members, &stage.node));
        let chains = view.chains.iter().filter(|current| {
            current.phase == ChainPhase::Active && !current.is_replaced && has_suspect(&current.chain)
        });
        let standbys =
            chains.flat_map(|current| view.list_standbys(current.id)).filter(|standby| !has_suspect(standby));
        standbys.flat_map(|standby| self.context.list_own_shares(&standby)).collect()
    }

    /// This node's shares in the standbys that only do without wireless machines, whose loss is by far the most frequent.
    fn list_wireless_cover(&self) -> ShareSet {
        let (view, members) = (self.context.get_view(), self.context.get_members());
        let list_standbys = |current: &ChainView| {
            let nodes = current.chain.stages.iter().map(|stage| stage.node);
            let wired_nodes = Vec::from_iter(nodes.filter(|node| !is_wireless(&members, node)));
            view.list_standbys(current.id).filter(move |standby| {
                wired_nodes.iter().all(|node| standby.stages.iter().any(|stage| stage.node == *node))
            })
        };
        view.chains.iter().flat_map(list_standbys).flat_map(|standby| self.context.list_own_shares(&standby)).collect()
    }

    /// Whether another running member announces a durable copy of the shard.
    pub(super) fn has_other_holder(&self, model: ContentHash, key: ShardKey) -> bool {
        let view = self.context.get_view();
        self.context.get_members().iter().any(|(id, member)| {
            let is_running = member.state != MemberState::Dead && !is_removed(&view, id);
            *id != self.context.get_id() && is_running && member.facts.has_shard(model, key)
        })
    }
}

/// After a change of model, the assignment is the former model's until the leader has replaced it.
fn list_backup_keys(view: &ControlView, model: &RetainedModel) -> ShardSet {
    model.list_shards().filter(|key| view.backup_shards.contains(key)).collect()
}

fn list_whole_keys(parts: &ShareSet) -> ShardSet {
    parts.iter().filter(|(_, share)| share.is_whole()).map(|(key, _)| *key).collect()
}

pub(super) fn describe_backup_error(error: &impl Display) -> String {
    format!("backup copies of layers cannot be stored: {error}")
}

#[cfg(test)]
mod tests {
    use super::*;
    use layerpool_types::{ModelProfile, ShardProfile};

    #[test]
    fn backup_of_a_layer_that_only_the_former_model_has_is_not_fetched() {
        let profile = ModelProfile { layers: vec![ShardProfile::default(); 2], ..ModelProfile::default() }.into();
        let model = RetainedModel { hash: ContentHash([1; 32]), profile, source: None, is_default: true };
        let view = ControlView { backup_shards: [1, 2].map(ShardKey::Layer).into(), ..ControlView::default() };
        assert_eq!(list_backup_keys(&view, &model), [ShardKey::Layer(1)].into());
    }
}
