//! Checks that the pool can hold a workload before it is requested, or any of its weights are downloaded.

use super::{ShardSupply, apply_options};
use crate::node::{data_directory::ModelRequest, names::is_removed};
use layerpool_control::WorkloadRequest;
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
    /// Fails once another command has replaced `replaced`.
    pub(super) async fn wait_for_capacity(
        &self,
        workload: &Workload,
        replaced: &WorkloadRequest,
    ) -> anyhow::Result<()> {
        loop {
            let is_replaced = self.context.get_view().get_request().is_later_than(replaced);
            let shortfall = self.find_download_shortfall(workload).await.filter(|_| !is_replaced);
            self.download_shortfall.lock().clone_from(&shortfall);
            anyhow::ensure!(!is_replaced, "another command has set the model");
            if shortfall.is_none() {
                return Ok(());
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Like `wait_for_capacity`, if `request` has supplied the cluster's model and now has the larger `workload`.
    pub(super) async fn wait_for_update_capacity(
        &self,
        request: &ModelRequest,
        workload: &Workload,
    ) -> anyhow::Result<()> {
        let (settings, replaced) = (self.context.data_directory.get_settings(), self.context.get_view().get_request());
        let sum_layer_bytes =
            |workload: &Workload| workload.profile.layers.iter().map(|layer| layer.disk_bytes).sum::<u64>();
        let Some(current) = replaced.workload.as_deref().filter(|current| {
            settings.model.as_ref() == Some(request)
                && settings.source_models.contains(&current.model)
                && sum_layer_bytes(workload) > sum_layer_bytes(current)
        }) else {
            return Ok(());
        };
        let workload = apply_options(workload.clone(), Some(current), None, None)?;
        if let Some(shortfall) = self.find_download_shortfall(&workload).await {
            self.report_mismatch(Some(format!("the new commit of {}", shortfall.explanation)));
            // The cluster must not wait for this source meanwhile.
            self.source_deadline.send_replace(None);
        }
        let result = self.wait_for_capacity(&workload, &replaced).await;
        self.report_mismatch(None);
        result
    }

    pub(super) async fn find_download_shortfall(&self, workload: &Workload) -> Option<DownloadShortfall> {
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
