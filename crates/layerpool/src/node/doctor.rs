//! `layerpool doctor`, and the warnings of the status.

use super::{context::NodeContext, names::DisplayNames};
use layerpool_control::{ControlView, SlowdownState};
use layerpool_membership::{Member, MemberMap, MemberState, Reachability};
use layerpool_transport::{Incompatibility, WIRE_VERSION};
use layerpool_types::{
    ComputeSpeed, LinkEstimate, MIN_PATH_BITS_PER_SECOND, NodeId, StorageFacts, format_bit_rate, format_size,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

/// A larger cluster is sampled.
const MAX_TESTED_PEER_COUNT: usize = 16;
const MAX_LISTED_NAME_COUNT: usize = 8;
/// Moving a layer of a large model takes minutes below this rate.
const SLOW_BITS_PER_SECOND: u64 = 200_000_000;
const SLOW_ROUND_TRIP_MICROSECONDS: u32 = 10_000;
const HIGH_LOSS_PER_MILLION: u32 = 10_000;
/// A laptop has a quarter of the speed of a workstation, which is no fault.
const SLOW_MACHINE_RATIO: u64 = 6;
const SWAP_SAMPLE_TIME: Duration = Duration::from_secs(2);

pub fn format_names(names: &[String]) -> String {
    match names.split_at_checked(MAX_LISTED_NAME_COUNT) {
        Some((listed, others @ [_, ..])) => format!("{} and {} more", listed.join(", "), others.len()),
        _ => names.join(", "),
    }
}

/// One warning for each history that a merge has discarded in the last week, and for a name that it has left ambiguous.
pub fn describe_discarded_histories(view: &ControlView) -> impl Iterator<Item = String> {
    const WARNING_DURATION: Duration = Duration::from_hours(7 * 24);
    let is_recent = |unix_seconds| {
        (std::time::UNIX_EPOCH + Duration::from_secs(unix_seconds)).elapsed().unwrap_or_default() < WARNING_DURATION
    };
    let histories = view.discarded_histories.iter().rev().filter(move |history| is_recent(history.unix_seconds));
    let selections = view.discarded_selections.iter().rev().map(|record| (record, "the `model set` of "));
    let commands = selections.chain(view.discarded_additions.iter().rev().map(|record| (record, "")));
    let commands = commands.filter(move |(record, _)| is_recent(record.unix_seconds));
    let commands = commands.take(MAX_LISTED_NAME_COUNT).map(|(record, prefix)| {
        format!(
            "a merge of forked histories discarded {prefix}{}, and kept the other history's command, which is the later \
             one if the machines' clocks were right: repeat the discarded command if it should apply",
            record.description
        )
    });
    let histories = histories.take(MAX_LISTED_NAME_COUNT).map(|history| {
        format!(
            "`layerpool recover` or an old disk forked the cluster's history, and the merge discarded \
             {}; members, keys, removals and revocations were kept",
            history.description
        )
    });
    histories.chain(commands).chain(super::model_names::describe_name_conflict(view))
}

/// Names the machines that slow a chain: those with a busy owner, and then those that are slow for another reason.
pub fn describe_slow_stages(view: &ControlView, members: &MemberMap, names: &DisplayNames) -> Vec<String> {
    let nodes: BTreeSet<NodeId> =
        view.chains.iter().flat_map(|view| &view.chain.stages).map(|stage| stage.node).collect();
    let (mut busy, mut slow) = (Vec::new(), Vec::new());
    for id in &nodes {
        let slowdown = view.slowdowns.get(id).filter(|slowdown| !matches!(slowdown.state, SlowdownState::Ended { .. }));
        match (members.get(id).and_then(|member| member.facts.cpu_share_percent), slowdown) {
            (Some(percent), _) => busy.push(format!("{} ({percent}%)", names.get_name(id))),
            (None, Some(slowdown)) => slow.push(format!("{} ({}%)", names.get_name(id), slowdown.speed_percent)),
            (None, None) => {}
        }
    }
    let causes =
        [("other programs have left little CPU time", busy), ("layers run far below their planned speed", slow)];
    let causes = causes.into_iter().filter(|(_, nodes)| !nodes.is_empty());
    causes.map(|(cause, nodes)| format!("{cause} on {}, and tokens wait there", format_names(&nodes))).collect()
}

/// Each machine that multiplies or reads far slower than the median of the others, with that ratio.
fn find_slow_machines(speeds: &[(NodeId, ComputeSpeed)]) -> BTreeMap<NodeId, u64> {
    let get_rates: [fn(&ComputeSpeed) -> u64; 2] =
        [|speed| speed.matrix_operations_per_second, |speed| speed.read_bytes_per_second];
    let mut ratios = BTreeMap::new();
    for get_rate in get_rates {
        let mut rates = Vec::from_iter(speeds.iter().map(|(node, speed)| (get_rate(speed), *node)));
        rates.sort();
        for &(rate, node) in &rates[..rates.len() / 2] {
            let ratio = rates[rates.len() / 2].0 / rate.max(1);
            if ratio >= SLOW_MACHINE_RATIO {
                ratios.entry(node).or_insert(ratio);
            }
        }
    }
    ratios
}

pub fn describe_full_disks(members: &MemberMap, names: &DisplayNames) -> Vec<String> {
    let mut warnings = describe_storage_problems(members, names, |storage| &storage.disk_problem);
    warnings.extend(describe_storage_problems(members, names, |storage| &storage.budget_problem));
    warnings.extend(describe_storage_problems(members, names, |storage| &storage.backup_problem));
    let full_members =
        members.iter().filter(|(_, member)| member.state != MemberState::Dead && member.facts.lacks_page_room);
    let full_names = Vec::from_iter(full_members.map(|(id, _)| names.get_name(id)));
    warnings.extend((!full_names.is_empty()).then(|| {
        format!(
            "the cache on {} has no room for one full context, so long conversations that leave the memory are computed \
             again; raise --disk or free space there",
            format_names(&full_names)
        )
    }));
    warnings
}

pub fn describe_lost_sources(members: &MemberMap, names: &DisplayNames) -> Vec<String> {
    describe_storage_problems(members, names, |storage| &storage.source_problem)
}

fn describe_storage_problems(
    members: &MemberMap,
    names: &DisplayNames,
    select_problem: fn(&StorageFacts) -> &Option<String>,
) -> Vec<String> {
    let live_members = members.iter().filter(|(_, member)| member.state != MemberState::Dead);
    let problems = live_members.filter_map(|(id, member)| Some((id, select_problem(&member.facts.storage).as_ref()?)));
    problems.take(MAX_LISTED_NAME_COUNT).map(|(id, problem)| format!("on {}, {problem}", names.get_name(id))).collect()
}

/// One warning for each node with failed paths, starting with the node that has the most.
fn describe_failed_paths(mut paths: Vec<(NodeId, NodeId)>, names: &DisplayNames) -> Vec<String> {
    let mut warnings = Vec::new();
    loop {
        let ends = || paths.iter().flat_map(|&(first, second)| [first, second]);
        let Some(node) = ends().max_by_key(|node| ends().filter(|end| end == node).count()) else { return warnings };
        let own_paths = paths.extract_if(.., |(first, second)| *first == node || *second == node);
        let peers: Vec<_> =
            own_paths.map(|(first, second)| names.get_name(if first == node { &second } else { &first })).collect();
        warnings.push(format!(
            "the path between {} and {} is blocked, drops large packets or carries under {}; check the MTU, the \
             cable and Wi-Fi client isolation",
            names.get_name(&node),
            format_names(&peers),
            format_bit_rate(MIN_PATH_BITS_PER_SECOND),
        ));
    }
}

fn is_slow(link: &LinkEstimate) -> bool {
    link.bits_per_second < SLOW_BITS_PER_SECOND
        || link.round_trip_microseconds > SLOW_ROUND_TRIP_MICROSECONDS
        || link.loss_per_million > HIGH_LOSS_PER_MILLION
}

fn describe_link(member: &Member) -> Option<String> {
    let (uplink, downlink) = member.link.uplink.zip(member.link.downlink)?;
    Some(format!(
        "{} up, {} down, round trip {:.1} ms, loss {:.1}%",
        format_bit_rate(uplink.bits_per_second),
        format_bit_rate(downlink.bits_per_second),
        f64::from(uplink.round_trip_microseconds) / 1e3,
        f64::from(uplink.loss_per_million) / 1e4,
    ))
}

/// Each failed part of a test, as the start of a sentence that the names of the peers complete.
fn list_failures(result: &std::io::Result<Reachability>) -> Vec<&'static str> {
    let Ok(Reachability { can_peer_connect, carries_bulk_data, local_reception: local, peer_reception: peer }) = result
    else {
        return vec!["Blocked port, or the machine is off: no TCP connection from this machine to"];
    };
    let checks = [
        (*can_peer_connect, "Blocked port, inbound only: no TCP connection to this machine from"),
        (
            *carries_bulk_data,
            "Large packets are lost, or the link is very slow (check the MTU), between this machine and",
        ),
        (local.has_datagram, "Blocked port: no UDP to this machine from"),
        (peer.has_datagram, "Blocked port: no UDP from this machine to"),
        (local.has_multicast != Some(false), "Blocked multicast: no mDNS to this machine from"),
        (peer.has_multicast != Some(false), "Blocked multicast: no mDNS from this machine to"),
    ];
    checks.into_iter().filter(|(has_passed, _)| !has_passed).map(|(_, failure)| failure).collect()
}

