//! Agrees through gossip on the moment at which the nodes with a replaced executable restart.

mod command_gate;
mod executable;
mod restart;

pub use command_gate::{CommandGate, RunningCommand};
pub use executable::{Executable, format_wire_version};
pub use restart::{RestartState, has_process_run_node};

use super::{Node, context::NodeContext, doctor::format_names, names::DisplayNames};
use anyhow::{Context, anyhow, bail, ensure};
use executable::Replacement;
use layerpool_api::get_unix_seconds;
use layerpool_membership::{MemberMap, MemberState};
use layerpool_types::{ChainPhase, GenerationError, NodeId, UpgradeFacts, UpgradePhase};
use std::collections::BTreeSet;
use std::{convert::Infallible, io, sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

const FILE_POLL_INTERVAL: Duration = Duration::from_secs(2);
const PHASE_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// In this time gossip spreads the last phase of a node that is about to restart, and replies reach their sockets.
const RESTART_DELAY: Duration = Duration::from_millis(500);
/// An open request that has waited this long for a chain fails, since the upgrade refuses all others meanwhile.
const CHAIN_WAIT_TIMEOUT: Duration = Duration::from_secs(15);
const CANCELLATION_TIMEOUT: Duration = Duration::from_secs(5);

impl Node {
    pub fn register_command(&self) -> RunningCommand<'_> {
        self.owner.command_gate.register_command()
    }

    pub fn apply_restart_state(&self, state: RestartState) {
        update_facts(&self.context, |facts| facts.id = state.upgrade_id);
        if state.is_draining {
            _ = self.owner.start_drain();
        }
    }

    /// Runs the replaced `executable` once a member has received `layerpool upgrade`. Returns only on a system that
    /// cannot replace a process.
    pub async fn follow_upgrades(&self, executable: &Executable, print_line: impl Fn(&str)) -> anyhow::Error {
        loop {
            let id = wait_for_command(&self.context, executable).await;
            let Err(error) = self.run_upgrade(executable, id, &print_line).await;
            if error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::Unsupported) {
                return error;
            }
            print_line(&format!("The upgrade has stopped: {error:#}. The node keeps running."));
            update_facts(&self.context, |facts| {
                // Others may already have restarted because of that phase.
                if facts.phase.replace(UpgradePhase::Installed) != Some(UpgradePhase::Restarting) {
                    facts.cancelled_id = facts.cancelled_id.max(id);
                }
            });
        }
    }

    async fn run_upgrade(
        &self,
        executable: &Executable,
        id: u64,
        print_line: impl Fn(&str),
    ) -> anyhow::Result<Infallible> {
        let _guards = tokio::select! {
            biased;
            Err(error) = watch_upgrade(&self.context, executable, id) => return Err(error),
            guards = self.prepare_restart(executable, id) => guards?,
        };
        loop {
            let was_idle = self.owner.command_gate.is_idle();
            sleep(RESTART_DELAY).await;
            if was_idle && self.owner.command_gate.is_idle() {
                break;
            }
        }
        print_line("Restarting with the new executable.");
        let state = RestartState { upgrade_id: id, is_draining: self.owner.is_draining() };
        Err(state.restart_process(&executable.path))
            .with_context(|| format!("cannot run {}", executable.path.display()))
    }

    /// Returns once all nodes of the upgrade `id` are idle. This one stays idle until the result is dropped.
    async fn prepare_restart(&self, executable: &Executable, id: u64) -> anyhow::Result<impl Sized> {
        let (context, requests) = (&self.context, &self.requests.open_requests);
        let closed_gate = loop {
            match self.owner.command_gate.close_if_idle() {
                Some(closed_gate) => break closed_gate,
                None => sleep(PHASE_POLL_INTERVAL).await,
            }
        };
        check_restart(context).await?;
        reach_phase(context, id, UpgradePhase::Prepared).await?;
        update_facts(context, |facts| facts.phase = Some(UpgradePhase::Finishing));
        let _block = requests.block_admission();
        let error = GenerationError::Unavailable("the cluster restarts for an upgrade".into());
        while requests.count_unaborted_requests() > 0 {
            requests.fail_requests_without_chain(CHAIN_WAIT_TIMEOUT, &error);
            sleep(PHASE_POLL_INTERVAL).await;
        }
        // The chains admit until no restarting node has a queued request.
        reach_phase(context, id, UpgradePhase::Idle).await?;
        let refusal = self.plan_commands.finish_requests().await;
        check_executable(executable).await?;
        check_restart(context).await?;
        reach_phase(context, id, UpgradePhase::Restarting).await?;
        Ok((closed_gate, refusal))
    }
}

