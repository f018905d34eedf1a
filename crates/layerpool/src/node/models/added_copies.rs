//! Keeps a second copy of the shards to which the leader assigns no backup: those of added models and draft models, and
//! prediction layers. It also finds the models whose second copy fits on no disk.
//!
//! Every node derives the same holders from gossip. A disagreement costs only a third copy.

use super::{ShardSupply, pins::list_used_shards};
use crate::node::peers::is_wireless;
use layerpool_control::{ControlView, RetainedModel};
use layerpool_membership::{MemberMap, MemberState};
use layerpool_planner::get_shard_disk_bytes;
use layerpool_store::{Priority, StoreError};
use layerpool_types::{Availability, ChainPhase, ContentHash, NodeFacts, NodeId, ShardKey, ShardSet};
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::{Duration, Instant},
};

const CHECK_INTERVAL: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_secs(10);
/// A shorter loss of the default model's chain, such as by a restart, moves no copy.
const OUTAGE_DELAY: Duration = Duration::from_secs(60);

/// The second copies that one model lacks.
struct MissingCopies {
    model: RetainedModel,
    /// The node that has room for each shard, if any.
    receivers: BTreeMap<ShardKey, Option<NodeId>>,
}

impl ShardSupply {
    pub(super) async fn maintain_added_copies(self: Arc<Self>) {
        let mut serving_time = Instant::now();
        let mut list_copies = || {
            let view = self.context.get_view();
            if view.placement_problem.is_none() || view.count_serving_slots() > 0 {
                serving_time = Instant::now();
            }
            self.list_assigned_copies(&view, serving_time.elapsed() > OUTAGE_DELAY)
        };
        loop {
            tokio::time::sleep(CHECK_INTERVAL).await;
            let assignment = list_copies();
            let wait_for_change = async {
                tokio::time::sleep(CHECK_INTERVAL).await;
                while list_copies() == assignment {
                    tokio::time::sleep(CHECK_INTERVAL).await;
                }
            };
            let result = tokio::select! {
                result = self.fetch_copies(&assignment) => result,
                () = wait_for_change => Ok(()),
            };
            self.set_backup_problem(None, result.as_ref().err().map(super::backups::describe_backup_error));
            if result.is_err() {
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
    }

    /// One warning for each model whose second copy does not fit. A cluster of one machine cannot have any.
    pub(super) fn describe_missing_copies(&self, view: &ControlView, members: &MemberMap) -> Vec<String> {
        if !view.is_confirmed || self.context.is_only_member() {
            return Vec::new();
        }
        let describe_model = |MissingCopies { model, receivers }: MissingCopies| {
            let (name, count) = (&model.profile.name, receivers.values().filter(|node| node.is_none()).count());
            (count > 0).then(|| {
                format!(
                    "{count} of the shards of {name} have no second copy, since no other available machine has room; \
                     raise --disk, or add or resume a machine"
                )
            })
        };
        assign_second_copies(view, members).into_iter().filter_map(describe_model).collect()
    }

    fn list_assigned_copies(&self, view: &ControlView, has_no_chain: bool) -> Vec<(ContentHash, ShardSet)> {
        let id = self.context.get_id();
        let has_own_shards =
            |model: &RetainedModel| model.list_shards().any(|key| is_copied_here(view, model, key, has_no_chain));
        if !view.is_confirmed || !view.list_retained_models().iter().any(has_own_shards) {
            return Vec::new();
        }
        let select_keys = |MissingCopies { model, receivers }: MissingCopies| {
            let own = receivers
                .into_iter()
                .filter(|&(key, node)| node == Some(id) && is_copied_here(view, &model, key, has_no_chain));
            Some((model.hash, own.map(|(key, _)| key).collect::<ShardSet>())).filter(|(_, keys)| !keys.is_empty())
        };
        assign_second_copies(view, &self.context.get_members()).into_iter().filter_map(select_keys).collect()
    }

    async fn fetch_copies(&self, assignment: &[(ContentHash, ShardSet)]) -> Result<(), StoreError> {
        for (model, keys) in assignment {
            self.update_pins();
            // A fetch evicts none of its own keys, so the model's earlier second copies are among them.
            let holdings = self.store.watch_holdings().borrow().durable.clone();
            let held_keys = holdings.iter().filter(|(hash, _)| hash == model).flat_map(|(_, keys)| keys);
            let is_second_copy = |key: &&ShardKey| !self.exchange.has_surplus_copy(*model, **key);
            let keys = held_keys.filter(is_second_copy).chain(keys).copied().collect();
            self.exchange.fetch_shards(*model, &keys, Priority::Background, |_, _| {}).await?;
        }
        Ok(())
    }
}

/// Whether this module makes the second copy of a shard now. The leader assigns the default model's while it has a
/// chain, and no copy competes with the transfers of a chain that loads.
fn is_copied_here(view: &ControlView, model: &RetainedModel, key: ShardKey, has_no_chain: bool) -> bool {
    if view.iter_chains().any(|(_, chain)| chain.chain.model == model.hash && chain.phase == ChainPhase::Pending) {
        return false;
    }
    let is_served = view.active_epoch > 0 && view.workload.as_ref().is_some_and(|served| served.model == model.hash);
    !model.is_default || is_served && (key == ShardKey::Prediction || has_no_chain)
}

/// Divides the shards that only one running node has among the disks, those of the default model first.
fn assign_second_copies(view: &ControlView, members: &MemberMap) -> Vec<MissingCopies> {
    let is_running = |id: &NodeId, state| state != MemberState::Dead && !crate::node::names::is_removed(view, id);
    let running = members.iter().filter(|(id, member)| is_running(id, member.state));
    let running: BTreeMap<NodeId, &NodeFacts> = running.map(|(&id, member)| (id, &*member.facts)).collect();
    let mut free_bytes = BTreeMap::from_iter(running.iter().map(|(&id, facts)| (id, facts.disk_budget_bytes)));
    let mut models = Vec::new();
    for model in view.list_retained_models() {
        let mut holders = model.list_holders(running.iter().map(|(&id, &facts)| (id, facts)));
        let used_shards = list_used_shards(view, &model);
        for (id, keys) in used_shards.iter().filter(|(id, _)| running.contains_key(id)) {
            keys.iter().for_each(|&key| _ = holders.entry(key).or_default().insert(*id));
        }
        for (&key, ids) in &holders {
            // A fetch evicts any other copy of a shard that has more than two.
            let is_kept = |id: &&NodeId| {
                let is_used = used_shards.get(*id).is_some_and(|keys| keys.contains(&key));
                key == ShardKey::Metadata
                    || (is_used || ids.len() <= 2) && !running[*id].storage.source_models.contains(&model.hash)
            };
            let byte_count = get_shard_disk_bytes(&model.profile, key);
            for id in ids.iter().filter(is_kept) {
                free_bytes.entry(*id).and_modify(|free| *free = free.saturating_sub(byte_count));
            }
        }
        models.push((model, holders));
    }
    let available = running.iter().filter(|(_, facts)| facts.availability == Availability::Available);
    let mut receivers = Vec::from_iter(available.map(|(id, facts)| (*id, *facts, free_bytes[id])));
    receivers.sort_by_key(|(id, facts, _)| (facts.storage.backup_problem.is_some(), is_wireless(members, id), *id));
    let assign_model = |(model, holders): (RetainedModel, BTreeMap<ShardKey, BTreeSet<NodeId>>)| {
        let has_sender = |key| running.values().any(|facts| facts.can_send_shard(model.hash, key));
        let single_shards = holders.iter().filter(|(key, ids)| ids.len() < 2 && has_sender(**key));
        let assign_shard = |(&key, ids): (&ShardKey, &BTreeSet<NodeId>)| {
            let byte_count = get_shard_disk_bytes(&model.profile, key);
            let receiver = receivers.iter_mut().find(|(id, facts, free)| {
                *free >= byte_count && !ids.contains(id) && !facts.can_send_shard(model.hash, key)
            });
            let receiver = receiver.map(|(id, _, free)| {
                *free -= byte_count;
                *id
            });
            (key, receiver)
        };
        MissingCopies { receivers: single_shards.map(assign_shard).collect(), model }
    };
    // A default model that does not serve is about to get its stages, or to be withdrawn.
    let is_served = |model: &RetainedModel| view.workload.as_ref().is_some_and(|served| served.model == model.hash);
    models.retain(|(model, _)| !model.is_default || view.active_epoch > 0 && is_served(model));
    models.into_iter().map(assign_model).collect()
}
