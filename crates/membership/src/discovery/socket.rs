//! The mDNS socket.

use super::packet::DiscoveryPacket;
use layerpool_transport::Interface;
use socket2::{Domain, SockRef, Socket, Type};
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::num::NonZeroU32;
use tokio::net::UdpSocket;

const GROUP: Ipv4Addr = Ipv4Addr::new(224, 0, 0, 251);
pub(super) const PORT: u16 = 5353;
pub(super) const MAX_PACKET_BYTES: usize = 1500;

pub(crate) struct DiscoverySocket {
    socket: UdpSocket,
    /// With the index of each interface, since one that is created again with its address is no longer in the group.
    addresses: Vec<(Ipv4Addr, Option<NonZeroU32>)>,
    /// Linux lets a socket join 20 groups, and delivers to it the packets of groups that other sockets have joined.
    group_sockets: Vec<(Ipv4Addr, Socket)>,
}

impl DiscoverySocket {
    /// Shares the port with the system's responder.
    pub fn bind_multicast_port() -> io::Result<Self> {
        let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
        socket.set_reuse_address(true)?;
        #[cfg(unix)]
        socket.set_reuse_port(true)?;
        socket.set_multicast_ttl_v4(255)?;
        socket.set_nonblocking(true)?;
        socket.bind(&SocketAddr::from((Ipv4Addr::UNSPECIFIED, PORT)).into())?;
        Ok(Self { socket: UdpSocket::from_std(socket.into())?, addresses: Vec::new(), group_sockets: Vec::new() })
    }

    /// Listens and sends on the IPv4 `interfaces`, loopback excluded, from now on. Returns whether one of them is new.
    pub fn set_interfaces(&mut self, interfaces: &[Interface]) -> bool {
        let previous = std::mem::take(&mut self.addresses);
        for interface in interfaces.iter().filter(|interface| !interface.address.is_loopback()) {
            let IpAddr::V4(address) = interface.address else { continue };
            // An interface that changed its address is still in the group.
            if !previous.contains(&(address, interface.index))
                && let Err(error) = self.join_group(address)
                && error.kind() != io::ErrorKind::AddrInUse
            {
                tracing::warn!(interface = interface.name, %error, "cannot join the mDNS group");
            }
            self.addresses.push((address, interface.index));
        }
        self.group_sockets.retain(|(address, _)| self.addresses.iter().any(|(other, _)| other == address));
        self.addresses.iter().any(|address| !previous.contains(address))
    }

    fn join_group(&mut self, address: Ipv4Addr) -> io::Result<()> {
        match self.socket.join_multicast_v4(GROUP, address) {
            Err(error) if cfg!(target_os = "linux") && error.kind() != io::ErrorKind::AddrInUse => {
                let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
                socket.join_multicast_v4(&GROUP, &address)?;
                self.group_sockets.push((address, socket));
                Ok(())
            }
            result => result,
        }
    }

    pub async fn send_packet(&self, packet: &DiscoveryPacket) {
        self.send_multicast(|address| packet.encode_packet(address)).await;
    }

    pub async fn send_unicast(&self, bytes: &[u8], destination: SocketAddr) {
        if let Err(error) = self.socket.send_to(bytes, destination).await {
            tracing::debug!(%destination, %error, "cannot send an mDNS reply");
        }
    }

    /// Sends on each interface the packet that `encode_packet` returns for that interface's address.
    pub async fn send_multicast(&self, encode_packet: impl Fn(Ipv4Addr) -> simple_dns::Result<Vec<u8>>) {
        for (address, _) in &self.addresses {
            let send = async {
                SockRef::from(&self.socket).set_multicast_if_v4(address)?;
                self.socket.send_to(&encode_packet(*address).map_err(io::Error::other)?, (GROUP, PORT)).await
            };
            if let Err(error) = send.await {
                tracing::debug!(%address, %error, "cannot send an mDNS packet");
            }
        }
    }

    /// Returns the next packet of this service and its source. Cancel safe.
    pub async fn receive_packet(&self) -> (DiscoveryPacket, IpAddr) {
        let mut buffer = [0; MAX_PACKET_BYTES];
        loop {
            let (length, source) = self.receive_bytes(&mut buffer).await;
            if let Some(packet) = DiscoveryPacket::decode_packet(&buffer[..length]) {
                return (packet, source.ip());
            }
        }
    }

    /// Returns the length and the source of the next datagram. Cancel safe.
    pub async fn receive_bytes(&self, buffer: &mut [u8]) -> (usize, SocketAddr) {
        loop {
            if let Ok(reception) = self.socket.recv_from(buffer).await {
                return reception;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn interface_that_is_created_again_with_its_address_is_new() {
        let socket = UdpSocket::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let mut socket = DiscoverySocket { socket, addresses: Vec::new(), group_sockets: Vec::new() };
        // No machine has an address of TEST-NET-2, so no group is joined.
        let (address, netmask) = ([198, 51, 100, 1].into(), Ipv4Addr::BROADCAST);
        let build_interface =
            |index| Interface { name: "dock".into(), index: NonZeroU32::new(index), address, netmask };
        assert_eq!([2, 2, 3].map(|index| socket.set_interfaces(&[build_interface(index)])), [true, false, true]);
    }
}