/// Problems that gossip already shows.
pub fn list_network_warnings(context: &NodeContext, members: &MemberMap, names: &DisplayNames) -> Vec<String> {
    let peers = context.transport.list_incompatible_peers().into_iter();
    let mut warnings: Vec<_> = peers
        .filter(|(_, reason)| match reason {
            Incompatibility::Cluster(_) => false,
            // A member is named below. A machine that has no state yet knows no names.
            Incompatibility::WireVersion(_) => context.get_view().nodes.is_empty(),
            _ => true,
        })
        .map(|(address, reason)| format!("cannot use the node at {address}: {reason}"))
        .collect();
    let is_blocked = |member: &Member| member.link.is_inbound_blocked && member.state != MemberState::Dead;
    let blocked: Vec<_> =
        members.iter().filter(|(_, member)| is_blocked(member)).map(|(id, _)| names.get_name(id)).collect();
    if !blocked.is_empty() {
        let names = format_names(&blocked);
        warnings.push(format!(
            "inbound connections to {names} are blocked, and outbound ones work; check the firewall there"
        ));
    }
    warnings.extend(super::access::list_blocked_gateways(members).into_iter().map(|(node, port)| {
        format!(
            "the share link's TCP port {port} is unreachable on {}; check the firewall there",
            names.get_name(&node)
        )
    }));
    warnings.extend(describe_failed_paths(context.get_view().failed_paths.clone(), names));
    if context.transport.list_interfaces().is_empty() {
        let listen = context.transport.get_local_address();
        warnings.push(match listen.is_ipv4() {
            true => {
                format!("this machine has no IPv4 address; on an IPv6 network, pass --listen [::]:{}", listen.port())
            }
            false => "this machine has no IPv4 or IPv6 address".into(),
        });
    }
    warnings.extend(describe_isolation(context, members));
    let mut other_releases = BTreeMap::<_, Vec<_>>::new();
    for (node, version) in context.transport.list_other_versions() {
        other_releases.entry(version).or_default().push(names.get_name(&node));
    }
    warnings.extend(other_releases.into_iter().map(|(version, mut names)| {
        names.sort();
        format!("{} runs on {}; install the same one on all machines", describe_release(version), format_names(&names))
    }));
    warnings
}

