//! Which standby chains a plan lists, and which one takes over.

use crate::{paging::DISK_BYTES_PER_SECOND, placement::*, repair::fetch_backups, simulation::*};
use layerpool_fleet::Fleet;
use layerpool_planner::*;
use layerpool_types::*;
use std::{
    collections::{BTreeMap, BTreeSet},
    time::Instant,
};

fn has_node(chain: &Chain, node: NodeId) -> bool {
    chain.stages.iter().any(|stage| stage.node == node)
}

/// Requires a standby without each member, and that every standby is complete and fits the budgets.
fn check_standbys(simulation: &Simulation) {
    for CurrentChain { chain, standbys, .. } in &simulation.chains {
        assert!(chain.stages.iter().all(|stage| standbys.iter().any(|standby| !has_node(standby, stage.node))));
        for standby in standbys {
            assert_eq!(check_chain(&simulation.workload.profile, standby, MemoryCheck::Sufficient), Ok(()));
            for &Stage { node, .. } in &standby.stages {
                assert!(!is_over_budget(&standby.stages, node, simulation.pool.nodes[&node].budget_bytes));
            }
        }
    }
}

fn check_studio_takeovers(has_disk_rate: bool) {
    let mut simulation = Simulation::new(Fleet::load_studio(), build_workload("studio", 6, 32_768));
    if has_disk_rate {
        simulation.set_disk_rate(DISK_BYTES_PER_SECOND);
    }
    simulation.run_until_active();
    let start_time = Instant::now();
    println!("{} standbys in {:?}", simulation.add_standbys(), start_time.elapsed());
    check_standbys(&simulation);
    for (id, keys) in assign_backups(simulation.get_inputs()).shards {
        let size = format_size(sum_shard_disk_bytes(&simulation.workload.profile, keys));
        println!("{} keeps {size} of copies", simulation.pool.nodes[&id].name);
    }
    fetch_backups(&mut simulation);
    simulation.chains[0].stream_epoch = Some(1);
    for stage in &simulation.chains[0].chain.stages {
        let mut pool = simulation.pool.clone();
        pool.nodes.get_mut(&stage.node).unwrap().is_present = false;
        let inputs = Inputs { pool: &pool, ..simulation.get_inputs() };
        let change = Planner::default().decide_changes(&simulation.state, 0, inputs).changes.remove(0);
        println!(
            "{}: {} stages, a reload of {:.0} s",
            change.reason,
            change.added[0].stages.len(),
            change.reload_seconds
        );
        assert!(simulation.chains[0].standbys.iter().any(|standby| ChainLayout::from(standby) == change.added[0]));
        assert_eq!(change.transfer_bytes, 0);
    }
}

#[test]
fn streams_of_the_real_size_studio_get_a_listed_standby_without_a_transfer_after_any_loss() {
    check_studio_takeovers(false);
}

#[test]
fn streams_of_the_real_size_studio_get_a_listed_standby_without_a_transfer_after_any_loss_with_measured_disks() {
    check_studio_takeovers(true);
}

fn check_standbys_after_laptop_departure(has_disk_rate: bool) {
    let mut simulation = Simulation::with_studio("moe");
    if has_disk_rate {
        simulation.set_disk_rate(DISK_BYTES_PER_SECOND);
    }
    simulation.run_until_active();
    assert!(simulation.add_standbys() >= 6);
    assert_eq!(simulation.add_standbys(), 0);
    ["large-laptop", "small-laptop"].into_iter().for_each(|prefix| simulation.set_presence(prefix, false));
    assert_eq!(simulation.add_standbys(), 0);
}

#[test]
fn departure_of_the_laptops_needs_no_new_standby() {
    check_standbys_after_laptop_departure(false);
}

#[test]
fn departure_of_the_laptops_needs_no_new_standby_with_measured_disks() {
    check_standbys_after_laptop_departure(true);
}

#[test]
fn one_standby_covers_all_wireless_members() {
    let mut simulation = build_simulation(&["wired 3 1.52 50 CABLE", "laptop 4 0.3 50 WIFI"]);
    simulation.run_until_active();
    simulation.add_standbys();
    let is_laptop = |stage: &Stage| simulation.pool.nodes[&stage.node].name.starts_with("laptop");
    assert!(simulation.list_stages().filter(|stage| is_laptop(stage)).count() > 1);
    assert!(simulation.chains[0].standbys.iter().any(|standby| !standby.stages.iter().any(is_laptop)));
}

