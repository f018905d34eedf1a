//! Limits the signal handler that a line editor installs for its whole lifetime.
//!
//! rustyline queues SIGINT and SIGWINCH in a blocking socket, which only its prompt reads. A SIGINT that is left there
//! ends a later prompt, and a full socket blocks the handler. Windows has no such handler.

/// Removes the handler of SIGINT, so that one that is installed afterwards does not call it.
pub fn reset_interrupt_handler() {
    // SAFETY: the default action runs no code of this process.
    #[cfg(unix)]
    unsafe {
        libc::signal(libc::SIGINT, libc::SIG_DFL)
    };
}

/// While it exists, the process discards SIGWINCH.
pub struct ResizeSignalGuard {
    #[cfg(unix)]
    previous_action: libc::sigaction,
}

impl ResizeSignalGuard {
    #[cfg(unix)]
    pub fn ignore_signal() -> Self {
        // SAFETY: all zeros are a valid `sigaction`, whose handler is `SIG_DFL`. Both pointers are valid for the call.
        unsafe {
            let (default_action, mut previous_action) = (std::mem::zeroed(), std::mem::zeroed());
            libc::sigaction(libc::SIGWINCH, &default_action, &mut previous_action);
            Self { previous_action }
        }
    }

    #[cfg(windows)]
    pub fn ignore_signal() -> Self {
        Self {}
    }
}

#[cfg(unix)]
impl Drop for ResizeSignalGuard {
    fn drop(&mut self) {
        // SAFETY: `previous_action` is the action that the process had before.
        unsafe { libc::sigaction(libc::SIGWINCH, &self.previous_action, std::ptr::null_mut()) };
    }
}
