//! Histories that a recovery or an old disk forks, and their merge. The checker refuses an epoch with two plans.

use crate::simulation::{
    machine::{WIRED_LINK, build_workload, get_machine_index},
    seeds::assert_seeds_pass,
    world::World,
};
use crate::{ControlView, SelectionChange, access::AccessChange, commands::Request};
use layerpool_planner::Workload;
use layerpool_types::{Availability, KeyId, KeyKind, KeyRecord};
use rand::Rng;
use std::{collections::BTreeSet, time::Duration};

const START_UNIX_SECONDS: u64 = 1_800_000_000;

fn start_cluster(seed: u64, machine_count: usize) -> World {
    let mut world = World::start_serving(seed, &vec![(12, WIRED_LINK); machine_count], true);
    (0..machine_count).for_each(|index| world.install_model_files(index));
    world.unix_seconds = START_UNIX_SECONDS;
    world
}

fn create_key(world: &mut World, index: usize, name: &str) {
    let (kind, origin) = (KeyKind::Personal { name: name.into() }, Default::default());
    let record = KeyRecord { kind, created_unix_seconds: 0, is_revoked: false, origin };
    world.run_request(index, Request::ChangeAccess(AccessChange::StoreKey(KeyId::hash_key(name), record))).unwrap();
}

fn revoke_key(world: &mut World, index: usize, name: &str) {
    world.run_request(index, Request::ChangeAccess(AccessChange::RevokeKeys(vec![KeyId::hash_key(name)]))).unwrap();
}

fn revoke_many_keys(world: &mut World, index: usize, prefix: &str) {
    for batch in 0..5 {
        let ids = (0..250).map(|key_index| KeyId::hash_key(&format!("{prefix}-{batch}-{key_index}")));
        world.run_request(index, Request::ChangeAccess(AccessChange::RevokeKeys(ids.collect()))).unwrap();
    }
}

fn accepts_key(view: &ControlView, name: &str) -> bool {
    view.access.keys.get(&KeyId::hash_key(name)).is_some_and(|record| !record.is_revoked)
}

fn get_view(world: &World, index: usize) -> &ControlView {
    &world.machines[index].get_running_process().unwrap().view
}

/// Has machine `index` commit and activate a plan for model `model_index`.
fn change_model(world: &mut World, index: usize, model_index: u8) {
    let epoch = get_view(world, index).active_epoch;
    world.set_model(index, model_index);
    world.wait_until(200, |world| get_view(world, index).active_epoch > epoch);
}

fn isolate_machines(world: &mut World, side: &[usize]) {
    let others = (0..world.machines.len()).filter(|index| !side.contains(index));
    world.blocked_pairs =
        others.flat_map(|other| side.iter().flat_map(move |&own| [(own, other), (other, own)])).collect();
}

fn recover_quorum(world: &mut World, index: usize) {
    let is_advised = |view: &ControlView| view.leader.is_none() && view.explanation.contains("layerpool recover");
    world.wait_until(20, |world| is_advised(get_view(world, index)));
    world.run_request(index, Request::Recover).unwrap();
}

#[test]
fn model_of_a_discarded_history_is_retained_until_the_merge() {
    let mut world = start_cluster(0, 7);
    let recovered = (0..7).find(|index| !world.list_voter_machines().contains(index)).unwrap();
    let voter = *world.list_voter_machines().first().unwrap();
    isolate_machines(&mut world, &[recovered]);
    recover_quorum(&mut world, recovered);
    change_model(&mut world, voter, 1);
    // The new leader's disk is full, so it cannot commit the merge.
    world.machines[recovered].is_disk_full = true;
    world.blocked_pairs.clear();
    world.wait_until(10, |world| get_view(world, voter).voters == [world.machines[recovered].id]);
    let (view, model) = (get_view(&world, voter), build_workload(1).model);
    assert!(view.find_workload(model).is_none());
    assert!(view.list_retained_models().iter().any(|retained| retained.hash == model));
}

