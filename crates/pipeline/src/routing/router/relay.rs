//! One request's connections to first stages, and what its client has seen.

use crate::{
    ring::heartbeat::{SILENCE_TIMEOUT, read_while_active},
    routing::{
        open_streams::OpenStream,
        request_server::{RouterMessage, StreamMessage},
        retry_drafts::OutputRecorder,
        tile_transfer::serve_tiles,
    },
    scheduler::EarlierOutput,
};
use futures::FutureExt;
use layerpool_transport::{Connection, write_message};
use layerpool_types::{ChainId, GenerationError, GenerationEvent, GenerationRequest, WaitReason};
use std::{borrow::Cow, io};
use tokio::{
    io::AsyncRead,
    sync::{mpsc, watch},
    time::Instant,
};

/// A request that keeps breaking chains is given up after this many outages without progress.
const MAX_OUTAGE_COUNT: u32 = 10;
/// Each one costs the stages further connections.
pub const MAX_PAGE_CHAIN_COUNT: usize = 3;

/// What a request is waiting for.
#[derive(Clone)]
pub struct Outage {
    pub start_time: Instant,
    /// `None` if the request has no output.
    pub plan_epoch: Option<u64>,
    pub delivered_tokens: Vec<u32>,
}

pub struct Relay<'a> {
    pub request: &'a GenerationRequest,
    pub client: mpsc::Sender<GenerationEvent>,
    pub output: OutputRecorder<'a>,
    pub stream: OpenStream,
    arrival_time: Instant,
    /// An attempt to submit the request has failed, or found no chain.
    pub has_failed_attempt: bool,
    /// These two replace the request's fields in each submission.
    pub was_accepted: bool,
    pub is_flex: bool,
    /// The time of the latest submission that had no output, or went to another chain.
    submission_time: Instant,
    /// The chain that has accepted the request most recently.
    pub chain: Option<ChainId>,
    /// The chains that may have the pages of its conversation, the most likely first.
    page_chains: Vec<ChainId>,
    /// The plan to which the request belongs from its first token on.
    plan_epoch: Option<u64>,
    /// The chain that computed the latest token.
    output_chain: Option<ChainId>,
    pub outage: watch::Sender<Option<Outage>>,
    /// Present while a stream waits for room on a chain to which it has moved, and which has computed nothing for it.
    pub preemption: watch::Sender<Option<Outage>>,
    /// Zero unless the request is in a queue.
    pub queue_position: watch::Sender<u32>,
    /// Outages since the request last advanced.
    outage_count: u32,
    processed_tokens: u32,
}

impl<'a> Relay<'a> {
    pub fn new(
        request: &'a GenerationRequest,
        client: mpsc::Sender<GenerationEvent>,
        output: OutputRecorder<'a>,
        stream: OpenStream,
    ) -> Self {
        Self {
            request,
            client,
            output,
            stream,
            arrival_time: Instant::now(),
            has_failed_attempt: false,
            was_accepted: request.was_accepted,
            is_flex: request.is_flex,
            submission_time: Instant::now(),
            chain: None,
            page_chains: Vec::new(),
            plan_epoch: None,
            output_chain: None,
            outage: watch::Sender::new(None),
            preemption: watch::Sender::new(None),
            queue_position: watch::Sender::new(0),
            outage_count: 0,
            processed_tokens: 0,
        }
    }

    /// The client already has `tokens` of the plan `epoch`, the last of which came from `chain`.
    pub fn restore_output(&mut self, epoch: u64, chain: ChainId, tokens: &[u32]) {
        (self.plan_epoch, self.chain, self.output_chain) = (Some(epoch), Some(chain), Some(chain));
        self.output.add_tokens(tokens);
        self.stream.set_chain(Some(chain));
    }

    /// Later submissions name `chain` first among those that may have the conversation's pages.
    pub fn add_page_chain(&mut self, chain: ChainId) {
        self.page_chains.retain(|other| *other != chain);
        self.page_chains.truncate(MAX_PAGE_CHAIN_COUNT - 1);
        self.page_chains.insert(0, chain);
    }