pub fn describe_release(wire_version: u8) -> String {
    let age = if wire_version < WIRE_VERSION { "an earlier" } else { "a later" };
    format!("{age} release (wire version {wire_version})")
}

/// Says why this node has met no other member, unless it needs none.
fn describe_isolation(context: &NodeContext, members: &MemberMap) -> Option<String> {
    let (view, listen) = (context.get_view(), context.transport.get_local_address());
    // The addresses of former members are still contacted.
    if members.len() > 1 || context.is_only_member() && view.nodes.len() > 1 {
        return None;
    }
    let mut causes = Vec::from_iter(context.membership.list_contact_errors());
    let settings = context.data_directory.get_settings();
    let expects_members = !settings.is_creator || view.nodes.len() > 1;
    if expects_members {
        let cause = match () {
            () if listen.ip().is_loopback() => "--listen is a loopback address, which other machines cannot reach",
            () if !settings.uses_discovery() => "discovery is off",
            () => "no reachable member has answered by mDNS, which needs IPv4 multicast on one subnet",
        };
        causes.push(format!("{cause}; check that a member runs, and name it with --peer HOST:PORT"));
    }
    (!causes.is_empty()).then(|| format!("no other member has been reached: {}", causes.join("; ")))
}

pub async fn run_doctor(context: &NodeContext) -> String {
    let members = context.get_members();
    let names = DisplayNames::new(&context.get_view(), &members);
    let mut peers: Vec<NodeId> = members.keys().copied().filter(|id| *id != context.get_id()).collect();
    peers.sort_by_key(|id| members[id].state);
    peers.truncate(MAX_TESTED_PEER_COUNT);
    let tests = futures::future::join_all(peers.iter().map(|peer| context.membership.test_reachability(*peer)));
    let swap = tokio::task::spawn_blocking(|| layerpool_platform::measure_swap_activity(SWAP_SAMPLE_TIME));
    let (results, swap) = tokio::join!(tests, swap);

    let mut failures = BTreeMap::<_, Vec<_>>::new();
    for (peer, result) in peers.iter().zip(&results) {
        list_failures(result)
            .into_iter()
            .for_each(|failure| failures.entry(failure).or_default().push(names.get_name(peer)));
    }
    let mut problems: Vec<_> =
        failures.iter().map(|(failure, names)| format!("{failure} {}", format_names(names))).collect();
    problems.extend(
        list_network_warnings(context, &members, &names).into_iter().map(|warning| format!("Network: {warning}")),
    );
    let view = context.get_view();
    if view.leader.is_none() {
        problems.push(format!("No leader, so no machine can be admitted: {}", view.explanation));
    }
    problems.extend(
        describe_slow_stages(&context.get_view(), &members, &names).into_iter().map(|text| format!("CPU: {text}")),
    );
    let running_members = members.iter().filter(|(_, member)| member.state != MemberState::Dead);
    let speeds = Vec::from_iter(running_members.filter_map(|(id, member)| Some((*id, member.facts.speed?))));
    let describe_machine = |(id, ratio)| format!("{} ({ratio} times slower than the others)", names.get_name(&id));
    let slow_machines = Vec::from_iter(find_slow_machines(&speeds).into_iter().map(describe_machine));
    if !slow_machines.is_empty() {
        problems.push(format!(
            "Slow machine: {}; check its --threads, --kernels and power mode",
            format_names(&slow_machines)
        ));
    }
    problems.extend(describe_full_disks(&members, &names).into_iter().map(|text| format!("Disk: {text}")));
    problems.extend(context.get_view().placement_problem.as_ref().map(|text| format!("Placement: {text}")));
    let slow_members = members.iter().filter(|(_, member)| {
        member.state != MemberState::Dead && [member.link.uplink, member.link.downlink].iter().flatten().any(is_slow)
    });
    let slow_links =
        slow_members.filter_map(|(id, member)| Some(format!("{} ({})", names.get_name(id), describe_link(member)?)));
    let slow_links: Vec<_> = slow_links.collect();
    if !slow_links.is_empty() {
        problems.push(format!("Slow link: {}", format_names(&slow_links)));
    }
    if let Ok(byte_count @ 1..) = swap {
        problems.push(format!(
            "Swapping: {} in {SWAP_SAMPLE_TIME:?}; close programs or lower `layerpool memory`",
            format_size(byte_count)
        ));
    }
    for (address, reason) in context.transport.list_incompatible_peers() {
        if let Incompatibility::Cluster(id) = reason {
            problems.push(format!("Another cluster is on the LAN, and stays apart: {id:.8}, at {address}"));
        }
    }

    let addresses: Vec<_> = context.transport.list_local_addresses().iter().map(ToString::to_string).collect();
    let mut lines = vec![
        format!("Addresses (TCP and UDP): {}", addresses.join(", ")),
        format!("Link: {}", members.get(&context.get_id()).and_then(describe_link).unwrap_or("not measured".into())),
        format!(
            "Tested TCP, UDP and multicast in both directions with {} of {} other members.",
            peers.len(),
            members.len() - 1
        ),
    ];
    if problems.is_empty() {
        lines.push("No problem found.".into());
    }
    lines.extend(problems.into_iter().map(|problem| format!("! {problem}")));
    lines.join("\n")
}
