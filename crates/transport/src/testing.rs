//! Loopback transports and fuzz targets for the tests of this and other crates.

use crate::{Admission, ClusterCredentials, Identity, Transport};
use rand::{Rng, SeedableRng, rngs::StdRng};
use serde::{Serialize, de::DeserializeOwned};
use std::net::Ipv4Addr;

/// A transport with a new identity on a free loopback port.
pub async fn bind_loopback(credentials: ClusterCredentials) -> Transport {
    bind_loopback_as(Identity::generate_random(), credentials).await
}

pub async fn bind_loopback_as(identity: Identity, credentials: ClusterCredentials) -> Transport {
    let (admission, address) = (Admission::from_secret(credentials.secret), (Ipv4Addr::LOCALHOST, 0).into());
    let result = Transport::bind_address(identity, credentials.cluster_id, admission, address).await;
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

/// A decoder with the code that uses its result. `fuzz/` runs it under libFuzzer.
#[derive(Clone, Copy)]
pub struct FuzzTarget {
    pub name: &'static str,
    /// Valid inputs.
    pub list_samples: fn() -> Vec<Vec<u8>>,
    /// Panics if the input is mishandled.
    pub check_input: fn(&[u8]),
}

impl FuzzTarget {
    /// Checks each sample, and `input_count` seeded corruptions of the samples.
    pub fn check_corruptions(&self, input_count: usize) {
        let (samples, mut random) = ((self.list_samples)(), StdRng::seed_from_u64(1));
        samples.iter().for_each(|sample| (self.check_input)(sample));
        for mut input in samples.into_iter().cycle().take(input_count) {
            for _ in 0..random.random_range(1..4) {
                let start = random.random_range(0..=input.len());
                let end = input.len().min(start + [0, 1, 1, 1, 8, input.len()][random.random_range(0..6)]);
                // The last one is a varint of 32 bits.
                let replacements = [&[][..], &[0], &[random.random()], &[random.random()], &[255, 255, 255, 255, 15]];
                input.splice(start..end, replacements[random.random_range(0..replacements.len())].iter().copied());
            }
            (self.check_input)(&input);
        }
    }
}

pub fn encode_sample(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("a sample can be encoded")
}

/// The values at the start of `bytes`, up to the first that is malformed.
pub fn decode_sequence<T: DeserializeOwned>(mut bytes: &[u8]) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || {
        let value;
        (value, bytes) = postcard::take_from_bytes(bytes).ok()?;
        Some(value)
    })
}
