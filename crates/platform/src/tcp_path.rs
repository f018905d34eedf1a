//! What the kernel has measured on a TCP connection. Unlike a timer in the process, it does not depend on the load.

use std::time::Duration;

#[derive(Clone, Copy, Debug)]
pub struct TcpPath {
    pub round_trip: Duration,
    /// The payload of a full-size packet.
    pub segment_bytes: usize,
}

#[cfg(any(target_os = "linux", target_os = "macos"))]
pub fn read_tcp_path(socket: &impl std::os::fd::AsRawFd) -> Option<TcpPath> {
    #[cfg(target_os = "macos")]
    use libc::{TCP_CONNECTION_INFO as TCP_INFO, tcp_connection_info as tcp_info};
    #[cfg(target_os = "linux")]
    use libc::{TCP_INFO, tcp_info};

    let mut length = size_of::<tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` consists of integers, and the call writes at most `length` bytes to it.
    let info = unsafe {
        let mut info: tcp_info = std::mem::zeroed();
        let result =
            libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, TCP_INFO, (&raw mut info).cast(), &mut length);
        (result == 0).then_some(info)?
    };
    #[cfg(target_os = "linux")]
    let (round_trip, segment_bytes) = (Duration::from_micros(info.tcpi_rtt.into()), info.tcpi_snd_mss);
    #[cfg(target_os = "macos")]
    let (round_trip, segment_bytes) = (Duration::from_millis(info.tcpi_srtt.into()), info.tcpi_maxseg);
    Some(TcpPath { round_trip, segment_bytes: segment_bytes as usize })
}

#[cfg(not(any(target_os = "linux", target_os = "macos")))]
pub fn read_tcp_path<T>(_socket: &T) -> Option<TcpPath> {
    None
}

#[cfg(all(test, unix))]
mod tests {
    use super::*;
    use std::net::{TcpListener, TcpStream};

    #[test]
    fn round_trip_excludes_the_delay_of_the_process() {
        let (listener, delay) = (TcpListener::bind("127.0.0.1:0").unwrap(), Duration::from_millis(200));
        let socket = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        std::thread::sleep(delay);
        let path = read_tcp_path(&socket).unwrap();
        assert!(path.round_trip < delay && path.segment_bytes >= 1448, "{path:?}");
    }
}