/// Returns the id of an upgrade that is new to this node, once a working executable is installed.
async fn wait_for_command(context: &NodeContext, executable: &Executable) -> u64 {
    loop {
        context.transport.get_clock().sleep_until_tick(FILE_POLL_INTERVAL).await;
        let replacement = executable.inspect_replacement().await;
        let problem = match replacement {
            Some(Replacement::Working { .. }) => check_restart(context).await.err(),
            _ => None,
        };
        context
            .membership
            .update_facts(|facts| facts.restart_problem = problem.as_ref().map(|error| format!("{error:#}")));
        let phase = replacement.map(|replacement| match replacement {
            Replacement::Working { .. } if problem.is_none() => UpgradePhase::Installed,
            _ => UpgradePhase::Unusable,
        });
        let (running_id, mut accepted_id) = (find_running_id(&context.get_members()), None);
        update_facts(context, |facts| {
            facts.keeps_wire_version = replacement == Some(Replacement::Working { keeps_wire_version: true });
            if !is_running(facts) {
                facts.phase = phase;
            }
            if let Some(id) = running_id.filter(|id| *id > facts.id && phase == Some(UpgradePhase::Installed)) {
                (facts.phase, facts.id) = (Some(UpgradePhase::Requested), id);
            }
            accepted_id = is_running(facts).then_some(facts.id);
        });
        if let Some(id) = accepted_id {
            return id;
        }
    }
}

/// Fails once the upgrade `id` must not continue.
async fn watch_upgrade(context: &NodeContext, executable: &Executable, id: u64) -> anyhow::Result<Infallible> {
    loop {
        check_cancellation(context, &context.get_members(), id)?;
        check_executable(executable).await?;
        sleep(PHASE_POLL_INTERVAL).await;
    }
}

async fn check_executable(executable: &Executable) -> anyhow::Result<()> {
    let is_working = matches!(executable.inspect_replacement().await, Some(Replacement::Working { .. }));
    ensure!(is_working, "{} is no longer a new, working executable", executable.path.display());
    Ok(())
}

async fn check_restart(context: &NodeContext) -> anyhow::Result<()> {
    let settings = context.data_directory.get_settings();
    for address in [settings.listen, settings.api_listen].into_iter().flatten() {
        let mut any_port_address = address;
        any_port_address.set_port(0);
        let result = std::net::UdpSocket::bind(any_port_address);
        result.with_context(|| format!("the node could not start again, since it cannot listen on {address}"))?;
    }
    context.data_directory.check_reopening().await.context("the node could not start again")?;
    context.data_directory.store_settings().await.context("a restart would lose this machine's settings")
}

/// `Restarting` is a node's vote for the upgrade `id`. From then on, only another node's vote against it counts.
fn check_cancellation(context: &NodeContext, members: &MemberMap, id: u64) -> anyhow::Result<()> {
    let mut own_facts = UpgradeFacts::default();
    update_facts(context, |facts| own_facts = *facts);
    let is_cancelled = match own_facts.phase {
        Some(UpgradePhase::Restarting) => has_opposing_vote(members, id),
        _ => id <= find_cancelled_id(members).max(own_facts.cancelled_id),
    };
    ensure!(!is_cancelled, "`layerpool resume` or a machine that cannot restart has cancelled it");
    Ok(())
}

/// Whether a node of the upgrade `id` has cancelled it before `Restarting`, so that no node restarts.
fn has_opposing_vote(members: &MemberMap, id: u64) -> bool {
    let is_opposed = |facts: UpgradeFacts| {
        facts.id >= id && facts.cancelled_id >= id && facts.phase != Some(UpgradePhase::Restarting)
    };
    members.values().any(|member| is_opposed(member.facts.upgrade))
}

fn update_facts(context: &NodeContext, update: impl FnOnce(&mut UpgradeFacts)) {
    context.membership.update_facts(|facts| update(&mut facts.upgrade));
}

/// Publishes `phase`, and waits until every live member that takes part in the upgrade `id` has reached it.
async fn reach_phase(context: &NodeContext, id: u64, phase: UpgradePhase) -> anyhow::Result<()> {
    update_facts(context, |facts| facts.phase = if facts.cancelled_id < id { Some(phase) } else { facts.phase });
    loop {
        let members = context.get_members();
        check_cancellation(context, &members, id)?;
        // A member does not join an upgrade that another has tried to cancel.
        let can_join = id > find_cancelled_id(&members);
        let is_awaited = |other| other < phase && (can_join || other >= UpgradePhase::Requested);
        if !list_participants(&members, id).any(|(_, other)| is_awaited(other)) {
            return Ok(());
        }
        sleep(PHASE_POLL_INTERVAL).await;
    }
}

fn list_live_facts(members: &MemberMap) -> impl Iterator<Item = (NodeId, UpgradeFacts)> {
    let live_members = members.iter().filter(|(_, member)| member.state != MemberState::Dead);
    live_members.map(|(node, member)| (*node, member.facts.upgrade))
}