#[test]
fn standby_on_an_absent_spare_is_replaced_unless_that_spare_is_awaited() {
    let mut simulation = build_simulation(&["member 2 2.6 90 CABLE", "fast 1 2.6 30 CABLE", "slow 1 2.6 5 CABLE"]);
    simulation.set_presence("fast", false);
    simulation.run_until_active();
    simulation.set_presence("fast", true);
    assert_eq!(simulation.add_standbys(), 2);
    simulation.set_presence("fast", false);
    let awaited_nodes = BTreeSet::from([simulation.find_node("fast-0")]);
    assert_eq!(plan_standbys(simulation.get_inputs(), &[0], &awaited_nodes), [[]]);
    assert_eq!(simulation.add_standbys(), 2);
}

#[test]
fn standby_of_the_oldest_streams_plan_precedes_a_faster_one() {
    for (stream_epoch, expected) in [(1, "slow-0"), (2, "fast-0")] {
        let mut simulation = build_simulation(&["member 2 2.6 90 CABLE", "fast 1 2.6 90 CABLE", "slow 1 2.6 5 CABLE"]);
        simulation.set_presence("fast", false);
        simulation.run_until_active();
        fetch_backups(&mut simulation);
        simulation.set_presence("fast", true);
        simulation.set_presence("slow", false);
        fetch_backups(&mut simulation);
        simulation.set_presence("slow", true);
        simulation.chains[0].standbys[2..].iter_mut().for_each(|standby| standby.epoch = 2);
        simulation.chains[0].stream_epoch = Some(stream_epoch);
        simulation.fail_node("member-1");
        simulation.run_until_active();
        assert_eq!(BTreeSet::from_iter(simulation.list_used_names()), ["member-0", expected].into());
    }
}

#[test]
fn standbys_of_a_thousand_nodes_are_spread_over_the_spares() {
    let mut simulation = build_campus(1);
    simulation.run_until_active();
    let start_time = Instant::now();
    let standby_count = simulation.add_standbys();
    println!("{standby_count} standbys in {:?}", start_time.elapsed());
    let start_time = Instant::now();
    assert_eq!(simulation.add_standbys(), 0);
    let backups = assign_backups(simulation.get_inputs()).shards;
    let copy_count: usize = backups.values().map(ShardSet::len).sum();
    println!("{copy_count} copies for {} chains, checked in {:?}", simulation.chains.len(), start_time.elapsed());
    check_standbys(&simulation);
    let mut use_counts = BTreeMap::<NodeId, usize>::new();
    for current in &simulation.chains {
        let nodes = current.standbys.iter().flat_map(|standby| &standby.stages).map(|stage| stage.node);
        nodes
            .filter(|node| !has_node(&current.chain, *node))
            .for_each(|node| *use_counts.entry(node).or_default() += 1);
    }
    let max_count = use_counts.values().copied().max().unwrap();
    println!("{} spares have up to {max_count} standbys each", use_counts.len());
    assert!(max_count * 20 <= standby_count);
}

#[test]
fn only_wired_spare_does_not_get_the_standbys_of_all_chains() {
    let mut simulation = build_campus(1);
    simulation.run_until_active();
    let members = BTreeSet::from_iter(simulation.list_stages().map(|stage| stage.node));
    let nodes = simulation.pool.nodes.iter_mut();
    let mut wired_spares = nodes.filter(|(id, node)| !members.contains(id) && node.get_uplink().is_wired());
    let spare = *wired_spares.next().unwrap().0;
    wired_spares.for_each(|(_, node)| node.is_present = false);
    simulation.add_standbys();
    assert_eq!(simulation.add_standbys(), 0);
    check_standbys(&simulation);
    let standbys = simulation.chains.iter().flat_map(|current| &current.standbys);
    assert_eq!(standbys.filter(|standby| has_node(standby, spare)).count(), 24);
}