#[test]
fn changes_behind_a_partition_survive_a_recovery_and_restarts() {
    for seed in 0..8 {
        let mut world = start_cluster(seed, 7);
        let others: Vec<usize> = (0..7).filter(|index| !world.list_voter_machines().contains(index)).collect();
        let (voter, recovered, expelled) = (*world.list_voter_machines().first().unwrap(), others[0], others[1]);
        let expelled_id = world.machines[expelled].id;
        create_key(&mut world, voter, "alice");
        world.run_seconds(2);
        isolate_machines(&mut world, &[recovered]);
        recover_quorum(&mut world, recovered);
        create_key(&mut world, voter, "bob");
        revoke_key(&mut world, voter, "alice");
        world.run_request(voter, Request::RemoveNode(expelled_id)).unwrap();
        world.kill_processes([expelled]);
        change_model(&mut world, voter, 1);

        // The new leader's disk is full, so the others restart before it can commit their changes.
        world.machines[recovered].is_disk_full = true;
        world.blocked_pairs.clear();
        let keeps_changes = |world: &World| {
            let view = get_view(world, voter);
            !accepts_key(view, "alice") && accepts_key(view, "bob") && view.nodes[&expelled_id].is_removed
        };
        let has_adopted = |world: &World| world.list_views().all(|view| view.voters == [world.machines[recovered].id]);
        world.wait_until(10, |world| has_adopted(world) || !keeps_changes(world));
        world.assert_throughout(1, keeps_changes);
        (0..7).filter(|index| !others.contains(index)).for_each(|index| world.start_process(index));
        world.machines[recovered].is_disk_full = false;
        world.assert_throughout(20, keeps_changes);

        let state = &world.checker.newest;
        assert!(state.is_removed(&expelled_id) && state.header.rotated_secret.is_some());
        assert!(world.list_views().all(|view| !accepts_key(view, "alice") && accepts_key(view, "bob")));
        let description = &get_view(&world, recovered).discarded_histories.last().unwrap().description;
        assert!(description.contains("plan"), "{description}");
        assert!(world.list_views().all(|view| view.requested_workload.as_deref() == Some(&build_workload(1))));
        assert!(world.machines.iter().all(|machine| machine.disks.last().unwrap().unmerged.is_empty()));
    }
}

/// The machines that are no voters are cut off, and the first of them recovers and is removed by the voters. Returns
/// that machine, and one voter.
fn remove_recovered_machine(world: &mut World) -> (usize, usize) {
    let voters = world.list_voter_machines();
    let others: Vec<usize> = (0..world.machines.len()).filter(|index| !voters.contains(index)).collect();
    let (recovered, voter) = (others[0], *voters.first().unwrap());
    isolate_machines(world, &others);
    recover_quorum(world, recovered);
    world.run_request(voter, Request::RemoveNode(world.machines[recovered].id)).unwrap();
    world.run_seconds(5);
    (recovered, voter)
}

#[test]
fn merge_removes_a_voter_of_the_surviving_history() {
    let mut world = start_cluster(1, 8);
    let (recovered, _) = remove_recovered_machine(&mut world);
    let (generation, id) = (world.checker.newest.version.generation, world.machines[recovered].id);
    assert!(world.list_voter_machines().len() == 3 && world.list_voter_machines().contains(&recovered));
    world.blocked_pairs.clear();
    world.wait_until(60, |world| world.checker.newest.is_removed(&id));
    assert_eq!(world.checker.newest.version.generation, generation);
}

#[test]
fn history_that_depends_on_a_removed_node_replaces_no_other() {
    let mut world = start_cluster(1, 7);
    let (recovered, voter) = remove_recovered_machine(&mut world);
    change_model(&mut world, voter, 1);
    let workload = get_view(&world, voter).workload.clone();
    world.kill_processes([recovered]);
    world.blocked_pairs.clear();
    world.assert_throughout(20, |world| get_view(world, voter).workload == workload);
    assert!(world.has_recovered() && world.list_views().all(|view| view.workload == workload));
}

#[test]
fn restarted_sole_voter_accepts_no_history_that_depends_on_a_removed_node() {
    let mut world = start_cluster(1, 3);
    create_key(&mut world, 0, "alice");
    world.run_seconds(1);
    world.kill_processes(0..2);
    recover_quorum(&mut world, 2);
    world.run_request(2, Request::RemoveNode(world.machines[0].id)).unwrap();
    revoke_key(&mut world, 2, "alice");
    world.run_seconds(1);
    world.kill_processes([2]);
    (0..2).for_each(|index| world.start_process(index));
    world.unix_seconds += 1000;
    recover_quorum(&mut world, 0);
    world.wait_until(20, |world| get_view(world, 1).leader == Some(world.machines[0].id));
    world.run_seconds(2);
    world.start_process(2);
    let is_merged = |view: &ControlView| view.leader.is_some() && !accepts_key(view, "alice");
    world.wait_until(45, |world| (1..3).all(|index| is_merged(get_view(world, index))));
}

#[test]
fn sole_voter_on_an_old_disk_repeats_no_epoch_and_loses_no_key() {
    // Each of the two histories is the longer one in some seeds.
    for seed in 0..8 {
        let mut world = start_cluster(seed, 2);
        let voter = get_machine_index(world.checker.newest.header.leader.unwrap());
        create_key(&mut world, voter, "alice");
        world.run_seconds(1);
        let disk_count = world.machines[voter].disks.len();
        change_model(&mut world, voter, 1);
        revoke_key(&mut world, voter, "alice");
        (0..=seed * 2).for_each(|index| create_key(&mut world, voter, &format!("first-{index}")));
        world.run_seconds(2);
        world.kill_processes(0..2);

        world.machines[voter].disks.truncate(disk_count);
        world.checker.expects_fork = true;
        world.start_process(voter);
        world.wait_until(10, |world| get_view(world, voter).leader.is_some());
        change_model(&mut world, voter, 1);
        create_key(&mut world, voter, "second");
        world.start_process(1 - voter);
        let is_merged = |view: &ControlView| {
            ["first-0", "second", "alice"].map(|name| accepts_key(view, name)) == [true, true, false]
                && view.discarded_histories.len() == 1
        };
        world.wait_until(30, |world| world.list_views().all(is_merged));
    }
}

