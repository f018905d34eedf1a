//! The local addresses at which a node can be reached.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::{io, num::NonZeroU32};

/// One address of a network interface.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Interface {
    pub name: String,
    pub index: Option<NonZeroU32>,
    pub address: IpAddr,
    /// All ones for a listen address that was given explicitly, and for IPv6.
    pub netmask: Ipv4Addr,
}

impl Interface {
    pub fn is_in_subnet(&self, address: IpAddr) -> bool {
        match (self.address, address) {
            (IpAddr::V4(local), IpAddr::V4(other)) => local & self.netmask == other & self.netmask,
            _ => false,
        }
    }

    /// Makes `socket` send through this interface even if another one on the same subnet has the better route.
    #[cfg_attr(windows, expect(unused_variables))]
    pub(crate) fn bind_socket(&self, socket: socket2::SockRef<'_>) {
        // Windows already sends through the interface that owns the source address.
        #[cfg(any(target_os = "linux", target_os = "macos"))]
        if let Err(error) = socket.bind_device_by_index_v4(self.index) {
            tracing::debug!(interface = self.name, %error, "the routing table chooses the interface");
        }
    }

    /// A machine has the first address of the networks of its own containers and virtual machines.
    fn has_first_address(&self) -> bool {
        matches!(self.address, IpAddr::V4(address) if (address & !self.netmask).to_bits() == 1)
    }
}

/// The addresses covered by a socket bound to `listen_address`: itself if it is specific, in which case the system is
/// not queried, and otherwise those of the interfaces that are up, loopback excluded. `::` covers IPv4 too. The addresses
/// that other machines most likely reach come first.
pub fn list_interfaces(listen_address: IpAddr) -> io::Result<Vec<Interface>> {
    if !listen_address.is_unspecified() {
        let name = listen_address.to_string();
        return Ok(vec![Interface { name, index: None, address: listen_address, netmask: Ipv4Addr::BROADCAST }]);
    }
    let interfaces = if_addrs::get_if_addrs()?.into_iter().filter(|entry| entry.is_oper_up() && !entry.is_loopback());
    let mut interfaces = Vec::from_iter(interfaces.filter_map(|entry| {
        let netmask = match &entry.addr {
            if_addrs::IfAddr::V4(address) => address.netmask,
            // A link-local IPv6 address needs a scope id, which differs between machines.
            if_addrs::IfAddr::V6(_) if listen_address.is_ipv6() && !entry.is_link_local() => Ipv4Addr::BROADCAST,
            if_addrs::IfAddr::V6(_) => return None,
        };
        Some(Interface { address: entry.ip(), index: entry.index.and_then(NonZeroU32::new), name: entry.name, netmask })
    }));
    interfaces.sort_by_key(Interface::has_first_address);
    Ok(interfaces)
}

/// A socket on `::` reports an IPv4 address as an IPv4-mapped one.
pub(crate) fn unmap_address(mut address: SocketAddr) -> SocketAddr {
    address.set_ip(address.ip().to_canonical());
    address
}
