//! Which members have supplied a requested model that is not served yet. Gossip forgets a member once it is removed.

use super::ShardSupply;
use layerpool_control::ControlView;
use layerpool_membership::Member;
use layerpool_planner::{Workload, list_weight_shards};
use layerpool_types::{ContentHash, NodeId};
use std::{collections::BTreeSet, sync::Arc};

impl ShardSupply {
    pub(super) async fn record_request_sources(self: Arc<Self>) {
        let select_workload = |view: &ControlView| {
            let served_model = view.workload.as_ref()?.model;
            view.requested_workload.clone().filter(|requested| requested.model != served_model)
        };
        let record_sources = async |workload: Arc<Workload>| {
            let model = workload.model;
            let is_source = |member: &Member| {
                list_weight_shards(&workload.profile).all(|key| member.facts.can_send_shard(model, key))
            };
            let mut members = self.context.membership.watch_members();
            *self.request_sources.lock() = Some((model, BTreeSet::new()));
            loop {
                let current = members.borrow_and_update().clone();
                let sources = current.iter().filter(|(_, member)| is_source(member));
                if let Some((_, ids)) = &mut *self.request_sources.lock() {
                    ids.extend(sources.map(|(&id, _)| id));
                }
                members.changed().await?;
            }
        };
        self.context.follow_view(select_workload, record_sources).await;
    }

    /// The members that this process has seen announce every weight shard of the requested `model`, including removed ones.
    pub fn list_request_sources(&self, model: ContentHash) -> BTreeSet<NodeId> {
        let sources = self.request_sources.lock().clone();
        sources.filter(|(other, _)| *other == model).map(|(_, ids)| ids).unwrap_or_default()
    }
}
