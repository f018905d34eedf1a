//! A fleet as network namespaces: one for each host, and one (the fabric) that holds a bridge for each segment.
//!
//! Nothing is connected to the machine's own interfaces. All hosts share the subnet 10.78.0.0/16.

mod channel;
mod namespace;
mod relay;
mod setup;
mod shaping;

use anyhow::{Result, ensure};
use layerpool_fleet::Link;
use relay::Relay;
use std::collections::HashMap;
use std::net::Ipv4Addr;

pub use namespace::Namespace;

const SUBNET: &str = "10.78.0.0/16";
/// Each interface of a host has its address in its own block of this size. Later blocks are unused.
const ADDRESS_BLOCK_SIZE: usize = 8192;
const SPARE_BLOCK_INDEX: usize = 6;

pub struct Network {
    fabric: Namespace,
    hosts: Vec<Host>,
    /// By segment index.
    relays: HashMap<usize, Relay>,
}

struct Host {
    namespace: Namespace,
    connections: Vec<Connection>,
}

/// A link from a device of a host, or from a bridge of the fabric, to a port of a bridge.
struct Connection {
    link: Link,
    device: String,
    port: String,
    /// The index of the upload channel in the segment's relay, if the link is relayed.
    channel_index: Option<usize>,
}

impl Network {
    /// The initial address of the interface `eth{link_index}` of a host.
    pub fn get_address(host_index: usize, link_index: usize) -> Ipv4Addr {
        let [high, low] = ((link_index * ADDRESS_BLOCK_SIZE + host_index + 1) as u16).to_be_bytes();
        Ipv4Addr::new(10, 78, high, low)
    }

    /// An address of the subnet that no interface has initially. It differs for each `index` below 8,191.
    pub fn get_spare_address(index: usize) -> Ipv4Addr {
        Self::get_address(index % (ADDRESS_BLOCK_SIZE - 1), SPARE_BLOCK_INDEX)
    }

    pub fn get_namespace(&self, host_index: usize) -> &Namespace {
        &self.hosts[host_index].namespace
    }

    /// Replaces the address of a host's first interface, as a new DHCP lease does.
    pub fn change_address(&self, host_index: usize, address: Ipv4Addr) -> Result<()> {
        let commands = setup::format_address_commands(0, address);
        self.get_namespace(host_index).run_ip(&format!("address flush dev eth0\n{commands}"))
    }

    /// Changes the conditions of a host's link. Its segment stays the same.
    pub fn set_link_conditions(&self, host_index: usize, link_index: usize, link: &Link) -> Result<()> {
        let Host { namespace, connections } = &self.hosts[host_index];
        let connection = &connections[link_index];
        if let Some(channel_index) = connection.channel_index {
            for (offset, parameters) in shaping::list_channel_parameters(link).into_iter().enumerate() {
                self.relays[&connection.link.segment_index].set_parameters(channel_index + offset, parameters);
            }
            return Ok(());
        }
        ensure!(
            !shaping::needs_relay(link),
            "link {link_index} of host {host_index} is not relayed: only its rate can change"
        );
        namespace.run_tc(&shaping::format_rate_change(&connection.device, link.upload_bits_per_second))?;
        self.fabric.run_tc(&shaping::format_rate_change(&connection.port, link.download_bits_per_second))
    }

    /// Plugs or pulls the cable of a host's link. The host loses the carrier, unless the link is relayed.
    pub fn set_link_connected(&self, host_index: usize, link_index: usize, is_connected: bool) -> Result<()> {
        let port = &self.hosts[host_index].connections[link_index].port;
        self.fabric.run_ip(&format!("link set {port} {}", if is_connected { "up" } else { "down" }))
    }

    /// Silently drops every packet from the hosts `sources` to the hosts `destinations`, multicast included, until
    /// [`Self::heal_partitions`]. ARP still passes, since otherwise the opposite direction would fail too.
    pub fn block_traffic(&self, sources: &[usize], destinations: &[usize]) -> Result<()> {
        let list_connections = |host_index: &usize| self.hosts[*host_index].connections.iter();
        let source_addresses: Vec<_> = (sources.iter())
            .flat_map(|&host_index| (0..self.hosts[host_index].connections.len()).map(move |index| (host_index, index)))
            .map(|(host_index, link_index)| setup::format_hardware_address(host_index, link_index))
            .collect();
        let ports: Vec<_> = destinations.iter().flat_map(list_connections).map(|each| each.port.as_str()).collect();
        if source_addresses.is_empty() || ports.is_empty() {
            return Ok(());
        }
        self.fabric.run_nft(&format!(
            "add table bridge partitions
             add chain bridge partitions forward {{ type filter hook forward priority 0; }}
             add rule bridge partitions forward ether type != arp ether saddr {{ {} }} oifname {{ {} }} drop",
            source_addresses.join(", "),
            ports.join(", "),
        ))
    }

    /// Silently drops the packets above `max_bytes` to and from a host's first link, until [`Self::heal_partitions`].
    pub fn drop_large_packets(&self, host_index: usize, max_bytes: usize) -> Result<()> {
        let port = &self.hosts[host_index].connections[0].port;
        self.fabric.run_nft(&format!(
            "add table bridge partitions
             add chain bridge partitions forward {{ type filter hook forward priority 0; }}
             add rule bridge partitions forward iifname {port} meta length > {max_bytes} drop
             add rule bridge partitions forward oifname {port} meta length > {max_bytes} drop"
        ))
    }

    /// Blocks both directions between the hosts `first_side` and the hosts `second_side`.
    pub fn partition_hosts(&self, first_side: &[usize], second_side: &[usize]) -> Result<()> {
        self.block_traffic(first_side, second_side)?;
        self.block_traffic(second_side, first_side)
    }

    pub fn heal_partitions(&self) -> Result<()> {
        self.fabric.run_nft("add table bridge partitions\ndelete table bridge partitions")
    }

    /// The namespace of the bridges `segment{i}`, the host ports `port{host}-{link}` and the uplinks `uplink{i}`.
    pub fn get_fabric(&self) -> &Namespace {
        &self.fabric
    }

    /// The bytes that all interfaces of a host have (received, sent).
    pub fn read_byte_counts(&self, host_index: usize) -> Result<(u64, u64)> {
        let devices = self.get_namespace(host_index).read_device_byte_counts()?;
        let counts = devices.iter().filter(|(name, _)| name.starts_with("eth")).map(|(_, counts)| counts);
        let totals = counts.fold((0, 0), |totals, counts| (totals.0 + counts.0, totals.1 + counts.1));
        Ok(totals)
    }
}
