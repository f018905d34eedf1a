//! Repairs, fewer slots and backup copies.

use crate::{paging::DISK_BYTES_PER_SECOND, placement::*, simulation::*};
use layerpool_planner::*;
use layerpool_types::*;
use std::time::Instant;

fn sum_held_bytes(simulation: &Simulation, node: NodeId) -> u64 {
    let shards = simulation.list_stages().filter(|stage| stage.node == node).flat_map(|stage| stage.list_shards(96));
    shards.map(|key| get_shard_disk_bytes(&simulation.workload.profile, key)).sum()
}

pub fn fetch_backups(simulation: &mut Simulation) {
    simulation.add_standbys();
    let backups = assign_backups(simulation.get_inputs());
    simulation.pool.add_backups(&backups);
}

/// An active chain whose layers are divided equally between two nodes.
fn build_chain(simulation: &Simulation, slot_count: u32, [first, second]: [usize; 2]) -> CurrentChain {
    let stages = [(first, 0), (second, 48)].map(|(index, first_layer)| {
        let memory = compute_stage_memory(
            &simulation.workload.profile,
            first_layer..first_layer + 48,
            slot_count,
            simulation.workload.context_tokens,
        );
        Stage::new(build_node_id(index), first_layer, 48, memory)
    });
    let chain = ChainLayout { slot_count, stages: stages.into() }.into_chain(1, &simulation.workload);
    CurrentChain::new(chain, ChainPhase::Active)
}

fn check_repair_transfer_bytes(has_disk_rate: bool) {
    for preset in ["moe", "dense"] {
        for name in ["workstation-1", "desktop-0", "desktop-1", "desktop-2", "desktop-3"] {
            let mut simulation = Simulation::with_studio(preset);
            if has_disk_rate {
                simulation.set_disk_rate(DISK_BYTES_PER_SECOND);
            }
            simulation.run_until_active();
            let (held_bytes, speed) =
                (sum_held_bytes(&simulation, simulation.find_node(name)), simulation.predict_speed());
            simulation.fail_node(name);
            let start_time = Instant::now();
            simulation.run_second();
            let duration = start_time.elapsed();
            simulation.run_until_active();
            let ratio = simulation.history[1].1.transfer_bytes as f64 / held_bytes as f64;
            println!(
                "{preset} without {name}: planned in {duration:.0?}, moved {ratio:.2}x, {} slots on {:?}, speed {:.2}x",
                simulation.count_slots(),
                simulation.list_used_names(),
                simulation.predict_speed() / speed
            );
            assert!(ratio <= 1.25 && simulation.history.len() == 2, "{:#?}", simulation.history);
        }
    }
}

#[test]
fn a_repair_moves_little_more_than_the_lost_node_held() {
    check_repair_transfer_bytes(false);
}

#[test]
fn a_repair_moves_little_more_than_the_lost_node_held_with_measured_disks() {
    check_repair_transfer_bytes(true);
}

#[test]
fn backups_let_the_wired_machines_continue_in_the_evening_and_the_slots_return() {
    for name in ["desktop-0", "desktop-1", "desktop-2", "desktop-3"] {
        let mut simulation = Simulation::with_studio("moe");
        simulation.workload.context_tokens = 6144;
        // The model's file is on a laptop, which leaves with the others.
        simulation.get_node_mut("workstation-0").shards.clear();
        simulation.pool.set_source(simulation.find_node("large-laptop-0"), &simulation.workload);
        simulation.run_until_active();
        fetch_backups(&mut simulation);
        simulation.set_presence("large-laptop", false);
        simulation.set_presence("small-laptop", false);
        simulation.run_seconds(200);
        assert_eq!(simulation.history.len(), 1);

        simulation.fail_node(name);
        simulation.run_until_active();
        assert!((1..6).contains(&simulation.count_slots()));
        assert_eq!(simulation.history[1].1.transfer_bytes, 0, "{name}: {:?}", simulation.history[1]);
        simulation.run_seconds(20);
        assert_eq!(simulation.error.as_ref().unwrap().get_helpful_nodes(), [simulation.find_node(name)]);

        simulation.set_presence(name, true);
        simulation.run_seconds(10);
        assert_eq!((simulation.count_slots(), simulation.history.len()), (6, 3));
    }
}

