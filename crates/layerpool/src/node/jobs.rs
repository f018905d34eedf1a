//! Tells the store of jobs who leads and which members run.

use super::context::NodeContext;
use layerpool_control::{Control, ControlView};
use layerpool_jobs::{ClusterView, Disk, JobService, Leadership, MemberFacts};
use layerpool_membership::{MemberMap, MemberState, Membership};
use layerpool_transport::Transport;
use layerpool_types::NodeId;
use std::sync::Arc;
use tokio::sync::watch;

pub const JOB_LOSS_REMEDY: &str = "Start the other machines or free space on their disks, and try again";

pub fn start_service(
    disk: Arc<Disk>,
    transport: &Transport,
    membership: &Membership,
    control: &Control,
) -> Arc<JobService> {
    let views = watch::Sender::default();
    let service = JobService::start_service(disk, transport.clone(), views.subscribe());
    tokio::spawn(publish_views(views, membership.clone(), control.clone(), service.watch_has_jobs()));
    service
}

/// Waits until other machines have the jobs of node `id`. Says what its departure would lose, if they do not get them.
pub async fn describe_job_loss(context: &NodeContext, id: NodeId) -> Option<String> {
    match context.jobs.wait_for_copies(id).await {
        Ok(0) => None,
        Ok(count) => Some(format!(
            "too few other running machines have stored {count} of its background responses, files and batches"
        )),
        Err(error) => Some(format!("it may have the last copy of a job, and {error}")),
    }
}

/// Empty if `loss`, from `describe_job_loss`, is `None`.
pub fn format_job_warning(loss: Option<String>) -> String {
    loss.map_or(String::new(), |loss| format!("\nWarning: {loss}."))
}

async fn publish_views(
    sender: watch::Sender<ClusterView>,
    membership: Membership,
    control: Control,
    mut has_jobs: watch::Receiver<bool>,
) -> Result<(), watch::error::RecvError> {
    let (mut views, mut members) = (control.watch_view(), membership.watch_members());
    loop {
        let new_view = build_view(&views.borrow_and_update(), &members.borrow_and_update(), sender.borrow().leadership);
        sender.send_if_modified(|view| std::mem::replace(view, new_view) != *view);
        tokio::select! {
            result = views.changed() => result?,
            result = members.changed() => result?,
            result = has_jobs.changed() => result.map(|()| membership.update_facts(|facts| facts.has_jobs = *has_jobs.borrow()))?,
        }
    }
}

/// A leader that misses a few replies remains the primary until another term is known, so that its jobs do not start again.
fn build_view(view: &ControlView, members: &MemberMap, earlier: Option<Leadership>) -> ClusterView {
    let leadership = view.leader.map(|node| Leadership { node, term: view.term });
    let leadership = leadership.or(earlier.filter(|earlier| earlier.term == view.term && !view.is_removed));
    let describe_member = |node: &NodeId| {
        let member = members.get(node).filter(|member| member.state != MemberState::Dead);
        let is_suspected = member.is_some_and(|member| member.state != MemberState::Alive);
        let has_jobs = member.is_some_and(|member| member.facts.has_jobs);
        (
            *node,
            MemberFacts { is_voter: view.voters.contains(node), is_running: member.is_some(), is_suspected, has_jobs },
        )
    };
    let nodes = view.nodes.iter().filter(|(_, record)| !record.is_removed).map(|(node, _)| node);
    ClusterView { leadership, members: nodes.map(describe_member).collect() }
}
