//! Loopback transports for the tests of this and other crates.

use crate::{ClusterCredentials, Identity, Transport};
use std::net::Ipv4Addr;

/// A transport with a new identity on a free loopback port.
pub async fn bind_loopback(credentials: ClusterCredentials) -> Transport {
    let result =
        Transport::bind_address(Identity::generate_random(), credentials, (Ipv4Addr::LOCALHOST, 0).into()).await;
    result.expect("a loopback port is free")
}

/// `node_count` transports of one new cluster that know each other's addresses.
pub async fn create_loopback_cluster(node_count: usize) -> Vec<Transport> {
    let credentials = ClusterCredentials::generate_random();
    let transports = futures::future::join_all((0..node_count).map(|_| bind_loopback(credentials))).await;
    for transport in &transports {
        for peer in &transports {
            transport.set_addresses(peer.get_node_id(), vec![peer.get_local_address()]);
        }
    }
    transports
}
