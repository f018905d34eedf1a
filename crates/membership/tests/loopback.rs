//! Real sockets on loopback, with discovery off.

use layerpool_membership::*;
use layerpool_transport::testing::{bind_loopback, bind_loopback_as};
use layerpool_transport::{Admission, ClusterCredentials, Identity, Service, Transport};
use layerpool_types::NodeFacts;
use std::time::Duration;

const TIMEOUT: Duration = Duration::from_secs(25);

fn start_membership(transport: &Transport, config: MembershipConfig) -> Membership {
    Membership::start_service(transport.clone(), config, NodeFacts::default()).unwrap()
}

fn build_config(hint: &Transport) -> MembershipConfig {
    MembershipConfig { hints: vec![hint.get_local_address()], ..Default::default() }
}

async fn start_cluster(node_count: usize) -> (Vec<Transport>, Vec<Membership>) {
    let credentials = ClusterCredentials::generate_random();
    let transports = futures::future::join_all((0..node_count).map(|_| bind_loopback(credentials))).await;
    let nodes: Vec<_> =
        transports.iter().map(|transport| start_membership(transport, build_config(&transports[0]))).collect();
    for node in &nodes {
        wait_for_members(node, |members| members.len() == node_count).await;
    }
    (transports, nodes)
}

async fn wait_for_members(node: &Membership, condition: impl Fn(&MemberMap) -> bool) {
    let mut members = node.watch_members();
    let is_met = tokio::time::timeout(TIMEOUT, members.wait_for(|members| condition(members))).await.is_ok();
    assert!(is_met, "timeout with members {:#?}", *members.borrow());
}

#[tokio::test]
async fn facts_beacon_and_links_reach_every_member() {
    let (transports, nodes) = start_cluster(5).await;
    nodes[3].update_facts(|facts| facts.name = "renamed".to_owned());
    nodes[2].set_beacon(Beacon([1, 5, 0, 0]));
    nodes[1].set_beacon(Beacon([1, 4, 9, 9]));
    for node in &nodes {
        wait_for_members(node, |members| members[&transports[3].get_node_id()].facts.name == "renamed").await;
        wait_for_members(node, |members| members.values().all(|member| member.link.uplink.is_some())).await;
        let mut beacon = node.watch_beacon();
        tokio::time::timeout(TIMEOUT, beacon.wait_for(|beacon| *beacon == Beacon([1, 5, 0, 0])))
            .await
            .unwrap()
            .unwrap();
    }
}

#[tokio::test]
async fn third_node_measures_a_hop_and_learns_when_it_is_blocked() {
    let (mut transports, mut nodes) = start_cluster(3).await;
    let (from, to) = (transports[1].get_node_id(), transports[2].get_node_id());
    assert!(nodes[0].measure_hop(from, to).await.unwrap().bits_per_second > 0);
    assert!(nodes[1].get_counters().probe_bytes_sent > 0);

    drop((transports.pop(), nodes.pop()));
    tokio::time::sleep(Duration::from_millis(100)).await;
    assert!(matches!(nodes[0].measure_hop(from, to).await, Err(HopError::Blocked(_))));
    wait_for_members(&nodes[0], |members| members[&to].state == MemberState::Dead).await;
}

