//! Runs media workers within the node's memory budget, and remembers their results, since each follow-up repeats the files.

use crate::body_queue::FairSemaphore;
use crate::caller::Caller;
use crate::error::ApiError;
use crate::fair_cache::FairCache;
use axum::body::Bytes;
use axum::http::StatusCode;
use layerpool_grammar::lend_worker_memory;
use layerpool_media::{MediaError, MediaWorker, TilePlan, describe_false_pdf};
use layerpool_types::{CacheScope, ContentHash, GridSize, MAX_OPEN_TILE_COUNT};
use parking_lot::Mutex;
use std::sync::Arc;
use tokio::sync::oneshot;

/// A worker that exceeds one of these heap limits is replaced by one with the next, if the budget has that much.
const HEAP_LIMITS: [usize; 3] = [64 << 20, 256 << 20, MAX_HEAP_BYTES];
const MAX_HEAP_BYTES: usize = 768 << 20;
const MAX_CACHED_SIZE_COUNT: usize = 4096;
const MAX_CACHED_TEXT_BYTES: usize = 4 << 20;
const TEXT_ENTRY_BYTES: usize = 1024;

/// Base64, as the inside of a JSON string.
#[derive(Clone)]
pub(super) struct EncodedFile {
    json: Bytes,
    pub hash: ContentHash,
}

/// What says that a document is a PDF.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum PdfClaim {
    None,
    /// Clients also send plain text with that type, since OpenAI accepts no other.
    MediaType,
    FileName,
}

#[derive(Debug, thiserror::Error)]
pub(super) enum FileError {
    /// On every node, and at any time. Only this error may become a part of a prompt.
    #[error("{0}")]
    Refused(String),
    /// A faster machine can read the file.
    #[error("{0}")]
    CpuLimit(String),
    /// Retrying later can help.
    #[error("{0}")]
    Unavailable(String),
}

impl FileError {
    pub fn into_api_error(self, parameter: &str) -> ApiError {
        let error = ApiError::from_parameter(parameter, &self);
        match self {
            Self::Refused(_) | Self::CpuLimit(_) => error,
            Self::Unavailable(_) => ApiError { status: StatusCode::SERVICE_UNAVAILABLE, code: "unavailable", ..error },
        }
    }
}

impl EncodedFile {
    pub fn new(json: Bytes) -> Self {
        Self { hash: ContentHash::hash_bytes(&json), json }
    }

    /// Blocks until the worker has ended, which it does once `is_cancelled` returns true.
    fn run_worker<T>(
        &self,
        is_cancelled: &dyn Fn() -> bool,
        run_task: impl Fn(MediaWorker) -> Result<T, MediaError>,
    ) -> Result<T, FileError> {
        let base64_file = &self.json[..];
        let run_with_heap = |bytes| {
            let run_worker = |heap_limit_bytes| run_task(MediaWorker { base64_file, heap_limit_bytes, is_cancelled });
            lend_worker_memory(bytes, is_cancelled, run_worker).ok_or_else(build_cancellation_error)
        };
        let mut result = run_with_heap(HEAP_LIMITS[0])?;
        for limits in HEAP_LIMITS.windows(2) {
            if matches!(result, Err(MediaError::HeapLimit(bytes)) if bytes == limits[0]) {
                result = run_with_heap(limits[1])?;
            }
        }
        result.map_err(|error| match error {
            MediaError::Invalid(reason) => FileError::Refused(reason),
            MediaError::HeapLimit(MAX_HEAP_BYTES) => FileError::Refused(error.to_string()),
            MediaError::HeapLimit(_) => FileError::Unavailable(format!(
                "{error}, which is all that this node has free; raise its `--memory`, or use another node"
            )),
            MediaError::CpuLimit(_) => FileError::CpuLimit(error.to_string()),
            MediaError::WorkerUnavailable(_) => FileError::Unavailable(error.to_string()),
        })
    }
}

fn build_cancellation_error() -> FileError {
    FileError::Unavailable("the request was cancelled".into())
}

pub(super) struct RecentValues<T> {
    cache: Mutex<FairCache<ContentHash, T>>,
    get_size: fn(&T) -> usize,
}

impl<T: Clone> RecentValues<T> {
    fn new(max_size: usize, get_size: fn(&T) -> usize) -> Self {
        Self { cache: Mutex::new(FairCache::new(max_size)), get_size }
    }

    pub fn remove_value(&self, key: ContentHash) {
        self.cache.lock().remove_value(&key);
    }

