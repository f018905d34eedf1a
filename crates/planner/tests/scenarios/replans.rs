//! The replan policy over simulated time.
//!
//! `LAYERPOOL_NOISE_HOURS=24 cargo test --release -p layerpool-planner noise -- --nocapture`

use crate::{placement::build_simulation, repair::fetch_backups, simulation::*};
use layerpool_fleet::Fleet;
use layerpool_planner::*;
use rand::{Rng, SeedableRng, seq::SliceRandom};
use rand_chacha::ChaCha8Rng;

/// Every Wi-Fi link alternates between its full rate and a tenth of it, for 5 to 60 s at a time. A third of the slow
/// periods lose 5% of their packets.
struct WifiNoise {
    rng: ChaCha8Rng,
    nominal: Fleet,
    /// For each machine, the second of its next change and whether it is slow now.
    phases: Vec<(u64, bool)>,
}

impl WifiNoise {
    fn update_links(&mut self, simulation: &mut Simulation) {
        for (index, (change_second, is_slow)) in self.phases.iter_mut().enumerate() {
            if self.nominal.is_wired(index) || simulation.now_seconds < *change_second {
                continue;
            }
            (*change_second, *is_slow) = (simulation.now_seconds + self.rng.random_range(5..=60), !*is_slow);
            let mut link = layerpool_fleet::Link { min_bits_per_second: None, ..self.nominal.machines[index].links[0] };
            if *is_slow {
                link.upload_bits_per_second /= 10;
                link.download_bits_per_second /= 10;
                link.loss_per_million = if self.rng.random_ratio(1, 3) { 50_000 } else { link.loss_per_million };
            }
            simulation.fleet.machines[index].links[0] = link;
        }
    }
}

/// A policy without an evaluation period: it adopts the best plan whenever that beat the current one by `min_gain` in
/// `required_count` consecutive checks.
struct SimplePolicy {
    min_gain: f64,
    required_count: usize,
    stages: Vec<layerpool_types::Stage>,
    win_count: usize,
    replan_count: usize,
}

#[test]
fn wifi_noise_causes_no_replan_even_on_links_that_the_chain_needs() {
    let second_count = std::env::var("LAYERPOOL_NOISE_HOURS").map_or(1800, |text| 3600 * text.parse::<u64>().unwrap());
    let run_case = |preset: &str, absent_name: &str| {
        let mut simulation = Simulation::with_studio(preset);
        simulation.set_presence(absent_name, false);
        simulation.workload.context_tokens = if absent_name == "workstation-1" { 2048 } else { 6144 };
        let phases = vec![(0, true); simulation.fleet.machines.len()];
        let mut noise = WifiNoise { rng: ChaCha8Rng::seed_from_u64(1), nominal: simulation.fleet.clone(), phases };
        simulation.run_until_active();
        let mut simple_policies = [(1.001, 1), (1.2, 1), (1.2, 3), (1.2, 6)].map(|(min_gain, required_count)| {
            let stages = simulation.chains[0].chain.stages.clone();
            SimplePolicy { min_gain, required_count, stages, win_count: 0, replan_count: 0 }
        });
        for second in 0..second_count {
            noise.update_links(&mut simulation);
            simulation.run_second();
            if second % 30 != 0 {
                continue;
            }
            let mut pool = simulation.pool.clone();
            let hops = pool.nodes.keys().flat_map(|&from| pool.nodes.keys().map(move |&to| (from, to)));
            pool.hops = hops.map(|hop| (hop, simulation.measure_hop(hop))).collect();
            let best = plan_formation(&simulation.workload, &mut pool, |_| None).unwrap().added.remove(0).stages;
            let predict = |stages: &[_]| predict_tokens_per_second(&simulation.workload, &pool, stages, 6);
            for policy in &mut simple_policies {
                policy.win_count =
                    if predict(&best) > predict(&policy.stages) * policy.min_gain { policy.win_count + 1 } else { 0 };
                if policy.win_count == policy.required_count {
                    (policy.stages, policy.win_count, policy.replan_count) = (best.clone(), 0, policy.replan_count + 1);
                }
            }
        }
        let wifi_count = simulation.list_used_names().iter().filter(|name| name.contains("laptop")).count();
        let simple_counts = simple_policies.map(|policy| (policy.min_gain, policy.required_count, policy.replan_count));
        println!(
            "{preset}, {wifi_count} stages on Wi-Fi, {second_count} s: {} replans, {} probes; (gain, checks, replans) of simpler rules: {simple_counts:?}",
            simulation.history.len() - 1,
            simulation.probe_count
        );
        assert_eq!(
            simulation.history.len(),
            1,
            "{:#?}",
            simulation.history.last().map(|(second, change)| (second, &change.reason))
        );
        assert!(wifi_count == 0 || simple_counts[0].2 > 0, "the noise is too weak to test anything");
    };
    std::thread::scope(|scope| {
        for (preset, absent_name) in
            [("moe", "none"), ("moe", "workstation-1"), ("dense", "none"), ("dense", "desktop-0")]
        {
            scope.spawn(move || run_case(preset, absent_name));
        }
    });
}

