//! A pseudo-terminal between the terminal and a line editor, through which a program selects what the editor reads.

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::{Errno, retry_on_intr};
use rustix::pty::{OpenptFlags, grantpt, openpt, ptsname, unlockpt};
use rustix::termios::{OptionalActions, Termios, isatty, tcgetattr, tcsetattr};
use std::fs::File;
use std::io::{self, stdin, stdout};
use std::os::fd::{AsFd, OwnedFd};
use std::time::Duration;

/// While it exists, a standard stream is another file.
pub struct StreamRedirection {
    original: OwnedFd,
    replace_stream: fn(&OwnedFd) -> rustix::io::Result<()>,
}

impl StreamRedirection {
    /// Makes the terminal the standard output. `None` if it already is, or the process has no controlling terminal.
    pub fn redirect_output_to_terminal() -> io::Result<Option<Self>> {
        let terminal = (!isatty(stdout())).then(|| File::options().write(true).open("/dev/tty").ok()).flatten();
        let redirect = |file: File| Self::new(stdout(), &file.into(), |file| rustix::stdio::dup2_stdout(file));
        terminal.map(redirect).transpose()
    }

    fn new(
        stream: impl AsFd,
        file: &OwnedFd,
        replace_stream: fn(&OwnedFd) -> rustix::io::Result<()>,
    ) -> io::Result<Self> {
        let original = stream.as_fd().try_clone_to_owned()?;
        replace_stream(file)?;
        Ok(Self { original, replace_stream })
    }
}

impl Drop for StreamRedirection {
    fn drop(&mut self) {
        _ = (self.replace_stream)(&self.original);
    }
}

/// The end of the pseudo-terminal that is not the editor's. While it exists, the terminal passes every key unchanged.
pub struct PseudoTerminal {
    master: OwnedFd,
    terminal: OwnedFd,
    previous_mode: Termios,
    raw_mode: Termios,
}

impl PseudoTerminal {
    /// Standard input, which is a terminal, becomes the other end until the second result is dropped.
    pub fn replace_input() -> io::Result<(Self, StreamRedirection)> {
        let (terminal, previous_mode) = (stdin().as_fd().try_clone_to_owned()?, tcgetattr(stdin())?);
        let mut raw_mode = previous_mode.clone();
        raw_mode.make_raw();
        raw_mode.output_modes = previous_mode.output_modes;
        let master = openpt(OpenptFlags::RDWR | OpenptFlags::NOCTTY)?;
        grantpt(&master).and_then(|()| unlockpt(&master)).and_then(|()| rustix::io::ioctl_fionbio(&master, true))?;
        let flags = rustix::fs::OFlags::RDWR | rustix::fs::OFlags::NOCTTY;
        let slave = rustix::fs::open(ptsname(&master, Vec::new())?, flags, rustix::fs::Mode::empty())?;
        [&slave, &terminal].into_iter().try_for_each(|file| tcsetattr(file, OptionalActions::Now, &raw_mode))?;
        let pseudo_terminal = Self { master, terminal, previous_mode, raw_mode };
        Ok((pseudo_terminal, StreamRedirection::new(stdin(), &slave, |file| rustix::stdio::dup2_stdin(file))?))
    }

    /// The next keys, or none after `timeout`. `None` once the editor's end or the terminal is closed.
    /// It sets the terminal's mode again, which a shell changes when it suspends the process.
    pub fn read_keys(&self, timeout: Duration) -> io::Result<Option<Vec<u8>>> {
        let mut files = [PollFd::new(&self.master, PollFlags::IN), PollFd::new(&self.terminal, PollFlags::IN)];
        wait_for_events(&mut files, Some(timeout))?;
        let [master_events, terminal_events] = files.map(|file| file.revents());
        if !master_events.is_empty() || terminal_events.contains(PollFlags::HUP) {
            return Ok(None);
        }
        // This stops a background job until it is in the foreground, and by then the shell may have read the input.
        retry_on_intr(|| tcsetattr(&self.terminal, OptionalActions::Now, &self.raw_mode))?;
        if rustix::io::ioctl_fionread(&self.terminal)? == 0 {
            return Ok(Some(Vec::new()));
        }
        let mut buffer = [0; 4096];
        let byte_count = retry_on_intr(|| rustix::io::read(&self.terminal, &mut buffer))?;
        Ok((byte_count > 0).then(|| buffer[..byte_count].to_vec()))
    }

    /// Returns early if the editor's end is closed.
    pub fn write_keys(&self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            let mut files = [PollFd::new(&self.master, PollFlags::OUT)];
            wait_for_events(&mut files, None)?;
            if files[0].revents().contains(PollFlags::HUP) {
                break;
            }
            match rustix::io::write(&self.master, bytes) {
                Err(Errno::AGAIN | Errno::INTR) => {}
                result => bytes = &bytes[result?..],
            }
        }
        Ok(())
    }

    /// Returns whether the editor's end was closed within `timeout`.
    pub fn wait_until_closed(&self, timeout: Duration) -> io::Result<bool> {
        let mut files = [PollFd::new(&self.master, PollFlags::IN)];
        wait_for_events(&mut files, Some(timeout))?;
        Ok(!files[0].revents().is_empty())
    }

    /// Until the next `read_keys`.
    pub fn restore_mode(&self) {
        _ = tcsetattr(&self.terminal, OptionalActions::Now, &self.previous_mode);
    }
}

impl Drop for PseudoTerminal {
    fn drop(&mut self) {
        self.restore_mode();
    }
}

fn wait_for_events(files: &mut [PollFd], timeout: Option<Duration>) -> io::Result<()> {
    let timeout = timeout.map(Timespec::try_from).transpose().map_err(io::Error::other)?;
    Ok(retry_on_intr(|| poll(files, timeout.as_ref())).map(drop)?)
}
