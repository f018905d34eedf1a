//! Makes a restarted first stage await the members that are unreachable, since they may have streams to resume.

use super::context::NodeContext;
use layerpool_membership::MemberState;
use layerpool_pipeline::RunningStage;
use layerpool_types::{Availability, Chain, ChainPhase, NodeId};
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// With the stage's own period of 5 s, this equals the time for which a running first stage awaits a silent router.
const MAX_EXTENSION: Duration = Duration::from_secs(34);
const CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// Call this when the first stage of `chain` starts in `phase`. Returns after `MAX_EXTENSION` at the latest.
pub async fn wait_for_absent_routers(context: &NodeContext, chain: &Chain, phase: ChainPhase, stage: &RunningStage) {
    let (start_time, members, view) = (Instant::now(), context.get_members(), context.get_view());
    let is_draining = |id| members.get(id).is_some_and(|member| member.facts.availability == Availability::Draining);
    let has_planned_change = phase == ChainPhase::Draining || chain.stages.iter().any(|stage| is_draining(&stage.node));
    // Gossip does not say since when a member is dead. One that is off for days must not delay every later change.
    let is_awaited =
        |id: &NodeId| has_planned_change || members.get(id).is_some_and(|member| member.state != MemberState::Dead);
    let routers = view.nodes.iter().filter(|(id, record)| !record.is_removed && is_awaited(id));
    let routers = Vec::from_iter(routers.map(|(id, _)| *id));
    while phase != ChainPhase::Pending && start_time.elapsed() < MAX_EXTENSION {
        sleep(CHECK_INTERVAL).await;
        let members = context.get_members();
        let is_unreachable = |id| {
            members.get(id).is_none_or(|member| {
                member.state != MemberState::Alive && !member.facts.is_terminating && !member.facts.is_exiting
            })
        };
        if routers.iter().any(is_unreachable) {
            stage.extend_resumption_period();
        }
    }
}