fn assert_one_replan_within_five_minutes(simulation: &mut Simulation) {
    let (start_second, speed) = (simulation.now_seconds, simulation.predict_speed());
    simulation.run_seconds(900);
    let [_, (second, change)] = &simulation.history[..] else { panic!("{:#?}", simulation.history) };
    let delay_seconds = (second - start_second) as f64 + change.transfer_seconds;
    println!("after {delay_seconds:.0} s: {}", change.reason);
    assert!(delay_seconds <= 300.0 && simulation.predict_speed() >= 1.3 * speed);
}

#[test]
fn a_collapsed_link_causes_one_replan() {
    for offset_seconds in [100, 115, 130] {
        let mut simulation = build_simulation(&["member 3 1.8 50 CABLE", "spare 1 1.8 15 CABLE"]);
        simulation.run_seconds(offset_seconds);
        let link = &mut simulation.fleet.machines[1].links[0];
        (link.upload_bits_per_second, link.download_bits_per_second) = (1_000_000, 1_000_000);
        assert_one_replan_within_five_minutes(&mut simulation);
    }
}

#[test]
fn a_much_better_machine_causes_one_replan() {
    let mut simulation = build_simulation(&["member 3 1.8 50 CABLE", "better 1 3 200 CABLE"]);
    simulation.set_presence("better", false);
    simulation.run_seconds(100);
    simulation.set_presence("better", true);
    assert_one_replan_within_five_minutes(&mut simulation);
}

#[test]
fn a_slow_load_that_rests_on_a_wrong_estimate_is_abandoned() {
    let far = r#"far 1 1.8 50 { to = "core", rate = "5 Mbit/s" }"#;
    let mut simulation = build_simulation(&["near 3 1.8 50 CABLE", far]);
    let link = simulation.fleet.machines[2].links[0];
    simulation.fleet.machines[2].links[0].download_bits_per_second = 1_000_000;
    simulation.fleet.machines[2].links[0].upload_bits_per_second = 1_000_000;
    simulation.run_seconds(40);
    assert!(simulation.list_used_names().contains(&"far-0"));
    simulation.fleet.machines[2].links[0] = link;
    simulation.pool.hops.clear();
    simulation.run_seconds(120);
    assert!(
        !simulation.list_used_names().contains(&"far-0")
            && simulation.chains[0].phase == layerpool_types::ChainPhase::Active
    );
}

#[test]
fn a_machine_that_is_down_one_minute_in_five_stays_out_until_it_is_stable() {
    // In the second fleet the slots do not all fit without the machine, so it gets one more chance.
    for (members, expected_count) in [("member 3 1.8 50 CABLE", 1), ("member 3 1.6 50 CABLE", 3)] {
        let mut simulation = build_simulation(&[members, "unreliable 1 3 200 CABLE"]);
        simulation.run_seconds(100);
        for _ in 0..12 {
            simulation.fail_node("unreliable-0");
            simulation.run_seconds(60);
            simulation.set_presence("unreliable", true);
            simulation.run_seconds(240);
        }
        assert_eq!(simulation.history.len() - 1, expected_count, "{:#?}", simulation.history);
        assert!(
            explain_nodes(&simulation.state, simulation.now_seconds * 1000, simulation.get_inputs())
                [&simulation.find_node("unreliable-0")]
                .contains("failed recently")
        );
        simulation.run_seconds(1200);
        assert!(simulation.list_used_names().contains(&"unreliable-0"));
    }
}

