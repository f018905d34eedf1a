//! Bounds the memory of request bodies. Only a few are read at a time, and the others wait in their sockets.

use crate::error::{ApiError, convert_failure};
use axum::body::{Body, Bytes, HttpBody};
use axum::http::StatusCode;
use futures::{FutureExt, TryStreamExt, executor::ThreadPool, task::SpawnExt};
use layerpool_types::GenerationError;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::sync::{OnceCell, OwnedSemaphorePermit, Semaphore};
use tokio::time::timeout;

/// Holds 32,768 tokens of ordinary text.
const MAX_SMALL_BODY_BYTES: usize = 192 << 10;
const MAX_DISCARDED_BYTES: usize = 256 << 20;
/// For a body's turn to be read, and again for its transfer.
const BODY_TIMEOUT: Duration = Duration::from_secs(30);
/// The pause after which a refused upload no longer keeps its connection.
const DISCARD_IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// A parsed JSON value takes up to 400 bytes, however short its text is. A body with more values than this is parsed by
/// the thread of large bodies, so that only one large tree exists at a time.
const MAX_SMALL_VALUE_COUNT: usize = 2048;
const PERMIT_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Large bodies have a queue of their own, so that they never delay small ones.
pub struct BodyQueues {
    small: BodyQueue,
    large: BodyQueue,
}

struct BodyQueue {
    semaphore: FairSemaphore,
    thread_count: usize,
    /// Not tokio's blocking threads, since the allocator keeps the peak memory of each thread that has parsed a body.
    threads: OnceCell<ThreadPool>,
}

/// Allows one body to be in memory.
#[derive(Clone)]
pub struct BodyPermit<'a> {
    queue: &'a BodyQueue,
    large_queue: &'a BodyQueue,
    permits: Arc<[OwnedSemaphorePermit; 2]>,
}

impl Default for BodyQueues {
    fn default() -> Self {
        Self {
            small: BodyQueue { semaphore: FairSemaphore::new(16, 4), thread_count: 3, threads: OnceCell::new() },
            large: BodyQueue { semaphore: FairSemaphore::new(3, 1), thread_count: 1, threads: OnceCell::new() },
        }
    }
}

impl BodyQueues {
    /// A body whose `byte_count` is unknown counts as large.
    pub async fn acquire_permit(&self, queue_key: u64, byte_count: Option<u64>) -> Result<BodyPermit<'_>, ApiError> {
        let is_small = byte_count.is_some_and(|byte_count| byte_count <= MAX_SMALL_BODY_BYTES as u64);
        let queue = if is_small { &self.small } else { &self.large };
        let permits = timeout(BODY_TIMEOUT, queue.semaphore.acquire_permits(queue_key)).await;
        Ok(BodyPermit {
            queue,
            large_queue: &self.large,
            permits: permits.map_err(|_| GenerationError::QueueFull)?.into(),
        })
    }
}

impl BodyPermit<'_> {
    pub async fn run_parser<T: Send + 'static>(
        self,
        body: Bytes,
        max_value_count: usize,
        parse_body: impl FnOnce(&Bytes) -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let Self { queue, large_queue, permits } = self;
        let is_large = body.len() > MAX_SMALL_BODY_BYTES || count_values(&body) > MAX_SMALL_VALUE_COUNT;
        let queue = if is_large { large_queue } else { queue };
        let start_threads =
            async || ThreadPool::builder().pool_size(queue.thread_count).name_prefix("parser-").create();
        let threads = queue.threads.get_or_try_init(start_threads).await.map_err(convert_failure)?;
        let job = async move {
            let result = check_value_count(&body, max_value_count).and_then(|()| parse_body(&body));
            if is_large {
                drop(body);
                layerpool_platform::release_free_heap();
            }
            drop(permits);
            result
        };
        threads.spawn_with_handle(job).map_err(convert_failure)?.await
    }
}

/// Counts the members of all arrays and objects without allocating them.
pub fn count_values(json: &[u8]) -> usize {
    let (mut bytes, mut is_in_string, mut value_count) = (json.iter(), false, 0);
    while let Some(byte) = bytes.next() {
        match byte {
            b'"' => is_in_string = !is_in_string,
            b'\\' => _ = bytes.next(),
            b'[' | b'{' | b',' if !is_in_string => value_count += 1,
            _ => {}
        }
    }
    value_count
}

fn check_value_count(json: &[u8], max_value_count: usize) -> Result<(), ApiError> {
    let value_count = count_values(json);
    if value_count > max_value_count {
        let message = format!("the request body has {value_count} JSON values, and the limit is {max_value_count}");
        return Err(ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, "body_too_large", message));
    }
    Ok(())
}

/// A semaphore of which one caller can hold, or wait for, only `caller_permit_count` permits.
pub struct FairSemaphore {
    shared: Arc<Semaphore>,
    caller_permit_count: usize,
    by_queue_key: Mutex<HashMap<u64, Weak<Semaphore>>>,
}