fn check_repair_from_backups(has_disk_rate: bool) {
    for preset in ["moe", "studio"] {
        for name in ["workstation-0", "workstation-1"] {
            let mut simulation = Simulation::with_studio(preset);
            if has_disk_rate {
                simulation.set_disk_rate(DISK_BYTES_PER_SECOND);
            }
            simulation.run_until_active();
            simulation.add_standbys();
            let backups = assign_backups(simulation.get_inputs()).shards;
            fetch_backups(&mut simulation);
            let outcome = assess_failure(simulation.get_inputs(), simulation.find_node(name));
            let counts = backups.iter().map(|(id, keys)| (&simulation.pool.nodes[id].name, keys.len()));
            println!("{preset} without {name}: {outcome:?}, copies {:?}", Vec::from_iter(counts));
            assert!(outcome.slot_count > 0 && outcome.transfer_bytes == 0, "{preset} without {name}: {outcome:?}");
        }
    }
}

#[test]
fn backups_on_laptops_repair_the_loss_of_a_workstation_without_a_transfer() {
    check_repair_from_backups(false);
}

#[test]
fn backups_on_laptops_repair_the_loss_of_a_workstation_without_a_transfer_with_measured_disks() {
    check_repair_from_backups(true);
}

#[test]
fn a_slot_that_needs_slow_laptops_waits_for_the_lost_workstation() {
    let mut simulation = Simulation::with_studio("moe");
    simulation.run_until_active();
    fetch_backups(&mut simulation);
    simulation.fail_node("workstation-1");
    simulation.run_seconds(300);
    let helpful_nodes = vec![simulation.find_node("workstation-1")];
    assert_eq!(
        (simulation.count_slots(), &simulation.error),
        (5, &Some(PlacementError::SlowSubstitutes { helpful_nodes }))
    );
    simulation.set_presence("workstation-1", true);
    simulation.run_seconds(10);
    assert_eq!(simulation.count_slots(), 6);
    assert!(
        simulation.list_used_names().iter().all(|name| !name.contains("laptop")),
        "{:?}",
        simulation.list_used_names()
    );
}

#[test]
fn a_slot_does_not_wait_for_the_former_identity_of_a_wiped_machine() {
    let mut simulation = Simulation::with_studio("moe");
    simulation.workload.context_tokens = 6144;
    let former = PoolNode { is_present: false, ..simulation.get_node_mut("workstation-1").clone() };
    simulation.run_until_active();
    fetch_backups(&mut simulation);
    *simulation.get_node_mut("small-laptop-3") = former;
    // Laptops this slow lower the score of any chain that uses one.
    let laptops = simulation.pool.nodes.values_mut().filter(|node| node.name.contains("laptop"));
    laptops.flat_map(|node| &mut node.speed).for_each(|speed| speed.read_bytes_per_second /= 20);
    for _ in 0..3 {
        simulation.fail_node("desktop-2");
        simulation.run_seconds(30);
    }
    assert!(simulation.count_slots() < 6);
    simulation.set_presence("desktop-2", true);
    simulation.run_seconds(120);
    assert_eq!(simulation.count_slots(), 6, "{:?}", simulation.error);
}