#[test]
fn machines_that_start_over_five_minutes_end_near_the_best_plan() {
    let order_count = std::env::var("LAYERPOOL_ORDER_COUNT").map_or(4, |text| text.parse().unwrap());
    for preset in ["moe", "dense"] {
        let mut together = Simulation::with_studio(preset);
        together.run_until_active();
        let (mut worst_speed, mut worst_bytes, mut most_plans) = (f64::INFINITY, 0.0f64, 0);
        for seed in 0..order_count {
            let rng = &mut ChaCha8Rng::seed_from_u64(seed);
            let mut simulation = Simulation::with_studio(preset);
            let mut ids: Vec<_> = simulation.pool.nodes.keys().copied().collect();
            ids.shuffle(rng);
            simulation.get_node_mut("workstation-0").shards.clear();
            simulation.pool.set_source(ids[0], &simulation.workload);
            simulation.set_presence("", false);
            for id in ids {
                simulation.pool.nodes.get_mut(&id).unwrap().is_present = true;
                simulation.run_seconds(23);
            }
            simulation.run_seconds(240);
            simulation.run_until_active();
            worst_speed = worst_speed.min(simulation.predict_speed() / together.predict_speed());
            worst_bytes = worst_bytes
                .max(simulation.transferred_bytes / sum_model_disk_bytes(&simulation.workload.profile) as f64);
            most_plans = most_plans.max(simulation.history.len());
        }
        println!(
            "{preset}, worst of {order_count} orders: speed {worst_speed:.3}x, {worst_bytes:.2}x the model moved, {most_plans} plans"
        );
        assert!(worst_speed >= 0.9 && worst_bytes <= 2.0);
    }
}

#[test]
fn the_real_size_studio_serves_from_its_cables_first_and_adds_laptops_only_on_good_wifi() {
    // Groups of the wired machines are about as fast as a chain with the laptops.
    for (megabit_count, has_backups, policy, expected_counts) in [
        (20, true, GroupPolicy::Never, (0, 1)),
        (150, true, GroupPolicy::Never, (4, 2)),
        (150, false, GroupPolicy::Never, (4, 2)),
        (20, true, GroupPolicy::WhereFaster, (0, 1)),
        (150, true, GroupPolicy::WhereFaster, (0, 1)),
    ] {
        let mut fleet = Fleet::load_studio();
        let laptops = fleet.machines.iter_mut().filter(|machine| machine.name.starts_with("large-laptop"));
        laptops.for_each(|machine| machine.links[0].min_bits_per_second = Some(megabit_count * 1_000_000));
        let mut simulation = Simulation::new(fleet, build_workload("studio", 6, 32_768));
        simulation.pool.group_policy = policy;
        simulation.run_until_active();
        assert!(simulation.list_used_names().iter().all(|name| !name.contains("laptop")));
        if has_backups {
            fetch_backups(&mut simulation);
        }
        simulation.run_seconds(1500);
        let laptop_count = simulation.list_used_names().iter().filter(|name| name.contains("laptop")).count();
        assert_eq!((laptop_count, simulation.history.len()), expected_counts, "{megabit_count} Mbit/s, {policy:?}");
    }
}

