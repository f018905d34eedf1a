//! Keeps a second copy of each added model, so that it outlives a machine that both runs it and has its source.
//!
//! Every node derives the same holder from gossip. A disagreement costs only a third copy.

use super::ShardSupply;
use crate::node::peers::is_wireless;
use futures::future::try_join_all;
use layerpool_control::{ControlView, Workload};
use layerpool_membership::{MemberMap, MemberState};
use layerpool_planner::{list_weight_shards, sum_shard_disk_bytes};
use layerpool_store::Priority;
use layerpool_types::{Availability, ChainPhase, NodeFacts, NodeId, ShardSet};
use std::{sync::Arc, time::Duration};

const CHECK_INTERVAL: Duration = Duration::from_secs(3);

impl ShardSupply {
    pub(super) async fn maintain_added_copies(self: Arc<Self>) {
        let select_workloads = |view: &ControlView| {
            let models = view.added_models.iter();
            let models = models.filter(|model| model.chains.iter().any(|chain| chain.phase == ChainPhase::Active));
            view.is_confirmed.then(|| Vec::from_iter(models.map(|model| model.workload.clone())))
        };
        let maintain_workloads = |workloads: Vec<Arc<Workload>>| {
            let tasks = try_join_all(workloads.into_iter().map(|workload| self.maintain_added_copy(workload)));
            async { tasks.await.map(drop) }
        };
        self.context.follow_view(select_workloads, maintain_workloads).await;
    }

    async fn maintain_added_copy(&self, workload: Arc<Workload>) -> anyhow::Result<()> {
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            let assignment = assign_second_copy(&self.context.get_view(), &self.context.get_members(), &workload);
            if let Some((_, keys)) = assignment.filter(|(node, _)| *node == self.context.get_id()) {
                self.exchange.fetch_shards(workload.model, &keys, Priority::Background, |_, _| {}).await?;
            }
        }
    }
}

/// A node, and the shards that it should fetch because only one other node has them. They take at most half of its
/// free disk budget, so that they evict nothing.
fn assign_second_copy(view: &ControlView, members: &MemberMap, workload: &Workload) -> Option<(NodeId, ShardSet)> {
    let live_members = members.iter().filter(|(_, member)| member.state != MemberState::Dead);
    let holdings = live_members.clone().flat_map(|(_, member)| &member.facts.holdings);
    let copies = Vec::from_iter(holdings.filter(|(model, _)| *model == workload.model).map(|(_, keys)| keys));
    let has_one_copy = |key: &_| copies.iter().filter(|keys| keys.contains(key)).take(2).count() == 1;
    let single_keys = Vec::from_iter(list_weight_shards(&workload.profile).filter(has_one_copy));
    let candidates = live_members.filter_map(|(&node, member)| {
        let facts = Some(&member.facts).filter(|facts| facts.availability == Availability::Available)?;
        let keys = single_keys.iter().copied().filter(|&key| !facts.has_shard(workload.model, key));
        let byte_count = sum_shard_disk_bytes(&workload.profile, keys.clone());
        (byte_count > 0 && sum_stored_bytes(view, facts) + 2 * byte_count <= facts.disk_budget_bytes)
            .then(|| (node, keys.collect()))
    });
    candidates.min_by_key(|(node, _)| (is_wireless(members, node), *node))
}

fn sum_stored_bytes(view: &ControlView, facts: &NodeFacts) -> u64 {
    let added_workloads = view.added_models.iter().map(|model| &model.workload);
    let workloads = view.workload.iter().chain(&view.requested_workload).chain(added_workloads);
    let holdings = facts.holdings.iter().filter(|(model, _)| !facts.storage.source_models.contains(model));
    let sizes = holdings.filter_map(|(model, keys)| {
        let workload = workloads.clone().find(|workload| workload.model == *model)?;
        Some(sum_shard_disk_bytes(&workload.profile, keys.iter().copied()))
    });
    sizes.sum()
}
