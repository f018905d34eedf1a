//! Decouples a backend from a slow client, and cancels the request of a client that has stopped reading.

use crate::error::ApiError;
use crate::open_requests::OpenRequest;
use axum::http::StatusCode;
use layerpool_types::GenerationEvent;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

/// How long a client may accept no output, once its socket buffers are full.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);

pub type RelayedEvents = mpsc::Receiver<Result<GenerationEvent, ApiError>>;

/// Drains `source` as fast as it fills. The backlog is bounded by the request's `max_tokens`.
pub fn relay_events(mut source: mpsc::Receiver<GenerationEvent>, request: Arc<OpenRequest>) -> RelayedEvents {
    let (sender, receiver) = mpsc::channel(1);
    tokio::spawn(async move {
        let mut backlog = VecDeque::new();
        let mut deadline = Instant::now();
        let mut is_source_open = true;
        let error = loop {
            if !is_source_open && backlog.is_empty() {
                break None;
            }
            tokio::select! {
                biased;
                () = sender.closed() => break None,
                error = request.wait_for_cancellation() => break Some(error),
                Ok(permit) = sender.reserve(), if !backlog.is_empty() => {
                    permit.send(Ok(backlog.pop_front().expect("the backlog is not empty")));
                    deadline = Instant::now() + STALL_TIMEOUT;
                }
                () = sleep_until(deadline), if !backlog.is_empty() => {
                    let message = format!("the client read no output for {STALL_TIMEOUT:?}");
                    break Some(ApiError::new(StatusCode::REQUEST_TIMEOUT, "client_stalled", message));
                }
                event = source.recv(), if is_source_open => {
                    if backlog.is_empty() {
                        deadline = Instant::now() + STALL_TIMEOUT;
                    }
                    is_source_open = event.is_some();
                    backlog.extend(event.inspect(|event| request.record_event(event)));
                }
            }
        };
        drop((source, backlog));
        request.record_end();
        if let Some(error) = error {
            // This fails only if the client has disconnected meanwhile.
            let _ = sender.send(Err(error)).await;
        }
    });
    receiver
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn slow_client_gets_every_event_and_never_blocks_the_source() {
        let (sender, source) = mpsc::channel(1);
        let mut events = relay_events(source, OpenRequest::create_for_test());
        let start_time = Instant::now();
        for position in 0..100 {
            sender.send(GenerationEvent::Queued { position }).await.unwrap();
        }
        assert_eq!(start_time.elapsed(), Duration::ZERO);
        drop(sender);
        for position in 0..100 {
            tokio::time::sleep(STALL_TIMEOUT / 2).await;
            assert_eq!(events.recv().await.unwrap().unwrap(), GenerationEvent::Queued { position });
        }
        assert!(events.recv().await.is_none());
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_client_is_cancelled_and_then_told_why() {
        let (sender, source) = mpsc::channel(1);
        let mut events = relay_events(source, OpenRequest::create_for_test());
        let start_time = Instant::now();
        for position in 0..3 {
            sender.send(GenerationEvent::Queued { position }).await.unwrap();
        }
        sender.closed().await;
        assert_eq!(start_time.elapsed(), STALL_TIMEOUT);
        assert!(events.recv().await.unwrap().is_ok());
        assert_eq!(events.recv().await.unwrap().unwrap_err().code, "client_stalled");
    }
}
