//! The addresses of members, and the order in which paths to one are tried.

use crate::Interface;
use layerpool_types::NodeId;
use std::{collections::HashMap, net::SocketAddr};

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

#[derive(Default)]
pub(crate) struct AddressBook {
    /// Fastest first.
    pub interfaces: Vec<Interface>,
    /// Each node's addresses, fastest first by its own measurement.
    pub addresses: HashMap<NodeId, Vec<SocketAddr>>,
}

impl AddressBook {
    /// Best first: destinations on a local subnet by the rank of the local interface, then routed ones, then those
    /// that this host has too. The last are container bridges, unless both nodes run on one host.
    pub fn list_paths(&self, node: NodeId) -> Vec<Path> {
        let addresses = self.addresses.get(&node).map_or(&[][..], Vec::as_slice);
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
        };
        let paths = book.list_paths(node);
        let destinations: Vec<_> = paths.iter().map(|path| path.destination).collect();
        assert_eq!(destinations, [addresses[3], addresses[2], addresses[1], addresses[0]]);
        assert_eq!(paths[0].interface, Some(build_interface("192.168.1.1")));
        assert_eq!(paths[2].interface, None);
    }
}
