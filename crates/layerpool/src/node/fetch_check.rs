//! Tells a fetch that a failed path blocks from one that is merely slow, such as one that waits for a hub or
//! for a congested source.

use super::{context::NodeContext, names::DisplayNames};
use layerpool_control::worker::FETCH_CHECK_INTERVAL;
use layerpool_membership::{HopError, MemberState};
use layerpool_store::ShardExchange;
use layerpool_types::{ContentHash, NodeId, ShardSet};
use rand::seq::IndexedRandom;

const MAX_CHECKED_HOLDER_COUNT: usize = 4;

/// Checks the paths to the holders of the missing shard that has the fewest, and says why if all have failed.
pub async fn find_fetch_problem(
    context: &NodeContext,
    exchange: &ShardExchange,
    model: ContentHash,
    keys: &ShardSet,
) -> Option<String> {
    let members = context.get_members();
    let list_holders = |&key| -> Vec<NodeId> {
        let live_members = members.iter().filter(|(_, member)| member.state != MemberState::Dead);
        live_members.filter(|(_, member)| member.facts.can_send_shard(model, key)).map(|(id, _)| *id).collect()
    };
    let missing = keys.iter().map(list_holders).filter(|holders| !holders.contains(&context.get_id()));
    let holders = missing.min_by_key(Vec::len)?;
    // The checks of all waiting nodes would fill the source's link, and then fail.
    if exchange.is_queued(&holders, FETCH_CHECK_INTERVAL) {
        return None;
    }
    let holders: Vec<NodeId> = holders.choose_multiple(&mut rand::rng(), MAX_CHECKED_HOLDER_COUNT).copied().collect();
    let checks = holders.iter().map(|holder| context.membership.check_path(context.get_id(), *holder));
    let results = futures::future::join_all(checks).await;
    let error = results.first()?.as_ref().err()?;
    let name = DisplayNames::new(&context.get_view(), &members).get_name(&holders[0]);
    (results.iter().all(|result| matches!(result, Err(HopError::Blocked(_)))))
        .then(|| format!("it cannot fetch shards from {name}: {error}"))
}
