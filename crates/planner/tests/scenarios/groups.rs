//! Where the planner forms groups, and where it keeps single machines.

use crate::simulation::*;
use layerpool_fleet::Fleet;
use layerpool_types::*;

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
    simulation.pool.allows_groups = true;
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
