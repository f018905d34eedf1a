//! Decouples a backend from a slow client, and frees the slot of a client that has stopped reading.

use crate::error::ApiError;
use crate::open_requests::OutputCharge;
use axum::http::StatusCode;
use layerpool_types::GenerationEvent;
use std::collections::VecDeque;
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

/// How long a client may accept no output, once its socket buffers are full.
const STALL_TIMEOUT: Duration = Duration::from_secs(30);
/// A client gets this error only if its stream cannot be resumed.
pub const STALL_ERROR_CODE: &str = "client_stalled";

pub type RelayedEvents = mpsc::Receiver<Result<GenerationEvent, ApiError>>;

/// Drains `source` as fast as it fills. The request fails when `charge` refuses the backlog.
pub fn relay_events(source: mpsc::Receiver<GenerationEvent>, charge: OutputCharge) -> RelayedEvents {
    relay_pending_events(std::future::ready(Ok(source)), charge)
}

/// As `relay_events`, once `pending_source` is ready. A disconnect or a cancellation drops it.
pub fn relay_pending_events(
    pending_source: impl Future<Output = Result<mpsc::Receiver<GenerationEvent>, ApiError>> + Send + 'static,
    charge: OutputCharge,
) -> RelayedEvents {
    let (sender, receiver) = mpsc::channel(1);
    tokio::spawn(async move {
        let (request, mut backlog) = (&charge.request, VecDeque::new());
        let source = tokio::select! {
            biased;
            () = sender.closed() => return request.record_end(false),
            error = request.wait_for_cancellation() => Err(error),
            source = pending_source => source,
        };
        let mut source = match source {
            Ok(source) => source,
            Err(error) => {
                request.record_end(true);
                _ = sender.send(Err(error)).await;
                return;
            }
        };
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
                    let event = backlog.pop_front().expect("the backlog is not empty");
                    charge.release_bytes(count_event_bytes(&event));
                    permit.send(Ok(event));
                    if backlog.len() < backlog.capacity() / 4 {
                        backlog.shrink_to(backlog.capacity() / 2);
                    }
                    deadline = Instant::now() + STALL_TIMEOUT;
                }
                () = sleep_until(deadline), if !backlog.is_empty() => {
                    let message = format!("the client read no output for {STALL_TIMEOUT:?}");
                    break Some(ApiError::new(StatusCode::REQUEST_TIMEOUT, STALL_ERROR_CODE, message));
                }
                event = source.recv(), if is_source_open => {
                    if backlog.is_empty() {
                        deadline = Instant::now() + STALL_TIMEOUT;
                    }
                    is_source_open = !matches!(event, None | Some(GenerationEvent::Failed(_)));
                    if let Some(event) = event {
                        if let Err(error) = charge.add_bytes(count_event_bytes(&event)) {
                            break Some(error);
                        }
                        request.record_event(&event);
                        backlog.push_back(event);
                    }
                }
            }
        };
        charge.release_bytes(backlog.iter().map(count_event_bytes).sum());
        drop((source, backlog));
        request.record_end(error.is_some());
        if let Some(error) = error {
            // This fails only if the client has disconnected meanwhile.
            let _ = sender.send(Err(error)).await;
        }
    });
    receiver
}

fn count_event_bytes(event: &GenerationEvent) -> usize {
    match event {
        GenerationEvent::Token(token) => size_of_val(event) + size_of_val(&token.top_logprobs[..]),
        _ => size_of_val(event),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{OpenRequests, caller::Caller};
    use std::sync::Arc;

    #[tokio::test(start_paused = true)]
    async fn request_of_a_stalled_client_does_not_delay_an_exit() {
        let (table, (sender, source)) = (Arc::new(OpenRequests::default()), mpsc::channel(1));
        let request = table.open_request(&Caller::from_personal_key("key"), 1).unwrap();
        let _events = relay_events(source, OutputCharge::new(table.clone(), request, u64::MAX));
        for position in 0..3 {
            sender.send(GenerationEvent::Queued { position }).await.unwrap();
        }
        tokio::time::sleep(STALL_TIMEOUT / 2).await;
        assert_eq!(table.count_unaborted_requests(), 1);
        tokio::time::sleep(STALL_TIMEOUT).await;
        assert_eq!((table.count_requests(), table.count_unaborted_requests()), (1, 0));
    }

    #[tokio::test(start_paused = true)]
    async fn slow_client_gets_every_event_and_never_blocks_the_source() {
        let (sender, source) = mpsc::channel(1);
        let mut events = relay_events(source, OutputCharge::create_for_test(u64::MAX));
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
        let mut events = relay_events(source, OutputCharge::create_for_test(u64::MAX));
        let start_time = Instant::now();
        for position in 0..3 {
            sender.send(GenerationEvent::Queued { position }).await.unwrap();
        }
        sender.closed().await;
        assert_eq!(start_time.elapsed(), STALL_TIMEOUT);
        assert!(events.recv().await.unwrap().is_ok());
        assert_eq!(events.recv().await.unwrap().unwrap_err().code, "client_stalled");
    }

    #[tokio::test(start_paused = true)]
    async fn backlog_is_limited_and_delivered_events_are_not_charged() {
        let (sender, source) = mpsc::channel(1);
        let mut events = relay_events(source, OutputCharge::create_for_test(1 << 20));
        let token = layerpool_types::SampledToken { top_logprobs: vec![(0, 0.0); 20], ..Default::default() };
        let (event, start_time) = (GenerationEvent::Token(token), Instant::now());
        for _ in 0..10_000 {
            sender.send(event.clone()).await.unwrap();
            events.recv().await.unwrap().unwrap();
        }
        let mut backlog_count = 0;
        while backlog_count < 10_000 && sender.send(event.clone()).await.is_ok() {
            backlog_count += 1;
        }
        assert!((4000..5500).contains(&backlog_count), "{backlog_count}");
        assert_eq!(start_time.elapsed(), Duration::ZERO);
        assert!(events.recv().await.unwrap().is_ok());
        assert_eq!(events.recv().await.unwrap().unwrap_err().code, "queue_full");
    }
}