impl FairSemaphore {
    pub fn new(permit_count: usize, caller_permit_count: usize) -> Self {
        Self { shared: Arc::new(Semaphore::new(permit_count)), caller_permit_count, by_queue_key: Mutex::default() }
    }

    pub async fn acquire_permits(&self, queue_key: u64) -> [OwnedSemaphorePermit; 2] {
        let own_permit = self.get_caller_semaphore(queue_key).acquire_owned().await;
        [own_permit, self.shared.clone().acquire_owned().await].map(|permit| permit.expect("no semaphore is closed"))
    }

    /// Blocks the thread. Returns `None` once `is_cancelled` returns true.
    pub fn wait_for_permits(
        &self,
        queue_key: u64,
        is_cancelled: &dyn Fn() -> bool,
    ) -> Option<[OwnedSemaphorePermit; 2]> {
        let mut acquisition = std::pin::pin!(self.acquire_permits(queue_key));
        while !is_cancelled() {
            if let Some(permits) = acquisition.as_mut().now_or_never() {
                return Some(permits);
            }
            std::thread::sleep(PERMIT_POLL_INTERVAL);
        }
        None
    }

    fn get_caller_semaphore(&self, queue_key: u64) -> Arc<Semaphore> {
        let mut semaphores = self.by_queue_key.lock();
        semaphores.retain(|_, semaphore| semaphore.strong_count() > 0);
        let existing = semaphores.get(&queue_key).and_then(Weak::upgrade);
        let semaphore = existing.unwrap_or_else(|| Arc::new(Semaphore::new(self.caller_permit_count)));
        semaphores.insert(queue_key, Arc::downgrade(&semaphore));
        semaphore
    }
}

/// The excess of an oversized body is read and discarded: a client that writes all before it reads would otherwise see
/// a broken pipe instead of the 413.
pub async fn read_body(body: Body, limit_bytes: usize) -> Result<Bytes, ApiError> {
    read_charged_body(body, limit_bytes, |_| Ok(())).await
}

/// Calls `charge_bytes` with the size of the part that has arrived. A body for which that fails is discarded too.
pub async fn read_charged_body(
    body: Body,
    limit_bytes: usize,
    charge_bytes: impl Fn(usize) -> Result<(), ApiError>,
) -> Result<Bytes, ApiError> {
    let (announced_bytes, mut charge) = (body.size_hint().lower() as usize, Ok(()));
    let (mut chunks, mut bytes, mut byte_count) = (body.into_data_stream(), Vec::new(), 0);
    let read_chunks = async {
        while byte_count <= limit_bytes + MAX_DISCARDED_BYTES
            && let Some(chunk) = chunks.try_next().await?
        {
            byte_count += chunk.len();
            if byte_count.max(announced_bytes) <= limit_bytes && charge.is_ok() {
                charge = charge_bytes(byte_count).map(|()| bytes.extend_from_slice(&chunk));
            } else {
                bytes = Vec::new();
            }
        }
        Ok::<_, axum::Error>(())
    };
    let (status, code, reason) = match tokio::time::timeout(BODY_TIMEOUT, read_chunks).await {
        _ if byte_count > limit_bytes => {
            (StatusCode::PAYLOAD_TOO_LARGE, "body_too_large", format!("is larger than {limit_bytes} bytes"))
        }
        Ok(Ok(())) => return charge.map(|()| bytes.into_boxed_slice().into()),
        Ok(Err(error)) => (StatusCode::BAD_REQUEST, "invalid_request", format!("cannot be read: {error}")),
        Err(_) => (StatusCode::REQUEST_TIMEOUT, "body_timeout", format!("did not arrive within {BODY_TIMEOUT:?}")),
    };
    Err(ApiError::new(status, code, format!("the request body {reason}")))
}

/// Reads the body of a refused request, for the same reason.
pub async fn discard_body(body: Body) {
    let mut chunks = body.into_data_stream();
    let read_chunks = async { while let Ok(Ok(Some(_))) = timeout(DISCARD_IDLE_TIMEOUT, chunks.try_next()).await {} };
    _ = timeout(BODY_TIMEOUT, read_chunks).await;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn punctuation_in_strings_counts_as_no_value() {
        let json = br#"{"a": "[,\",{\\", "b": [1, 2]}"#;
        assert!(check_value_count(json, 4).is_ok() && check_value_count(json, 3).is_err());
    }

    #[tokio::test]
    async fn large_uploads_of_one_caller_delay_neither_other_callers_nor_small_bodies() {
        let queues = BodyQueues::default();
        let _first_permit = queues.acquire_permit(1, None).await.unwrap();
        let mut waiting: Vec<_> = (0..10).map(|_| Box::pin(queues.acquire_permit(1, Some(1 << 20)))).collect();
        assert!(waiting.iter_mut().all(|acquisition| acquisition.now_or_never().is_none()));
        assert!(queues.acquire_permit(2, None).now_or_never().is_some());
        assert!(queues.acquire_permit(1, Some(100)).now_or_never().is_some());
    }
}
