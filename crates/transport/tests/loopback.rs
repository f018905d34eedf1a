use layerpool_transport::testing::{bind_loopback, create_loopback_cluster};
use layerpool_transport::*;
use std::io::ErrorKind;
use std::time::Duration;

fn get_reason(result: Result<Connection, ConnectError>) -> Incompatibility {
    match result {
        Err(ConnectError::Incompatible { reason, .. }) => reason,
        other => panic!("expected an incompatibility, got {other:?}"),
    }
}

async fn connect_by_address(from: &Transport, to: &Transport) -> Result<Connection, ConnectError> {
    from.connect_path(to.get_local_address().into(), None, Service::Control).await
}

#[tokio::test]
async fn members_exchange_messages_and_datagrams() {
    let nodes = create_loopback_cluster(2).await;
    for peer in &nodes {
        let mut dialer = nodes[0].connect_to_node(peer.get_node_id(), Service::Shards).await.unwrap();
        let mut acceptor = peer.listen_for_service(Service::Shards).recv().await.unwrap();
        assert_eq!((dialer.get_peer(), acceptor.get_peer()), (peer.get_node_id(), nodes[0].get_node_id()));
        let message = vec![7u8; 1 << 20];
        let (written, read) = tokio::join!(write_message(&mut dialer, &message), read_message(&mut acceptor, 2 << 20));
        written.unwrap();
        assert_eq!(read.ok(), Some(message));

        let payload = [3; MAX_DATAGRAM_PAYLOAD_BYTES];
        nodes[0].send_datagram(peer.get_node_id(), Service::Gossip, &payload);
        let datagram = peer.listen_datagrams(Service::Gossip).recv().await.unwrap();
        assert_eq!((datagram.sender, &datagram.payload[..]), (nodes[0].get_node_id(), &payload[..]));
    }
    assert!(nodes[1].get_traffic(Service::Shards).received_bytes > 1 << 20);
}

#[tokio::test]
async fn datagram_arrives_once_on_another_path_if_the_best_one_is_silent() {
    let nodes = create_loopback_cluster(2).await;
    let ([first, second], peer_address) =
        ([0, 1].map(|index| nodes[index].get_node_id()), nodes[1].get_local_address());
    let silent_socket = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let silent_address = silent_socket.local_addr().unwrap();
    let mut datagrams = nodes[1].listen_datagrams(Service::Control);
    // The recipient's address is there twice, as on two interfaces of one subnet.
    nodes[0].set_addresses(second, vec![silent_address, peer_address, peer_address]);
    for payload in [[1], [2]] {
        nodes[0].send_datagram(second, Service::Control, &payload);
        let datagram = tokio::time::timeout(Duration::from_secs(10), datagrams.recv()).await.unwrap().unwrap();
        assert_eq!((datagram.sender, &datagram.payload[..]), (first, &payload[..]));
    }
}

#[tokio::test]
async fn datagram_takes_another_path_if_the_best_one_fails_in_one_direction() {
    let nodes = create_loopback_cluster(2).await;
    let [first, second] = [0, 1].map(|index| nodes[index].get_node_id());
    let relay = tokio::net::UdpSocket::bind("127.0.0.1:0").await.unwrap();
    let (relay_address, first_address) = (relay.local_addr().unwrap(), nodes[0].get_local_address());
    nodes[0].set_addresses(second, vec![relay_address, nodes[1].get_local_address()]);
    tokio::spawn(async move {
        let mut buffer = [0; 1500];
        while let Ok((length, source_address)) = relay.recv_from(&mut buffer).await {
            if source_address != first_address {
                relay.send_to(&buffer[..length], first_address).await.unwrap();
            }
        }
    });
    let mut receivers = [0, 1].map(|index| nodes[index].listen_datagrams(Service::Control));
    nodes[1].send_datagram_to(first, relay_address, Service::Control, &[1]);
    assert_eq!(receivers[0].recv().await.unwrap().source_address, relay_address);
    nodes[0].send_datagram(second, Service::Control, &[2]);
    let datagram = tokio::time::timeout(Duration::from_secs(10), receivers[1].recv()).await.unwrap().unwrap();
    assert_eq!(datagram.payload, [2]);
}

#[tokio::test]
async fn connect_skips_an_address_that_another_node_took() {
    let nodes = create_loopback_cluster(3).await;
    let target = nodes[1].get_node_id();
    nodes[0].set_addresses(target, vec![nodes[2].get_local_address()]);
    assert!(matches!(nodes[0].connect_to_node(target, Service::Control).await, Err(ConnectError::WrongNode { .. })));
    nodes[0].set_addresses(target, vec![nodes[2].get_local_address(), nodes[1].get_local_address()]);
    assert_eq!(nodes[0].connect_to_node(target, Service::Control).await.unwrap().get_peer(), target);
    assert!(nodes[2].listen_for_service(Service::Control).try_recv().is_err());
}