    /// Submits the request, or the rest of it, and relays its events.
    pub async fn run_connection(&mut self, chain: ChainId, connection: Connection) -> Result<(), GenerationError> {
        let (mut reader, mut writer) = tokio::io::split(connection);
        self.stream.set_chain(Some(chain));
        self.preemption.send_replace(None);
        // A stream that moves counts as new, so that it preempts none of that chain's own.
        if self.output.tokens.is_empty() || self.chain != Some(chain) {
            self.submission_time = Instant::now();
        }
        // A first attempt counts as new. Otherwise it could evict an accepted request that had connected faster.
        let keeps_position = self.output.tokens.is_empty() && (self.has_failed_attempt || self.chain.is_some());
        let earlier = EarlierOutput {
            delivered_tokens: self.output.tokens.clone(),
            draft_tokens: self.output.find_draft(),
            age: if keeps_position { self.arrival_time } else { self.submission_time }.elapsed(),
            page_chains: self.page_chains.iter().copied().filter(|other| *other != chain).collect(),
        };
        let (was_accepted, is_flex) = (self.was_accepted, self.is_flex);
        let request = match (was_accepted, is_flex) == (self.request.was_accepted, self.request.is_flex) {
            true => Cow::Borrowed(self.request),
            false => Cow::Owned(GenerationRequest { was_accepted, is_flex, ..self.request.clone() }),
        };
        let message = RouterMessage::Submit {
            chain,
            stream_number: self.stream.number,
            plan_epoch: self.plan_epoch,
            request,
            earlier,
        };
        let (client, request, (tile_sender, tile_requests)) =
            (self.client.clone(), self.request, mpsc::unbounded_channel());
        let write_messages = async {
            write_message(&mut writer, &message).await?;
            serve_tiles(&mut writer, &request.images, tile_requests).await
        };
        let result = tokio::select! {
            () = client.closed() => Ok(Ok(())),
            result = write_messages => result.map(Err),
            result = self.relay_events(chain, &mut reader, tile_sender) => result,
        };
        if matches!(result, Ok(Ok(()))) {
            // No await may follow the final event. Without this message, the first stage has to ask.
            _ = write_message(&mut writer, &RouterMessage::ReleaseLease).now_or_never();
        }
        result.unwrap_or_else(|error| Err(GenerationError::ChainFailed(format!("its first stage was lost: {error}"))))
    }

    pub fn has_too_many_outages(&self) -> bool {
        self.outage_count >= MAX_OUTAGE_COUNT
    }

    /// Does nothing during an outage.
    pub async fn begin_outage(&mut self) {
        if self.outage.borrow().is_none() {
            self.outage.send_replace(Some(self.build_outage()));
            self.outage_count += 1;
            _ = self.client.send(GenerationEvent::Waiting(WaitReason::StageUnavailable)).await;
        }
    }

    fn build_outage(&self) -> Outage {
        Outage { start_time: Instant::now(), plan_epoch: self.plan_epoch, delivered_tokens: self.output.tokens.clone() }
    }

