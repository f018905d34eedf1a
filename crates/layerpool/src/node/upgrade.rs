//! Notices that the executable was replaced, and agrees through gossip on the moment at which such nodes restart.

use super::{context::NodeContext, doctor::format_names, names::DisplayNames, replan::PlanCommands};
use anyhow::{Context, bail, ensure};
use layerpool_api::OpenRequests;
use layerpool_membership::{MemberMap, MemberState};
use layerpool_types::{ChainPhase, NodeId, UpgradePhase};
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, SystemTime};
use tokio::time::sleep;

const FILE_POLL_INTERVAL: Duration = Duration::from_secs(2);
const PHASE_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// In this time gossip spreads the last phase of a node that is about to restart.
const RESTART_DELAY: Duration = Duration::from_millis(500);

/// The path from which this process was started, and the file that it then named.
pub struct Executable {
    pub path: PathBuf,
    stamp: Option<(u64, SystemTime)>,
}

impl Executable {
    pub fn find_current() -> anyhow::Result<Self> {
        let path = std::env::current_exe().context("cannot find this program's executable")?;
        Ok(Self { stamp: read_stamp(&path), path })
    }

    /// Returns once this node should run the replaced executable. It refuses requests until the result is dropped.
    pub async fn wait_for_restart(
        &self,
        context: &NodeContext,
        requests: std::sync::Arc<OpenRequests>,
        commands: &PlanCommands,
    ) -> impl Sized + use<> {
        self.wait_for_command(context).await;
        publish_phase(context, Some(UpgradePhase::Finishing));
        let _block = requests.block_admission();
        while requests.count_unaborted_requests() > 0 {
            sleep(PHASE_POLL_INTERVAL).await;
        }
        // The chains admit until no restarting node has a queued request.
        reach_phase(context, UpgradePhase::Idle).await;
        let refusal = commands.finish_requests().await;
        reach_phase(context, UpgradePhase::Restarting).await;
        sleep(RESTART_DELAY).await;
        refusal
    }

    /// Returns once a working executable is installed, and some member has received `layerpool upgrade`.
    async fn wait_for_command(&self, context: &NodeContext) {
        let mut working_stamp = None;
        loop {
            context.transport.get_clock().sleep_until_tick(FILE_POLL_INTERVAL).await;
            let stamp = read_stamp(&self.path).filter(|stamp| Some(*stamp) != self.stamp);
            if stamp != working_stamp {
                working_stamp = if stamp.is_some() && can_run(self.path.clone()).await { stamp } else { None };
                publish_phase(context, working_stamp.map(|_| UpgradePhase::Installed));
            }
            if working_stamp.is_some() && has_started(&context.get_members()) {
                return;
            }
        }
    }
}

fn read_stamp(path: &Path) -> Option<(u64, SystemTime)> {
    let metadata = path.metadata().ok()?;
    Some((metadata.len(), metadata.modified().ok()?))
}

/// False for a file that is incomplete, or was built for another system.
async fn can_run(path: PathBuf) -> bool {
    let result = tokio::task::spawn_blocking(|| Command::new(path).arg("--version").output()).await;
    matches!(result, Ok(Ok(output)) if output.status.success() && output.stdout.starts_with(b"layerpool "))
}

fn publish_phase(context: &NodeContext, phase: Option<UpgradePhase>) {
    context.membership.update_facts(|facts| facts.upgrade_phase = phase);
}

/// Publishes `phase`, and waits until every live member with a new executable has reached it.
async fn reach_phase(context: &NodeContext, phase: UpgradePhase) {
    publish_phase(context, Some(phase));
    while list_phases(&context.get_members()).any(|(_, other)| other < phase) {
        sleep(PHASE_POLL_INTERVAL).await;
    }
}

fn list_phases(members: &MemberMap) -> impl Iterator<Item = (NodeId, UpgradePhase)> {
    let live_members = members.iter().filter(|(_, member)| member.state != MemberState::Dead);
    live_members.filter_map(|(id, member)| Some((*id, member.facts.upgrade_phase?)))
}

fn has_started(members: &MemberMap) -> bool {
    list_phases(members).any(|(_, phase)| phase > UpgradePhase::Installed)
}

/// Says what `layerpool upgrade` would restart. Fails unless that includes all voters and a complete chain.
fn check_readiness(context: &NodeContext, members: &MemberMap) -> anyhow::Result<String> {
    let view = context.get_view();
    let names = DisplayNames::new(&view, members);
    let format_nodes = |nodes: &BTreeSet<NodeId>| {
        format_names(&Vec::from_iter(BTreeSet::from_iter(nodes.iter().map(|node| names.get_name(node)))))
    };
    let installed = BTreeSet::from_iter(list_phases(members).map(|(node, _)| node));
    ensure!(!installed.is_empty(), "no machine has a new executable; replace the file while its node keeps running");
    let other_versions = context.transport.list_other_versions();
    let is_outdated = |node: &NodeId| !installed.contains(node) && !other_versions.contains_key(node);
    let chains = view.chains.iter().filter(|chain| chain.phase == ChainPhase::Active);
    let outdated_stages =
        chains.map(|chain| BTreeSet::from_iter(chain.chain.stages.iter().map(|stage| stage.node).filter(is_outdated)));
    let mut needed = outdated_stages.min_by_key(BTreeSet::len).unwrap_or_default();
    needed.extend(view.voters.iter().copied().filter(is_outdated));
    if !needed.is_empty() {
        bail!("`layerpool upgrade` still needs a running node with the new executable on {}", format_nodes(&needed));
    }
    let live_nodes = members.iter().filter(|(_, member)| member.state != MemberState::Dead).map(|(id, _)| *id);
    let others = BTreeSet::from_iter(live_nodes.filter(is_outdated));
    let exception = if others.is_empty() { String::new() } else { format!(", but not {}", format_nodes(&others)) };
    Ok(format!("{}{exception}", format_nodes(&installed)))
}

pub fn start_upgrade(context: &NodeContext) -> anyhow::Result<String> {
    let members = context.get_members();
    let names = check_readiness(context, &members)?;
    ensure!(
        list_phases(&members).any(|(node, _)| node == context.get_id()),
        "this machine has no new executable; run the command on one that has"
    );
    context
        .membership
        .update_facts(|facts| facts.upgrade_phase = facts.upgrade_phase.max(Some(UpgradePhase::Finishing)));
    Ok(format!("Restarting {names}, once the open requests have ended. New ones are refused until then."))
}

/// A line for status, while some machine has a new executable.
pub fn describe_upgrade(context: &NodeContext, members: &MemberMap) -> Option<String> {
    list_phases(members).next()?;
    Some(match check_readiness(context, members) {
        _ if has_started(members) => "the upgrade restarts the cluster once the open requests have ended".to_owned(),
        Ok(names) => format!("a new executable is installed; `layerpool upgrade` restarts {names}"),
        Err(error) => error.to_string(),
    })
}
