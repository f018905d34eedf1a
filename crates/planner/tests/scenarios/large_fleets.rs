//! Plans for many sessions of the full-size model.

use crate::simulation::*;
use layerpool_fleet::Fleet;
use layerpool_planner::*;
use std::time::Instant;

fn build_workstations(count: usize) -> Fleet {
    let text = format!(
        "switch = [{{ name = 'core' }}]\n[[machine]]\nname = 'node'\ncount = {count}\nbudget = '172 GB'\ncores = 8\n\
         links = [{{ to = 'core', rate = '10 Gbit/s' }}]\n\
         speed = {{ read_gb_per_second = 150, matrix_gop_per_second = 4000 }}"
    );
    text.parse().unwrap()
}

#[test]
fn slow_links_are_left_out_of_replicas_if_their_transfers_would_cost_more_than_they_gain() {
    for factor in [1, 3] {
        let mut fleet = Fleet::load_studio();
        fleet.machines = (0..72 * factor).flat_map(|_| fleet.machines.clone()).collect();
        let mut simulation = Simulation::new(fleet, build_workload("studio", 430 * factor as u32, 32_768));
        let start_time = Instant::now();
        while simulation.history.is_empty() {
            simulation.run_second();
        }
        let (change, probe_count) = (&simulation.history[0].1, simulation.probe_count);
        println!("{factor}000 nodes: {:?}, {probe_count} probes, {}", start_time.elapsed(), change.reason);
        assert!(change.transfer_seconds < 600.0, "{} s", change.transfer_seconds);
        assert!(probe_count <= 2000 * factor);
    }
}

#[test]
fn replicas_share_the_free_machines_evenly() {
    let mut simulation = Simulation::new(build_workstations(100), build_workload("studio", 24, 32_768));
    simulation.run_until_active();
    let lengths = Vec::from_iter(simulation.chains.iter().map(|current| current.chain.stages.len()));
    assert!((70..=85).contains(&lengths.iter().sum::<usize>()), "{lengths:?}");
    assert!(2 * lengths.iter().max().unwrap() <= 3 * lengths.iter().min().unwrap(), "{lengths:?}");
}

#[test]
fn six_sessions_get_faster_with_more_machines_from_the_first_plan_on() {
    let predict_speed = |count| {
        let mut fleet = build_workstations(count);
        fleet.machines.iter_mut().for_each(|machine| machine.speed = machine.speed.apply_cpu_share(Some(25)));
        let mut simulation = Simulation::new(fleet, build_workload("studio", 6, 32_768));
        let start_time = Instant::now();
        simulation.run_until_active();
        let (duration, stage_count) = (start_time.elapsed(), simulation.list_stages().count());
        println!("{count} machines: {stage_count} stages in {duration:?}, {}", simulation.history[0].1.reason);
        let standby_count = simulation.add_standbys();
        println!("{standby_count} standbys after {:?}", start_time.elapsed());
        simulation.run_seconds(400);
        assert_eq!(simulation.history.len(), 1);
        simulation.predict_speed()
    };
    assert!(predict_speed(200) > 1.5 * predict_speed(18));
}

/// The expected rates are those of `simulate-chain`, in `journal/large-fleets.md`.
#[test]
fn long_chains_are_not_predicted_to_form_large_batches() {
    for (stage_count, expected) in [(3, 0.658), (6, 0.630), (12, 0.619)] {
        let stages = (0..stage_count).map(|index| ForcedStage::new(format!("node-{index}"), 96 / stage_count));
        let forced_placement = Some(stages.collect());
        let workload = Workload { forced_placement, ..build_workload("studio", 5 * stage_count, 4096) };
        let mut simulation = Simulation::new(build_workstations(12), workload);
        simulation.run_until_active();
        simulation.get_node_mut("node-0").traffic = layerpool_types::TrafficTotals {
            request_count: 100_000,
            prompt_tokens: 15_000_000,
            prompt_position_sum: 15_000_000 * 1100,
            output_tokens: 3_000_000,
            output_position_sum: 3_000_000 * 1100,
            ..Default::default()
        };
        let predicted = simulation.predict_speed();
        assert!((predicted / expected - 1.0).abs() < 0.15, "{stage_count} stages: {predicted}");
    }
}