#[test]
fn later_of_two_recoveries_wins_and_repeats_no_epoch() {
    for seed in 0..8 {
        let mut world = start_cluster(seed, 3);
        let mut epochs = Vec::new();
        for index in [1, 2] {
            world.kill_processes(0..3);
            world.unix_seconds += 60;
            world.start_process(index);
            recover_quorum(&mut world, index);
            change_model(&mut world, index, 1);
            epochs.push(get_view(&world, index).active_epoch);
        }
        assert!(epochs[0] < epochs[1], "{epochs:?}");
        world.start_process(1);
        world.wait_until(20, |world| world.list_views().all(|view| view.active_epoch >= epochs[1]));
    }
}

#[test]
fn node_that_only_lags_merges_nothing() {
    let mut world = start_cluster(2, 4);
    let absent = (0..4).find(|index| !world.list_voter_machines().contains(index)).unwrap();
    let present = (absent + 1) % 4;
    create_key(&mut world, present, "alice");
    world.run_seconds(2);
    world.kill_processes([absent]);
    change_model(&mut world, present, 1);
    revoke_key(&mut world, present, "alice");
    revoke_many_keys(&mut world, present, "other");
    world.start_process(absent);
    world.run_seconds(10);
    assert!(world.list_views().all(|view| !accepts_key(view, "alice") && view.discarded_histories.is_empty()));
}

#[test]
fn sole_voter_that_cannot_write_keeps_its_vote_until_a_member_recovers() {
    for restarts in [false, true] {
        let mut world = start_cluster(3, 2);
        let voter = get_machine_index(world.checker.newest.header.leader.unwrap());
        create_key(&mut world, voter, "alice");
        world.machines[voter].is_disk_full = true;
        if restarts {
            world.start_process(voter);
            world.run_seconds(4);
        }
        world.submit_request(voter, Request::Synchronize);
        world.wait_until(5, |world| get_view(world, voter).explanation.contains("cannot write"));
        world.wait_until(30, |world| get_view(world, 1 - voter).explanation.contains("cannot write"));
        world.assert_throughout(300, |world| world.checker.newest.version.generation == 0);
        recover_quorum(&mut world, 1 - voter);
        assert_eq!(world.list_voter_machines(), [1 - voter].into());
        change_model(&mut world, voter, 1);
        assert!(world.list_views().all(|view| accepts_key(view, "alice") && view.discarded_histories.is_empty()));
    }
}

#[test]
#[should_panic(expected = "known bug sole-voter-full-disk")]
fn pair_commits_although_its_voter_cannot_write() {
    let mut world = start_cluster(3, 2);
    let voter = get_machine_index(world.checker.newest.header.leader.unwrap());
    world.machines[voter].is_disk_full = true;
    world.submit_request(voter, Request::Synchronize);
    world.run_seconds(300);
    assert!(world.list_voter_machines().contains(&(1 - voter)), "known bug sole-voter-full-disk");
}

#[test]
#[should_panic(expected = "known bug sole-voter-stalled-disk")]
fn pair_commits_although_the_disk_of_its_voter_has_stalled() {
    let mut world = start_cluster(3, 2);
    let voter = world.get_leader_index();
    world.machines[voter].write_delay = Duration::from_secs(3600);
    world.submit_request(voter, Request::Synchronize);
    world.run_seconds(300);
    assert!(world.run_request(1 - voter, Request::Synchronize).is_ok(), "known bug sole-voter-stalled-disk");
}

#[test]
fn vote_returns_to_the_sole_stage_once_it_can_write() {
    let mut world = World::start_serving(1, &[(12, WIRED_LINK), (0, WIRED_LINK)], true);
    assert_eq!(world.list_voter_machines(), [0].into());
    world.machines[0].is_disk_full = true;
    world.start_process(0);
    recover_quorum(&mut world, 1);
    world.start_process(1);
    world.assert_throughout(60, |world| world.list_voter_machines() == [1].into());
    world.machines[0].is_disk_full = false;
    world.wait_until(40, |world| world.list_voter_machines() == [0].into() && world.has_converged());
    world.kill_processes(0..2);
    world.start_process(0);
    world.wait_until(20, |world| get_view(world, 0).is_confirmed);
}

