//! Keeps what is typed into a terminal while no line editor reads it.

/// While it exists, the terminal of standard input stores input unedited. In its canonical mode it would silently cut
/// each line at 1 to 4 kB. Ctrl-C still sends a signal. A Windows console has no such limit.
pub struct TypeAheadMode {
    #[cfg(unix)]
    previous: rustix::termios::Termios,
    /// Set by the handler of SIGINT, so before any input that follows Ctrl-C can be read.
    #[cfg(unix)]
    is_interrupted: std::sync::Arc<std::sync::atomic::AtomicBool>,
}

#[cfg(unix)]
fn is_background_job(terminal: impl std::os::fd::AsFd) -> bool {
    rustix::termios::tcgetpgrp(terminal).is_ok_and(|group| group != rustix::process::getpgrp())
}

#[cfg(unix)]
mod unix {
    use super::{TypeAheadMode, is_background_job};
    use rustix::termios::{InputModes, LocalModes, OptionalActions, tcgetattr, tcsetattr};
    use std::io::{self, stdin};
    use std::sync::atomic::Ordering::SeqCst;

    impl TypeAheadMode {
        pub fn enable_mode() -> io::Result<Self> {
            let mode = Self { previous: tcgetattr(stdin())?, is_interrupted: Default::default() };
            signal_hook::flag::register(libc::SIGINT, mode.is_interrupted.clone())?;
            mode.apply_mode().map(|_| mode)
        }

        /// A shell undoes the mode when it suspends the process. Returns whether the mode was undone.
        pub fn apply_mode(&self) -> io::Result<bool> {
            // A background job would be stopped for changing the mode.
            if is_background_job(stdin()) {
                return Ok(false);
            }
            let was_canonical = tcgetattr(stdin())?.local_modes.contains(LocalModes::ICANON);
            let mut settings = self.previous.clone();
            settings.local_modes -= LocalModes::ICANON;
            // Swaps CR and LF. `ICRNL` echoes Enter as a line end, but alone it would turn CRLF into two.
            settings.input_modes |= InputModes::ICRNL | InputModes::INLCR;
            tcsetattr(stdin(), OptionalActions::Now, &settings)?;
            Ok(was_canonical)
        }

        pub fn has_input(&self) -> bool {
            rustix::io::ioctl_fionread(stdin()).is_ok_and(|byte_count| byte_count > 0)
        }

        pub fn clear_interrupt(&self) {
            self.is_interrupted.store(false, SeqCst);
        }

        /// The input that the terminal has, without blocking. That of a background job is the shell's, and that after
        /// Ctrl-C stays in the terminal until `clear_interrupt`.
        pub fn read_input(&self) -> io::Result<Vec<u8>> {
            if is_background_job(stdin()) || !self.has_input() || self.is_interrupted.load(SeqCst) {
                return Ok(Vec::new());
            }
            let mut buffer = [0; 4096];
            let byte_count = rustix::io::retry_on_intr(|| rustix::io::read(stdin(), &mut buffer))?;
            Ok(buffer[..byte_count].to_vec())
        }
    }

    impl Drop for TypeAheadMode {
        fn drop(&mut self) {
            _ = tcsetattr(stdin(), OptionalActions::Now, &self.previous);
        }
    }
}

#[cfg(windows)]
impl TypeAheadMode {
    pub fn enable_mode() -> std::io::Result<Self> {
        Ok(Self {})
    }

    pub fn apply_mode(&self) -> std::io::Result<bool> {
        Ok(false)
    }

    pub fn has_input(&self) -> bool {
        false
    }

    pub fn clear_interrupt(&self) {}

    pub fn read_input(&self) -> std::io::Result<Vec<u8>> {
        Ok(Vec::new())
    }
}
