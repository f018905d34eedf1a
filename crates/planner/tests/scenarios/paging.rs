//! Chains with experts on disk, and takeovers that several machines share.

use crate::{repair::fetch_backups, simulation::*};
use layerpool_fleet::Fleet;
use layerpool_planner::*;
use layerpool_types::*;
use std::{collections::BTreeMap, time::Instant};

pub const DISK_BYTES_PER_SECOND: u64 = 2_000_000_000;

fn build_simulation(fleet: Fleet, preset: &str) -> Simulation {
    let mut simulation = Simulation::new(fleet, build_workload(preset, 6, 32_768));
    simulation.set_disk_rate(DISK_BYTES_PER_SECOND);
    simulation
}

/// `machine_count` equal machines with `memory_percent` of the memory that the workload needs on them.
fn build_equal_machines(preset: &str, machine_count: u64, memory_percent: u64) -> Simulation {
    let profile = build_workload(preset, 6, 32_768).profile;
    let needed_bytes = compute_stage_memory(&profile, 0..profile.layers.len() as u32, 6, 32_768).get_total_bytes()
        + (machine_count - 1) * compute_stage_overhead_bytes(&profile);
    let budget_bytes = get_required_budget_bytes(needed_bytes) * memory_percent / 100 / machine_count;
    let fleet = format!(
        "[[switch]]\nname = 'core'\n[[machine]]\nname = 'machine'\ncount = {machine_count}\ncores = 8\n\
         budget = '{budget_bytes} B'\nlinks = [{{ to = 'core', rate = '10 Gbit/s' }}]"
    );
    build_simulation(fleet.parse().unwrap(), preset)
}

fn sum_on_disk_bytes(simulation: &Simulation) -> u64 {
    simulation.list_stages().map(Stage::get_on_disk_bytes).sum()
}

#[test]
fn pool_that_is_up_to_a_quarter_short_serves_all_slots_and_uses_its_memory() {
    for (machine_count, memory_percent) in [(1, 75), (3, 95), (7, 75), (18, 95), (18, 85), (18, 75), (60, 80)] {
        let mut simulation = build_equal_machines("studio", machine_count, memory_percent);
        let start_time = Instant::now();
        simulation.run_until_active();
        println!("{:?}: {}", start_time.elapsed(), simulation.history[0].1.reason);
        assert_eq!(simulation.count_slots(), 6);
        assert_eq!(simulation.workload.check_chain(&simulation.chains[0].chain, MemoryCheck::Exact), Ok(()));
        // Whole layers leave less than one of them unused on each machine.
        let layer_bytes = compute_stage_memory(&simulation.workload.profile, 1..2, 6, 32_768).get_total_bytes();
        for (&id, node) in &simulation.pool.nodes {
            assert!(
                sum_assigned_bytes(simulation.list_stages(), id) + layer_bytes > get_usable_bytes(node.budget_bytes)
            );
        }
        simulation.run_seconds(400);
        assert_eq!((simulation.history.len(), &simulation.error), (1, &None));
    }
}

#[test]
fn pool_that_disks_cannot_help_gets_the_missing_bytes() {
    type NodeChange = fn(&mut PoolNode);
    let cases: [(&str, u64, NodeChange); 5] = [
        ("dense", 90, |_| {}),
        ("studio", 60, |_| {}),
        ("studio", 80, |node| node.disk_read_bytes_per_second = Some(20_000_000)),
        ("studio", 80, |node| node.disk_read_bytes_per_second = None),
        ("studio", 80, |node| node.disk_budget_bytes = node.budget_bytes / 2),
    ];
    for (preset, memory_percent, change_node) in cases {
        let mut simulation = build_equal_machines(preset, 7, memory_percent);
        simulation.pool.nodes.values_mut().for_each(change_node);
        simulation.run_seconds(60);
        assert!(matches!(simulation.error, Some(PlacementError::Memory { missing_bytes: 1.., .. })), "{preset}");
        assert!(simulation.chains.is_empty());
    }
}

#[test]
fn machines_that_arrive_one_after_another_get_one_plan_in_memory() {
    let mut simulation = build_equal_machines("studio", 10, 110);
    simulation.set_presence("machine", false);
    for index in 0..10 {
        simulation.pool.nodes.get_mut(&build_node_id(index)).unwrap().is_present = true;
        simulation.run_seconds(20);
        assert!(index != 8 || simulation.error == Some(PlacementError::PagingDelayed));
    }
    assert_eq!((simulation.history.len(), sum_on_disk_bytes(&simulation)), (1, 0));
}

#[test]
fn studio_at_night_continues_without_a_workstation_and_returns_to_memory_with_it() {
    let mut simulation = build_simulation(Fleet::load_studio(), "studio");
    simulation.set_presence("large-laptop", false);
    simulation.set_presence("small-laptop", false);
    simulation.run_until_active();
    let resident_speed = simulation.predict_speed();
    fetch_backups(&mut simulation);
    simulation.chains[0].stream_epoch = Some(1);
    let former_chains = simulation.chains.clone();
    simulation.fail_node("workstation-1");
    simulation.run_until_active();
    let change = &simulation.history[1].1;
    println!("{}: {} instead of {resident_speed} tokens/s", change.reason, simulation.predict_speed());
    assert!(change.saves_streams(&former_chains) && change.transfer_bytes == 0);
    assert!(simulation.count_slots() == 6 && sum_on_disk_bytes(&simulation) > 0);
    assert!(simulation.predict_speed() < resident_speed / 2.0);
    simulation.run_seconds(300);
    assert_eq!(simulation.history.len(), 2);
    simulation.set_presence("workstation", true);
    simulation.run_seconds(20);
    assert_eq!((simulation.history.len(), sum_on_disk_bytes(&simulation)), (3, 0));
}