#[test]
fn merge_keeps_new_keys_and_old_revocations_after_a_thousand_revocations() {
    let mut world = start_cluster(2, 4);
    let recovered = (0..4).find(|index| !world.list_voter_machines().contains(index)).unwrap();
    let voter = (recovered + 1) % 4;
    create_key(&mut world, voter, "alice");
    revoke_many_keys(&mut world, voter, "before");
    world.run_seconds(2);
    isolate_machines(&mut world, &[recovered]);
    recover_quorum(&mut world, recovered);
    create_key(&mut world, voter, "bob");
    revoke_key(&mut world, voter, "alice");
    revoke_many_keys(&mut world, voter, "after");
    world.blocked_pairs.clear();
    world.wait_until(60, World::has_converged);
    world.run_seconds(5);
    assert!(world.list_views().all(|view| accepts_key(view, "bob") && !accepts_key(view, "alice")));
}

#[test]
fn old_disks_of_all_machines_repeat_no_epoch() {
    for machine_count in [1, 2, 3, 5] {
        let mut world = start_cluster(1, machine_count);
        let disk_counts = Vec::from_iter(world.machines.iter().map(|machine| machine.disks.len()));
        world.checker.expects_fork = true;
        let mut epochs = Vec::new();
        for _ in 0..3 {
            change_model(&mut world, 0, 1);
            epochs.push(get_view(&world, 0).active_epoch);
            world.kill_processes(0..machine_count);
            world.unix_seconds += 5;
            for (index, disk_count) in disk_counts.iter().enumerate() {
                world.machines[index].disks.truncate(*disk_count);
                world.start_process(index);
            }
            world.wait_until(20, |world| get_view(world, 0).leader.is_some());
        }
        assert!(epochs.is_sorted_by(|earlier, later| earlier < later), "{machine_count} machines: {epochs:?}");
    }
}

/// Restores the only machine's disk and clock, and returns the epoch of a plan for model `model_index`.
fn commit_plan_after_restore(world: &mut World, disk_count: usize, model_index: u8) -> u64 {
    world.checker.expects_fork = true;
    world.machines[0].disks.truncate(disk_count);
    world.start_process(0);
    world.wait_until(20, |world| get_view(world, 0).leader.is_some());
    change_model(world, 0, model_index);
    get_view(world, 0).active_epoch
}

#[test]
fn hundred_restores_of_the_disk_together_with_the_clock_repeat_no_epoch() {
    let mut world = start_cluster(1, 1);
    let disk_count = world.machines[0].disks.len();
    let epochs = BTreeSet::from_iter((0..100).map(|_| commit_plan_after_restore(&mut world, disk_count, 1)));
    assert!(epochs.len() == 100 && epochs.last() < Some(&(1 << 53)), "{epochs:?}");
}

#[test]
#[should_panic(expected = "known bug clock-restore-repeats-epoch")]
fn restore_of_the_disk_the_clock_and_the_random_state_repeats_no_epoch() {
    let [first_epoch, second_epoch] = [1, 3].map(|model_index| {
        let mut world = start_cluster(1, 1);
        world.install_models(0, 0..4);
        let disk_count = world.machines[0].disks.len();
        commit_plan_after_restore(&mut world, disk_count, model_index)
    });
    assert_ne!(first_epoch, second_epoch, "known bug clock-restore-repeats-epoch");
}

#[test]
fn epochs_stay_consecutive_after_an_election_without_a_restarted_voter() {
    let mut world = start_cluster(1, 5);
    let leader = get_machine_index(world.checker.newest.header.leader.unwrap());
    let follower = (leader + 1) % 5;
    world.start_process(follower);
    world.run_seconds(10);
    world.kill_processes([leader]);
    world.wait_until(10, |world| world.checker.newest.header.leader != Some(world.machines[leader].id));
    assert_eq!(world.checker.newest.header.get_next_epoch(), world.get_epoch() + 1);
}

/// An hour after the revocation of the key "ana", which machine 2 has missed.
fn revoke_key_behind_partition() -> World {
    let mut world = start_cluster(1, 3);
    create_key(&mut world, 0, "ana");
    world.wait_until(5, |world| accepts_key(get_view(world, 2), "ana"));
    isolate_machines(&mut world, &[2]);
    world.run_seconds(10);
    revoke_key(&mut world, 0, "ana");
    world.run_seconds(3600);
    assert!(!accepts_key(get_view(&world, 0), "ana"));
    world
}

#[test]
#[should_panic(expected = "known bug partitioned-node-accepts-revoked-key")]
fn partitioned_node_stops_accepting_a_revoked_key_within_an_hour() {
    let world = revoke_key_behind_partition();
    let view = get_view(&world, 2);
    assert!(!(view.is_confirmed && accepts_key(view, "ana")), "known bug partitioned-node-accepts-revoked-key");
}

