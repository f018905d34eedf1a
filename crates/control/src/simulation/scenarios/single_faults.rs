//! Named failures and the response that each must get. Times are simulated.

use crate::simulation::{
    machine::{SESSION_COUNT, WIRED_LINK, WIRELESS_LINK, build_workload, compute_budget_bytes, get_machine_index},
    seeds::assert_seeds_pass,
    stage_links::SILENCE_TIMEOUT,
    steps::WIRED_FLEET,
    worker::LOAD_TIME,
    world::World,
};
use crate::{ChainView, ControlError, commands::Request};
use layerpool_transport::Incompatibility;
use layerpool_types::{Availability, ChainPhase};
use std::{collections::BTreeSet, time::Duration};

#[test]
fn machines_that_start_together_give_one_plan() {
    for (machine_count, voter_count) in [(1, 1), (2, 1), (3, 3), (4, 3), (5, 5), (14, 5)] {
        let world =
            World::start_serving(1, &vec![(12_u32.div_ceil(machine_count), WIRED_LINK); machine_count as usize], true);
        assert_eq!((world.get_epoch(), world.list_voter_machines().len()), (1, voter_count));
    }
}

#[test]
fn spare_with_the_layers_takes_over_within_two_seconds_of_detection() {
    for seed in 0..40 {
        let mut world = World::start_serving(seed, &WIRED_FLEET, true);
        (0..WIRED_FLEET.len()).for_each(|index| world.install_model_files(index));
        world.run_seconds(2);
        let target = world.list_stage_machines()[seed as usize % 3];
        let is_killed = seed % 2 == 0;
        match &mut world.machines[target].process {
            Some(process) if !is_killed => process.held_inputs = Some(Vec::new()),
            process => *process = None,
        }
        let detection_time = if is_killed { Duration::ZERO } else { SILENCE_TIMEOUT };
        let elapsed = world.wait_until(20, World::is_fully_serving);
        assert!(elapsed <= detection_time + LOAD_TIME + Duration::from_secs(2), "seed {seed} took {elapsed:?}");
    }
}

#[test]
fn spare_takes_over_within_two_seconds_when_the_dead_stage_was_the_leader() {
    assert_seeds_pass(100, |seed| {
        let fleet = [&[(6, WIRED_LINK); 3][..], &WIRED_FLEET, &[(3, WIRED_LINK); 14]][seed as usize % 3];
        let mut world = World::start_serving(seed, fleet, true);
        (0..fleet.len()).for_each(|index| world.install_model_files(index));
        world.run_seconds(2);
        let leader = get_machine_index(world.checker.newest.header.leader.unwrap());
        assert!(world.list_stage_machines().contains(&leader));
        world.kill_processes([leader]);
        let elapsed = world.wait_until(20, World::is_fully_serving);
        if elapsed <= LOAD_TIME + Duration::from_secs(2) { Ok(()) } else { Err(format!("it took {elapsed:?}")) }
    });
}

#[test]
fn failure_in_one_replica_chain_leaves_the_others_alone() {
    let mut world = World::start_serving(17, &[(12, WIRED_LINK); 30], true);
    world.set_model(0, 1);
    let session_count = build_workload(1).session_count;
    world.wait_until(20, |world| world.has_recovered() && world.count_serving_slots() == session_count);
    let chain_ids = world.list_chain_ids();
    assert!(chain_ids.len() > 2, "the plan has only {} chains", chain_ids.len());
    world.kill_processes([world.find_target()]);
    world.wait_until(1, |world| world.count_serving_slots() < session_count);
    world.wait_until(20, |world| world.has_recovered() && world.count_serving_slots() == session_count);
    assert_eq!(world.list_chain_ids().iter().filter(|id| chain_ids.contains(id)).count(), chain_ids.len() - 1);
}

#[test]
fn restart_within_the_grace_period_keeps_the_plan() {
    let mut world =
        World::start_serving(2, &[(1, WIRED_LINK), (6, WIRED_LINK), (6, WIRED_LINK), (6, WIRED_LINK)], false);
    let (chain_ids, transfer_count, target) = (world.list_chain_ids(), world.transfer_count, world.find_target());
    world.kill_processes([target]);
    world.run_seconds(8);
    assert!(world.list_views().all(|view| view.explanation.contains(&format!("node-{target} to return"))));
    world.start_process(target);
    world.wait_until(3, World::is_fully_serving);
    world.run_seconds(30);
    assert_eq!((world.list_chain_ids(), world.transfer_count), (chain_ids, transfer_count));
}

