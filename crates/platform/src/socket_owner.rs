//! Whether the program that has opened a local TCP connection may relay other machines' requests.

use std::{net::SocketAddr, time::Instant};

/// Whether the local socket from `client` to `server` belongs to a service's account, such as a web server's `www-data`,
/// to a relay such as `ssh -R`, or to another process that now has a connection from another machine. False if the system
/// does not say. The server has accepted the connection at `accept_time`.
///
/// This blocks for some milliseconds if another program uses the network.
#[cfg(target_os = "linux")]
pub fn is_proxy_socket(client: SocketAddr, server: SocketAddr, accept_time: Instant) -> bool {
    let Some(socket) = crate::tcp_sockets::find_socket(client, server) else { return false };
    // The ranges of system users, of systemd's dynamic users and of `nobody`.
    let is_service = matches!(socket.user_id, 1..1000 | 61184..=65534);
    (is_service && socket.user_id != rustix::process::geteuid().as_raw())
        || linux::is_relay_socket(&socket, accept_time)
        || linux::has_remote_client(&socket, accept_time)
}

#[cfg(not(target_os = "linux"))]
pub fn is_proxy_socket(_client: SocketAddr, _server: SocketAddr, _accept_time: Instant) -> bool {
    false
}

#[cfg(target_os = "linux")]
mod linux {
    use crate::tcp_sockets::{TcpSocket, list_connections, list_listeners};
    use std::collections::HashSet;
    use std::os::unix::fs::MetadataExt;
    use std::path::{Path, PathBuf};
    use std::sync::{Mutex, PoisonError};
    use std::time::{Duration, Instant};

    /// Its clients have logged in to an account of this machine.
    const SSH_PORT: u16 = 22;
    /// Programs that only pass on other programs' bytes. The kernel cannot tell their outgoing tunnels from the connections
    /// of a browser, and one of them may connect for another.
    const RELAY_NAMES: [&str; 11] =
        ["ssh", "dbclient", "socat", "nc", "ncat", "netcat", "frpc", "chisel", "rathole", "bore", "stunnel"];
    /// The most time between a proxy's receipt of a request and its connection to this node.
    const MAX_RELAY_DELAY: Duration = Duration::from_secs(10);

    /// The start of the latest `list_relays`, and its result.
    static RELAYS: Mutex<Option<(Instant, Relays)>> = Mutex::new(None);

    #[derive(Default)]
    struct Relays {
        /// The sockets of all relays, or none unless one of them has a connection with another machine.
        inodes: HashSet<u32>,
        /// The account and the control group of each relay that may not be inspected.
        hidden_owners: HashSet<(u32, u64)>,
    }

    /// One scan covers all connections that were accepted before it.
    pub fn is_relay_socket(client: &TcpSocket, accept_time: Instant) -> bool {
        let mut scan = RELAYS.lock().unwrap_or_else(PoisonError::into_inner);
        scan.take_if(|(start_time, _)| *start_time < accept_time);
        let relays = &scan.get_or_insert_with(|| (Instant::now(), list_relays())).1;
        if relays.inodes.contains(&client.inode) {
            return true;
        }
        let may_be_relay = client.cgroup_id.is_some_and(|id| relays.hidden_owners.contains(&(client.user_id, id)));
        drop(scan);
        may_be_relay
            && list_connections().iter().any(|socket| may_be_origin(socket, client, accept_time))
            && !list_process_directories().any(|directory| list_socket_inodes(&directory).contains(&client.inode))
    }

    /// Whether a request of `client` may have arrived on `socket`, if the processes of both cannot be inspected.
    fn may_be_origin(socket: &TcpSocket, client: &TcpSocket, accept_time: Instant) -> bool {
        is_remote(socket)
            && (socket.user_id, socket.cgroup_id) == (client.user_id, client.cgroup_id)
            && socket.receive_idle_time <= accept_time.elapsed() + MAX_RELAY_DELAY
    }

    /// Empty unless another program has a connection with another machine.
    fn list_relays() -> Relays {
        let mut connections = list_connections();
        connections.retain(is_remote);
        if !connections.is_empty() {
            let own_inodes = list_socket_inodes(Path::new("/proc/self"));
            connections.retain(|socket| !own_inodes.contains(&socket.inode));
        }
        if connections.is_empty() {
            return Relays::default();
        }
        let is_relay = |directory: &PathBuf| {
            std::fs::read_to_string(directory.join("comm")).is_ok_and(|name| RELAY_NAMES.contains(&name.trim_end()))
        };
        let directories = Vec::from_iter(list_process_directories().filter(is_relay));
        let mut inodes = HashSet::from_iter(directories.iter().flat_map(|directory| list_socket_inodes(directory)));
        if !connections.iter().any(|socket| inodes.contains(&socket.inode)) {
            inodes.clear();
        }
        Relays {
            inodes,
            hidden_owners: directories.iter().filter_map(|directory| find_hidden_owner(directory)).collect(),
        }
    }

    /// The account and the id of the control group of a process in this network namespace that may not be inspected.
    fn find_hidden_owner(process_directory: &Path) -> Option<(u32, u64)> {
        let error = std::fs::read_link(process_directory.join("exe")).err();
        error.filter(|error| error.kind() == std::io::ErrorKind::PermissionDenied)?;
        // Unlike `ns/net`, this file is readable, and each namespace has its own.
        let find_namespace = |directory: &Path| Some(std::fs::metadata(directory.join("net/dev")).ok()?.ino());
        find_namespace(process_directory).filter(|id| Some(*id) == find_namespace(Path::new("/proc/self")))?;
        let groups = std::fs::read_to_string(process_directory.join("cgroup")).ok()?;
        let path = groups.lines().find_map(|line| line.strip_prefix("0::"))?;
        // The id is the inode of the group's directory. The first root exists only beside hierarchies of version 1.
        let roots = ["/sys/fs/cgroup/unified", "/sys/fs/cgroup"];
        let group = roots.iter().find_map(|root| std::fs::metadata(format!("{root}{path}")).ok())?;
        Some((std::fs::metadata(process_directory).ok()?.uid(), group.ino()))
    }

    fn is_remote(socket: &TcpSocket) -> bool {
        !socket.peer.ip().is_loopback() && socket.peer.ip() != socket.local.ip()
    }

    /// Whether the process of `client` has accepted a connection from another machine. Processes that cannot be
    /// inspected count as one if they have the same account and control group, which differs for each service and session,
    /// unless that connection has been idle since before any request of `client` could have arrived on it.
    pub fn has_remote_client(client: &TcpSocket, accept_time: Instant) -> bool {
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
        accepted.iter().any(|socket| may_be_origin(socket, client, accept_time))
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