#[test]
fn slots_return_with_a_node_whose_speed_or_link_measured_slow() {
    let degradations: [fn(&mut PoolNode); 2] = [
        |node| node.speed.iter_mut().for_each(|speed| speed.read_bytes_per_second /= 20),
        |node| node.downlink.iter_mut().for_each(|link| link.bits_per_second /= 2000),
    ];
    for degrade_node in degradations {
        let mut simulation = build_simulation(&["large 3 1.55 50 CABLE", "small 1 0.7 50 CABLE"]);
        simulation.run_until_active();
        simulation.fail_node("small-0");
        simulation.run_until_active();
        assert!((1..6).contains(&simulation.count_slots()));
        simulation.run_seconds(20);
        assert_eq!(simulation.error.as_ref().unwrap().get_helpful_nodes(), [simulation.find_node("small-0")]);

        simulation.set_presence("small", true);
        degrade_node(simulation.get_node_mut("small-0"));
        simulation.run_seconds(2);
        assert_eq!(simulation.count_slots(), 6, "{:?}", simulation.error);
    }
}

#[test]
fn a_slot_that_its_own_chain_cannot_hold_returns_on_another_chain_or_on_both_together() {
    for (full_chain_count, expected_replaced) in [(1, vec![1]), (2, vec![0, 1])] {
        let mut simulation = build_simulation(&["node 4 2.6 50 CABLE"]);
        simulation.workload.session_count = 8;
        simulation.chains = vec![build_chain(&simulation, 3, [0, 1]), build_chain(&simulation, 4, [2, 3])];
        for stage in simulation.chains[..full_chain_count].iter().flat_map(|current| &current.chain.stages) {
            let budget_bytes = get_required_budget_bytes(stage.memory.get_total_bytes());
            simulation.pool.nodes.get_mut(&stage.node).unwrap().budget_bytes = budget_bytes;
        }
        simulation.run_seconds(30);
        assert_eq!(simulation.count_slots(), 8, "{:?}", simulation.error);
        assert_eq!(simulation.history[0].1.replaced, expected_replaced);
    }
}

/// Chains of four slots that fill their machines. Three must be rebuilt for a thirteenth slot.
fn build_fragmented_simulation(chain_count: usize) -> Simulation {
    let mut simulation = build_simulation(&[&format!("node {} 2.6 50 CABLE", 2 * chain_count)]);
    simulation.workload.session_count = 13;
    // A slot's cache is larger than the one copy of the weights that merging two chains saves.
    let profile = &simulation.workload.profile;
    let kv_bytes_per_token: u64 = profile.layers.iter().map(|layer| layer.kv_bytes_per_token).sum();
    simulation.workload.context_tokens = (sum_model_disk_bytes(profile) * 5 / 4 / kv_bytes_per_token) as u32;
    simulation.chains = (0..chain_count).map(|index| build_chain(&simulation, 4, [2 * index, 2 * index + 1])).collect();
    for stage in simulation.chains.iter().flat_map(|current| &current.chain.stages) {
        let node = simulation.pool.nodes.get_mut(&stage.node).unwrap();
        node.budget_bytes = get_required_budget_bytes(stage.memory.get_total_bytes());
    }
    simulation
}

#[test]
fn three_intact_chains_are_rebuilt_for_a_slot_after_a_long_absence() {
    let mut simulation = build_fragmented_simulation(4);
    simulation.chains[3] = build_chain(&simulation, 1, [6, 7]);
    ["node-6", "node-7"].into_iter().for_each(|name| simulation.fail_node(name));
    simulation.run_seconds(590);
    assert!(simulation.history.is_empty());
    simulation.run_seconds(40);
    assert!(
        simulation.list_stages().all(|stage| simulation.pool.nodes[&stage.node].is_present),
        "{:?}",
        simulation.error
    );
    assert_eq!(simulation.count_slots(), 13, "{:?}", simulation.error);
}

#[test]
fn a_slot_returns_if_three_intact_chains_must_be_rebuilt_for_it() {
    let mut simulation = build_fragmented_simulation(3);
    simulation.run_seconds(30);
    assert_eq!(simulation.count_slots(), 13, "{:?}", simulation.error);
    assert_eq!(simulation.history[0].1.replaced, [0, 1, 2]);
}