#[test]
fn survivors_share_the_layers_of_a_lost_machine_and_the_copies() {
    for memory_percent in [108, 160] {
        let mut simulation = build_equal_machines("studio", 21, memory_percent);
        simulation.run_until_active();
        let start_time = Instant::now();
        fetch_backups(&mut simulation);
        println!("standbys in {:?}", start_time.elapsed());
        let copy_counts = assign_backups(simulation.get_inputs()).shards.into_values().map(|keys| keys.len());
        println!("{:?}", Vec::from_iter(copy_counts));
        simulation.chains[0].stream_epoch = Some(1);
        let chain = &simulation.chains[0].chain;
        for lost in &chain.stages {
            let mut pool = simulation.pool.clone();
            pool.nodes.get_mut(&lost.node).unwrap().is_present = false;
            let inputs = Inputs { pool: &pool, ..simulation.get_inputs() };
            let change = Planner::default().decide_changes(&simulation.state, 0, inputs).changes.remove(0);
            assert!(change.saves_streams(&simulation.chains) && change.keeps_slots(&simulation.chains));
            assert_eq!(change.transfer_bytes, 0);
            let mut added_counts = BTreeMap::<NodeId, u64>::new();
            for stage in &change.added[0].stages {
                let is_held =
                    |layer| chain.stages.iter().any(|old| old.node == stage.node && old.get_layers().contains(&layer));
                *added_counts.entry(stage.node).or_default() +=
                    stage.get_layers().filter(|&layer| !is_held(layer)).count() as u64;
            }
            let speed = predict_tokens_per_second(&simulation.workload, &pool, &change.added[0].stages, 6);
            println!("{} {:?} {}", change.reason, added_counts.values(), speed / simulation.predict_speed());
            let byte_count = added_counts.values().max().unwrap() * simulation.workload.profile.layers[0].disk_bytes;
            assert!(byte_count <= 7 * DISK_BYTES_PER_SECOND, "{added_counts:?}");
        }
    }
}

#[test]
fn streams_leave_a_slow_machine_for_a_spare_although_a_loss_would_be_shared() {
    let fleet = include_str!("../../../../fleets/full-size.toml").replace("count = 20", "count = 21");
    let mut simulation = build_simulation(fleet.parse().unwrap(), "studio");
    simulation.pool.group_policy = GroupPolicy::Never;
    simulation.set_disk_rate(DISK_BYTES_PER_SECOND / 2);
    simulation.set_presence("vm-20", false);
    simulation.run_until_active();
    simulation.set_presence("vm-20", true);
    (0..21).for_each(|index| simulation.pool.set_source(build_node_id(index), &simulation.workload));
    fetch_backups(&mut simulation);
    simulation.chains[0].stream_epoch = Some(1);
    let CurrentChain { chain, standbys, .. } = &simulation.chains[0];
    println!("{} stages have {} standbys", chain.stages.len(), standbys.len());
    for stage in chain.stages.iter().filter(|stage| stage.layer_count == 5).step_by(4) {
        let mut pool = simulation.pool.clone();
        let node = pool.nodes.get_mut(&stage.node).unwrap();
        node.speed = node.speed.map(|speed| speed.apply_cpu_share(Some(15)));
        let inputs = Inputs { pool: &pool, ..simulation.get_inputs() };
        let decision = SlowdownSearch::default().decide_changes(&simulation.state, 0, inputs, [stage.node].into());
        let change = &decision.changes[0];
        assert!(
            change.saves_streams(&simulation.chains) && change.added[0].sum_on_disk_bytes() == 0,
            "{}",
            change.reason
        );

        pool.nodes.get_mut(&stage.node).unwrap().is_present = false;
        let inputs = Inputs { pool: &pool, ..simulation.get_inputs() };
        let repair = Planner::default().decide_changes(&simulation.state, 0, inputs).changes.remove(0);
        assert!(repair.saves_streams(&simulation.chains) && repair.added != change.added, "{}", repair.reason);
    }
}

#[test]
fn budgets_that_change_move_experts_to_disk_and_back() {
    let mut simulation = build_equal_machines("studio", 4, 104);
    simulation.run_until_active();
    let budget_bytes = simulation.get_node_mut("machine-2").budget_bytes;
    let on_disk_bytes = [100, 50, 80, 100].map(|percent| {
        simulation.get_node_mut("machine-2").budget_bytes = budget_bytes * percent / 100;
        simulation.run_seconds(600);
        assert_eq!(simulation.count_slots(), 6);
        sum_on_disk_bytes(&simulation)
    });
    assert!(matches!(on_disk_bytes, [0, most, some, 0] if (1..most).contains(&some)), "{on_disk_bytes:?}");
}

#[test]
fn stage_must_pin_all_but_its_pageable_experts() {
    let mut simulation = build_equal_machines("studio", 1, 90);
    simulation.run_until_active();
    let changes: [fn(&mut u64, &mut ExpertPaging); 4] = [
        |weight_bytes, _| *weight_bytes -= 1,
        |_, paging| paging.pinned_bytes -= 1,
        |_, paging| paging.on_disk_bytes = u64::MAX,
        |weight_bytes, paging| {
            paging.on_disk_bytes += *weight_bytes - paging.pinned_bytes + 1;
            *weight_bytes = paging.pinned_bytes - 1;
        },
    ];
    for change_stage in changes {
        let mut chain = simulation.chains[0].chain.clone();
        let Stage { memory, expert_paging, .. } = &mut chain.stages[0];
        change_stage(&mut memory.weight_bytes, expert_paging.as_mut().unwrap());
        let result = simulation.workload.check_chain(&chain, MemoryCheck::LayersOnly);
        assert!(matches!(result, Err(ChainError::Paging { .. })), "{result:?}");
    }
}
