//! The cost model against runs on real-size layers, and its use of observed traffic.

use crate::{placement::build_simulation, simulation::*};
use layerpool_planner::*;
use layerpool_types::*;

/// Requests with answers of 260 tokens.
fn build_traffic(request_count: u64, prompt_ratio: u64, mean_position: u64) -> TrafficTotals {
    let output_tokens = 260 * request_count;
    TrafficTotals {
        request_count,
        prompt_tokens: prompt_ratio * output_tokens,
        prompt_position_sum: prompt_ratio * output_tokens * mean_position,
        output_tokens,
        output_position_sum: output_tokens * mean_position,
        ..TrafficTotals::default()
    }
}

/// Takes each stage's layer count, GB/s, and GOP/s in matrices and in attention. Hops take 2.5 ms at 1.3 Gbit/s.
fn build_recorded_chain(stages: &[[u32; 4]], mean_position: f64) -> Simulation {
    let mut text = "switch = [{ name = 'core' }]\n".to_owned();
    let mut forced_stages = Vec::new();
    for (index, &[layer_count, read, matrix, attention]) in stages.iter().enumerate() {
        // The nodes of these runs timed heads of size 64. With size 128, the same core measures 1.25 times the rate.
        // Their kernel took twice as long for 450 positions as for the others, and was timed at position 2,000.
        let attention = f64::from(attention) * 1.25 * (1.0 + 450.0 / 2000.0) / (1.0 + 450.0 / mean_position);
        text += &format!(
            "[[machine]]\nname = 'node{index}'\nbudget = '30 GB'\ncores = 1\n\
             links = [{{ to = 'core', rate = '1300 Mbit/s', delay_ms = 1.25 }}]\n[machine.speed]\n\
             read_gb_per_second = {read}\nmatrix_gop_per_second = {matrix}\nattention_gop_per_second = {attention}\n"
        );
        forced_stages.push(ForcedStage::new(format!("node{index}"), layer_count));
    }
    let layer_count: u32 = stages.iter().map(|stage| stage[0]).sum();
    let workload = build_workload(&format!("studio,layers={layer_count}"), 6, 32_768);
    let mut simulation =
        Simulation::new(text.parse().unwrap(), Workload { forced_placement: Some(forced_stages), ..workload });
    simulation.run_until_active();
    simulation
}

fn predict_prefill(stages: &[[u32; 4]], prompt_tokens: u32) -> f64 {
    let Simulation { workload, pool, chains, .. } = build_recorded_chain(stages, f64::from(prompt_tokens) / 2.0);
    predict_first_token_seconds(&workload, &pool, &chains[0].chain.stages, 6, prompt_tokens).unwrap()
}

#[test]
#[should_panic(expected = "known bug prediction-errors")]
fn recorded_runs_with_a_long_prompt_are_predicted_within_twenty_percent() {
    let error = (predict_prefill(&[[4, 94, 2300, 1150]; 2], 30_000) / 79.0 - 1.0).abs();
    assert!(error <= 0.25, "the error has grown to {error}");
    assert!(error <= 0.2, "known bug prediction-errors: {error}");
}

#[test]
fn recorded_runs_are_predicted_within_their_tolerances() {
    let predict_chat = |stages: &[[u32; 4]], mean_position| {
        let mut simulation = build_recorded_chain(stages, mean_position as f64);
        simulation.get_node_mut("node0").traffic = build_traffic(100_000, 4, mean_position);
        simulation.predict_speed()
    };
    let six_stages = [(4, 95, 6), (1, 22, 1), (1, 27, 1), (1, 35, 1), (1, 30, 1), (4, 60, 6)]
        .map(|(layer_count, read, thread_count)| [layer_count, read, 290 * thread_count, 170 * thread_count]);
    let twenty_stages = Vec::from_iter((0..20).map(|index| [if index < 16 { 5 } else { 4 }, 94, 2300, 1150]));
    let results = [
        (predict_chat(&six_stages, 8400), 3.5, 0.2),
        (predict_chat(&twenty_stages, 2300), 1.4, 0.2),
        (predict_prefill(&twenty_stages, 4096), 20.0, 0.2),
    ];
    println!("(predicted, measured, tolerance): {results:.2?}");
    assert!(results.iter().all(|&(predicted, measured, tolerance)| (predicted / measured - 1.0).abs() <= tolerance));
}

