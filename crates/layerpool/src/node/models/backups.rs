//! Keeps this node's share of the model on its disk: its backup shards, and whatever a lost copy has supplied.

use super::ShardSupply;
use crate::node::peers::{is_suspected, is_wireless};
use layerpool_control::{ChainView, ControlView};
use layerpool_membership::MemberState;
use layerpool_planner::list_weight_shards;
use layerpool_store::{Priority, StoreError};
use layerpool_types::{Chain, ChainPhase, ContentHash, ShardKey, ShardSet};
use std::{convert::Infallible, sync::Arc, time::Duration};

const RETRY_DELAY: Duration = Duration::from_secs(10);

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
        tokio::spawn(self.exchange.clone().maintain_budget());
        self.context
            .follow_view(select_assignment, async |assignment| self.maintain_assignment(assignment).await)
            .await;
    }

    /// Fetches the backup shards. After each loss of a copy it also fetches those of the stages, which are in memory.
    async fn maintain_assignment(
        self: &Arc<Self>,
        Assignment { model, backup_keys, stage_keys }: Assignment,
    ) -> anyhow::Result<()> {
        *self.backup_problem.lock() = None;
        self.wait_for_sources(model).await?;
        let mut loss_counts = self.store.watch_loss_count();
        loop {
            let (mut keys, mut problem) = (backup_keys.clone(), None);
            if *loss_counts.borrow_and_update() > 0 {
                keys.extend(&stage_keys);
                let preserved_keys = Vec::from_iter(keys.iter().copied().chain(self.list_unheld_shards(model)));
                if let Err(error) = self.exchange.preserve_shards(model, &preserved_keys).await {
                    problem = Some(format!("the shards of a deleted or changed model file cannot be kept: {error}"));
                    self.backup_problem.lock().clone_from(&problem);
                }
            }
            let fetch_keys = async {
                let urgent_keys = &keys & &self.list_wireless_cover();
                self.exchange.fetch_shards(model, &urgent_keys, Priority::Background, |_, _| {}).await?;
                self.exchange.fetch_shards(model, &keys, Priority::Background, |_, _| {}).await
            };
            let result = tokio::select! {
                result = fetch_keys => result,
                Err(error) = self.fetch_for_suspected_stages(model, &keys) => Err(error),
                Ok(()) = loss_counts.changed() => continue,
            };
            problem =
                problem.or(result.err().map(|error| format!("backup copies of layers cannot be stored: {error}")));
            self.backup_problem.lock().clone_from(&problem);
            tokio::select! {
                () = tokio::time::sleep(RETRY_DELAY), if problem.is_some() => {}
                result = loss_counts.changed() => result?,
            }
        }
    }

    /// While gossip suspects a stage, those of `keys` that its standbys need come at the link's full rate.
    async fn fetch_for_suspected_stages(&self, model: ContentHash, keys: &ShardSet) -> Result<Infallible, StoreError> {
        let list_urgent_keys = || keys & &self.list_suspect_cover();
        let mut members = self.context.membership.watch_members();
        loop {
            let urgent_keys = list_urgent_keys();
            let wait_for_change =
                async { while members.changed().await.is_ok() && list_urgent_keys() == urgent_keys {} };
            tokio::select! {
                Err(error) = self.exchange.fetch_shards(model, &urgent_keys, Priority::Foreground, |_, _| {}) => return Err(error),
                () = wait_for_change => {}
            }
        }
    }

    /// This node's shards in the standbys that do without the suspected stages of an active chain.
    fn list_suspect_cover(&self) -> ShardSet {
        let (view, members) = (self.context.get_view(), self.context.get_members());
        let has_suspect = |chain: &Chain| chain.stages.iter().any(|stage| is_suspected(&members, &stage.node));
        let chains = view.chains.iter().filter(|current| {
            current.phase == ChainPhase::Active && !current.is_replaced && has_suspect(&current.chain)
        });
        let standbys =
            chains.flat_map(|current| view.list_standbys(current.id)).filter(|standby| !has_suspect(standby));
        standbys.flat_map(|standby| self.context.list_own_shards(&standby)).collect()
    }

    /// This node's shards in the standbys that only do without wireless machines, whose loss is by far the most frequent.
    fn list_wireless_cover(&self) -> ShardSet {
        let (view, members) = (self.context.get_view(), self.context.get_members());
        let list_standbys = |current: &ChainView| {
            let nodes = current.chain.stages.iter().map(|stage| stage.node);
            let wired_nodes = Vec::from_iter(nodes.filter(|node| !is_wireless(&members, node)));
            view.list_standbys(current.id).filter(move |standby| {
                wired_nodes.iter().all(|node| standby.stages.iter().any(|stage| stage.node == *node))
            })
        };
        view.chains.iter().flat_map(list_standbys).flat_map(|standby| self.context.list_own_shards(&standby)).collect()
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