/// Three replicas of 24 real-size layers on one machine each. The first `wired_spare_count` of 42 spares look wired.
fn start_real_size_replicas(wired_spare_count: usize) -> Simulation {
    let text = "switch = [{ name = 'core' }]\n[[machine]]\nname = 'node'\ncount = 115\nbudget = '6.8 GB'\ncores = 2\n\
        links = [{ to = 'core', rate = '700 Mbit/s' }]\nspeed = { read_gb_per_second = 28, matrix_gop_per_second = 500 }";
    let mut simulation = Simulation::new(text.parse().unwrap(), build_workload("studio,layers=24", 63, 8192));
    simulation.pool.group_policy = GroupPolicy::Never;
    simulation.pool.nodes.values_mut().for_each(|node| node.disk_budget_bytes = 22_000_000_000);
    simulation.get_node_mut("node-0").budget_bytes = 0;
    for first_index in [1, 25, 49] {
        let build_stage = |layer: u32| {
            let memory = compute_stage_memory(&simulation.workload.profile, layer..layer + 1, 21, 8192);
            Stage::new(build_node_id(first_index + layer as usize), layer, 1, memory)
        };
        let chain = ChainLayout { slot_count: 21, stages: (0..24).map(build_stage).collect() };
        simulation.chains.push(CurrentChain::new(chain.into_chain(0, &simulation.workload), ChainPhase::Active));
    }
    for stage in simulation.chains.iter().flat_map(|current| &current.chain.stages) {
        simulation.pool.nodes.get_mut(&stage.node).unwrap().shards.extend(stage.list_shards(24));
    }
    for index in 73 + wired_spare_count..115 {
        let node = simulation.pool.nodes.get_mut(&build_node_id(index)).unwrap();
        let link = LinkEstimate { bits_per_second: 400_000_000, round_trip_microseconds: 2000, ..Default::default() };
        (node.uplink, node.downlink) = (Some(link), Some(link));
    }
    simulation
}

/// The number of stages whose loss would be repaired without a transfer.
fn count_local_repairs(simulation: &Simulation) -> usize {
    simulation
        .list_stages()
        .filter(|stage| assess_failure(simulation.get_inputs(), stage.node).transfer_bytes == 0)
        .count()
}

#[test]
fn spares_of_replicas_prefetch_every_layer_and_replace_a_spare_that_was_used() {
    for wired_spare_count in [0, 4, 42] {
        let mut simulation = start_real_size_replicas(wired_spare_count);
        simulation.add_standbys();
        let backups = assign_backups(simulation.get_inputs());
        let sum_bytes = |keys: &ShardSet| sum_shard_disk_bytes(&simulation.workload.profile, keys.clone());
        let sizes = Vec::from_iter(backups.shards.values().map(sum_bytes));
        simulation.pool.add_backups(&backups);
        let (total_bytes, max_bytes) = (sizes.iter().sum::<u64>(), *sizes.iter().max().unwrap());
        let local_count = count_local_repairs(&simulation);
        println!("{wired_spare_count} wired: {local_count} local repairs, {total_bytes} bytes, at most {max_bytes}");
        assert_eq!(local_count, 72);
        assert!(total_bytes < 120_000_000_000 && max_bytes < 6_000_000_000);
        assert_eq!(simulation.add_standbys(), 0);

        simulation.chains[0].stream_epoch = Some(0);
        simulation.fail_node("node-5");
        simulation.run_until_active();
        assert_eq!(simulation.history[0].1.transfer_bytes, 0);
        fetch_backups(&mut simulation);
        assert_eq!(count_local_repairs(&simulation), 72);
    }
}

#[test]
fn standby_whose_shards_do_not_fit_a_disk_is_replaced_once_a_spare_has_room() {
    let mut simulation = start_real_size_replicas(42);
    let set_spare_presence = |simulation: &mut Simulation, is_present| {
        (76..115)
            .for_each(|index| simulation.pool.nodes.get_mut(&build_node_id(index)).unwrap().is_present = is_present)
    };
    set_spare_presence(&mut simulation, false);
    fetch_backups(&mut simulation);
    assert!(count_local_repairs(&simulation) >= 24);
    assert_eq!(simulation.add_standbys(), 0);
    set_spare_presence(&mut simulation, true);
    fetch_backups(&mut simulation);
    assert_eq!(count_local_repairs(&simulation), 72);
}

#[test]
fn shortfall_counts_the_machines_that_are_not_measured_yet() {
    let mut simulation = build_simulation(&["node 4 1.5 50 CABLE"]);
    simulation.pool.nodes.values_mut().for_each(|node| node.speed = None);
    simulation.set_presence("node", false);
    simulation.set_presence("node-0", true);
    simulation.run_second();
    assert!(matches!(simulation.error, Some(PlacementError::Memory { .. })), "{:?}", simulation.error);
    simulation.set_presence("node", true);
    simulation.run_second();
    assert_eq!(simulation.error, Some(PlacementError::Unmeasured));
}
