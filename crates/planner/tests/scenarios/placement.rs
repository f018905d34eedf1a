//! First plans: traps, limits, shortfalls and large pools.

use crate::simulation::*;
use layerpool_fleet::Fleet;
use layerpool_planner::*;
use layerpool_types::*;
use std::time::Instant;

/// A fleet for `synthetic:dense` from lines of `NAME COUNT BUDGET_GB READ_GB_PER_SECOND LINKS`, with a second switch
/// `annex` behind 20 Mbit/s and a Wi-Fi cell `air`.
pub fn build_simulation(machines: &[&str]) -> Simulation {
    let mut text = r#"
        switch = [{ name = "core" }, { name = "annex", uplink = { to = "core", rate = "20 Mbit/s" } }]
        wifi_cell = [{ name = "air", rate = "600 Mbit/s", uplink = { to = "core", rate = "1 Gbit/s" } }]
    "#
    .to_owned();
    for line in machines {
        let [name, count, budget, speed, links] = line.splitn(5, ' ').collect::<Vec<_>>()[..] else { panic!("{line}") };
        let links = links.replace("CABLE", r#"{ to = "core", rate = "1 Gbit/s" }"#);
        let links = links.replace("WIFI", r#"{ to = "air", rate = "50 Mbit/s", delay_ms = 10, loss_percent = 2 }"#);
        text += &format!(
            "[[machine]]\nname = '{name}'\ncount = {count}\nbudget = '{budget} GB'\ncores = 4\nlinks = [{links}]\n\
             speed = {{ read_gb_per_second = {speed}, matrix_gop_per_second = {speed}e2 }}\n"
        );
    }
    Simulation::new(text.parse().unwrap(), build_workload("dense", 6, 4096))
}

fn plan_names(machines: &[&str]) -> Vec<String> {
    let mut simulation = build_simulation(machines);
    simulation.run_until_active();
    simulation.list_used_names().iter().map(|name| name.rsplit_once('-').unwrap().0.to_owned()).collect()
}

#[test]
fn a_large_but_slow_machine_stays_a_spare() {
    assert_eq!(plan_names(&["slow 1 8 5 CABLE", "fast 3 1.8 50 CABLE"]), ["fast"; 3]);
}

#[test]
fn a_laptop_gets_layers_only_if_they_repay_its_transfers_and_departures() {
    let has_laptop = |read_gb_per_second: f64, has_shards: bool, failure_count: u64| {
        let laptop = format!("laptop 1 1.5 {read_gb_per_second} WIFI");
        let mut simulation = build_simulation(&["wired 2 4 2 CABLE", &laptop]);
        // The thresholds below are for a laptop that competes with one wired machine.
        simulation.pool.group_policy = GroupPolicy::Never;
        simulation.workload.session_count = 1;
        let id = simulation.find_node("laptop-0");
        if has_shards {
            simulation.pool.set_source(id, &simulation.workload);
        }
        (1..=failure_count).for_each(|index| simulation.state.record_node_failure(id, index * 60_000));
        simulation.now_seconds = failure_count * 60;
        simulation.run_until_active();
        simulation.list_used_names().contains(&"laptop-0")
    };
    assert!(!has_laptop(1.9, true, 0) && has_laptop(2.1, true, 0) && !has_laptop(2.1, false, 0));
    assert!(has_laptop(2.4, false, 0) && !has_laptop(3.0, false, 2));
}

#[test]
fn laptops_that_gain_a_little_at_full_load_stay_out_because_they_slow_a_lone_session() {
    let compute_rejected_gain = |read_gb_per_second: f64| {
        let mut simulation = build_simulation(&[
            &format!("wired 2 4 {read_gb_per_second} CABLE"),
            &format!("laptop 1 0.9 {read_gb_per_second} WIFI"),
        ]);
        simulation.pool.set_source(simulation.find_node("laptop-0"), &simulation.workload);
        simulation.run_until_active();
        let speed = simulation.predict_speed();
        let stages = [("wired-0", 40), ("wired-1", 40), ("laptop-0", 16)];
        let stages = stages.map(|(node, layer_count)| ForcedStage::new(node.to_owned(), layer_count));
        simulation.workload.forced_placement = Some(stages.into());
        simulation.run_seconds(3);
        simulation.predict_speed() / speed
    };
    let gains = Vec::from_iter((40..60).map(|index| compute_rejected_gain(f64::from(index) / 4.0)));
    // Departures alone would reject a gain of 0.4%.
    assert!((1.006..1.05).contains(&gains.iter().copied().fold(0.0, f64::max)), "{gains:.3?}");
}

#[test]
fn a_chain_stays_on_one_side_of_a_thin_uplink_after_few_probes() {
    let mut simulation =
        build_simulation(&["near 6 1.4 50 CABLE", r#"far 3 1.4 55 { to = "annex", rate = "1 Gbit/s" }"#]);
    simulation.run_until_active();
    assert!(
        simulation.list_used_names().iter().all(|name| name.starts_with("near")),
        "{:?}",
        simulation.list_used_names()
    );
    assert!(simulation.probe_count < 9 * 8 / 2, "{} probes", simulation.probe_count);
}

#[test]
fn nodes_that_measured_their_links_across_a_thin_uplink_are_still_found_to_be_fast() {
    let mut simulation =
        build_simulation(&["near 3 1.8 50 CABLE", r#"far 2 1.8 55 { to = "annex", rate = "1 Gbit/s" }"#]);
    // At 20 Mbit/s two further machines would be worth the crossing.
    let uplink = simulation.fleet.segments[1].uplink.as_mut().unwrap();
    (uplink.upload_bits_per_second, uplink.download_bits_per_second) = (3_000_000, 3_000_000);
    simulation.probe_peer_index = Some(4);
    simulation.set_presence("", false);
    simulation.run_seconds(30);
    simulation.set_presence("", true);
    simulation.run_until_active();
    assert!(
        simulation.list_used_names().iter().all(|name| name.starts_with("near")),
        "{:?}",
        simulation.list_used_names()
    );
    assert_eq!(simulation.history.len(), 1);
}

#[test]
fn a_chain_that_needs_both_switches_sends_activations_across_once() {
    let names = plan_names(&["near 3 0.9 50 CABLE", r#"far 3 0.9 50 { to = "annex", rate = "1 Gbit/s" }"#]);
    assert_eq!(names.windows(2).filter(|pair| pair[0] != pair[1]).count(), 1, "{names:?}");
}

#[test]
fn a_machine_with_a_slow_upload_is_last_because_it_then_sends_only_tokens() {
    let asymmetric = r#"asymmetric 1 1.8 60 { to = "core", rate = "1 Gbit/s", upload_rate = "5 Mbit/s" }"#;
    assert_eq!(plan_names(&[asymmetric, "plain 2 1.8 50 CABLE"]), ["plain", "plain", "asymmetric"]);
}

#[test]
fn one_session_avoids_a_slightly_faster_machine_whose_port_is_stuck_at_100_megabits() {
    for (rate, is_expected) in [("100 Mbit/s", false), ("1 Gbit/s", true)] {
        let faster = format!(r#"faster 1 1.6 52 {{ to = "core", rate = "{rate}" }}"#);
        let mut simulation = build_simulation(&["plain 3 1.6 50 CABLE", &faster]);
        simulation.workload.session_count = 1;
        simulation.run_until_active();
        assert_eq!(simulation.list_used_names().contains(&"faster-0"), is_expected, "{rate}");
    }
}

#[test]
fn a_host_with_wifi_and_a_cable_counts_as_wired() {
    assert_eq!(plan_names(&["wireless 2 2.6 60 WIFI", "both 2 2.6 50 WIFI, CABLE"]), ["both"; 2]);
}

#[test]
fn the_full_studio_uses_its_wired_machines_and_says_what_each_failure_leaves() {
    let mut simulation = Simulation::new(Fleet::load_studio(), build_workload("studio", 6, 32_768));
    simulation.run_until_active();
    let names = simulation.list_used_names();
    assert!(simulation.count_slots() == 6 && names.iter().all(|name| !name.contains("laptop")), "{names:?}");
    let reasons = explain_nodes(&simulation.state, 0, simulation.get_inputs());
    assert!(reasons[&simulation.find_node("small-laptop-0")].starts_with("spare"), "{reasons:#?}");
    for name in ["workstation-1", "desktop-0"] {
        let outcome = assess_failure(simulation.get_inputs(), simulation.find_node(name));
        assert!(
            outcome.slot_count > 0 && outcome.tokens_per_second < simulation.predict_speed(),
            "{name}: {outcome:?}"
        );
    }
}

#[test]
fn a_node_that_its_weights_alone_would_fill_gets_fewer_layers() {
    let mut simulation = build_simulation(&["fast 1 1 500 CABLE", "slow 1 8 20 CABLE"]);
    let weight_bytes = 48 * simulation.workload.profile.layers[0].resident_bytes;
    simulation.get_node_mut("fast-0").budget_bytes = get_required_budget_bytes(weight_bytes);
    simulation.run_until_active();
    let stage = simulation.list_stages().find(|stage| stage.node == simulation.find_node("fast-0")).unwrap();
    assert!((38..=42).contains(&stage.layer_count), "{stage:?}");
}

#[test]
fn one_more_node_with_the_missing_bytes_makes_the_model_fit() {
    let mut simulation = build_simulation(&["present 3 1.2 50 CABLE", "absent 1 2 50 CABLE"]);
    simulation.set_presence("absent", false);
    simulation.run_second();
    let Some(PlacementError::Memory { missing_bytes, helpful_nodes }) = simulation.error.clone() else {
        panic!("{:?}", simulation.error)
    };
    assert_eq!(helpful_nodes, [simulation.find_node("absent-0")]);
    simulation.set_presence("absent", true);
    simulation.get_node_mut("absent-0").budget_bytes = missing_bytes - 1_000_000;
    simulation.run_seconds(3);
    assert!(simulation.chains.is_empty());
    simulation.get_node_mut("absent-0").budget_bytes = missing_bytes;
    simulation.run_until_active();
}

#[test]
fn small_disks_and_a_missing_source_are_named() {
    let mut simulation = build_simulation(&["node 4 1.8 50 CABLE"]);
    simulation.pool.nodes.values_mut().for_each(|node| node.disk_budget_bytes = 500_000_000);
    simulation.run_second();
    assert!(matches!(simulation.error, Some(PlacementError::Disk { .. })), "{:?}", simulation.error);
    simulation.set_presence("node-0", false);
    simulation.run_second();
    let helpful_nodes = vec![simulation.find_node("node-0")];
    assert_eq!(simulation.error, Some(PlacementError::NoSource { shard: ShardKey::Embedding, helpful_nodes }));
}

#[test]
fn a_forced_placement_is_followed_within_the_budgets() {
    let mut simulation = build_simulation(&["node 2 3 50 CABLE"]);
    let mut force_placement = |stages: &[(&str, u32)]| {
        let stages = stages.iter().map(|&(node, layer_count)| ForcedStage::new(node.to_owned(), layer_count));
        simulation.workload.forced_placement = Some(stages.collect());
        simulation.run_seconds(3);
        (simulation.error.as_ref().map_or(String::new(), ToString::to_string), simulation.list_used_names().join(" "))
    };
    assert!(force_placement(&[("node-0", 95)]).0.contains("add up to 95"));
    assert!(force_placement(&[("node-0", 48), ("other", 48)]).0.contains("no node named \"other\""));
    assert!(force_placement(&[("node-0", 40), ("node-1", 16), ("node-0", 40)]).0.contains("of memory"));
    assert_eq!(
        force_placement(&[("node-1", 24), ("Node-0", 48), ("node-1", 24)]),
        (String::new(), "node-1 node-0 node-1".to_owned())
    );
}

#[test]
fn a_forced_group_needs_distinct_nodes_and_shares_that_partition_its_layers() {
    let mut simulation = build_simulation(&["node 2 30 50 CABLE"]);
    let mut force_group = |members: [(&str, u16, u16); 2]| {
        let stages = members.map(|(node, start, end)| ForcedStage {
            node: node.into(),
            layer_count: 96,
            share: Share { start, end },
        });
        simulation.workload.forced_placement = Some(stages.into());
        simulation.run_seconds(3);
        (simulation.error.as_ref().map_or(String::new(), ToString::to_string), simulation.list_used_names().join(" "))
    };
    const END: u16 = Share::UNIT_COUNT;
    assert!(force_group([("node-0", 0, 9000), ("Node-0", 9000, END)]).0.contains("two members on one node"));
    assert!(force_group([("node-0", 0, 9000), ("node-1", 9001, END)]).0.contains("expected a partition"));
    assert_eq!(force_group([("node-0", 0, 9000), ("node-1", 9000, END)]), (String::new(), "node-0 node-1".to_owned()));

    let (chain, profile) = (&simulation.chains[0].chain, &simulation.workload.profile);
    assert_eq!(check_chain(profile, chain, MemoryCheck::Exact), Ok(()));
    for stage_index in 0..2 {
        let mut incomplete = chain.clone();
        incomplete.stages.remove(stage_index);
        assert!(matches!(check_chain(profile, &incomplete, MemoryCheck::LayersOnly), Err(ChainError::Shares { .. })));
    }
}

#[test]
fn a_model_that_does_not_fit_leaves_the_old_one_serving() {
    let mut simulation = Simulation::with_studio("moe");
    simulation.run_until_active();
    simulation.workload.context_tokens = 32_768;
    simulation.run_seconds(3);
    assert!(matches!(simulation.error, Some(PlacementError::Memory { .. })) && simulation.history.len() == 1);
    simulation.workload.context_tokens = 1024;
    simulation.run_seconds(5);
    assert_eq!(Vec::from_iter(simulation.chains.iter().map(|current| current.chain.context_tokens)), [1024]);
}

/// The campus fleet `factor` times over, serving six sessions on about ten nodes for each chain.
pub fn build_campus(factor: usize) -> Simulation {
    let mut fleet: Fleet = include_str!("../../../../fleets/campus.toml").parse().unwrap();
    fleet.machines = (0..factor).flat_map(|_| fleet.machines.clone()).collect();
    let workload = build_workload("micro", 500 * factor as u32, 512);
    let chain_bytes = compute_stage_memory(&workload.profile, 0..96, 6, 512).get_total_bytes();
    fleet.scale_budgets(chain_bytes * 420 / 497, compute_stage_overhead_bytes(&workload.profile));
    Simulation::new(fleet, workload)
}

#[test]
fn large_pools_get_replicas_and_keep_spares() {
    for factor in [1, 10] {
        let mut simulation = build_campus(factor);
        let start_time = Instant::now();
        simulation.run_second();
        let first_duration = start_time.elapsed();
        simulation.run_until_active();
        let (chain_count, used_count) = (simulation.chains.len(), simulation.list_stages().count());
        println!(
            "{factor}000 nodes: first decision {first_duration:?}, committed after {} decisions in {:?}; {chain_count} chains on {used_count} nodes, {} probes",
            simulation.history[0].0,
            start_time.elapsed(),
            simulation.probe_count
        );
        assert_eq!(simulation.count_slots(), simulation.workload.session_count);
        assert!(chain_count >= 80 * factor && used_count <= 850 * factor && simulation.probe_count <= 2000 * factor);
    }
}

#[test]
fn load_time_counts_each_shard_once_on_an_uplink() {
    let simulation =
        build_simulation(&["source 1 0.01 50 CABLE", r#"far 3 1.8 50 { to = "annex", rate = "1 Gbit/s" }"#]);
    let (fleet, profile, mut pool) = (&simulation.fleet, &simulation.workload.profile, simulation.pool.clone());
    let change = plan_formation(&simulation.workload, &mut pool, |hop| simulation.measure_hop(hop).link).unwrap();
    let two_chains = [change.added.clone(), change.added].concat();
    assert_eq!(estimate_uplink_seconds(fleet, profile, &two_chains), 8.0 * sum_model_disk_bytes(profile) as f64 / 20e6);
}

#[test]
fn a_group_gets_two_whole_copies_of_each_layer_because_slices_are_no_copy() {
    let mut simulation = build_simulation(&["node 5 30 50 CABLE"]);
    let members = Share::divide_whole(&[1.0; 4]).into_iter().zip(0..);
    let stages = members.map(|(share, index)| ForcedStage { node: format!("node-{index}"), layer_count: 96, share });
    simulation.workload.forced_placement = Some(stages.collect());
    simulation.run_until_active();
    let backups = assign_backups(simulation.get_inputs()).shards;
    for key in (0..96).map(ShardKey::Layer) {
        assert_eq!(backups.values().filter(|keys| keys.contains(&key)).count(), 2, "{key:?}");
    }
}
