//! The local addresses at which a node can be reached.

use std::net::{IpAddr, Ipv4Addr};
use std::{io, num::NonZeroU32};

/// One address of a network interface.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Interface {
    pub name: String,
    pub index: Option<NonZeroU32>,
    pub address: IpAddr,
    /// All ones for a listen address that was given explicitly.
    pub netmask: Ipv4Addr,
}

impl Interface {
    pub fn is_in_subnet(&self, address: IpAddr) -> bool {
        match (self.address, address) {
            (IpAddr::V4(local), IpAddr::V4(other)) => local & self.netmask == other & self.netmask,
            _ => false,
        }
    }
}

/// The addresses covered by a socket bound to `listen_address`: itself if it is specific, in which case the system is
/// not queried, and otherwise the IPv4 addresses of the interfaces that are up, loopback excluded.
pub fn list_interfaces(listen_address: IpAddr) -> io::Result<Vec<Interface>> {
    if !listen_address.is_unspecified() {
        let name = listen_address.to_string();
        return Ok(vec![Interface { name, index: None, address: listen_address, netmask: Ipv4Addr::BROADCAST }]);
    }
    let interfaces = if_addrs::get_if_addrs()?.into_iter().filter(|entry| entry.is_oper_up() && !entry.is_loopback());
    Ok(interfaces
        .filter_map(|entry| match entry.addr {
            if_addrs::IfAddr::V4(address) => Some(Interface {
                name: entry.name,
                index: entry.index.and_then(NonZeroU32::new),
                address: address.ip.into(),
                netmask: address.netmask,
            }),
            if_addrs::IfAddr::V6(_) => None,
        })
        .collect())
}