#[test]
#[should_panic(expected = "known bug absent-stage-uses-cleared-pages")]
fn partitioned_node_stops_using_a_cleared_cache_within_a_minute() {
    let mut world = start_cluster(1, 3);
    isolate_machines(&mut world, &[2]);
    world.run_seconds(10);
    world.run_request(0, Request::ChangeAccess(AccessChange::RaiseCacheGeneration(1))).unwrap();
    world.run_seconds(60);
    let view = get_view(&world, 2);
    assert!(!view.is_confirmed || view.access.cache_generation == 1, "known bug absent-stage-uses-cleared-pages");
}

#[test]
#[should_panic(expected = "known bug restore-undoes-unseen-revocation")]
fn restored_only_voter_serves_no_revoked_key_before_a_newer_member_connects() {
    let mut world = World::new(1, &[(6, WIRED_LINK), (6, WIRED_LINK), (0, WIRED_LINK)], None);
    world.kill_processes([2]);
    world.run_seconds(25);
    let voter = get_machine_index(world.checker.newest.header.leader.unwrap());
    create_key(&mut world, voter, "ana");
    world.run_seconds(2);
    let disk_count = world.machines[voter].disks.len();
    world.kill_processes([1 - voter]);
    world.start_process(2);
    world.wait_until(20, |world| accepts_key(get_view(world, 2), "ana"));
    revoke_key(&mut world, voter, "ana");
    world.run_seconds(1);
    world.kill_processes([voter]);
    world.machines[voter].disks.truncate(disk_count);
    world.checker.expects_fork = true;
    // Machine 2 would connect after 2 s, within the time for which the only voter waits before it leads.
    isolate_machines(&mut world, &[2]);
    (0..2).for_each(|index| world.start_process(index));
    world.run_seconds(2);
    let view = get_view(&world, voter);
    assert!(!(view.is_confirmed && accepts_key(view, "ana")), "known bug restore-undoes-unseen-revocation");
}

#[test]
fn partitioned_node_refuses_a_revoked_key_once_it_reconnects() {
    let mut world = revoke_key_behind_partition();
    world.blocked_pairs.clear();
    world.wait_until(10, |world| !accepts_key(get_view(world, 2), "ana"));
}

#[test]
#[should_panic(expected = "known bug partitioned-node-accepts-revoked-key")]
fn partitioned_node_stops_accepting_a_removed_machine_within_an_hour() {
    let mut world = start_cluster(1, 5);
    let id = world.machines[4].id;
    isolate_machines(&mut world, &[3, 4]);
    world.run_seconds(10);
    world.run_request(0, Request::RemoveNode(id)).unwrap();
    world.run_seconds(3600);
    let view = get_view(&world, 3);
    assert!(!view.is_confirmed || view.nodes[&id].is_removed, "known bug partitioned-node-accepts-revoked-key");
}

#[test]
#[should_panic(expected = "known bug sole-stage-serves-stale-state")]
fn machines_that_were_off_during_a_revocation_do_not_confirm_each_other() {
    let fleet = [(0, WIRED_LINK), (0, WIRED_LINK), (0, WIRED_LINK), (0, WIRED_LINK), (12, WIRED_LINK)];
    let mut world = World::start_serving(1, &fleet, true);
    create_key(&mut world, 0, "ana");
    world.run_seconds(5);
    world.kill_processes([3, 4]);
    world.run_seconds(5);
    revoke_key(&mut world, 0, "ana");
    world.kill_processes(0..3);
    [3, 4].into_iter().for_each(|index| world.start_process(index));
    world.run_seconds(30);
    let view = get_view(&world, 4);
    assert!(!(view.is_confirmed && accepts_key(view, "ana")), "known bug sole-stage-serves-stale-state");
}

#[test]
#[should_panic(expected = "known bug removed-machine-keeps-its-keys")]
fn key_without_a_recorded_origin_ends_with_the_machine_that_created_it() {
    let mut world = start_cluster(1, 4);
    let machine = (0..4).find(|index| !world.list_voter_machines().contains(index)).unwrap();
    let other = (machine + 1) % 4;
    create_key(&mut world, machine, "ana");
    world.run_request(other, Request::RemoveNode(world.machines[machine].id)).unwrap();
    world.run_seconds(30);
    let view = get_view(&world, other);
    let is_suspended = view.access.suspended_keys.contains(&KeyId::hash_key("ana"));
    assert!(is_suspended || !accepts_key(view, "ana"), "known bug removed-machine-keeps-its-keys");
}