/// The live members that have a working new executable.
fn list_installed_facts(members: &MemberMap) -> impl Iterator<Item = (NodeId, UpgradeFacts)> {
    list_live_facts(members).filter(|(_, facts)| facts.phase >= Some(UpgradePhase::Installed))
}

/// Omits a member that the upgrade `id` has already restarted, even if it has yet another executable.
fn list_participants(members: &MemberMap, id: u64) -> impl Iterator<Item = (NodeId, UpgradePhase)> {
    let participants = list_installed_facts(members).filter(move |(_, facts)| is_running(facts) || facts.id < id);
    participants.filter_map(|(node, facts)| Some((node, facts.phase?)))
}

fn is_running(facts: &UpgradeFacts) -> bool {
    facts.phase >= Some(UpgradePhase::Requested)
}

fn find_cancelled_id(members: &MemberMap) -> u64 {
    members.values().map(|member| member.facts.upgrade.cancelled_id).max().unwrap_or(0)
}

fn find_running_id(members: &MemberMap) -> Option<u64> {
    let ids = list_live_facts(members).filter(|(_, facts)| is_running(facts)).map(|(_, facts)| facts.id);
    ids.max().filter(|id| *id > find_cancelled_id(members))
}

fn format_nodes(context: &NodeContext, members: &MemberMap, nodes: impl IntoIterator<Item = NodeId>) -> String {
    let view = context.get_view();
    let names = DisplayNames::new(&view, members);
    format_names(&Vec::from_iter(BTreeSet::from_iter(nodes.into_iter().map(|node| names.get_name(&node)))))
}

/// Says what `layerpool upgrade` would restart. Fails unless all voters and a complete chain of each model can then talk to it.
fn check_readiness(context: &NodeContext, members: &MemberMap) -> anyhow::Result<String> {
    let view = context.get_view();
    let installed = BTreeSet::from_iter(list_installed_facts(members).map(|(node, _)| node));
    ensure!(!installed.is_empty(), "no machine has a new executable; replace the file while its node keeps running");
    let other_versions = context.transport.list_other_versions();
    let keeps_wire_version = list_installed_facts(members).all(|(_, facts)| facts.keeps_wire_version);
    let is_omitted = |node: &NodeId| !installed.contains(node) && !other_versions.contains_key(node);
    let is_unusable = |node: &NodeId| {
        members.get(node).is_some_and(|member| member.facts.upgrade.phase == Some(UpgradePhase::Unusable))
    };
    let is_outdated = |node: &NodeId| is_omitted(node) && (!keeps_wire_version || is_unusable(node));
    let chains = view.chains.iter().filter(|chain| chain.phase == ChainPhase::Active);
    let outdated_stages =
        chains.map(|chain| BTreeSet::from_iter(chain.chain.stages.iter().map(|stage| stage.node).filter(is_outdated)));
    let mut needed = outdated_stages.min_by_key(BTreeSet::len).unwrap_or_default();
    needed.extend(view.voters.iter().copied().filter(is_outdated));
    // A restarted voter votes only once it has heard from a majority of the voters, not counting itself.
    let is_off =
        |node: &NodeId| is_omitted(node) && members.get(node).is_none_or(|each| each.state == MemberState::Dead);
    let absent_voters = Vec::from_iter(view.voters.iter().copied().filter(is_off));
    let restarts_voter = view.voters.iter().any(|voter| installed.contains(voter));
    if restarts_voter && absent_voters.len() == view.voters.len() / 2 {
        needed.extend(absent_voters);
    }
    // An added model whose machine is off has no service to lose.
    let added_chains = view
        .deployments
        .iter()
        .skip(1)
        .flat_map(|deployment| &deployment.chains)
        .filter(|chain| chain.phase == ChainPhase::Active && !chain.is_broken);
    needed.extend(added_chains.flat_map(|chain| &chain.chain.stages).map(|stage| stage.node).filter(is_outdated));
    if !needed.is_empty() {
        let names = format_nodes(context, members, needed);
        bail!("`layerpool upgrade` still needs a running node with the new executable on {names}");
    }
    let others = Vec::from_iter(list_live_facts(members).map(|(node, _)| node).filter(is_omitted));
    let exception =
        if others.is_empty() { String::new() } else { format!(", but not {}", format_nodes(context, members, others)) };
    Ok(format!("{}{exception}", format_nodes(context, members, installed)))
}

