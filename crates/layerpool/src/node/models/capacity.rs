//! Checks that the pool can hold a workload before it is requested, or any of its weights are downloaded.

use super::ShardSupply;
use crate::node::names::is_removed;
use layerpool_membership::{Member, MemberState};
use layerpool_planner::{Inputs, PlacementError, Planner, PolicyState, Pool, PoolNode, Workload};

/// Why a download has not started.
#[derive(Clone, Debug)]
pub struct DownloadShortfall {
    pub explanation: String,
    /// Zero if only disk space is missing.
    pub memory_bytes: u64,
}

impl ShardSupply {
    pub fn get_download_shortfall(&self) -> Option<DownloadShortfall> {
        self.download_shortfall.lock().clone()
    }

    pub async fn find_download_shortfall(&self, workload: &Workload) -> Option<DownloadShortfall> {
        let error = self.find_placement_error(&Workload { forced_placement: None, ..workload.clone() }, true).await?;
        let memory_bytes = match error {
            PlacementError::Memory { missing_bytes, .. } => missing_bytes,
            PlacementError::Disk { .. } => 0,
            _ => return None,
        };
        let explanation = format!("{} is not downloaded, because {error}", workload.profile.name);
        Some(DownloadShortfall { explanation, memory_bytes })
    }

    /// Runs the planner on the live members' budgets. If `is_source`, this node counts as having every shard.
    pub async fn find_placement_error(&self, workload: &Workload, is_source: bool) -> Option<PlacementError> {
        let members = self.context.get_members();
        let convert_member = |member: &Member| {
            let links = (member.link.uplink, member.link.downlink);
            PoolNode::from_facts(&member.facts, workload.model, member.state != MemberState::Dead, links)
        };
        let view = self.context.get_view();
        let members = members.iter().filter(|(id, _)| !is_removed(&view, id));
        let nodes = members.map(|(&id, member)| (id, convert_member(member))).collect();
        let mut pool = Pool::from_measurements(nodes, Default::default());
        if is_source {
            pool.set_source(self.context.get_id(), workload);
        }
        let workload = workload.clone();
        let decide = move || {
            Planner::default().decide_changes(
                &PolicyState::default(),
                0,
                Inputs { workload: &workload, pool: &pool, chains: &[] },
            )
        };
        tokio::task::spawn_blocking(decide).await.expect("the planner does not panic").error
    }
}