#[test]
fn every_shard_gets_a_second_copy_within_the_disk_budgets() {
    let mut simulation = Simulation::with_studio("moe");
    simulation.pool.nodes.values_mut().for_each(|node| node.disk_budget_bytes = node.budget_bytes * 3 / 2);
    simulation.run_until_active();
    simulation.add_standbys();
    let backups = assign_backups(simulation.get_inputs()).shards;
    fetch_backups(&mut simulation);
    assert_eq!(assign_backups(simulation.get_inputs()).shards, backups, "the assignment is stable");
    let profile = &simulation.workload.profile;
    for key in list_weight_shards(profile) {
        assert!(simulation.pool.nodes.values().filter(|node| node.shards.contains(&key)).count() >= 2, "{key:?}");
    }
    for node in simulation.pool.nodes.values().skip(1) {
        assert!(
            node.shards.iter().map(|&key| get_shard_disk_bytes(profile, key)).sum::<u64>() <= node.disk_budget_bytes
        );
    }
}

#[test]
fn backups_leave_room_for_stage_shards_that_are_not_announced_yet() {
    let mut simulation = Simulation::with_studio("moe");
    simulation.pool.nodes.values_mut().for_each(|node| node.disk_budget_bytes = node.budget_bytes * 3 / 2);
    simulation.run_until_active();
    simulation.add_standbys();
    let expected = assign_backups(simulation.get_inputs()).shards;
    simulation.pool.nodes.values_mut().skip(1).for_each(|node| node.shards.clear());
    assert_eq!(assign_backups(simulation.get_inputs()).shards, expected);
}

#[test]
fn a_failed_hop_is_avoided_without_moving_every_layer() {
    let mut simulation = build_simulation(&["node 5 1.4 50 CABLE"]);
    simulation.run_until_active();
    let hop = list_hops(&simulation.chains[0].chain.stages).nth(1).unwrap();
    simulation.pool.hops.insert(hop, HopMeasurement { link: None, measured_at_ms: simulation.now_seconds * 1000 });
    simulation.chains[0].is_broken = true;
    simulation.run_seconds(5);
    assert!(list_hops(&simulation.chains[0].chain.stages).all(|other| other != hop));
    assert!(simulation.history[1].1.transfer_bytes < sum_model_disk_bytes(&simulation.workload.profile) / 3);
}

#[test]
fn a_draining_node_hands_over_and_a_node_on_battery_takes_nothing() {
    let mut simulation = build_simulation(&["fast 2 2.6 90 CABLE", "battery 1 2.6 20 CABLE", "slow 1 2.6 10 CABLE"]);
    simulation.run_until_active();
    for name in ["fast-0", "battery-0"] {
        simulation.get_node_mut(name).availability = Availability::OnBattery;
    }
    simulation.get_node_mut("fast-1").availability = Availability::Draining;
    simulation.run_seconds(5);
    let mut names = simulation.list_used_names();
    names.sort();
    assert_eq!((names, simulation.count_changes(ChangeKind::Drain)), (vec!["fast-0", "slow-0"], 1));
}

#[test]
fn a_lower_budget_moves_only_the_layers_that_no_longer_fit() {
    let mut simulation = build_simulation(&["member 2 2.6 90 CABLE", "spare 1 2.6 10 CABLE"]);
    simulation.run_until_active();
    simulation.get_node_mut("member-1").budget_bytes = 2_000_000_000;
    simulation.run_seconds(5);
    let [_, (_, change)] = &simulation.history[..] else { panic!("{:#?}", simulation.history) };
    assert_eq!(
        (change.kind, change.reason.split(';').next()),
        (ChangeKind::Drain, Some("member-1 lowered its budget"))
    );
    assert!(change.transfer_bytes <= 600_000_000, "{change:#?}");
}

