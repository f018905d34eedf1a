//! Checks that the pool can hold a hub model before any of its weights are downloaded.

use super::ShardSupply;
use layerpool_membership::{Member, MemberState};
use layerpool_planner::{Inputs, PlacementError, Planner, PolicyState, Pool, PoolNode, Workload};
use std::time::Duration;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Why a download has not started.
#[derive(Clone, Debug)]
pub struct DownloadShortfall {
    pub explanation: String,
    /// Zero if only disk space is missing.
    pub memory_bytes: u64,
}

impl ShardSupply {
    /// Returns once the machines that have joined can hold `workload`, and shows the shortfall in status until then.
    pub(super) async fn wait_for_capacity(&self, workload: &Workload) {
        loop {
            let shortfall = self.find_download_shortfall(workload).await;
            self.download_shortfall.lock().clone_from(&shortfall);
            if shortfall.is_none() {
                return;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Runs the planner on the live members' budgets, with this node as the model's source.
    pub(super) async fn find_download_shortfall(&self, workload: &Workload) -> Option<DownloadShortfall> {
        let members = self.context.get_members();
        let convert_member = |member: &Member| {
            let links = (member.link.uplink, member.link.downlink);
            PoolNode::from_facts(&member.facts, workload.model, member.state != MemberState::Dead, links)
        };
        let nodes = members.iter().map(|(&id, member)| (id, convert_member(member))).collect();
        let mut pool = Pool::from_measurements(nodes, Default::default());
        pool.set_source(self.context.get_id(), workload);
        let workload = Workload { forced_placement: None, ..workload.clone() };
        let name = workload.profile.name.clone();
        let decide = move || {
            Planner::default().decide_changes(
                &PolicyState::default(),
                0,
                Inputs { workload: &workload, pool: &pool, chains: &[] },
            )
        };
        let error = tokio::task::spawn_blocking(decide).await.expect("the planner does not panic").error?;
        let memory_bytes = match error {
            PlacementError::Memory { missing_bytes, .. } => missing_bytes,
            PlacementError::Disk { .. } => 0,
            _ => return None,
        };
        Some(DownloadShortfall { explanation: format!("{name} is not downloaded, because {error}"), memory_bytes })
    }
}
