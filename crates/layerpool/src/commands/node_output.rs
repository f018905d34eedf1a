//! The thread that writes a running node's output, so that a stopped terminal or a stalled log file blocks no other.

use super::{progress::ProgressDisplay, terminal::write_notice};
use std::sync::{OnceLock, mpsc};
use std::{io, time::Duration};

/// Further output is dropped.
const MAX_QUEUED_JOB_COUNT: usize = 1024;
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

type OutputJob = Box<dyn FnOnce(&mut ProgressDisplay) + Send>;

static JOBS: OnceLock<mpsc::SyncSender<OutputJob>> = OnceLock::new();

pub fn start_output_thread() -> io::Result<()> {
    let (sender, jobs) = mpsc::sync_channel::<OutputJob>(MAX_QUEUED_JOB_COUNT);
    std::thread::Builder::new().name("output".into()).spawn(|| {
        let mut display = ProgressDisplay::default();
        jobs.into_iter().for_each(|job| job(&mut display));
    })?;
    _ = JOBS.set(sender);
    Ok(())
}

/// Never blocks. `job` is dropped if the queue is full.
pub fn queue_output(job: impl FnOnce(&mut ProgressDisplay) + Send + 'static) {
    if let Some(jobs) = JOBS.get() {
        _ = jobs.try_send(Box::new(job));
    }
}

/// Clears the progress bars, and blocks until the queued output is written, for at most `FLUSH_TIMEOUT`.
pub fn flush_output() {
    let (sender, completion) = mpsc::channel::<()>();
    queue_output(|display| drop((std::mem::take(display), sender)));
    _ = completion.recv_timeout(FLUSH_TIMEOUT);
}

/// Standard error, through the output thread once that runs.
pub struct LogWriter;

impl io::Write for LogWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let text = String::from_utf8_lossy(bytes).into_owned();
        match JOBS.get() {
            Some(_) => queue_output(move |_| write_notice(text)),
            None => write_notice(text),
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
