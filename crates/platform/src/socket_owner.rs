//! Whether the program that has opened a local TCP connection may relay other machines' requests.

use std::net::SocketAddr;

/// Whether the local socket from `client` to `server` belongs to a service's account, such as a web server's `www-data`,
/// or to another process that now has a connection from another machine. False if the system does not say.
///
/// This blocks for some milliseconds if another program listens on the network.
#[cfg(target_os = "linux")]
pub fn is_proxy_socket(client: SocketAddr, server: SocketAddr) -> bool {
    let Some(socket) = crate::tcp_sockets::find_socket(client, server) else { return false };
    // The ranges of system users, of systemd's dynamic users and of `nobody`.
    let is_service = matches!(socket.user_id, 1..1000 | 61184..=65534);
    (is_service && socket.user_id != rustix::process::geteuid().as_raw()) || linux::has_remote_client(&socket)
}

#[cfg(not(target_os = "linux"))]
pub fn is_proxy_socket(_client: SocketAddr, _server: SocketAddr) -> bool {
    false
}

#[cfg(target_os = "linux")]
mod linux {
    use crate::tcp_sockets::{TcpSocket, list_connections, list_listeners};
    use std::collections::HashSet;
    use std::path::{Path, PathBuf};

    /// Its clients have logged in to an account of this machine.
    const SSH_PORT: u16 = 22;

    /// Whether the process of `client` has accepted a connection from another machine. Processes that cannot be
    /// inspected count as one if they have the same account and control group, which differs for each service and session.
    pub fn has_remote_client(client: &TcpSocket) -> bool {
        let mut listeners = list_listeners();
        listeners.retain(|socket| !socket.local.ip().is_loopback() && socket.local.port() != SSH_PORT);
        if listeners.is_empty() {
            return false;
        }
        let own_inodes = list_socket_inodes(Path::new("/proc/self"));
        let other_listeners = listeners.iter().filter(|socket| !own_inodes.contains(&socket.inode));
        let ports: HashSet<u16> = other_listeners.map(|socket| socket.local.port()).collect();
        if ports.is_empty() {
            return false;
        }
        let is_remote = |socket: &TcpSocket| !socket.peer.ip().is_loopback() && socket.peer.ip() != socket.local.ip();
        let mut accepted = list_connections();
        accepted.retain(|socket| {
            socket.user_id == client.user_id && ports.contains(&socket.local.port()) && is_remote(socket)
        });
        let mut directories = list_process_directories();
        while !accepted.is_empty()
            && let Some(directory) = directories.next()
        {
            let inodes = list_socket_inodes(&directory);
            if inodes.contains(&client.inode) {
                return accepted.iter().any(|socket| inodes.contains(&socket.inode));
            }
            accepted.retain(|socket| !inodes.contains(&socket.inode));
        }
        accepted.iter().any(|socket| socket.cgroup_id == client.cgroup_id)
    }

    fn list_process_directories() -> impl Iterator<Item = PathBuf> {
        let is_process = |entry: &std::fs::DirEntry| entry.file_name().to_string_lossy().parse::<u32>().is_ok();
        std::fs::read_dir("/proc").into_iter().flatten().flatten().filter(is_process).map(|entry| entry.path())
    }

    /// Empty if the process has ended or may not be inspected.
    fn list_socket_inodes(process_directory: &Path) -> HashSet<u32> {
        let parse_inode = |entry: std::fs::DirEntry| {
            let target = std::fs::read_link(entry.path()).ok()?;
            target.to_str()?.strip_prefix("socket:[")?.strip_suffix(']')?.parse().ok()
        };
        std::fs::read_dir(process_directory.join("fd"))
            .into_iter()
            .flatten()
            .flatten()
            .filter_map(parse_inode)
            .collect()
    }
}