#[test]
fn repair_with_fewer_slots_waits_for_a_restart_even_if_it_needs_no_transfer() {
    let mut world = World::start_serving(8, &[(5, WIRED_LINK), (5, WIRED_LINK), (2, WIRED_LINK)], true);
    (0..3).for_each(|index| world.install_model_files(index));
    world.kill_processes([2]);
    world.run_seconds(5);
    world.start_process(2);
    world.wait_until(3, World::is_fully_serving);
    assert_eq!(world.get_epoch(), 1);
}

#[test]
fn staggered_restart_of_all_machines_keeps_the_plan() {
    let mut world = World::start_serving(3, &WIRED_FLEET, true);
    let (chain_ids, transfer_count) = (world.list_chain_ids(), world.transfer_count);
    world.kill_processes(0..5);
    for index in 0..5 {
        world.start_process(index);
        world.run_seconds(4);
    }
    world.wait_until(5, World::has_recovered);
    world.run_seconds(200);
    assert_eq!((world.list_chain_ids(), world.transfer_count), (chain_ids, transfer_count));
}

#[test]
fn intact_chain_serves_after_a_power_cut_without_a_quorum() {
    let mut world = World::start_serving(4, &[&WIRED_FLEET[..3], &[(0, WIRED_LINK); 2]].concat(), true);
    let stages = world.list_stage_machines();
    world.kill_processes(0..5);
    stages.iter().for_each(|index| world.start_process(*index));
    world.wait_until(8, World::is_fully_serving);
    let absent: BTreeSet<_> =
        (0..5).filter(|index| !stages.contains(index)).map(|index| world.machines[index].id).collect();
    assert!(world.list_views().all(|view| view.leader.is_none() && view.missing_voters.iter().eq(&absent)));
}

#[test]
fn backups_follow_a_plan_that_changes_soon_after_a_power_cut() {
    let mut world = World::start_serving(4, &WIRED_FLEET, true);
    let get_backup_key = |world: &World| world.checker.newest.summary.get_row(&()).unwrap().backup_key;
    let (earlier_key, transfer_count) = (get_backup_key(&world), world.transfer_count);
    world.kill_processes(0..5);
    (0..5).for_each(|index| world.start_process(index));
    world.run_seconds(20);
    assert_eq!((get_backup_key(&world), world.transfer_count), (earlier_key, transfer_count));
    world.set_availability(world.find_target(), Availability::Draining);
    world.wait_until(30, |world| {
        world.checker.newest.get_default_placement().plans.iter_rows().len() == 2
            && get_backup_key(world) != earlier_key
    });
}

#[test]
fn backups_of_a_spare_move_only_after_a_long_absence() {
    // Two machines can only hold copies.
    let mut world = World::start_serving(4, &[(12, WIRED_LINK), (0, WIRED_LINK), (0, WIRED_LINK)], true);
    let list_holders =
        |world: &World| Vec::from_iter(world.checker.newest.backups.iter_rows().map(|(id, _)| get_machine_index(id)));
    let (stages, holders, transfer_count) = (world.list_stage_machines(), list_holders(&world), world.transfer_count);
    let spare = *holders.iter().find(|index| !stages.contains(index)).unwrap();
    world.kill_processes([spare]);
    world.run_seconds(20);
    world.start_process(spare);
    world.run_seconds(40);
    assert_eq!((list_holders(&world), world.transfer_count), (holders, transfer_count));
    world.kill_processes([spare]);
    world.wait_until(50, |world| !list_holders(world).contains(&spare));
}

#[test]
fn restarted_only_voter_serves_before_it_leads() {
    let mut world = World::start_serving(4, &[(6, WIRED_LINK); 2], true);
    let (voter, chain_id) = (get_machine_index(world.checker.newest.header.leader.unwrap()), world.list_chain_ids()[0]);
    world.kill_processes([voter]);
    world.run_seconds(3);
    world.start_process(voter);
    world.wait_until(2, |world| world.is_chain_linked(chain_id));
}

