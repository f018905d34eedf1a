//! Creation of the namespaces, bridges and links of a fleet.

use super::channel::Channel;
use super::relay::{Relay, create_tap_device};
use super::{ADDRESS_BLOCK_SIZE, Connection, Host, Namespace, Network, SUBNET, shaping};
use anyhow::{Result, ensure};
use layerpool_fleet::{Fleet, Link};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::HashMap;
use std::fs::File;
use std::net::Ipv4Addr;
use std::time::Instant;

/// The kernel's neighbour table is shared by all namespaces and holds 1,024 dynamic entries by default. Larger fleets
/// get permanent entries, which do not count.
const MAX_DYNAMIC_NEIGHBOUR_HOSTS: usize = 32;

impl Network {
    /// Needs root. `seed` determines loss, jitter and varying rates.
    pub fn create_for_fleet(fleet: &Fleet, seed: u64) -> Result<Self> {
        let host_count = fleet.machines.len();
        ensure!(
            host_count < ADDRESS_BLOCK_SIZE,
            "the fleet has {host_count} machines, expected fewer than {ADDRESS_BLOCK_SIZE}"
        );
        let fabric = Namespace::create_namespace()?;
        let mut builder = FabricBuilder {
            fleet,
            fabric: &fabric,
            random: ChaCha8Rng::seed_from_u64(seed),
            ip_script: String::new(),
            tc_script: String::new(),
            relayed_links: HashMap::new(),
        };
        (0..fleet.segments.len()).try_for_each(|segment_index| builder.add_segment(segment_index))?;
        let hosts = (0..host_count).map(|host_index| builder.add_host(host_index)).collect::<Result<Vec<_>>>()?;
        fabric.run_ip(&builder.ip_script)?;
        fabric.run_tc(&builder.tc_script)?;
        let relays = (builder.relayed_links.into_iter())
            .map(|(index, (devices, channels))| {
                (index, Relay::start_forwarding(devices, channels, fleet.segments[index].airtime_bits_per_second))
            })
            .collect();
        let thread_count = std::thread::available_parallelism()?.get().min(host_count);
        std::thread::scope(|scope| {
            let hosts = &hosts;
            let configure_share = move |first_index| {
                (first_index..host_count).step_by(thread_count).try_for_each(|index| configure_host(hosts, index))
            };
            let threads: Vec<_> = (0..thread_count).map(|index| scope.spawn(move || configure_share(index))).collect();
            threads.into_iter().try_for_each(|thread| thread.join().expect("configure_host does not panic"))
        })?;
        Ok(Self { fabric, hosts, relays })
    }
}

/// Collects the commands for the fabric, so that one `ip` and one `tc` process run them all.
struct FabricBuilder<'a> {
    fleet: &'a Fleet,
    fabric: &'a Namespace,
    random: ChaCha8Rng,
    ip_script: String,
    tc_script: String,
    relayed_links: HashMap<usize, (Vec<File>, Vec<Channel>)>,
}

