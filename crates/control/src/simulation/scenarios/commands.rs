//! What a command reports, compared with what the cluster commits.

use crate::simulation::{machine::get_machine_index, steps::WIRED_FLEET, world::World};
use crate::{ControlError, access::AccessChange, commands::Request};
use layerpool_types::{KeyId, KeyKind, KeyRecord};
use std::time::Duration;

fn build_key_request(key: &str, name: &str) -> Request {
    let record = KeyRecord {
        kind: KeyKind::Personal { name: name.into() },
        created_unix_seconds: 0,
        is_revoked: false,
        origin: Default::default(),
    };
    Request::ChangeAccess(AccessChange::StoreKey(KeyId::hash_key(key), record))
}

/// Returns the world, the index of its leader and the indices of the other machines.
fn start_cluster() -> (World, usize, Vec<usize>) {
    let world = World::start_serving(1, &WIRED_FLEET, true);
    let leader = get_machine_index(world.checker.newest.header.leader.unwrap());
    (world, leader, (0..WIRED_FLEET.len()).filter(|index| *index != leader).collect())
}

#[test]
fn node_with_an_outdated_state_commits_its_revocation() {
    let (mut world, leader, others) = start_cluster();
    let id = KeyId::hash_key("key");
    world.kill_processes([others[0]]);
    world.run_request(leader, build_key_request("key", "alice")).unwrap();
    world.start_process(others[0]);
    world.run_request(others[0], Request::ChangeAccess(AccessChange::RevokeKeys(vec![id]))).unwrap();
    assert!(world.checker.newest.keys.get_row(&id).unwrap().is_revoked);
}

#[test]
fn concurrent_keys_with_one_name_create_one_key() {
    let (mut world, _, others) = start_cluster();
    world.submit_request(others[0], build_key_request("first", "alice"));
    world.submit_request(others[1], build_key_request("second", "Alice"));
    world.run_seconds(5);
    assert_eq!(world.checker.newest.keys.iter_rows().len(), 1);
    let result = world.run_request(others[2], build_key_request("third", "ALICE"));
    assert!(matches!(result, Err(ControlError::Refused(_))), "{result:?}");
}

#[test]
fn command_that_follows_the_loss_of_the_quorum_fails_without_effect() {
    let (mut world, leader, others) = start_cluster();
    world.kill_processes(others.clone());
    let error = world.run_request(leader, build_key_request("key", "alice")).unwrap_err();
    others.iter().for_each(|index| world.start_process(*index));
    world.wait_until(60, |world| world.list_views().all(|view| view.leader.is_some()));
    assert_eq!(world.checker.newest.keys.iter_rows().len(), 0);
    assert!(error.to_string().contains("it was not sent"), "{error}");
}

#[test]
fn timeout_of_a_command_that_was_sent_reports_an_unknown_outcome() {
    let (mut world, leader, others) = start_cluster();
    world.machines.iter_mut().for_each(|machine| machine.write_delay = Duration::from_millis(500));
    let index = world.checker.newest.version.index;
    world.submit_request(leader, build_key_request("key", "alice"));
    // The quorum is lost between the commit of the barrier and that of the command.
    world.wait_until(5, |world| world.checker.newest.version.index > index);
    world.run_for(Duration::from_millis(100)).unwrap();
    world.kill_processes(others);
    world.wait_until(30, |world| world.last_result.is_some());
    let error = world.last_result.take().unwrap().unwrap_err();
    assert!(error.to_string().contains("its outcome is unknown"), "{error}");
}