#[test]
fn lasting_prompt_traffic_moves_layers_to_faster_arithmetic_and_one_long_prompt_does_not() {
    let mut simulation = build_simulation(&["bandwidth 1 8 100 CABLE", "arithmetic 1 8 40 CABLE"]);
    simulation.workload.session_count = 1;
    simulation.get_node_mut("bandwidth-0").speed.as_mut().unwrap().matrix_operations_per_second = 1_000_000_000_000;
    simulation.run_until_active();
    for (traffic, expected_name) in
        [(build_traffic(1, 15, 2000), "bandwidth-0"), (build_traffic(500, 40, 2000), "arithmetic-0")]
    {
        simulation.get_node_mut("bandwidth-0").traffic = traffic;
        simulation.run_seconds(300);
        let largest_stage = simulation.list_stages().max_by_key(|stage| stage.layer_count).unwrap();
        assert_eq!(largest_stage.node, simulation.find_node(expected_name));
    }
    assert_eq!(simulation.count_changes(ChangeKind::Improvement), 1);
}

#[test]
fn the_output_head_goes_to_the_faster_of_two_machines_that_differ_within_their_errors() {
    for (faster_name, slower_name) in [("a", "f"), ("f", "a")] {
        let fleet = include_str!("../../../../fleets/six-machines.toml").parse().unwrap();
        let mut simulation = Simulation::new(fleet, build_workload("studio,layers=12", 6, 32_768));
        let speed = ComputeSpeed { hardware_class: Some(1), error_percent: 25, ..simulation.fleet.machines[0].speed };
        for (name, read_bytes_per_second) in [(faster_name, 95_000_000_000), (slower_name, 72_000_000_000)] {
            simulation.get_node_mut(name).speed = Some(ComputeSpeed { read_bytes_per_second, ..speed });
        }
        simulation.pool.average_similar_speeds();
        simulation.run_until_active();
        assert_eq!(simulation.list_used_names().last(), Some(&faster_name));
    }
}

/// Six chats on 20 machines with one thread and one real-size layer each, as in `journal/groups-measured.md`.
fn predict_group_speed(member_count: usize, delay_ms: f64) -> f64 {
    let fleet = format!(
        "switch = [{{ name = 'core' }}]\n[[machine]]\nname = 'node'\ncount = 20\nbudget = '9 GB'\ncores = 1\n\
         links = [{{ to = 'core', rate = '1500 Mbit/s', delay_ms = {delay_ms:?} }}]\n\
         speed = {{ read_gb_per_second = 17.5, matrix_gop_per_second = 263, attention_gop_per_second = 151 }}"
    );
    let shares = Share::divide_whole(&vec![1.0; member_count]);
    let build_stage =
        |(index, &share)| ForcedStage { node: format!("node-{index}"), layer_count: member_count as u32, share };
    let forced_placement = Some((0..20).zip(shares.iter().cycle()).map(build_stage).collect());
    let workload = Workload { forced_placement, ..build_workload("studio,layers=20", 6, 32_768) };
    let mut simulation = Simulation::new(fleet.parse().unwrap(), workload);
    simulation.run_until_active();
    simulation.get_node_mut("node-0").traffic = build_traffic(100_000, 4, 4000);
    simulation.predict_speed()
}

#[test]
fn groups_are_predicted_to_gain_only_on_links_with_little_delay() {
    let speeds = [0.05, 1.0, 10.0].map(|delay_ms| [1, 2, 4].map(|count| predict_group_speed(count, delay_ms)));
    println!("tokens/s by delay and member count: {speeds:.2?}");
    assert!(speeds[0].is_sorted() && speeds[0][2] > 1.2 * speeds[0][0]);
    assert!(speeds[2][0] > speeds[2][1].max(speeds[2][2]));
}
