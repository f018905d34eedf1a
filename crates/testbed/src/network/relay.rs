//! A user-space relay between TAP devices, for links with delay, jitter, loss or a varying rate. It replaces `netem`,
//! which many kernels lack. One thread serves all relayed links of one segment.

use super::Namespace;
use super::channel::{Airtime, Channel, ChannelParameters};
use anyhow::{Context, Result};
use nix::poll::{PollFd, PollFlags, ppoll};
use parking_lot::Mutex;
use std::fs::File;
use std::io::{Read, Write};
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::OpenOptionsExt;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

/// An idle thread notices within this time that the network was dropped.
const IDLE_TIMEOUT: Duration = Duration::from_millis(200);
/// A longer iteration is reported, since it cuts off the segment's hosts as no test intended.
const STALL_THRESHOLD: Duration = Duration::from_secs(1);
/// A real access point does not compete with the hosts for their cores.
const RELAY_NICE_VALUE: i32 = -20;
const MAX_FRAME_BYTES: usize = 2048;
/// Frames read from one device before the others get their turn.
const MAX_BURST_FRAMES: usize = 64;

/// The relay ends when this handle is dropped.
pub struct Relay(Arc<Mutex<Vec<Channel>>>);

impl Relay {
    /// Devices `2 * i` and `2 * i + 1` are the ends of link `i`, and `channels[k]` carries what `devices[k]` sends.
    pub fn start_forwarding(devices: Vec<File>, channels: Vec<Channel>, airtime_bits_per_second: Option<u64>) -> Self {
        let channels = Arc::new(Mutex::new(channels));
        let weak_channels = Arc::downgrade(&channels);
        let airtime =
            airtime_bits_per_second.map(|bits_per_second| Airtime { bits_per_second, idle_at: Instant::now() });
        std::thread::spawn(move || relay_frames(&devices, &weak_channels, airtime));
        Self(channels)
    }

    pub fn set_parameters(&self, channel_index: usize, parameters: ChannelParameters) {
        self.0.lock()[channel_index].set_parameters(parameters, Instant::now());
    }
}

/// Creates the TAP device `name` in `namespace`. It exists until the file is closed.
pub fn create_tap_device(namespace: &Namespace, name: &str) -> Result<File> {
    let open_device = || File::options().read(true).write(true).custom_flags(libc::O_NONBLOCK).open("/dev/net/tun");
    let file = namespace.run_inside(open_device).context("cannot open /dev/net/tun")?;
    let flags = (libc::IFF_TAP | libc::IFF_NO_PI) as libc::c_short;
    let mut request =
        libc::ifreq { ifr_name: [0; libc::IFNAMSIZ], ifr_ifru: libc::__c_anonymous_ifr_ifru { ifru_flags: flags } };
    for (destination, byte) in request.ifr_name[..libc::IFNAMSIZ - 1].iter_mut().zip(name.bytes()) {
        *destination = byte as libc::c_char;
    }
    // SAFETY: TUNSETIFF reads and writes one ifreq, and `request` is one whose name ends in a NUL byte.
    let result = unsafe { libc::ioctl(file.as_raw_fd(), libc::TUNSETIFF, &mut request) };
    nix::errno::Errno::result(result).with_context(|| format!("cannot create the TAP device {name}"))?;
    Ok(file)
}

fn relay_frames(devices: &[File], channels: &Weak<Mutex<Vec<Channel>>>, mut airtime: Option<Airtime>) {
    // SAFETY: setpriority takes no pointer. On Linux it changes the calling thread alone.
    if unsafe { libc::setpriority(libc::PRIO_PROCESS, 0, RELAY_NICE_VALUE) } != 0 {
        eprintln!("cannot raise the priority of a relay: {}", std::io::Error::last_os_error());
    }
    let mut descriptors: Vec<_> = devices.iter().map(|device| PollFd::new(device.as_fd(), PollFlags::POLLIN)).collect();
    let mut buffer = [0; MAX_FRAME_BYTES];
    let mut iteration_time = Instant::now();
    while let Some(channels) = channels.upgrade() {
        let gap = std::mem::replace(&mut iteration_time, Instant::now()).elapsed();
        if gap > STALL_THRESHOLD {
            println!("  the relay of {} emulated links forwarded nothing for {gap:.1?}", devices.len() / 2);
        }
        let mut wake_at = Instant::now() + IDLE_TIMEOUT;
        for (index, channel) in channels.lock().iter_mut().enumerate() {
            let now = Instant::now();
            if descriptors[index].any() == Some(true) {
                for _ in 0..MAX_BURST_FRAMES {
                    let Ok(length) = (&devices[index]).read(&mut buffer) else { break };
                    channel.enqueue_frame(&buffer[..length], airtime.as_mut(), now);
                }
            }
            while let Some(frame) = channel.pop_due_frame(now) {
                // The write fails while the device is down, and the frame is then lost as on a real link.
                let _ = (&devices[index ^ 1]).write(&frame);
            }
            wake_at = wake_at.min(channel.get_next_delivery_time().unwrap_or(wake_at));
        }
        // An interrupted call only causes one more iteration.
        let _ = ppoll(&mut descriptors, Some(wake_at.saturating_duration_since(Instant::now()).into()), None);
    }
}