#[test]
fn changed_metadata_keeps_the_placement() {
    let mut simulation = Simulation::with_studio("moe");
    simulation.run_seconds(600);
    let layouts = Vec::from_iter(simulation.chains.iter().map(|current| ChainLayout::from(&current.chain)));
    // A new search would give this node fewer layers.
    let node = simulation.pool.nodes.get_mut(&layouts[0].stages[1].node).unwrap();
    node.speed = node.speed.map(|speed| speed.apply_cpu_share(Some(5)));
    simulation.pool.equivalent_models.insert(simulation.workload.model);
    simulation.workload.model = layerpool_types::ContentHash::hash_bytes(b"edited");
    let decision = Planner::default().decide_changes(&simulation.state, 600_000, simulation.get_inputs());
    assert_eq!((&decision.changes[0].added, decision.changes[0].transfer_bytes), (&layouts, 0));
}

#[test]
fn missing_slots_name_every_machine_that_is_left_out_for_its_failures() {
    // The best plan needs only the fast one.
    let mut simulation = build_simulation(&["member 3 1.6 50 CABLE", "unreliable 1 3 200 CABLE", "slow 1 3 5 CABLE"]);
    simulation.run_seconds(100);
    for _ in 0..2 {
        ["unreliable-0", "slow-0"].into_iter().for_each(|name| simulation.fail_node(name));
        simulation.run_seconds(60);
        ["unreliable", "slow"].into_iter().for_each(|name| simulation.set_presence(name, true));
        simulation.run_seconds(60);
    }
    let unreliable = simulation.pool.nodes.iter().filter(|(_, node)| !node.name.starts_with("member"));
    let nodes = unreliable.map(|(id, _)| *id).collect();
    assert_eq!(simulation.error, Some(PlacementError::RepeatedFailures { nodes }));
}

#[test]
fn slots_that_requests_await_return_with_a_machine_that_has_failed_repeatedly() {
    for failure_count in [1, 2, 12] {
        let mut simulation = build_simulation(&["member 3 1.6 50 CABLE", "unreliable 1 3 200 CABLE"]);
        let session_count = simulation.workload.session_count;
        simulation.state.demand =
            Some(SlotDemand { session_count, min_slot_count: session_count, retained_slot_count: session_count });
        simulation.run_seconds(100);
        for _ in 0..failure_count {
            simulation.fail_node("unreliable-0");
            simulation.run_seconds(60);
            assert!(simulation.count_slots() < session_count);
            simulation.set_presence("unreliable", true);
            simulation.run_seconds(240);
        }
        assert_eq!(simulation.count_slots(), session_count, "after {failure_count} failures");
        // Each failure costs one repair and one restoration, and only the first pair transfers shards.
        let replans = &simulation.history[1..];
        assert_eq!(replans.len(), 2 * failure_count, "{replans:#?}");
        assert!(replans[2..].iter().all(|(_, change)| change.transfer_bytes == 0), "{replans:#?}");
    }
}

/// `member-1` has 20% of its speed, and the spare's uplink has a round trip of 2 s. Also returns the slow node.
fn build_slow_stage_simulation(policy: GroupPolicy) -> (Simulation, [layerpool_types::NodeId; 1]) {
    let mut simulation = build_simulation(&["member 2 3 50 CABLE", "spare 1 3 50 CABLE"]);
    simulation.pool.group_policy = policy;
    simulation.set_presence("spare", false);
    simulation.run_until_active();
    simulation.set_presence("spare", true);
    simulation.add_standbys();
    fetch_backups(&mut simulation);
    simulation.chains[0].stream_epoch = Some(u64::MAX);
    let (slow_nodes, node) = ([simulation.find_node("member-1")], simulation.get_node_mut("member-1"));
    node.speed = node.speed.map(|speed| speed.apply_cpu_share(Some(20)));
    simulation.get_node_mut("spare-0").uplink.as_mut().unwrap().round_trip_microseconds = 2_000_000;
    // No layer can move between the members.
    let assigned_bytes = sum_assigned_bytes(simulation.list_stages(), simulation.find_node("member-0"));
    simulation.get_node_mut("member-0").budget_bytes = get_required_budget_bytes(assigned_bytes);
    (simulation, slow_nodes)
}