    /// The outer error is the connection's, the inner one the chain's.
    async fn relay_events(
        &mut self,
        chain: ChainId,
        reader: &mut (impl AsyncRead + Unpin),
        tile_requests: mpsc::UnboundedSender<usize>,
    ) -> io::Result<Result<(), GenerationError>> {
        let (mut expected_index, mut start_event) = (0, None);
        let client = self.client.clone();
        loop {
            let (index, event) = match read_while_active(reader, SILENCE_TIMEOUT).await? {
                StreamMessage::Event { index, event } => (index, event),
                StreamMessage::Heartbeat => continue,
                StreamMessage::FetchTile(tile_index) => {
                    _ = tile_requests.send(tile_index);
                    continue;
                }
                _ => return Err(io::Error::other("a message answers another request than `Submit`")),
            };
            if index != expected_index {
                return Err(io::Error::other(format!("event {index} arrived in place of event {expected_index}")));
            }
            expected_index += 1;
            // This future may be dropped at any await, so none lies between recording an event and delivering it.
            let Ok(permits) = client.reserve_many(3).await else { return Ok(Ok(())) };
            self.queue_position.send_replace(if let GenerationEvent::Queued { position } = event {
                position
            } else {
                0
            });
            let is_new_here = self.output_chain != Some(chain);
            let preemption =
                (is_new_here && event == GenerationEvent::Waiting(WaitReason::Preempted)).then(|| self.build_outage());
            self.preemption
                .send_if_modified(|current| std::mem::replace(current, preemption).is_some() || current.is_some());
            let mut chain_event = None;
            match &event {
                GenerationEvent::Failed(error) => return Ok(Err(error.clone())),
                GenerationEvent::Waiting(WaitReason::StageUnavailable) => {
                    drop(permits);
                    self.begin_outage().await;
                    if self.has_too_many_outages() {
                        return Ok(Err(GenerationError::ChainFailed(format!(
                            "it broke {MAX_OUTAGE_COUNT} times in a row"
                        ))));
                    }
                    continue;
                }
                GenerationEvent::Prefill(progress) if progress.processed_tokens > self.processed_tokens => {
                    (self.processed_tokens, self.outage_count) = (progress.processed_tokens, 0);
                }
                // Withheld until its token, so that a stream belongs to a plan exactly when it has output.
                GenerationEvent::Started { .. } => {
                    start_event = Some(event);
                    continue;
                }
                GenerationEvent::Token(token) => {
                    if let Some(GenerationEvent::Started { epoch, .. }) = start_event {
                        self.plan_epoch = Some(epoch);
                    }
                    if self.output_chain.replace(chain) != Some(chain) {
                        chain_event = Some(GenerationEvent::Chain(chain));
                    }
                    self.output.add_tokens(&[token.id]);
                    self.outage_count = 0;
                }
                GenerationEvent::Finished(_) => self.output.is_finished = true,
                _ => {}
            }
            self.chain = Some(chain);
            self.outage.send_if_modified(|outage| outage.take().is_some());
            for (permit, event) in permits.zip(start_event.take().into_iter().chain(chain_event).chain([event])) {
                permit.send(event);
            }
            if self.output.is_finished {
                return Ok(Ok(()));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ring::heartbeat::HEARTBEAT_INTERVAL;
    use crate::routing::{open_streams::OpenStreams, retry_drafts::RetryDrafts};
    use layerpool_types::{ContentHash, SampledToken};

    #[tokio::test(start_paused = true)]
    async fn only_delivered_tokens_are_recorded_when_a_connection_ends_during_backpressure() {
        let tokens = (0..10).map(|id| GenerationEvent::Token(SampledToken { id, ..SampledToken::default() }));
        let start_event = GenerationEvent::Started { epoch: 1, cached_tokens: 0 };
        let mut bytes = Vec::new();
        for (event, index) in [GenerationEvent::Queued { position: 0 }, start_event].into_iter().chain(tokens).zip(0..)
        {
            write_message(&mut bytes, &StreamMessage::Event { index, event }).await.unwrap();
        }
        for capacity in 3..9 {
            let (request, drafts) = (GenerationRequest::new(vec![0], 100), RetryDrafts::default());
            let (client, mut events) = mpsc::channel(capacity);
            let mut relay =
                Relay::new(&request, client, drafts.start_recording(&request), OpenStreams::default().open_stream());
            let (chain, mut reader) = (ChainId { epoch: 1, hash: ContentHash([0; 32]) }, &bytes[..]);
            assert!(
                tokio::time::timeout(
                    HEARTBEAT_INTERVAL,
                    relay.relay_events(chain, &mut reader, mpsc::unbounded_channel().0)
                )
                .await
                .is_err()
            );
            let (mut delivered_ids, mut is_started) = (Vec::new(), false);
            while let Ok(event) = events.try_recv() {
                is_started |= matches!(event, GenerationEvent::Started { .. });
                if let GenerationEvent::Token(token) = event {
                    delivered_ids.push(token.id);
                }
            }
            assert_eq!(relay.output.tokens, delivered_ids, "capacity {capacity}");
            assert_eq!(is_started, !delivered_ids.is_empty(), "capacity {capacity}");
        }
    }
}