impl FabricBuilder<'_> {
    fn add_segment(&mut self, index: usize) -> Result<()> {
        // The ageing time is in centiseconds. A forgotten address would be flooded to every port.
        self.ip_script += &format!("link add segment{index} type bridge mcast_snooping 0 ageing_time 8640000\n");
        self.ip_script += &format!("link set segment{index} addrgenmode none\nlink set segment{index} up\n");
        if let Some(link) = &self.fleet.segments[index].uplink {
            let uplink =
                self.add_connection(link, self.fabric, format!("uplink{index}"), format!("downlink{index}"))?;
            self.add_port(&uplink.device, index);
            if uplink.channel_index.is_none() {
                self.tc_script += &shaping::format_qdisc_command(&uplink.device, link.upload_bits_per_second);
            }
        }
        Ok(())
    }

    fn add_host(&mut self, host_index: usize) -> Result<Host> {
        let namespace = Namespace::create_namespace()?;
        let connections = (self.fleet.machines[host_index].links.iter().enumerate())
            .map(|(index, link)| {
                self.add_connection(link, &namespace, format!("eth{index}"), format!("port{host_index}-{index}"))
            })
            .collect::<Result<_>>()?;
        Ok(Host { namespace, connections })
    }

    fn add_connection(
        &mut self,
        link: &Link,
        namespace: &Namespace,
        device: String,
        port: String,
    ) -> Result<Connection> {
        let is_wireless = self.fleet.segments[link.segment_index].airtime_bits_per_second.is_some();
        let mut channel_index = None;
        if is_wireless || shaping::needs_relay(link) {
            let (devices, channels) = self.relayed_links.entry(link.segment_index).or_default();
            channel_index = Some(channels.len());
            devices.extend([create_tap_device(namespace, &device)?, create_tap_device(self.fabric, &port)?]);
            for parameters in shaping::list_channel_parameters(link) {
                channels.push(Channel::new(parameters, self.random.random(), Instant::now()));
            }
        } else {
            self.ip_script += &format!("link add {port} type veth peer name {device} netns {}\n", namespace.get_path());
            self.tc_script += &shaping::format_qdisc_command(&port, link.download_bits_per_second);
        }
        self.add_port(&port, link.segment_index);
        Ok(Connection { link: *link, device, port, channel_index })
    }

    fn add_port(&mut self, port: &str, segment_index: usize) {
        self.ip_script +=
            &format!("link set {port} addrgenmode none\nlink set {port} master segment{segment_index} up\n");
    }
}

fn configure_host(hosts: &[Host], host_index: usize) -> Result<()> {
    let Host { namespace, connections } = &hosts[host_index];
    // With several interfaces in one subnet, each must answer ARP for its own address only.
    for (name, value) in [("arp_ignore", "1"), ("arp_announce", "2"), ("ignore_routes_with_linkdown", "1")] {
        namespace.set_sysctl(&format!("ipv4/conf/all/{name}"), value)?;
    }
    let mut ip_script = "link set lo up\n".to_owned();
    let mut tc_script = String::new();
    for (link_index, Connection { link, device, channel_index, .. }) in connections.iter().enumerate() {
        let hardware_address = format_hardware_address(host_index, link_index);
        ip_script += &format!("link set {device} address {hardware_address} addrgenmode none\n");
        if channel_index.is_none() {
            ip_script += &format!("link set {device} gso_max_segs {}\n", shaping::get_max_offload_segments(link));
            tc_script += &shaping::format_qdisc_command(device, link.upload_bits_per_second);
        }
        ip_script += &format!("link set {device} up\n");
        ip_script += &format_address_commands(link_index, Network::get_address(host_index, link_index));
        if hosts.len() > MAX_DYNAMIC_NEIGHBOUR_HOSTS {
            ip_script += &format_neighbour_commands(hosts, device);
        }
    }
    namespace.run_ip(&ip_script)?;
    namespace.run_tc(&tc_script)
}

fn format_neighbour_commands(hosts: &[Host], device: &str) -> String {
    let mut script = String::new();
    for (host_index, host) in hosts.iter().enumerate() {
        for link_index in 0..host.connections.len() {
            let address = Network::get_address(host_index, link_index);
            let hardware_address = format_hardware_address(host_index, link_index);
            script += &format!("neighbour add {address} lladdr {hardware_address} dev {device} nud permanent\n");
        }
    }
    script
}

/// An earlier interface has the better metric. The congestion control is Linux's usual default, whatever the
/// machine's own is.
pub(super) fn format_address_commands(link_index: usize, address: Ipv4Addr) -> String {
    let route_options = format!("dev eth{link_index} src {address} metric {} congctl cubic", 100 + link_index);
    format!(
        "address add {address}/16 broadcast + dev eth{link_index} noprefixroute
         route replace {SUBNET} {route_options}
         route replace default {route_options}\n"
    )
}

pub(super) fn format_hardware_address(host_index: usize, link_index: usize) -> String {
    let [.., high, low] = Network::get_address(host_index, link_index).octets();
    format!("02:00:0a:4e:{high:02x}:{low:02x}")
}