#[test]
fn replacement_of_a_slow_stage_is_faster_with_the_default_group_policy() {
    let (mut simulation, slow_nodes) = build_slow_stage_simulation(GroupPolicy::WhereFaster);
    let (mut search, slow_speed) = (SlowdownSearch::default(), simulation.predict_speed());
    let decision = search.decide_changes(&simulation.state, 0, simulation.get_inputs(), slow_nodes.into());
    let unmeasured_hops = decision.changes.iter().flat_map(|change| &change.unmeasured_hops);
    for &hop in decision.stale_hops.iter().chain(unmeasured_hops) {
        simulation.pool.hops.insert(hop, simulation.measure_hop(hop));
    }
    let decision = search.decide_changes(&simulation.state, 1000, simulation.get_inputs(), slow_nodes.into());
    simulation.chains[0].chain = decision.changes[0].added[0].clone().into_chain(2, &simulation.workload);
    let speed = simulation.predict_speed();
    assert!(speed > 1.5 * slow_speed, "{speed} tokens/s after the replacement, {slow_speed} before it");
}

#[test]
fn slow_stage_is_replaced_although_probes_against_it_have_spoiled_the_access_link_of_the_spare() {
    // A group of the slow machine and the spare would be proposed before the measurement.
    let (mut simulation, slow_nodes) = build_slow_stage_simulation(GroupPolicy::Never);
    let mut search = SlowdownSearch::default();
    let decision = search.decide_changes(&simulation.state, 0, simulation.get_inputs(), slow_nodes.into());
    assert_eq!(decision.changes, []);
    for hop in decision.stale_hops {
        simulation.pool.hops.insert(hop, simulation.measure_hop(hop));
    }
    let decision = search.decide_changes(&simulation.state, 1000, simulation.get_inputs(), slow_nodes.into());
    assert!(decision.changes[0].added[0].stages.iter().all(|stage| stage.node != slow_nodes[0]));
}

#[test]
#[should_panic(expected = "known bug failure-penalty")]
fn slots_return_with_a_machine_that_has_failed_twice() {
    for failure_count in [1, 2] {
        let mut simulation = build_simulation(&["member 3 1.6 50 CABLE", "unreliable 1 3 200 CABLE"]);
        simulation.run_seconds(100);
        for _ in 0..failure_count {
            simulation.fail_node("unreliable-0");
            simulation.run_seconds(60);
            simulation.set_presence("unreliable", true);
            simulation.run_seconds(240);
        }
        let message = if failure_count == 1 { "after one failure" } else { "known bug failure-penalty" };
        assert_eq!(simulation.count_slots(), simulation.workload.session_count, "{message}");
    }
}

#[test]
fn slow_machine_among_twenty_is_replaced_by_moving_only_its_own_layers() {
    let fleet: Fleet =
        include_str!("../../../../fleets/twenty-machines.toml").replace("count = 5", "count = 6").parse().unwrap();
    let mut simulation = Simulation::new(fleet, build_workload("studio", 6, 32_768));
    simulation.run_until_active();
    // Every machine generates its shards, so no transfer keeps the layers where they are.
    (0..21).for_each(|index| simulation.pool.set_source(build_node_id(index), &simulation.workload));
    let stages = &simulation.chains[0].chain.stages;
    for slow in stages.iter().filter(|stage| stage.layer_count == 5).step_by(4) {
        let mut pool = simulation.pool.clone();
        pool.nodes
            .entry(slow.node)
            .and_modify(|node| node.speed = node.speed.map(|speed| speed.apply_cpu_share(Some(10))));
        let inputs = Inputs { pool: &pool, ..simulation.get_inputs() };
        let decision = SlowdownSearch::default().decide_changes(&simulation.state, 0, inputs, [slow.node].into());
        let is_moved =
            |(node, layer): &(_, u32)| !stages.iter().any(|old| old.node == *node && old.get_layers().contains(layer));
        let layers = decision.changes[0].added[0]
            .stages
            .iter()
            .flat_map(|stage| stage.get_layers().map(|layer| (stage.node, layer)));
        assert!(layers.filter(is_moved).count() <= 7, "{:?}", decision.changes[0]);
    }
}