#[tokio::test]
async fn another_cluster_is_refused_and_named() {
    let first = bind_loopback(ClusterCredentials::generate_random()).await;
    let second = bind_loopback(ClusterCredentials::generate_random()).await;
    let expected = Incompatibility::Cluster(second.get_cluster_id());
    assert_eq!(get_reason(connect_by_address(&first, &second).await), expected);
    assert_eq!(first.list_incompatible_peers()[0].1, expected);
    assert!(second.listen_for_service(Service::Control).try_recv().is_err());
}

#[tokio::test]
async fn removal_ends_connections_and_invalidates_the_old_join_code() {
    let nodes = create_loopback_cluster(3).await;
    let (member, absent, removed) = (&nodes[0], &nodes[1], &nodes[2]);
    let old_credentials = member.get_credentials();
    let mut open_connection = connect_by_address(member, removed).await.unwrap();
    let admitted: std::collections::BTreeSet<_> = nodes.iter().map(Transport::get_node_id).collect();
    absent.set_admission(Admission { admitted: admitted.clone(), ..Admission::from_secret(old_credentials.secret) });
    member.set_admission(Admission {
        admitted,
        revoked: [removed.get_node_id()].into(),
        secret: ClusterSecret::generate_random(),
        replaced_secrets: vec![old_credentials.secret],
    });

    assert_eq!(write_message(&mut open_connection, &1).await.unwrap_err().kind(), ErrorKind::PermissionDenied);
    assert_eq!(get_reason(connect_by_address(member, removed).await), Incompatibility::PeerRevoked);
    assert!(connect_by_address(removed, member).await.is_err());
    let with_old_code = bind_loopback(old_credentials).await;
    assert_eq!(get_reason(connect_by_address(&with_old_code, member).await), Incompatibility::Secret);
    assert!(member.listen_for_service(Service::Control).try_recv().is_err());

    connect_by_address(absent, member).await.unwrap();
    connect_by_address(&bind_loopback(member.create_join_code().credentials).await, member).await.unwrap();
}

/// A node that holds a replaced secret, and a member that has joined since and lists it.
async fn bind_outdated_and_newer_nodes() -> (Transport, Transport) {
    let old_credentials = ClusterCredentials::generate_random();
    let (outdated, newer) = (bind_loopback(old_credentials).await, bind_loopback(old_credentials).await);
    newer.set_admission(Admission {
        admitted: [outdated.get_node_id()].into(),
        replaced_secrets: vec![ClusterSecret::generate_random(), old_credentials.secret],
        ..Admission::from_secret(ClusterSecret::generate_random())
    });
    (outdated, newer)
}

#[tokio::test]
async fn node_that_missed_a_rotation_accepts_a_newer_member() {
    let (outdated, newer) = bind_outdated_and_newer_nodes().await;
    connect_by_address(&outdated, &newer).await.unwrap();
    newer.send_datagram_to(outdated.get_node_id(), outdated.get_local_address(), Service::Gossip, &[1]);
    assert_eq!(outdated.listen_datagrams(Service::Gossip).recv().await.unwrap().sender, newer.get_node_id());

    let (outdated, newer) = bind_outdated_and_newer_nodes().await;
    assert_eq!(get_reason(connect_by_address(&newer, &outdated).await), Incompatibility::Secret);
    connect_by_address(&newer, &outdated).await.unwrap();
}

#[tokio::test]
async fn node_that_missed_its_removal_learns_of_it_from_a_newer_member() {
    let (outdated, newer) = bind_outdated_and_newer_nodes().await;
    let admission = newer.watch_admission().borrow().clone();
    newer.set_admission(Admission { admitted: [].into(), revoked: admission.admitted.clone(), ..admission });
    assert_eq!(get_reason(connect_by_address(&outdated, &newer).await), Incompatibility::LocalRevoked);
}

#[test]
fn identity_and_credentials_survive_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let load_id = || Identity::load_or_create(directory.path()).map(|identity| identity.get_node_id());
    assert_eq!(load_id().unwrap(), load_id().unwrap());
    assert_eq!(ClusterCredentials::load_from_directory(directory.path()).unwrap(), None);
    let credentials = ClusterCredentials::generate_random();
    credentials.save_to_directory(directory.path()).unwrap();
    assert_eq!(ClusterCredentials::load_from_directory(directory.path()).unwrap(), Some(credentials));

    std::fs::write(directory.path().join("identity"), [9, 9]).unwrap();
    assert!(load_id().unwrap_err().to_string().contains("format version 9"));
}
