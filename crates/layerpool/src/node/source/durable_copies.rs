//! Keeps this node's share of the model on its disk: its backup shards, and whatever a lost copy has supplied.

use super::ShardSupply;
use anyhow::Context;
use layerpool_control::ControlView;
use layerpool_membership::MemberState;
use layerpool_planner::list_weight_shards;
use layerpool_store::Priority;
use layerpool_types::{ChainPhase, ContentHash, ShardKey, ShardSet};
use std::sync::Arc;

#[derive(Clone, PartialEq)]
struct Assignment {
    model: ContentHash,
    backup_keys: ShardSet,
    /// The shards of this node's active stages, and the metadata.
    stage_keys: ShardSet,
}

impl ShardSupply {
    pub(super) async fn maintain_copies(self: Arc<Self>) {
        let select_assignment = |view: &ControlView| {
            let model =
                view.workload.as_ref().or(view.requested_workload.as_ref()).filter(|_| view.is_confirmed)?.model;
            let chains = self.context.list_own_chains(view);
            let chains = chains.filter(|chain| chain.phase == ChainPhase::Active && chain.chain.model == model);
            let stage_keys = chains.flat_map(|chain| self.context.list_own_shards(&chain.chain));
            let stage_keys = stage_keys.chain([ShardKey::Metadata]).collect();
            Some(Assignment { model, backup_keys: view.backup_shards.clone(), stage_keys })
        };
        self.wait_for_source().await;
        tokio::spawn(self.exchange.clone().maintain_budget());
        self.context
            .follow_view(select_assignment, async |assignment| self.maintain_assignment(assignment).await)
            .await;
    }

    /// Fetches the backup shards. After each loss of a copy it also fetches those of the stages, which are in memory.
    async fn maintain_assignment(
        &self,
        Assignment { model, backup_keys, stage_keys }: Assignment,
    ) -> anyhow::Result<()> {
        let mut loss_counts = self.store.watch_loss_count();
        loop {
            let mut keys = backup_keys.clone();
            if *loss_counts.borrow_and_update() > 0 {
                keys.extend(&stage_keys);
                let preserved_keys = Vec::from_iter(keys.iter().copied().chain(self.list_unheld_shards(model)));
                if let Err(error) = self.exchange.preserve_shards(model, &preserved_keys).await {
                    tracing::warn!("cannot keep the shards of a model file that was deleted or changed: {error}");
                }
            }
            tokio::select! {
                result = self.exchange.fetch_shards(model, &keys, Priority::Background, |_, _| {}) => {
                    result.context("cannot copy backup shards")?;
                    loss_counts.changed().await?;
                }
                result = loss_counts.changed() => result?,
            }
        }
    }

    /// The weight shards of `model` that no other running member announces.
    fn list_unheld_shards(&self, model: ContentHash) -> Vec<ShardKey> {
        let (view, members) = (self.context.get_view(), self.context.get_members());
        let others =
            members.iter().filter(|(id, member)| **id != self.context.get_id() && member.state != MemberState::Dead);
        let keys = view.find_workload(model).into_iter().flat_map(|workload| list_weight_shards(&workload.profile));
        keys.filter(|&key| !others.clone().any(|(_, member)| member.facts.has_shard(model, key))).collect()
    }
}