#[test]
fn departure_without_a_quorum_is_committed_by_the_member_that_stored_it() {
    let mut world = start_cluster(1, 4);
    let voters = Vec::from_iter(world.list_voter_machines());
    let other = (0..4).find(|index| !voters.contains(index)).unwrap();
    for (departing, holder) in [(other, voters[0]), (voters[0], other)] {
        world = start_cluster(1, 4);
        let [id, holder_id] = [departing, holder].map(|index| world.machines[index].id);
        isolate_machines(&mut world, &[departing, holder]);
        world.run_request(departing, Request::RemoveNode(id)).unwrap_err();
        world.run_request(departing, Request::AnnounceDeparture(vec![holder_id])).unwrap();
        world.kill_processes([departing, holder]);
        world.blocked_pairs.clear();
        world.start_process(holder);
        world.wait_until(60, |world| world.checker.newest.has_left(&id));
    }
}

#[test]
#[should_panic(expected = "known bug paused-leave-needs-voter")]
fn departure_while_the_only_voter_is_off_is_committed_after_its_return() {
    let mut world = start_cluster(1, 2);
    let voter = get_machine_index(world.checker.newest.header.leader.unwrap());
    let id = world.machines[1 - voter].id;
    world.kill_processes([voter]);
    world.run_request(1 - voter, Request::RemoveNode(id)).unwrap_err();
    world.kill_processes([1 - voter]);
    world.start_process(voter);
    world.run_seconds(60);
    assert!(world.checker.newest.is_removed(&id), "known bug paused-leave-needs-voter");
}

#[test]
fn recovered_vote_stays_with_a_spare_that_can_hold_the_model() {
    let mut world = World::start_serving(1, &[(12, WIRED_LINK), (0, WIRED_LINK)], true);
    world.machines[1].budget_bytes = world.machines[0].budget_bytes;
    world.start_process(1);
    world.wait_until(20, World::has_converged);
    world.machines[0].is_disk_full = true;
    world.start_process(0);
    recover_quorum(&mut world, 1);
    world.machines[0].is_disk_full = false;
    world.assert_throughout(90, |world| world.list_voter_machines() == [1].into());
    world.machines[1].availability = Availability::Paused;
    world.publish_facts(1);
    world.wait_until(20, |world| world.list_voter_machines() == [0].into());
}

#[test]
fn later_request_survives_a_merge() {
    // Whether the discarded history sets model 1 before or after the surviving one sets model 2, if that does.
    for (order, expected) in [(&[1][..], 1), (&[1, 2], 2), (&[2, 1], 1)] {
        let mut world = start_cluster(2, 4);
        let recovered = (0..4).find(|index| !world.list_voter_machines().contains(index)).unwrap();
        let voter = (recovered + 1) % 4;
        let shards = &mut world.machines[recovered].shards;
        shards.insert(build_workload(2).model, shards[&build_workload(0).model].clone());
        world.publish_facts(recovered);
        isolate_machines(&mut world, &[recovered]);
        recover_quorum(&mut world, recovered);
        world.run_seconds(60);
        for &model_index in order {
            // With one request, the clock does not matter.
            world.unix_seconds = if order.len() == 1 { 0 } else { world.unix_seconds + 1000 };
            change_model(&mut world, if model_index == 1 { voter } else { recovered }, model_index);
        }
        world.blocked_pairs.clear();
        world.run_seconds(20);
        let has_model = |view: &ControlView| view.workload.as_ref().unwrap().model.0[0] == expected;
        assert!(world.list_views().all(has_model), "{order:?}");
        world.wait_until(200, World::has_recovered);
    }
}

/// Both histories run random commands. One member misses the later ones, and returns after the merge.
#[test]
fn merge_keeps_the_last_confirmed_command_and_names_that_of_the_other_history() {
    assert_seeds_pass(24, |seed| {
        let mut world = start_cluster(seed, 4);
        let recovered = (0..4).find(|index| !world.list_voter_machines().contains(index)).unwrap();
        let (sides, late_member) = ([recovered, (recovered + 1) % 4], (recovered + 2) % 4);
        isolate_machines(&mut world, &[recovered]);
        recover_quorum(&mut world, recovered);
        let (mut expected, mut last_commands) = (build_workload(0), [None, None]);
        let command_count = world.random.random_range(1..6);
        let first_missed_index = world.random.random_range(0..command_count);
        for command_index in 0..command_count {
            if command_index == first_missed_index {
                world.kill_processes([late_member]);
            }
            world.run_seconds(10);
            let [side, model_index] = [(); 2].map(|()| world.random.random_range(0..2));
            let mut workload = build_workload(model_index as u8);
            workload.context_tokens -= command_index + 1;
            if world.random.random_bool(0.3) {
                let oversized = Workload { context_tokens: 1_000_000, ..workload };
                let request = world.start_model_command(sides[side], oversized, true);
                world.run_request(sides[side], request).unwrap();
                let withdrawal = SelectionChange::Withdraw(get_view(&world, sides[side]).get_latest_revision());
                world.run_request(sides[side], Request::ChangeSelection(withdrawal)).unwrap();
            } else {
                world.select_workload(sides[side], workload.clone());
                (expected, last_commands[side]) = (workload.clone(), Some(workload));
            }
        }
        world.blocked_pairs.clear();
        world.run_seconds(30);
        world.start_process(late_member);
        world.run_seconds(30);
        world.wait_until(200, World::has_recovered);
        let discarded = last_commands.into_iter().flatten().find(|workload| *workload != expected);
        let is_expected = |view: &ControlView| {
            let mentions = |text: &str| view.discarded_selections.iter().any(|history| history.description == text);
            view.workload.as_deref() == Some(&expected)
                && !mentions(&expected.to_string())
                && discarded
                    .as_ref()
                    .map_or(view.discarded_selections.is_empty(), |workload| mentions(&workload.to_string()))
        };
        let is_correct = world.list_views().all(is_expected);
        is_correct.then_some(()).ok_or(format!("expected {expected}; {:?}", get_view(&world, 0).discarded_selections))
    });
}