#[test]
fn recover_restores_service_and_the_lost_voters_can_return() {
    let mut world = World::start_serving(5, &WIRED_FLEET, true);
    assert!(matches!(world.run_request(0, Request::Recover), Err(ControlError::Refused(_))));
    let target = world.find_target();
    let absent = [target, (1..5).find(|index| *index != target).unwrap()];
    world.kill_processes(0..5);
    (0..5).filter(|index| !absent.contains(index)).for_each(|index| world.start_process(index));
    world.run_seconds(10);
    assert!(world.list_views().all(|view| view.explanation.contains(&format!("node-{target}"))));
    world.run_request(0, Request::Recover).unwrap();
    world.wait_until(15, World::is_fully_serving);
    absent.into_iter().for_each(|index| world.start_process(index));
    world.wait_until(20, |world| world.has_recovered() && world.list_voter_machines().len() == 5);
}

#[test]
fn node_that_a_leader_may_be_refusing_does_not_recommend_recover() {
    let mut world = World::start_serving(5, &WIRED_FLEET, true);
    world.kill_processes(1..5);
    let has_explanation = |world: &World, text| world.list_views().all(|view| view.explanation.contains(text));
    for (reason, expected) in [
        (Incompatibility::Secret, "layerpool recover"),
        (Incompatibility::WireVersion(1), "another release"),
        (Incompatibility::LocalRevoked, "was removed"),
    ] {
        world.get_process(0).control.set_incompatibilities([reason].into_iter());
        world.wait_until(30, |world| has_explanation(world, expected));
        assert_eq!(has_explanation(&world, "recover"), reason == Incompatibility::Secret);
    }
}

#[test]
fn chain_is_undisturbed_by_the_loss_of_the_quorum() {
    let mut world = World::start_serving(6, &[(12, WIRED_LINK), (1, WIRED_LINK), (1, WIRED_LINK)], true);
    let stages = world.list_stage_machines();
    world.kill_processes((0..3).filter(|index| !stages.contains(index)));
    world.assert_throughout(60, World::is_fully_serving);
}

#[test]
fn laptops_leave_together_with_the_creator() {
    let fleet = [vec![(1, WIRELESS_LINK); 8], vec![(3, WIRED_LINK); 6]].concat();
    let mut world = World::start_serving(7, &fleet, true);
    assert!(world.list_voter_machines().iter().all(|index| *index >= 8));
    world.kill_processes(0..8);
    let has_leader = |world: &World| world.list_views().all(|view| view.leader.is_some());
    world.assert_throughout(60, |world| world.is_fully_serving() && world.get_epoch() == 1 && has_leader(world));
}

#[test]
fn small_pool_continues_with_fewer_slots_until_the_machine_returns() {
    let mut world = World::start_serving(8, &[(5, WIRED_LINK), (5, WIRED_LINK), (2, WIRED_LINK)], true);
    world.kill_processes([2]);
    world.wait_until(15, |world| (1..SESSION_COUNT).contains(&world.count_serving_slots()));
    world.run_seconds(60);
    world.start_process(2);
    world.wait_until(15, World::is_fully_serving);
}

#[test]
fn resume_returns_the_slots_of_a_machine_that_has_failed_repeatedly() {
    let mut world = World::start_serving(8, &[(5, WIRED_LINK), (5, WIRED_LINK), (2, WIRED_LINK)], true);
    // One resume clears no later failure, and the next process counts from zero.
    for resume_delay_seconds in [30, 0] {
        for _ in 0..3 {
            world.kill_processes([2]);
            world.run_seconds(25);
            world.machines[2].resume_count = 0;
            world.start_process(2);
            world.run_seconds(resume_delay_seconds.max(3));
        }
        assert!(!world.is_fully_serving());
        world.machines[2].resume_count = 1;
        world.publish_facts(2);
        world.wait_until(20, World::is_fully_serving);
    }
}

#[test]
fn blocked_drain_names_a_remedy_other_than_the_draining_machine() {
    let fleet = [(0, WIRED_LINK), (0, WIRED_LINK), (0, WIRED_LINK), (12, WIRED_LINK), (12, WIRED_LINK)];
    for (machine_count, expected) in
        [(5, "suffices): switch on or resume node-4"), (4, "suffices) without the draining node-3: add a machine")]
    {
        let mut world = World::start_serving(1, &fleet[..machine_count], false);
        (4..machine_count).for_each(|index| world.set_availability(index, Availability::Paused));
        world.run_seconds(30);
        // The planner names the largest machines first.
        world.machines[3].budget_bytes *= 2;
        world.set_availability(3, Availability::Draining);
        world.wait_until(15, |world| world.list_views().all(|view| view.explanation.contains(expected)));
        assert!(world.is_fully_serving());
    }
}

