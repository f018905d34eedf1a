//! Plays the scripts in `golden_traces.txt`, and compares the committed changes with the indented lines there.
//!
//! `LAYERPOOL_UPDATE_TRACES=1 cargo test -p layerpool-control --lib golden_traces` rewrites those lines.

use crate::{
    Workload,
    simulation::{
        WIRED_LINK, World, build_workload,
        machine::LAYER_COUNT,
        steps::{Fault, build_other_workload, build_shorter_workload},
        transcript::Transcript,
    },
};
use layerpool_types::{Availability, DraftModel};
use std::time::Duration;

const TRACES_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/src/simulation/scenarios/golden_traces.txt");
/// These models have three layers.
const ADDED_MODEL_INDEX: u8 = 6;
const DRAFT_MODEL_INDEX: u8 = 5;

/// `layer_counts` has the capacity of each machine from 1 on. Machine 0 has the model files and no memory. The first
/// machines that hold the model form the chain. Each later one is slower, so that no placement depends on a tie.
fn start_cluster(layer_counts: impl Iterator<Item = u32>) -> World {
    let fleet = Vec::from_iter([0].into_iter().chain(layer_counts).map(|count| (count, WIRED_LINK)));
    let mut world = World::new(1, &fleet, None);
    world.checker.transcript = Some(Transcript::default());
    world.install_models(0, 0..8);
    let holds_model = |count: &usize| fleet[..*count].iter().map(|machine| machine.0).sum::<u32>() >= LAYER_COUNT;
    let spares = (1..=fleet.len()).find(holds_model).expect("the fleet holds the model")..fleet.len();
    for index in spares.clone() {
        world.set_cpu_share(index, Some(100 - 15 * index as u8));
        world.set_availability(index, Availability::Paused);
    }
    world.wait_until(10, World::has_recovered);
    spares.for_each(|index| world.set_availability(index, Availability::Available));
    world.run_seconds(30);
    world
}

fn run_command(world: &mut World, command: &str, number: usize) {
    let set_added_model = |world: &mut World, workload| {
        world.run_request(0, world.build_addition("added", workload)).unwrap();
    };
    match command {
        "wait" => world.run_seconds(number as u64),
        "streams" => {
            (world.request_time, world.stream_start_time) = (Duration::from_secs(number as u64), Some(world.now));
            world.start_added_streams();
            world.run_seconds(2);
        }
        "requests" => world.request_count = number as u32,
        "ticks-per-shard" => world.ticks_per_shard = number as u32,
        "kill" => world.start_fault(Fault::Kill, number),
        "freeze" => world.start_fault(Fault::Freeze, number),
        "return" => world.end_fault(number),
        "pause" => world.set_availability(number, Availability::Paused),
        "drain" => world.set_availability(number, Availability::Draining),
        "resume" => world.set_availability(number, Availability::Available),
        "throttle" => world.machines[number].speed_percent = 10,
        "lower-budget" => world.lower_budget(number),
        "set-model" => world.select_workload(0, build_other_workload()),
        "set-context" => world.select_workload(0, build_shorter_workload(1)),
        "set-sessions" => world.select_workload(0, Workload { session_count: number as u32, ..build_workload(0) }),
        "set-draft" => {
            let Workload { model: hash, profile, .. } = build_workload(DRAFT_MODEL_INDEX);
            world.select_draft(DraftModel { hash, profile });
        }
        "add-model" => set_added_model(world, Some(build_workload(ADDED_MODEL_INDEX + number as u8))),
        "remove-model" => set_added_model(world, None),
        _ => panic!("unknown command {command:?}"),
    }
}

/// Returns `scenario` with the lines that it produces in place of its indented ones.
fn play_scenario(scenario: &str) -> String {
    let (mut world, mut lines) = (None, Vec::new());
    for line in scenario.lines().filter(|line| !line.starts_with(' ')) {
        lines.push(line.to_owned());
        for command in line.split("; ").filter(|_| !line.starts_with('#')) {
            let (name, arguments) = command.split_once(' ').unwrap_or((command, "0"));
            let mut numbers = arguments.split(' ').map(|text| text.parse::<u32>().expect(command));
            match &mut world {
                None => world = Some(start_cluster(numbers)),
                Some(world) => run_command(world, name, numbers.next().expect(command) as usize),
            }
        }
        lines.extend(world.iter_mut().flat_map(|world| &mut world.checker.transcript).flat_map(|t| t.lines.drain(..)));
    }
    let streams = world.expect("a scenario starts with `cluster`").streams;
    lines.push(format!("  streams: {} moved, {} failed", streams.move_count, streams.failure_count));
    lines.join("\n")
}

#[test]
fn committed_changes_equal_the_golden_traces() {
    let text = std::fs::read_to_string(TRACES_PATH).unwrap();
    let expected = Vec::from_iter(text.trim_end().split("\n\n"));
    let actual = std::thread::scope(|scope| {
        let threads = Vec::from_iter(expected.iter().map(|scenario| scope.spawn(|| play_scenario(scenario))));
        Vec::from_iter(threads.into_iter().map(|thread| thread.join().unwrap()))
    });
    if std::env::var_os("LAYERPOOL_UPDATE_TRACES").is_some() {
        return std::fs::write(TRACES_PATH, actual.join("\n\n") + "\n").unwrap();
    }
    for (actual, expected) in actual.iter().zip(expected) {
        assert!(actual == expected, "expected:\n{expected}\n\nactual:\n{actual}");
    }
}
