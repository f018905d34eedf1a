//! Makes a revocation or a removal outlast the loss of the only voter's disk.

use crate::node::context::NodeContext;
use layerpool_control::ControlError;
use layerpool_membership::{MemberMap, MemberState};
use layerpool_types::NodeId;

/// Only a recovery leaves one voter with more running members than one, and any of them suffices.
const MAX_ASKED_MEMBER_COUNT: usize = 16;

#[derive(PartialEq)]
pub enum SecondCopy {
    Stored,
    /// The cluster has other members, but none runs.
    MembersOff,
    NoOtherMember,
}

/// Returns once two members have stored every commit in this node's view, or once no other member runs.
pub async fn wait_for_second_copy(context: &NodeContext) -> Result<SecondCopy, ControlError> {
    let others = list_other_members(context);
    if others.is_empty() {
        return Ok(SecondCopy::NoOtherMember);
    }
    let mut members = context.membership.watch_members();
    tokio::select! {
        result = context.control.wait_for_second_copy(list_running(&others, &context.get_members())) => {
            result.map(|()| SecondCopy::Stored)
        }
        _ = members.wait_for(|members| list_running(&others, members).is_empty()) => Ok(SecondCopy::MembersOff),
    }
}

/// Returns whether a running member has stored this node's uncommitted departure.
pub async fn announce_departure(context: &NodeContext) -> bool {
    let peers = list_running(&list_other_members(context), &context.get_members());
    context.control.announce_departure(peers).await.is_ok()
}

fn list_running(nodes: &[NodeId], members: &MemberMap) -> Vec<NodeId> {
    let is_running = |id: &NodeId| members.get(id).is_some_and(|member| member.state != MemberState::Dead);
    nodes.iter().copied().filter(is_running).take(MAX_ASKED_MEMBER_COUNT).collect()
}

fn list_other_members(context: &NodeContext) -> Vec<NodeId> {
    let view = context.get_view();
    let others = view.nodes.iter().filter(|(id, record)| !record.is_removed && **id != context.get_id());
    others.map(|(id, _)| *id).collect()
}