#[test]
fn status_names_a_machine_that_keeps_failing_until_its_slots_return() {
    let mut world = World::start_serving(8, &[(5, WIRED_LINK), (5, WIRED_LINK), (2, WIRED_LINK)], true);
    let has_explanation = |world: &World, text| world.list_views().all(|view| view.explanation.ends_with(text));
    for _ in 0..2 {
        world.wait_until(15, World::is_fully_serving);
        world.kill_processes([2]);
        world.run_seconds(25);
        assert!(has_explanation(&world, "switch on or resume node-2"));
        world.start_process(2);
    }
    world.wait_until(15, |world| has_explanation(world, "have been stable: node-2"));
    world.assert_throughout(300, |world| has_explanation(world, "have been stable: node-2"));
    world.wait_until(400, World::is_fully_serving);
}

#[test]
fn repair_whose_last_source_loses_a_shard_is_reported_until_a_source_returns() {
    let mut world = World::start_serving(8, &[(6, WIRED_LINK); 3], false);
    let target = world.find_target();
    let has_pending_chain = |world: &World, is_broken| {
        let is_match = |chain: &ChainView| (chain.phase, chain.is_broken) == (ChainPhase::Pending, is_broken);
        world.list_views().all(|view| view.chains.iter().any(is_match))
    };
    world.ticks_per_shard = 20;
    world.kill_processes([target]);
    world.wait_until(15, |world| has_pending_chain(world, false));
    world.machines[0].shards.clear();
    world.publish_facts(0);
    world.wait_until(3, |world| has_pending_chain(world, true));
    assert!(world.list_views().all(|view| view.explanation.contains("no present node has")));
    world.install_model_files(0);
    world.wait_until(3, |world| has_pending_chain(world, false));
    world.wait_until(40, World::is_fully_serving);
}

#[test]
fn dead_voters_are_replaced_one_after_another() {
    let mut world = World::start_serving(9, &[(12, WIRED_LINK); 9], true);
    for _ in 0..4 {
        let leader = get_machine_index(world.checker.newest.header.leader.unwrap());
        world.kill_processes([leader]);
        world.wait_until(10, |world| world.has_converged() && world.list_voter_machines().len() == 5);
    }
}

#[test]
fn creator_returns_with_its_first_disk() {
    let mut world = World::start_serving(10, &WIRED_FLEET, true);
    let chain_ids = world.list_chain_ids();
    world.machines[0].disks.truncate(1);
    world.start_process(0);
    world.wait_until(5, World::has_recovered);
    assert_eq!(world.list_chain_ids(), chain_ids);
}

#[test]
fn cut_between_two_stages_is_routed_around() {
    let mut world = World::start_serving(11, &WIRED_FLEET, true);
    let stages = world.list_stage_machines();
    world.blocked_pairs.extend([(stages[0], stages[1]), (stages[1], stages[0])]);
    world.wait_until(25, World::is_fully_serving);
    assert_eq!(world.get_epoch(), 2);
}

#[test]
fn restart_with_a_smaller_budget_moves_layers() {
    let mut world = World::start_serving(12, &[(5, WIRED_LINK); 3], true);
    let target = world.find_target();
    world.machines[target].budget_bytes = compute_budget_bytes(2);
    world.start_process(target);
    world.wait_until(8, |world| world.is_fully_serving() && world.get_epoch() > 1);
}

#[test]
fn drain_moves_layers_without_a_penalty() {
    for availability in [Availability::Draining, Availability::Paused] {
        let mut world = World::start_serving(13, &WIRED_FLEET, false);
        let target = world.find_target();
        world.set_availability(target, availability);
        world.wait_until(8, |world| world.is_fully_serving() && !world.list_stage_machines().contains(&target));
        world.kill_processes([target]);
        world.assert_throughout(20, World::is_fully_serving);
        assert_eq!(world.get_penalty(world.machines[target].id), 0.0);
    }
}

#[test]
fn only_a_lasting_cpu_shortage_moves_layers() {
    let mut world = World::start_serving(13, &WIRED_FLEET, true);
    let (target, epoch) = (world.find_target(), world.get_epoch());
    world.set_cpu_share(target, Some(6));
    world.run_seconds(135);
    world.set_cpu_share(target, None);
    world.assert_throughout(200, |world| world.get_epoch() == epoch);
    world.set_cpu_share(target, Some(6));
    world.wait_until(200, |world| world.is_fully_serving() && !world.list_stage_machines().contains(&target));
    world.set_cpu_share(target, None);
    world.assert_throughout(200, |world| world.get_epoch() == epoch + 1);
}