#[tokio::test]
async fn restarted_node_finds_remembered_peers_from_a_new_port() {
    let (transports, nodes) = start_cluster(1).await;
    let directory = tempfile::tempdir().unwrap();
    let peers = vec![format!("localhost:{}", transports[0].get_local_address().port())];
    for peers in [peers, vec![], vec![]] {
        let identity = Identity::load_or_create(directory.path()).unwrap();
        let transport = bind_loopback_as(identity, transports[0].get_credentials()).await;
        let config = MembershipConfig { peers, data_directory: Some(directory.path().into()), ..Default::default() };
        let _node = start_membership(&transport, config);
        let has_address = |member: &Member| member.addresses[..] == [transport.get_local_address()];
        wait_for_members(&nodes[0], |members| members.len() == 2 && members.values().any(has_address)).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

#[tokio::test]
async fn later_copy_of_an_identity_gives_way() {
    let (transports, nodes) = start_cluster(2).await;
    let identity = Identity::generate_random();
    let bind_copy = || bind_loopback_as(identity.clone(), transports[0].get_credentials());
    let original = bind_copy().await;
    let _original_node = start_membership(&original, build_config(&transports[0]));
    wait_for_members(&nodes[0], |members| members.len() == 3).await;
    tokio::time::sleep(Duration::from_millis(5)).await;

    let copy = start_membership(&bind_copy().await, build_config(&transports[0]));
    tokio::time::timeout(TIMEOUT, copy.wait_for_duplicate()).await.unwrap();
    drop(copy);
    wait_for_members(&nodes[0], |members| {
        members[&identity.get_node_id()].addresses[0] == original.get_local_address()
    })
    .await;
}

#[tokio::test]
async fn revoked_node_leaves_the_member_list() {
    let (transports, nodes) = start_cluster(3).await;
    let revoked = [transports[2].get_node_id()].into();
    transports[0]
        .set_admission(Admission { revoked, ..Admission::from_secret(transports[0].get_credentials().secret) });
    wait_for_members(&nodes[0], |members| members.len() == 2).await;
}

#[tokio::test]
async fn copy_of_a_data_directory_finds_its_original_without_any_peer() {
    let (directory, credentials) = (tempfile::tempdir().unwrap(), ClusterCredentials::generate_random());
    let start_node = async || {
        let identity = Identity::load_or_create(directory.path()).unwrap();
        let transport = bind_loopback_as(identity, credentials).await;
        start_membership(
            &transport,
            MembershipConfig { data_directory: Some(directory.path().into()), ..Default::default() },
        )
    };
    let _original = start_node().await;
    while !directory.path().join("peers").exists() {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    tokio::time::timeout(TIMEOUT, start_node().await.wait_for_duplicate()).await.unwrap();
}

#[tokio::test]
async fn contact_that_does_not_answer_gets_one_connection_at_a_time() {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let transport = bind_loopback(ClusterCredentials::generate_random()).await;
    let config = MembershipConfig { hints: vec![listener.local_addr().unwrap()], ..Default::default() };
    let _node = start_membership(&transport, config);
    let first_connection = listener.accept().await.unwrap();
    assert!(tokio::time::timeout(Duration::from_secs(1), listener.accept()).await.is_err());
    drop(first_connection);
    tokio::time::timeout(TIMEOUT, listener.accept()).await.unwrap().unwrap();
}

#[tokio::test]
async fn peer_without_the_address_of_a_node_does_not_report_it_as_blocked() {
    let credentials = ClusterCredentials::generate_random();
    let (local, remote) = tokio::join!(bind_loopback(credentials), bind_loopback(credentials));
    let nodes = [&local, &remote].map(|transport| start_membership(transport, MembershipConfig::default()));
    local.set_addresses(remote.get_node_id(), vec![remote.get_local_address()]);
    let result = nodes[0].test_reachability(remote.get_node_id()).await;
    assert!(result.is_err() && remote.count_accepted_connections() > 0, "{result:?}");
}

#[tokio::test]
async fn node_that_missed_a_rotation_contacts_a_newer_member_that_pings_it() {
    let credentials = ClusterCredentials::generate_random();
    let (outdated, newer) = (bind_loopback(credentials).await, bind_loopback(credentials).await);
    newer.set_admission(Admission {
        admitted: [outdated.get_node_id()].into(),
        replaced_secrets: vec![credentials.secret],
        ..Admission::from_secret(ClusterCredentials::generate_random().secret)
    });
    let nodes = [&outdated, &newer].map(|transport| start_membership(transport, MembershipConfig::default()));
    newer.send_datagram_to(outdated.get_node_id(), outdated.get_local_address(), Service::Gossip, &[]);
    wait_for_members(&nodes[0], |members| members.len() == 2).await;
}
