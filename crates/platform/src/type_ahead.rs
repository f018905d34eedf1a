//! Keeps what is typed into a terminal while no line editor reads it.

/// While it exists, the terminal of standard input stores input unedited. In its canonical mode it would silently cut
/// each line at 1 to 4 kB. Ctrl-C still sends a signal. A Windows console has no such limit.
pub struct TypeAheadMode {
    #[cfg(unix)]
    previous: rustix::termios::Termios,
}

#[cfg(unix)]
mod unix {
    use super::TypeAheadMode;
    use rustix::termios::{LocalModes, OptionalActions, tcgetattr, tcsetattr};
    use std::io::{self, stdin};

    impl TypeAheadMode {
        pub fn enable_mode() -> io::Result<Self> {
            let previous = tcgetattr(stdin())?;
            let mut settings = previous.clone();
            // `ECHOCTL` would show line ends and the markers of a paste as text.
            settings.local_modes -= LocalModes::ICANON | LocalModes::ECHOCTL;
            tcsetattr(stdin(), OptionalActions::Now, &settings)?;
            Ok(Self { previous })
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
}
