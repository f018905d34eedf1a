//! Sockets for a machine with several direct cables, whose addresses are all in 169.254.0.0/16.
//!
//! Such an address is valid only on its own link (RFC 3927), but Linux routes the whole range through one interface,
//! including the replies of a listener. So each of these interfaces gets its own sockets on the node's port.

use crate::Interface;
use socket2::{Domain, SockRef, Socket, Type};
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use tokio::net::{TcpListener, UdpSocket};

const LISTEN_BACKLOG: i32 = 128;

pub fn is_link_local(address: IpAddr) -> bool {
    matches!(address, IpAddr::V4(address) if address.is_link_local())
}

/// The `interfaces` that need their own sockets.
pub fn select_interfaces(interfaces: &[Interface]) -> Vec<&Interface> {
    let selected = Vec::from_iter(interfaces.iter().filter(|interface| is_link_local(interface.address)));
    if cfg!(target_os = "linux") && selected.len() > 1 { selected } else { Vec::new() }
}

/// Lets `bind_link_sockets` use the port of `socket`. If `socket` was bound first, another node still cannot bind it.
#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
pub fn share_port(socket: SockRef<'_>) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    socket.set_reuse_port(true)?;
    Ok(())
}

pub fn bind_link_sockets(interface: &Interface, port: u16) -> io::Result<(TcpListener, UdpSocket)> {
    let bind_socket = |socket_type| {
        let socket = Socket::new(Domain::IPV4, socket_type, None)?;
        socket.set_nonblocking(true)?;
        socket.set_reuse_address(socket_type == Type::STREAM)?;
        share_port(SockRef::from(&socket))?;
        interface.bind_socket(SockRef::from(&socket));
        socket.bind(&SocketAddr::from((Ipv4Addr::UNSPECIFIED, port)).into()).map(|()| socket)
    };
    let listener = bind_socket(Type::STREAM)?;
    listener.listen(LISTEN_BACKLOG)?;
    Ok((TcpListener::from_std(listener.into())?, UdpSocket::from_std(bind_socket(Type::DGRAM)?.into())?))
}