#[test]
fn member_can_recover_beside_a_sole_voter_with_a_stalled_disk() {
    let mut world = start_cluster(3, 2);
    let voter = get_machine_index(world.checker.newest.header.leader.unwrap());
    world.machines[voter].write_delay = Duration::from_secs(3600);
    world.submit_request(voter, Request::Synchronize);
    world.assert_throughout(25, |world| world.list_voter_machines() == [voter].into());
    recover_quorum(&mut world, 1 - voter);
    create_key(&mut world, 1 - voter, "alice");
}

#[test]
fn sole_voter_leads_again_once_it_can_write() {
    let mut world = start_cluster(3, 2);
    let voter = get_machine_index(world.checker.newest.header.leader.unwrap());
    world.machines[voter].is_disk_full = true;
    world.submit_request(voter, Request::Synchronize);
    world.wait_until(30, |world| world.list_views().all(|view| view.leader.is_none()));
    world.machines[voter].is_disk_full = false;
    world.wait_until(5, World::has_converged);
    assert!(world.list_views().all(|view| !view.explanation.contains("cannot write")));
    assert_eq!(world.checker.newest.version.generation, 0);
}

#[test]
#[should_panic(expected = "known bug handover-moves-pair-vote")]
fn member_of_a_pair_serves_after_a_restart_without_the_voter() {
    let mut world = start_cluster(1, 2);
    let member = 1 - get_machine_index(world.checker.newest.header.leader.unwrap());
    world.kill_processes(0..2);
    world.start_process(member);
    world.run_seconds(120);
    assert!(get_view(&world, member).is_confirmed, "known bug handover-moves-pair-vote");
}

#[test]
fn member_of_a_pair_that_restarts_without_the_voter_serves_only_after_a_recovery() {
    let mut world = start_cluster(1, 2);
    let member = 1 - get_machine_index(world.checker.newest.header.leader.unwrap());
    world.kill_processes(0..2);
    world.start_process(member);
    world.assert_throughout(120, |world| !get_view(world, member).is_confirmed);
    recover_quorum(&mut world, member);
    assert!(get_view(&world, member).is_confirmed);
}

/// Commits a plan while another machine has recovered behind a partition. Returns its epoch after the merge.
fn commit_plan_beside_recovery() -> (World, u64) {
    let mut world = start_cluster(2, 4);
    let recovered = (0..4).find(|index| !world.list_voter_machines().contains(index)).unwrap();
    let voter = (recovered + 1) % 4;
    isolate_machines(&mut world, &[recovered]);
    recover_quorum(&mut world, recovered);
    change_model(&mut world, voter, 1);
    let epoch = get_view(&world, voter).plans.last().unwrap().epoch;
    world.blocked_pairs.clear();
    world.run_seconds(30);
    (world, epoch)
}

fn has_plan(view: &ControlView, epoch: u64) -> bool {
    view.plans.iter().any(|plan| plan.epoch == epoch)
}

#[test]
#[should_panic(expected = "known bug recover-discards-commits")]
fn plan_behind_a_partition_survives_a_recovery() {
    let (world, epoch) = commit_plan_beside_recovery();
    assert!(world.list_views().all(|view| has_plan(view, epoch)), "known bug recover-discards-commits");
}

#[test]
fn plan_that_a_recovery_behind_a_partition_discards_is_named_on_every_node() {
    let (world, epoch) = commit_plan_beside_recovery();
    let names_plan = |view: &ControlView| {
        view.discarded_histories.iter().any(|history| history.description.contains(&epoch.to_string()))
    };
    assert!(world.list_views().all(|view| !has_plan(view, epoch) && names_plan(view)));
}

