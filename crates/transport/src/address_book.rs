//! The addresses of members, and the order in which paths to one are tried.

use crate::{Interface, link_local::is_link_local};
use layerpool_types::NodeId;
use std::time::{Duration, Instant};
use std::{
    collections::HashMap,
    net::{IpAddr, SocketAddr},
};

/// Above the interval of an idle leader's heartbeats.
const PATH_SILENCE_TIMEOUT: Duration = Duration::from_millis(1500);
const PATH_PROBE_INTERVAL: Duration = Duration::from_millis(500);

/// One way to reach a node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Path {
    /// The interface to send from. With `None` the routing table chooses.
    pub interface: Option<Interface>,
    pub destination: SocketAddr,
}

impl From<SocketAddr> for Path {
    fn from(destination: SocketAddr) -> Self {
        Self { interface: None, destination }
    }
}

/// Only a reply shows that a path works: it may fail in this direction while datagrams arrive in the other.
#[derive(Default)]
pub(crate) struct PathProbes {
    send_time: Option<Instant>,
    /// The destination of the probe that was last answered, and the time of that reply.
    reply: Option<(SocketAddr, Instant)>,
}

impl PathProbes {
    /// Returns whether the caller must send a probe.
    pub fn start_due_probe(&mut self, now: Instant) -> bool {
        let is_due = self.send_time.is_none_or(|time| now >= time + PATH_PROBE_INTERVAL);
        if is_due {
            self.send_time = Some(now);
        }
        is_due
    }

    pub fn record_reply(&mut self, destination: SocketAddr, now: Instant) {
        self.reply = Some((destination, now));
    }

    pub fn is_silent_address(&self, address: SocketAddr, now: Instant) -> bool {
        self.reply.is_none_or(|(destination, time)| destination != address || now >= time + PATH_SILENCE_TIMEOUT)
    }
}

#[derive(Default)]
pub(crate) struct AddressBook {
    /// Fastest first.
    pub interfaces: Vec<Interface>,
    /// Each node's addresses, fastest first by its own measurement.
    pub addresses: HashMap<NodeId, Vec<SocketAddr>>,
    /// For the nodes that have several addresses.
    pub path_probes: HashMap<NodeId, PathProbes>,
    /// The local and the remote address of the link-local link on which each node was last heard.
    pub links: HashMap<NodeId, (IpAddr, IpAddr)>,
}

impl AddressBook {
    /// Best first: destinations on a local subnet by the rank of the local interface, then routed ones, then those
    /// that this host has too. The last are container bridges, unless both nodes run on one host.
    pub fn list_paths(&self, node: NodeId) -> Vec<Path> {
        let mut paths = self.list_paths_to(self.addresses.get(&node).map_or(&[], Vec::as_slice));
        // A link-local address does not say on which link it is.
        if let Some(&(local, remote)) = self.links.get(&node)
            && let Some(first_index) = paths.iter().position(|path| is_link_local(path.destination.ip()))
        {
            let is_heard = |path: &Path| {
                path.destination.ip() == remote && path.interface.as_ref().is_some_and(|each| each.address == local)
            };
            paths[first_index..].sort_by_key(|path| !is_heard(path));
        }
        paths
    }

    pub fn record_link(&mut self, node: NodeId, interface: &Interface, remote: IpAddr) {
        if is_link_local(interface.address) && is_link_local(remote) {
            self.links.insert(node, (interface.address, remote));
        }
    }

    pub fn list_paths_to(&self, addresses: &[SocketAddr]) -> Vec<Path> {
        let is_local =
            |address: &&SocketAddr| self.interfaces.iter().any(|interface| interface.address == address.ip());
        let (local, remote): (Vec<&SocketAddr>, Vec<_>) = addresses.iter().partition(is_local);
        let mut paths = Vec::new();
        for interface in &self.interfaces {
            for &&destination in remote.iter().filter(|address| interface.is_in_subnet(address.ip())) {
                paths.push(Path { interface: (self.interfaces.len() > 1).then(|| interface.clone()), destination });
            }
        }
        for &destination in remote.into_iter().chain(local) {
            if !paths.iter().any(|path| path.destination == destination) {
                paths.push(destination.into());
            }
        }
        paths
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn address_is_silent_unless_it_has_recently_answered_a_probe() {
        let (mut probes, now) = (PathProbes::default(), Instant::now());
        let addresses = ["192.168.1.2:1", "192.168.2.2:1"].map(|text| text.parse().unwrap());
        probes.record_reply(addresses[0], now);
        let list_silences = |time| addresses.map(|address| probes.is_silent_address(address, time));
        assert_eq!([now, now + PATH_SILENCE_TIMEOUT].map(list_silences), [[false, true], [true, true]]);
    }

    #[test]
    fn paths_prefer_the_fastest_interface_and_try_a_shared_bridge_address_last() {
        let build_interface = |address: &str| Interface {
            name: address.to_owned(),
            index: None,
            address: address.parse().unwrap(),
            netmask: [255, 255, 255, 0].into(),
        };
        let node = NodeId([1; 32]);
        let addresses =
            ["172.17.0.1:1", "10.8.0.2:1", "192.168.2.2:1", "192.168.1.2:1"].map(|text| text.parse().unwrap());
        let book = AddressBook {
            interfaces: ["172.17.0.1", "192.168.1.1", "192.168.2.1"].map(build_interface).into(),
            addresses: [(node, addresses.into())].into(),
            ..AddressBook::default()
        };
        let paths = book.list_paths(node);
        let destinations: Vec<_> = paths.iter().map(|path| path.destination).collect();
        assert_eq!(destinations, [addresses[3], addresses[2], addresses[1], addresses[0]]);
        assert_eq!(paths[0].interface, Some(build_interface("192.168.1.1")));
        assert_eq!(paths[2].interface, None);
    }
}