#[test]
fn a_larger_scratch_size_replans_once_within_the_budgets() {
    for (added_bytes, keeps_slots) in [(1_000_000, true), (200_000_000, false)] {
        let mut simulation = build_simulation(&["member 2 2.6 90 CABLE"]);
        simulation.run_until_active();
        let earlier = simulation.chains[0].chain.clone();
        std::sync::Arc::make_mut(&mut simulation.workload.profile).scratch_bytes += added_bytes;
        simulation.run_seconds(60);
        let [_, (_, change)] = &simulation.history[..] else { panic!("{:#?}", simulation.history) };
        assert!(change.kind == ChangeKind::Drain && change.reason.contains("needs more memory"), "{change:#?}");
        assert_eq!(change.added[0].slot_count == earlier.slot_count, keeps_slots);
        assert!(!keeps_slots || change.transfer_bytes == 0, "{change:#?}");
        for stage in &change.added[0].stages {
            assert!(stage.memory.scratch_bytes >= earlier.stages[0].memory.scratch_bytes + added_bytes);
            assert!(stage.memory.get_total_bytes() <= 2_600_000_000);
        }
    }
}

#[test]
fn a_repair_leaves_out_a_node_that_another_chain_has_taken() {
    let mut simulation = build_simulation(&["node 6 2.6 50 CABLE"]);
    simulation.workload.session_count = 12;
    simulation.chains = vec![build_chain(&simulation, 6, [1, 2]), build_chain(&simulation, 6, [1, 3])];
    simulation.fail_node("node-2");
    simulation.run_until_active();
    assert_eq!(simulation.list_used_names().iter().filter(|&&name| name == "node-1").count(), 1);
}

#[test]
fn of_many_replicas_only_the_broken_ones_change() {
    let mut simulation = build_campus(1);
    simulation.run_until_active();
    let (chains, lost) = (simulation.chains.clone(), simulation.chains[7].chain.stages[3].node);
    let held_bytes = sum_held_bytes(&simulation, lost);
    simulation.fail_node(&simulation.pool.nodes[&lost].name.clone());
    simulation.run_until_active();
    assert_eq!(simulation.chains.iter().filter(|current| !chains.contains(current)).count(), 1);
    assert!(simulation.history[1].1.transfer_bytes <= held_bytes);

    simulation.pool.nodes.values_mut().skip(5).step_by(10).for_each(|node| node.is_present = false);
    let (start_time, start_second) = (Instant::now(), simulation.now_seconds);
    simulation.run_until_active();
    simulation.run_seconds(5);
    println!(
        "100 nodes lost: {} changes and {} slots after {} decisions in {:?}",
        simulation.history.len() - 2,
        simulation.count_slots(),
        simulation.now_seconds - start_second,
        start_time.elapsed()
    );
    assert!(simulation.count_slots() >= 400);
}

#[test]
fn backups_of_a_long_chain_allow_repairs_without_a_transfer() {
    for stage_index in [0, 9, 20] {
        let mut simulation = build_simulation(&["node 40 0.2 50 CABLE"]);
        simulation.run_until_active();
        fetch_backups(&mut simulation);
        let lost_node = simulation.chains[0].chain.stages[stage_index].node;
        let outcome = assess_failure(simulation.get_inputs(), lost_node);
        assert_eq!((outcome.slot_count, outcome.transfer_bytes), (6, 0));
        simulation.fail_node(&simulation.pool.nodes[&lost_node].name.clone());
        simulation.run_until_active();
        assert_eq!((simulation.count_slots(), simulation.history[1].1.transfer_bytes), (6, 0));
    }
}

#[test]
fn the_real_size_studio_keeps_all_slots_without_a_transfer_when_a_desktop_fails() {
    let mut simulation = Simulation::new(layerpool_fleet::Fleet::load_studio(), build_workload("studio", 6, 32_768));
    simulation.run_until_active();
    fetch_backups(&mut simulation);
    for name in ["desktop-0", "desktop-1", "desktop-2", "desktop-3"] {
        let outcome = assess_failure(simulation.get_inputs(), simulation.find_node(name));
        assert_eq!((outcome.slot_count, outcome.transfer_bytes), (6, 0), "{name}");
    }
}