    pub fn find_value(&self, key: ContentHash) -> Option<T> {
        self.cache.lock().find_value(&key)
    }

    pub fn insert_value(&self, queue_key: u64, key: ContentHash, value: T) {
        let size = (self.get_size)(&value);
        self.cache.lock().insert_value(queue_key, key, value, size);
    }
}

pub struct FileReader {
    semaphore: FairSemaphore,
    /// A first stage waits for a rendering with one of its open tiles, so that must not queue behind its caller's files.
    render_semaphore: FairSemaphore,
    sizes: RecentValues<GridSize>,
    texts: RecentValues<Arc<str>>,
    /// Of the images whose tiles a first stage is fetching.
    pub(super) pixels: RecentValues<Bytes>,
}

impl Default for FileReader {
    fn default() -> Self {
        Self {
            semaphore: FairSemaphore::new(2, 1),
            render_semaphore: FairSemaphore::new(2, 1),
            sizes: RecentValues::new(MAX_CACHED_SIZE_COUNT, |_| 1),
            texts: RecentValues::new(MAX_CACHED_TEXT_BYTES, |text| TEXT_ENTRY_BYTES + text.len()),
            pixels: RecentValues::new(MAX_OPEN_TILE_COUNT, |_| 1),
        }
    }
}

impl FileReader {
    /// Blocks, like `EncodedFile::run_worker`.
    pub(super) fn render_tiles(
        &self,
        file: &EncodedFile,
        plan: &TilePlan,
        queue_key: u64,
        is_cancelled: &dyn Fn() -> bool,
    ) -> Result<Bytes, FileError> {
        let _permits =
            self.render_semaphore.wait_for_permits(queue_key, is_cancelled).ok_or_else(build_cancellation_error)?;
        file.run_worker(is_cancelled, |worker| worker.render_tiles(plan)).map(Bytes::from)
    }

    pub(super) fn select_scope(&self, caller: &Caller, cache_labels: &[Option<String>]) -> ScopedReader<'_> {
        ScopedReader { reader: self, queue_key: caller.get_queue_key(), scope: caller.derive_cache_scope(cache_labels) }
    }
}

/// Shares no result with other scopes, since the response time would reveal their files.
pub(super) struct ScopedReader<'a> {
    reader: &'a FileReader,
    queue_key: u64,
    scope: CacheScope,
}

impl ScopedReader<'_> {
    pub async fn measure_image(&self, file: &EncodedFile) -> Result<GridSize, FileError> {
        self.read_file(file, (0, false), &self.reader.sizes, |worker| worker.measure_image()).await
    }

    pub async fn extract_text(
        &self,
        file: &EncodedFile,
        claim: PdfClaim,
        max_text_bytes: usize,
    ) -> Result<Arc<str>, FileError> {
        let requires_pdf = claim == PdfClaim::FileName;
        let run_task = move |worker: MediaWorker| worker.extract_text(max_text_bytes, requires_pdf).map(Arc::from);
        let text: Arc<str> = self.read_file(file, (max_text_bytes, requires_pdf), &self.reader.texts, run_task).await?;
        match describe_false_pdf(text.as_bytes()) {
            Some(reason) if claim == PdfClaim::MediaType => Err(FileError::Refused(reason.into())),
            _ => Ok(text),
        }
    }

    /// Dropping the future ends the worker. `task_options` are those of `run_task`, and a part of the cache key.
    async fn read_file<T: Clone + Send + 'static>(
        &self,
        file: &EncodedFile,
        task_options: (usize, bool),
        cache: &RecentValues<T>,
        run_task: impl Fn(MediaWorker) -> Result<T, MediaError> + Send + 'static,
    ) -> Result<T, FileError> {
        let (key, file) = (ContentHash::hash_value(&(self.scope, file.hash, task_options)), file.clone());
        if let Some(value) = cache.find_value(key) {
            return Ok(value);
        }
        let permits = self.reader.semaphore.acquire_permits(self.queue_key).await;
        let (sender, receiver) = oneshot::channel();
        tokio::task::spawn_blocking(move || {
            let result = file.run_worker(&|| sender.is_closed(), run_task);
            drop(permits);
            _ = sender.send(result);
        });
        let value = receiver.await.map_err(|error| FileError::Unavailable(error.to_string()))??;
        cache.insert_value(self.queue_key, key, value.clone());
        Ok(value)
    }
}
