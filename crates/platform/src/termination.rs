//! Lets a process announce its end when it receives SIGTERM.

use std::{io, time::Duration};

/// At SIGTERM, calls `notify`, which must not block, and terminates the process by that signal after `delay`.
/// A dedicated thread does both, so that a stalled runtime cannot keep the process alive.
#[cfg(unix)]
pub fn delay_termination(delay: Duration, notify: impl FnOnce() + Send + 'static) -> io::Result<()> {
    use signal_hook::{consts::SIGTERM, iterator::Signals, low_level};
    let mut signals = Signals::new([SIGTERM])?;
    let handle_signal = move || {
        signals.forever().next();
        notify();
        std::thread::sleep(delay);
        // The kernel discards a signal that has the default action if its target is the first process of a container.
        if std::process::id() == 1 {
            low_level::exit(128 + SIGTERM);
        }
        low_level::emulate_default_handler(SIGTERM)
    };
    std::thread::Builder::new().name("termination".into()).spawn(handle_signal).map(drop)
}

/// Windows has no SIGTERM.
#[cfg(windows)]
pub fn delay_termination(_delay: Duration, _notify: impl FnOnce() + Send + 'static) -> io::Result<()> {
    Ok(())
}