#[test]
fn penalty_survives_a_change_of_leader() {
    let mut world = World::start_serving(14, &WIRED_FLEET, true);
    let leader = get_machine_index(world.checker.newest.header.leader.unwrap());
    let target = (leader + 1) % 5;
    world.kill_processes([target]);
    world.run_seconds(15);
    world.kill_processes([leader]);
    world.run_seconds(15);
    assert!(world.get_penalty(world.machines[target].id) > 0.9);
}

#[test]
fn model_that_does_not_fit_leaves_the_old_one_serving_and_repairable() {
    let mut world = World::start_serving(15, &WIRED_FLEET, true);
    let mut oversized = build_workload(1);
    oversized.context_tokens *= 100;
    world.select_workload(3, oversized);
    world.assert_throughout(10, World::is_fully_serving);
    assert!(world.list_views().all(|view| view.shortfall_bytes > 0));
    world.kill_processes([world.find_target()]);
    world.wait_until(15, World::is_fully_serving);

    world.set_model(0, 1);
    world.wait_until(20, |world| world.list_views().all(|view| view.workload.as_deref() == Some(&build_workload(1))));
}

#[test]
fn removing_the_leader_rotates_the_secret_and_leaving_does_not() {
    let mut world = World::start_serving(16, &[(12, WIRED_LINK); 4], true);
    let leader = world.checker.newest.header.leader.unwrap();
    let (leaver, requester) = ((get_machine_index(leader) + 1) % 4, (get_machine_index(leader) + 2) % 4);
    world.run_request(leaver, Request::RemoveNode(world.machines[leaver].id)).unwrap();
    world.wait_until(1, |world| world.checker.newest.is_removed(&world.machines[leaver].id));
    assert_eq!(world.checker.newest.header.rotated_secret, None);
    world.run_request(requester, Request::RemoveNode(leader)).unwrap();
    let header = &world.checker.newest.header;
    assert!(header.rotated_secret.is_some() && !header.voters.contains_node(&leader));
}

#[test]
fn backups_follow_a_plan_that_changes_after_a_power_cut_while_a_member_is_off() {
    let mut world = World::start_serving(4, &[&WIRED_FLEET[..], &[(0, WIRED_LINK)]].concat(), true);
    let get_backup_key = |world: &World| world.checker.newest.summary.get_row(&()).unwrap().backup_key;
    let earlier_key = get_backup_key(&world);
    world.kill_processes(0..6);
    (0..5).for_each(|index| world.start_process(index));
    world.run_seconds(20);
    world.set_availability(world.find_target(), Availability::Draining);
    world.wait_until(30, |world| {
        world.checker.newest.get_default_placement().plans.iter_rows().len() == 2 && world.has_all_slots()
    });
    let delay = world.wait_until(180, |world| get_backup_key(world) != earlier_key);
    assert!(delay < Duration::from_secs(30), "{delay:?}");
}

#[test]
fn leader_that_can_only_send_is_replaced_within_two_seconds() {
    for seed in 0..12 {
        let mut world = World::start_serving(seed, &WIRED_FLEET, true);
        world.run_until(Duration::from_millis(5000 + 90 * seed), |_| false).unwrap();
        let leader = world.checker.newest.header.leader;
        let index = get_machine_index(leader.unwrap());
        world.blocked_pairs.extend((0..5).filter(|other| *other != index).map(|other| (other, index)));
        let delay = world.wait_until(10, |world| world.checker.newest.header.leader != leader);
        assert!(delay <= Duration::from_secs(2), "seed {seed}: {delay:?}");
    }
}

#[test]
fn stage_without_power_is_not_reported_as_a_failed_path() {
    for seed in 0..24 {
        let mut world = World::start_serving(seed, &WIRED_FLEET, true);
        world.stream_start_time = (seed % 2 == 0).then_some(world.now);
        world.run_seconds(12);
        // A machine that has lost power closes no connection, like a frozen process.
        world.get_process(world.list_stage_machines()[seed as usize % 3]).held_inputs = Some(Vec::new());
        let has_failed_path = |world: &World| world.list_views().any(|view| !view.failed_paths.is_empty());
        let delay = world.run_until(Duration::from_secs(20), has_failed_path).unwrap();
        assert_eq!(delay, None, "seed {seed}");
    }
}
