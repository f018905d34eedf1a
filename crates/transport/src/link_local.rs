//! Sockets for a machine with several direct cables, whose addresses are all in 169.254.0.0/16.
//!
//! Such an address is valid only on its own link (RFC 3927), but Linux routes the whole range through one interface,
//! including the replies of a listener. So each of these interfaces gets its own sockets on the node's port.

use crate::Interface;
use futures::future::{select_all, select_ok};
use socket2::{Domain, SockRef, Socket, Type};
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use tokio::net::{TcpListener, TcpSocket, TcpStream, UdpSocket};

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

/// A listener without admission, for pairing, which answers on each link.
pub struct MultiLinkListener {
    main_listener: TcpListener,
    link_listeners: Vec<(Interface, TcpListener)>,
}

impl MultiLinkListener {
    pub async fn bind_address(address: SocketAddr) -> io::Result<Self> {
        let main_listener = TcpListener::bind(address).await?;
        share_port(SockRef::from(&main_listener))?;
        Ok(Self { main_listener, link_listeners: Vec::new() })
    }

    pub fn get_port(&self) -> io::Result<u16> {
        Ok(self.main_listener.local_addr()?.port())
    }

    pub fn set_interfaces(&mut self, interfaces: &[Interface]) -> io::Result<()> {
        let (mut selected, port) = (select_interfaces(interfaces), self.get_port()?);
        self.link_listeners.retain(|(interface, _)| selected.contains(&interface));
        selected.retain(|interface| self.link_listeners.iter().all(|(other, _)| other != *interface));
        // The main listener still serves the link that has the route.
        let bind_link = |interface: &Interface| Some((interface.clone(), bind_link_sockets(interface, port).ok()?.0));
        self.link_listeners.extend(selected.into_iter().filter_map(bind_link));
        Ok(())
    }

    /// Cancel safe.
    pub async fn accept_connection(&self) -> io::Result<(TcpStream, SocketAddr)> {
        let listeners = self.link_listeners.iter().map(|(_, listener)| listener).chain([&self.main_listener]);
        select_all(listeners.map(|listener| Box::pin(listener.accept()))).await.0
    }
}

/// Connects without admission, for pairing. A link-local `address` is tried through each of `interfaces` at once.
pub async fn connect_on_any_link(interfaces: &[Interface], address: SocketAddr) -> io::Result<TcpStream> {
    let selected = select_interfaces(interfaces);
    if selected.is_empty() || !is_link_local(address.ip()) {
        return TcpStream::connect(address).await;
    }
    let attempts = selected.into_iter().map(|interface| {
        Box::pin(async move {
            let socket = TcpSocket::new_v4()?;
            interface.bind_socket(SockRef::from(&socket));
            socket.connect(address).await
        })
    });
    Ok(select_ok(Vec::from_iter(attempts)).await?.0)
}