#[test]
fn failed_voter_is_replaced_while_another_runs_another_release() {
    let mut world = start_cluster(1, 7);
    let leader = world.get_leader_index();
    let followers = Vec::from_iter(world.list_voter_machines().into_iter().filter(|index| *index != leader));
    let id = world.machines[followers[0]].id;
    world.get_process(leader).control.set_other_release_nodes([id].into());
    world.kill_processes([followers[0], followers[1]]);
    // A machine that reboots into the other release keeps its vote.
    let voters = world.list_voter_machines();
    world.assert_throughout(80, |world| world.list_voter_machines() == voters);
    world.run_seconds(40);
    let voters = world.list_voter_machines();
    assert!(!voters.contains(&followers[1]) && voters.contains(&followers[0]) && voters.len() == 5, "{voters:?}");
    world.kill_processes([followers[2]]);
    create_key(&mut world, leader, "ana");
}

#[test]
fn voter_on_another_release_keeps_its_vote_until_it_stops_or_is_removed() {
    for is_removed in [false, true] {
        let mut world = start_cluster(1, 4);
        let (leader, voters) =
            (get_machine_index(world.checker.newest.header.leader.unwrap()), world.list_voter_machines());
        let upgraded = *voters.iter().find(|index| **index != leader).unwrap();
        let id = world.machines[upgraded].id;
        let set_other_release_nodes = |world: &mut World, nodes| {
            world.machines[leader].process.as_mut().unwrap().control.set_other_release_nodes(nodes);
        };
        world.kill_processes([upgraded]);
        set_other_release_nodes(&mut world, [id].into());
        world.assert_throughout(60, |world| world.list_voter_machines() == voters);
        if is_removed {
            world.run_request(leader, Request::RemoveNode(id)).unwrap();
        } else {
            set_other_release_nodes(&mut world, [].into());
        }
        world.wait_until(15, |world| !world.list_voter_machines().contains(&upgraded));
    }
}

/// Submits the first request on the side of the voters and the second after a recovery, and merges the histories.
fn merge_requests(build_request: impl Fn(&mut World, usize, usize) -> Request) -> World {
    let mut world = start_cluster(2, 4);
    let recovered = (0..4).find(|index| !world.list_voter_machines().contains(index)).unwrap();
    isolate_machines(&mut world, &[recovered]);
    recover_quorum(&mut world, recovered);
    for (request_index, index) in [(recovered + 1) % 4, recovered].into_iter().enumerate() {
        let request = build_request(&mut world, request_index, index);
        world.run_request(index, request).unwrap();
        world.run_seconds(1);
    }
    world.blocked_pairs.clear();
    world.run_seconds(30);
    assert!(world.list_views().all(|view| view.unmerged_models.is_empty()));
    world
}

#[test]
fn merge_keeps_a_default_model_and_an_added_model_of_one_name() {
    for addition_index in 0..2 {
        let world = merge_requests(|world, request_index, index| match request_index == addition_index {
            true => world.build_addition("model-1", Some(build_workload(5))),
            false => world.start_model_command(index, build_workload(1), false),
        });
        for view in world.list_views() {
            assert_eq!(view.requested_workload.as_deref(), Some(&build_workload(1)));
            assert!(view.find_added_model("model-1").is_some(), "addition_index is {addition_index}");
        }
    }
}

#[test]
fn merge_names_the_discarded_addition_whichever_clock_is_ahead() {
    for discarded_index in 0..2 {
        let world = merge_requests(|world, request_index, _| {
            let mut request = world.build_addition("small", Some(build_workload(5 + request_index as u8)));
            if let Request::ChangeSelection(SelectionChange::SetAddedModel(model)) = &mut request {
                let clock_offset_ms = if request_index == discarded_index { 0 } else { 3_600_000 };
                std::sync::Arc::make_mut(model).revision.unix_milliseconds += clock_offset_ms;
            }
            request
        });
        for view in world.list_views() {
            assert_eq!(*view.added_models[0].workload, build_workload(6 - discarded_index as u8));
            let [record] = &view.discarded_additions[..] else { panic!("{:?}", view.discarded_additions) };
            assert!(record.description.contains(&format!("model-{}", 5 + discarded_index)), "{record:?}");
        }
    }
}

#[test]
fn node_that_has_missed_commands_about_an_added_model_reports_no_discarded_one() {
    let mut world = start_cluster(2, 4);
    world.run_request(0, world.build_addition("small", Some(build_workload(5)))).unwrap();
    world.wait_until(10, World::has_converged);
    world.kill_processes([3]);
    for workload in [None, Some(build_workload(6))] {
        world.run_request(0, world.build_addition("small", workload)).unwrap();
    }
    world.start_process(3);
    world.wait_until(20, World::has_converged);
    world.assert_throughout(5, |world| {
        world.list_views().all(|view| view.unmerged_models.is_empty() && view.discarded_additions.is_empty())
    });
}