pub fn start_upgrade(context: &NodeContext) -> anyhow::Result<String> {
    let members = context.get_members();
    let problems = describe_restart_problems(&members, &DisplayNames::new(&context.get_view(), &members));
    let problems = String::from_iter(problems.iter().map(|problem| format!("\nWarning: {problem}.")));
    let names = check_readiness(context, &members).map_err(|error| anyhow!("{error}{problems}"))?;
    ensure!(
        list_installed_facts(&members).any(|(node, _)| node == context.get_id()),
        "this machine has no new executable; run the command on one that has{problems}"
    );
    let latest_id = members.values().map(|member| member.facts.upgrade.id).fold(find_cancelled_id(&members), u64::max);
    // The time exceeds the ids that only an absent machine remembers.
    let id = find_running_id(&members).unwrap_or(get_unix_seconds().max(latest_id + 1));
    update_facts(context, |facts| {
        if !is_running(facts) {
            (facts.phase, facts.id) = (Some(UpgradePhase::Requested), id);
        }
    });
    Ok(format!(
        "Restarting {names}, once the running commands and the open requests have ended. New requests are refused \
         until then, and `layerpool resume` cancels the upgrade.{problems}"
    ))
}

/// Returns a sentence for the reply to `layerpool resume`, which is empty unless an upgrade is running.
pub async fn cancel_upgrade(context: &NodeContext) -> &'static str {
    const LATE_REPLY: &str = " It is too late to cancel the upgrade.";
    let Some(id) = find_running_id(&context.get_members()) else { return "" };
    let mut has_restarted = false;
    update_facts(context, |facts| {
        has_restarted = facts.id == id && facts.cancelled_id < id && !is_running(facts);
        facts.cancelled_id = if has_restarted { facts.cancelled_id } else { facts.cancelled_id.max(id) };
    });
    if has_restarted {
        return LATE_REPLY;
    }
    let is_decided = |members: &Arc<MemberMap>| {
        let is_undecided = |facts: &UpgradeFacts| is_running(facts) && facts.phase != Some(UpgradePhase::Restarting);
        has_opposing_vote(members, id) || !list_live_facts(members).any(|(_, facts)| is_undecided(&facts))
    };
    match timeout(CANCELLATION_TIMEOUT, context.membership.watch_members().wait_for(is_decided)).await {
        Ok(Ok(members)) if has_opposing_vote(&members, id) => " The upgrade is cancelled.",
        Ok(_) => LATE_REPLY,
        Err(_) => " No machine of the upgrade has confirmed its cancellation yet.",
    }
}

/// A line for each live member that has a new executable and could not start again.
pub fn describe_restart_problems(members: &MemberMap, names: &DisplayNames) -> Vec<String> {
    let live_members = members.iter().filter(|(_, member)| member.state != MemberState::Dead);
    let problems = live_members.filter_map(|(node, member)| Some((node, member.facts.restart_problem.as_ref()?)));
    problems.map(|(node, problem)| format!("`layerpool upgrade` omits {}: {problem}", names.get_name(node))).collect()
}

/// A line for status, while some machine has a new executable.
pub fn describe_upgrade(context: &NodeContext, members: &MemberMap) -> Option<String> {
    list_installed_facts(members).next()?;
    let Some(id) = find_running_id(members) else {
        return Some(match check_readiness(context, members) {
            Ok(names) => format!("a new executable is installed; `layerpool upgrade` restarts {names}"),
            Err(error) => error.to_string(),
        });
    };
    let earliest_phase = list_participants(members, id).map(|(_, phase)| phase).min()?;
    let nodes = list_participants(members, id).filter(|(_, phase)| *phase == earliest_phase).map(|(node, _)| node);
    let cause = match earliest_phase {
        UpgradePhase::Requested => "a running command or Ctrl-C",
        UpgradePhase::Finishing => "the open requests",
        UpgradePhase::Idle => "the running answers",
        _ => "the node",
    };
    let names = format_nodes(context, members, nodes);
    Some(format!("the upgrade waits for {cause} on {names}; `layerpool resume` cancels it"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use layerpool_membership::Member;
    use layerpool_types::NodeFacts;

    #[test]
    fn only_a_node_of_the_upgrade_that_has_not_agreed_to_restart_can_oppose_it() {
        use UpgradePhase::*;
        for (phase, id, expected) in
            [(Some(Idle), 7, true), (Some(Installed), 7, true), (Some(Restarting), 7, false), (None, 0, false)]
        {
            let upgrade = UpgradeFacts { phase, id, cancelled_id: 7, ..UpgradeFacts::default() };
            let (facts, (start_id, addresses, link)) =
                (NodeFacts { upgrade, ..NodeFacts::default() }, Default::default());
            let member = Member { state: MemberState::Alive, start_id, facts: facts.into(), addresses, link };
            assert_eq!(has_opposing_vote(&[(NodeId([1; 32]), member)].into(), 7), expected, "{phase:?}");
        }
    }
}
