//! The child process that decodes one file. It reads a task and the file in base64, and writes its result or its error.

use crate::decoder::decode_image;
use crate::document::extract_text;
use crate::{MediaError, TilePlan};
use data_encoding::{BASE64_NOPAD, Encoding};
use layerpool_platform::{
    HEAP_LIMIT_EXIT_CODE, create_worker_command, limit_heap_growth, lower_process_priority, measure_process_cpu_time,
};
use layerpool_types::GridSize;
use serde::{Deserialize, Serialize};
use std::io::{self, Read, Write};
use std::process::{Output, Stdio, exit};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

/// When this program is started with this argument, it must call [`run_media_worker`].
pub const MEDIA_WORKER_COMMAND: &str = "media-worker";
const MAX_CPU_TIME: Duration = Duration::from_secs(10);
const WATCHDOG_INTERVAL: Duration = Duration::from_millis(100);
/// Standard error then has the reason.
const INVALID_FILE_EXIT_CODE: i32 = 87;

static ARE_WORKERS_ENABLED: AtomicBool = AtomicBool::new(false);

/// A program that accepts files from clients must call this. Otherwise they are decoded in its own process, without limits.
pub fn enable_media_workers() {
    ARE_WORKERS_ENABLED.store(true, Relaxed);
}

#[derive(Serialize, Deserialize)]
enum Task {
    MeasureImage,
    RenderTiles(TilePlan),
    ExtractText { max_text_bytes: usize },
}

/// Each method starts a process, and blocks until it has ended.
#[derive(Clone, Copy)]
pub struct MediaWorker<'a> {
    pub base64_file: &'a [u8],
    pub heap_limit_bytes: usize,
}

impl MediaWorker<'_> {
    /// The size of the upright image. All pixels are decoded, so that a damaged file fails here.
    pub fn measure_image(self) -> Result<GridSize, MediaError> {
        let output = self.run_task(Task::MeasureImage)?;
        postcard::from_bytes(&output).map_err(|error| MediaError::WorkerUnavailable(error.to_string()))
    }

    /// The pixels of all tiles, one tile after another.
    pub fn render_tiles(self, plan: &TilePlan) -> Result<Vec<u8>, MediaError> {
        self.run_task(Task::RenderTiles(plan.clone()))
    }

    pub fn extract_text(self, max_text_bytes: usize) -> Result<String, MediaError> {
        let output = self.run_task(Task::ExtractText { max_text_bytes })?;
        String::from_utf8(output).map_err(|error| MediaError::WorkerUnavailable(error.to_string()))
    }

    fn run_task(self, task: Task) -> Result<Vec<u8>, MediaError> {
        if !ARE_WORKERS_ENABLED.load(Relaxed) {
            return perform_task(task, self.base64_file.to_vec()).map_err(MediaError::Invalid);
        }
        let output = self.run_process(task).map_err(|error| MediaError::WorkerUnavailable(error.to_string()))?;
        match output.status.code() {
            Some(0) => Ok(output.stdout),
            Some(INVALID_FILE_EXIT_CODE) => Err(MediaError::Invalid(String::from_utf8_lossy(&output.stderr).into())),
            Some(HEAP_LIMIT_EXIT_CODE) => Err(MediaError::HeapLimit(self.heap_limit_bytes)),
            // A panic and a stack overflow print a message, and a signal from another process does not.
            _ if output.stderr.is_empty() => Err(MediaError::WorkerUnavailable(output.status.to_string())),
            _ => Err(MediaError::Invalid("the file crashes its decoder".into())),
        }
    }

    fn run_process(self, task: Task) -> io::Result<Output> {
        let header = postcard::to_stdvec(&(task, self.heap_limit_bytes, self.base64_file.len()));
        let header = header.map_err(io::Error::other)?;
        let mut command = create_worker_command()?;
        command.arg(MEDIA_WORKER_COMMAND).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut process = command.spawn()?;
        let mut input = process.stdin.take().expect("standard input is piped");
        // The write fails only if the process has ended, which its exit code explains.
        _ = input.write_all(&header).and_then(|()| input.write_all(self.base64_file));
        process.wait_with_output()
    }
}

pub fn run_media_worker() -> io::Result<()> {
    lower_process_priority()?;
    std::thread::spawn(|| {
        while measure_process_cpu_time().is_ok_and(|time| time < MAX_CPU_TIME) {
            std::thread::sleep(WATCHDOG_INTERVAL);
        }
        refuse_file(&format!("decoding the file needs more than {MAX_CPU_TIME:?} of CPU time"))
    });
    let ((task, heap_limit_bytes, byte_count), (mut input, _)) =
        postcard::from_io((io::stdin().lock(), &mut [][..])).map_err(io::Error::other)?;
    limit_heap_growth(heap_limit_bytes)?;
    let mut base64_file = vec![0; byte_count];
    input.read_exact(&mut base64_file)?;
    let output = perform_task(task, base64_file).unwrap_or_else(|reason| refuse_file(&reason));
    io::stdout().write_all(&output)?;
    io::stdout().flush()
}

fn refuse_file(reason: &str) -> ! {
    _ = io::stderr().write_all(reason.as_bytes());
    exit(INVALID_FILE_EXIT_CODE)
}

fn perform_task(task: Task, base64_file: Vec<u8>) -> Result<Vec<u8>, String> {
    let file = build_encoding().decode(&base64_file).map_err(|error| format!("the data is not base64: {error}"))?;
    drop(base64_file);
    match task {
        Task::MeasureImage => postcard::to_stdvec(&decode_image(file)?.size).map_err(|error| error.to_string()),
        Task::RenderTiles(plan) => Ok(plan.render_tiles(decode_image(file)?)),
        Task::ExtractText { max_text_bytes } => extract_text(file, max_text_bytes).map(String::into_bytes),
    }
}

/// Either alphabet, with or without padding and line breaks.
fn build_encoding() -> Encoding {
    let mut specification = BASE64_NOPAD.specification();
    specification.ignore = "= \t\r\n".into();
    (specification.translate.from, specification.translate.to) = ("-_".into(), "+/".into());
    specification.encoding().expect("the specification is valid")
}
