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
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread;
use std::time::Duration;

/// When this program is started with this argument, it must call [`run_media_worker`].
pub const MEDIA_WORKER_COMMAND: &str = "media-worker";
const MAX_CPU_TIME: Duration = Duration::from_secs(10);
/// Rendering decodes an image that has passed `MAX_CPU_TIME` again, and also scales it.
const MAX_RENDER_CPU_TIME: Duration = Duration::from_secs(30);
const WATCHDOG_INTERVAL: Duration = Duration::from_millis(100);
const CANCELLATION_INTERVAL: Duration = Duration::from_millis(20);
/// Standard error then has the reason.
const INVALID_FILE_EXIT_CODE: i32 = 87;
const CPU_LIMIT_EXIT_CODE: i32 = 88;
/// Of a process whose `run_media_worker` has returned an error.
const SYSTEM_ERROR_EXIT_CODE: i32 = 1;
/// Rust prints this before it aborts a process to which the system has refused memory.
const ALLOCATION_FAILURE_MESSAGE: &str = "memory allocation of";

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
    ExtractPdfText { max_text_bytes: usize },
}

impl Task {
    fn get_max_cpu_time(&self) -> Duration {
        if matches!(self, Self::RenderTiles(_)) { MAX_RENDER_CPU_TIME } else { MAX_CPU_TIME }
    }
}

/// Each method starts a process, and blocks until it has ended.
#[derive(Clone, Copy)]
pub struct MediaWorker<'a> {
    /// The inside of a JSON string. The worker removes its escapes, so that the copies are within the heap limit.
    pub base64_file: &'a [u8],
    pub heap_limit_bytes: usize,
    /// The process is killed once this returns true.
    pub is_cancelled: &'a dyn Fn() -> bool,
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

    /// Unless `requires_pdf`, the file may also be UTF-8 text.
    pub fn extract_text(self, max_text_bytes: usize, requires_pdf: bool) -> Result<String, MediaError> {
        let task =
            if requires_pdf { Task::ExtractPdfText { max_text_bytes } } else { Task::ExtractText { max_text_bytes } };
        let output = self.run_task(task)?;
        String::from_utf8(output).map_err(|error| MediaError::WorkerUnavailable(error.to_string()))
    }

    fn run_task(self, task: Task) -> Result<Vec<u8>, MediaError> {
        if !ARE_WORKERS_ENABLED.load(Relaxed) {
            return perform_task(task, self.base64_file.to_vec()).map_err(MediaError::Invalid);
        }
        let output = self.run_process(&task).map_err(|error| MediaError::WorkerUnavailable(error.to_string()))?;
        let message = String::from_utf8_lossy(&output.stderr);
        match output.status.code() {
            Some(0) => Ok(output.stdout),
            Some(INVALID_FILE_EXIT_CODE) => Err(MediaError::Invalid(message.into())),
            Some(HEAP_LIMIT_EXIT_CODE) => Err(MediaError::HeapLimit(self.heap_limit_bytes)),
            Some(CPU_LIMIT_EXIT_CODE) => Err(MediaError::CpuLimit(task.get_max_cpu_time())),
            // A panic and a stack overflow print a message, and a signal from another process does not.
            _ if message.is_empty() => Err(MediaError::WorkerUnavailable(output.status.to_string())),
            code if code == Some(SYSTEM_ERROR_EXIT_CODE) || message.contains(ALLOCATION_FAILURE_MESSAGE) => {
                Err(MediaError::WorkerUnavailable(message.trim_end().into()))
            }
            _ => Err(MediaError::Invalid("the file crashes its decoder".into())),
        }
    }

    fn run_process(self, task: &Task) -> io::Result<Output> {
        let header = postcard::to_stdvec(&(task, self.heap_limit_bytes, self.base64_file.len()));
        let (header, base64_file) = (header.map_err(io::Error::other)?, self.base64_file);
        let mut command = create_worker_command()?;
        command.arg(MEDIA_WORKER_COMMAND).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let mut process = command.spawn()?;
        let ((mut input, output), errors) =
            process.stdin.take().zip(process.stdout.take()).zip(process.stderr.take()).expect("all streams are piped");
        thread::scope(|scope| {
            let (sender, receiver) = mpsc::channel();
            let error_reader = scope.spawn(|| read_stream(errors));
            scope.spawn(move || {
                // The write fails only if the process has ended, which its exit code explains.
                _ = input.write_all(&header).and_then(|()| input.write_all(base64_file));
                sender.send(read_stream(output))
            });
            let stdout = loop {
                match receiver.recv_timeout(CANCELLATION_INTERVAL) {
                    Err(RecvTimeoutError::Timeout) if (self.is_cancelled)() => process.kill()?,
                    Err(RecvTimeoutError::Timeout) => {}
                    result => break result.expect("the thread sends its result"),
                }
            };
            let status = process.wait()?;
            Ok(Output { status, stdout: stdout?, stderr: error_reader.join().expect("a read does not panic")? })
        })
    }
}

fn read_stream(mut stream: impl Read) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    stream.read_to_end(&mut bytes).map(|_| bytes)
}

pub fn run_media_worker() -> io::Result<()> {
    lower_process_priority()?;
    let ((task, heap_limit_bytes, byte_count), (mut input, _)): ((Task, _, _), _) =
        postcard::from_io((io::stdin().lock(), &mut [][..])).map_err(io::Error::other)?;
    let max_cpu_time = task.get_max_cpu_time();
    thread::Builder::new().spawn(move || {
        while measure_process_cpu_time().is_ok_and(|time| time < max_cpu_time) {
            thread::sleep(WATCHDOG_INTERVAL);
        }
        exit(CPU_LIMIT_EXIT_CODE)
    })?;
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

fn perform_task(task: Task, mut base64_file: Vec<u8>) -> Result<Vec<u8>, String> {
    if base64_file.contains(&b'\\') {
        let text = serde_json::from_reader::<_, String>(b"\"".chain(&base64_file[..]).chain(&b"\""[..]));
        base64_file = text.map_err(|error| format!("the data is not base64: {error}"))?.into_bytes();
    }
    let file = build_encoding().decode(&base64_file).map_err(|error| format!("the data is not base64: {error}"))?;
    drop(base64_file);
    match task {
        Task::MeasureImage => postcard::to_stdvec(&decode_image(file)?.size).map_err(|error| error.to_string()),
        Task::RenderTiles(plan) => Ok(plan.render_tiles(decode_image(file)?)),
        Task::ExtractText { max_text_bytes } => extract_text(file, max_text_bytes, false).map(String::into_bytes),
        Task::ExtractPdfText { max_text_bytes } => extract_text(file, max_text_bytes, true).map(String::into_bytes),
    }
}

/// Either alphabet, with or without padding and line breaks.
fn build_encoding() -> Encoding {
    let mut specification = BASE64_NOPAD.specification();
    specification.ignore = "= \t\r\n".into();
    (specification.translate.from, specification.translate.to) = ("-_".into(), "+/".into());
    specification.encoding().expect("the specification is valid")
}
