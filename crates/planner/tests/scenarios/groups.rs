//! Where the planner forms groups, and where it keeps single machines.

use crate::simulation::*;
use layerpool_fleet::Fleet;
use layerpool_planner::*;
use layerpool_types::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Machines with 9 GB, from `(count, read GB/s, link)`. Each has 30 GOP/s for each GB/s.
fn build_fleet(machines: &[(usize, f64, &str)]) -> Fleet {
    let mut text = "switch = [{ name = 'core' }]\n\
         wifi_cell = [{ name = 'air', rate = '600 Mbit/s', uplink = { to = 'core', rate = '1 Gbit/s' } }]\n"
        .to_owned();
    for (index, (count, read, link)) in machines.iter().enumerate() {
        text += &format!(
            "[[machine]]\nname = 'node{index}'\ncount = {count}\nbudget = '9 GB'\ncores = 1\nlinks = [{{ {link} }}]\n\
             speed = {{ read_gb_per_second = {read:?}, matrix_gop_per_second = {:?} }}\n",
            30.0 * read
        );
    }
    text.parse().unwrap()
}

const LAN: &str = "to = 'core', rate = '10 Gbit/s'";

fn form_plan(fleet: Fleet, model: &str) -> Simulation {
    let mut simulation = Simulation::new(fleet, build_workload(model, 6, 32_768));
    simulation.run_until_active();
    simulation
}

fn list_member_counts(simulation: &Simulation) -> Vec<usize> {
    simulation.chains.iter().flat_map(|current| list_groups(&current.chain.stages)).map(<[Stage]>::len).collect()
}

#[test]
fn equal_machines_form_groups_on_a_lan_and_not_on_wifi() {
    let simulation = form_plan(build_fleet(&[(20, 12.0, LAN)]), "studio,layers=20");
    assert!(list_member_counts(&simulation).iter().all(|&count| count >= 4), "{:?}", list_member_counts(&simulation));
    let wifi = "to = 'air', rate = '300 Mbit/s', delay_ms = 1, jitter_ms = 2";
    assert_eq!(list_member_counts(&form_plan(build_fleet(&[(20, 12.0, wifi)]), "studio,layers=20")), [1; 20]);
}

#[test]
fn shares_follow_the_speeds_of_the_members() {
    let simulation = form_plan(build_fleet(&[(1, 20.0, LAN), (2, 10.0, LAN)]), "studio,layers=2");
    let mut fractions = Vec::from_iter(simulation.list_stages().map(|stage| (stage.node, stage.share.get_fraction())));
    fractions.sort_by_key(|&(node, _)| node);
    assert_eq!(Vec::from_iter(fractions.iter().map(|&(_, fraction)| fraction)), [0.5, 0.25, 0.25]);
}

#[test]
fn a_member_with_little_memory_gets_the_share_that_fits() {
    let mut fleet = build_fleet(&[(3, 10.0, LAN)]);
    (fleet.machines[0].budget_bytes, fleet.machines[2].budget_bytes) = (20_000_000_000, 6_000_000_000);
    fleet.machines[1].budget_bytes = fleet.machines[0].budget_bytes;
    let simulation = form_plan(fleet, "studio,layers=4");
    let member = simulation.list_stages().find(|stage| stage.node == simulation.find_node("node0-2")).unwrap();
    assert_eq!(list_member_counts(&simulation), [3]);
    assert!((0.15..0.3).contains(&member.share.get_fraction()), "{member:?}");
}

#[test]
fn fast_machines_keep_a_chain_on_a_virtual_network_and_form_groups_on_a_lan() {
    let has_groups = |link: &str| {
        let mut fleet = build_fleet(&[(20, 80.0, link)]);
        fleet.machines.iter_mut().for_each(|machine| machine.budget_bytes = 29_000_000_000);
        list_member_counts(&form_plan(fleet, "studio")).iter().any(|&count| count > 1)
    };
    assert!(has_groups("to = 'core', rate = '1 Gbit/s', delay_ms = 0.04"));
    assert!(has_groups("to = 'core', rate = '1500 Mbit/s', delay_ms = 0.15"));
    assert!(!has_groups("to = 'core', rate = '1500 Mbit/s', delay_ms = 0.15, spread_ms = 0.75"));
    assert!(!has_groups("to = 'core', rate = '1500 Mbit/s', delay_ms = 0.5, spread_ms = 0.1"));
}

#[test]
fn groups_are_given_up_once_for_slow_exchanges_and_not_for_noise() {
    let mut simulation = form_plan(build_fleet(&[(8, 12.0, LAN)]), "studio,layers=8");
    let rng = &mut ChaCha8Rng::seed_from_u64(1);
    for _ in 0..120 {
        // Exchanges are mostly as predicted, and ten times as slow in every fourth half minute.
        let factor = if (simulation.now_seconds / 30).is_multiple_of(4) { 10 } else { 1 };
        for (node, machine) in simulation.pool.nodes.values_mut().zip(&mut simulation.fleet.machines) {
            node.exchange_microseconds = Some(factor * rng.random_range(300..1200));
            machine.links[0].spread_microseconds = rng.random_range(0..200);
        }
        simulation.run_seconds(30);
    }
    assert!(simulation.history.len() == 1 && list_member_counts(&simulation).iter().all(|&count| count > 1));
    simulation.pool.nodes.values_mut().for_each(|node| node.exchange_microseconds = Some(20_000));
    simulation.run_seconds(300);
    assert_eq!(simulation.count_changes(ChangeKind::Improvement), 1);
    simulation.run_seconds(3600);
    assert_eq!((list_member_counts(&simulation), simulation.history.len()), (vec![1; 8], 2));
}

#[test]
fn no_time_of_exchanges_leaves_the_chats_much_slower_than_on_single_machines() {
    let fleet = build_fleet(&[(8, 12.0, LAN)]);
    let mut plain = Simulation::new(fleet.clone(), build_workload("studio,layers=8", 6, 32_768));
    plain.pool.group_policy = GroupPolicy::Never;
    plain.run_until_active();
    for microseconds in [1000, 2000, 4000, 6000, 8000, 10_000, 12_000, 16_000] {
        let mut simulation = form_plan(fleet.clone(), "studio,layers=8");
        simulation.pool.nodes.values_mut().for_each(|node| node.exchange_microseconds = Some(microseconds));
        simulation.run_seconds(1800);
        let (ratio, member_counts) =
            (simulation.predict_speed() / plain.predict_speed(), list_member_counts(&simulation));
        println!("{microseconds} microseconds: {ratio:.2} times the chain's speed with {member_counts:?}");
        assert!(ratio > 0.95 && simulation.history.len() <= 2);
    }
}

#[test]
fn groups_hold_a_model_whose_whole_layers_do_not_fit() {
    assert!(list_member_counts(&form_plan(build_fleet(&[(21, 12.0, LAN)]), "studio,layers=26")).len() < 21);
}

#[test]
fn a_tiny_model_gets_groups_only_in_tests_that_demand_them() {
    for (policy, has_groups) in [(GroupPolicy::WhereFaster, false), (GroupPolicy::Always, true)] {
        let mut simulation = Simulation::new(build_fleet(&[(4, 12.0, LAN)]), build_workload("sparse", 6, 1024));
        simulation.pool.group_policy = policy;
        simulation.run_until_active();
        assert_eq!(list_member_counts(&simulation).iter().any(|&count| count > 1), has_groups);
    }
}
