//! The change that would help a plan most.

use crate::{placement::build_simulation, simulation::*};
use layerpool_planner::*;

fn find_action(simulation: &mut Simulation) -> Option<Action> {
    simulation.run_until_active();
    find_best_change(simulation.get_inputs()).map(|advice| advice.action)
}

#[test]
fn a_needed_machine_on_wifi_should_be_wired_and_then_gains_what_was_predicted() {
    let mut simulation = build_simulation(&["desktop 1 2.6 50 CABLE", "laptop 1 2.6 50 WIFI"]);
    assert_eq!(find_action(&mut simulation), Some(Action::WireMachine { node: "laptop-0".to_owned() }));
    let mut wired = build_simulation(&["desktop 2 2.6 50 CABLE"]);
    wired.run_until_active();
    let advice = find_best_change(simulation.get_inputs()).unwrap();
    assert!((advice.new_tokens_per_second / wired.predict_speed() - 1.0).abs() < 0.05, "{advice:?}");
}

#[test]
fn a_fast_machine_should_get_the_memory_that_takes_the_layers_off_a_slow_one() {
    let action = find_action(&mut build_simulation(&["fast 1 3.5 100 CABLE", "slow 1 8 10 CABLE"]));
    assert_eq!(action, Some(Action::AddMemory { added_bytes: 2_000_000_000, node: "fast-0".to_owned() }));
}

#[test]
fn a_lone_machine_with_room_needs_a_second_one() {
    let action = find_action(&mut build_simulation(&["desktop 1 8 50 CABLE"]));
    assert_eq!(action, Some(Action::AddMachine { node: "desktop-0".to_owned() }));
}

#[test]
fn a_member_that_has_become_slow_should_be_removed_if_a_spare_can_replace_it() {
    let mut simulation = build_simulation(&["desktop 2 2.6 50 CABLE", "spare 1 2.6 50 CABLE"]);
    simulation.set_presence("spare", false);
    simulation.run_until_active();
    simulation.set_presence("spare", true);
    let speed = simulation.get_node_mut("desktop-1").speed.as_mut().unwrap();
    *speed = speed.apply_cpu_share(Some(10));
    let advice = find_best_change(simulation.get_inputs()).unwrap();
    assert!(advice.to_string().starts_with("Pause or remove desktop-1: chats would be"), "{advice}");
}

#[test]
fn nothing_is_advised_without_a_plan_or_with_enough_spares() {
    let mut simulation = build_simulation(&[r#"desktop 40 8 50 { to = "core", rate = "10 Gbit/s" }"#]);
    assert_eq!(find_best_change(simulation.get_inputs()), None);
    assert_eq!(find_action(&mut simulation), None);
}
