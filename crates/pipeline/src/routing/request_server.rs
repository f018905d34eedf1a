//! The first stage's end of a request's connection.

use super::output_copies::{OutputCopies, OutputUpdates};
use crate::{
    ring::{
        heartbeat::{HEARTBEAT_INTERVAL, SILENCE_TIMEOUT, read_while_active, run_with_heartbeats},
        link::StageAddress,
    },
    routing::{
        name_resolver::NameBindings,
        retry_drafts::OutputRecorder,
        tile_transfer::{RemotePixels, TileRecipients, TileRequests},
    },
    scheduler::{ChainEstimate, EarlierOutput},
    stage::{StageCommand, host::StageHost, leases::StreamId, request_table::SubmittedRequest},
};
use futures::future::OptionFuture;
use layerpool_page_store::PageKey;
use layerpool_transport::{Connection, write_message};
use layerpool_types::{
    ChainId, GenerationError, GenerationEvent, GenerationRequest, ModelNameHash, PAGE_TOKENS, PageScopes,
};
use serde::{Deserialize, Serialize};
use std::{borrow::Cow, io, sync::Arc, time::Duration};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    sync::{mpsc, oneshot},
    time::timeout,
};

/// A silent router only holds a slot, so it gets longer than a silent stage.
const ROUTER_TIMEOUT: Duration = SILENCE_TIMEOUT.saturating_mul(2);

/// From the router to the first stage.
#[derive(Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "a message exists only while it is encoded or decoded")]
pub enum RouterMessage<'a> {
    /// Answered by `StreamMessage::Estimate`.
    EstimateRequest {
        chain: ChainId,
        scopes: PageScopes,
        prompt: Cow<'a, [u32]>,
        conversation_key: u64,
        is_follow_up: bool,
        /// See `GenerationRequest::checkpoint_position`.
        has_shared_scope: bool,
    },
    /// Answered by `StreamMessage`s. Closing the connection cancels the request.
    Submit {
        chain: ChainId,
        stream_number: u64,
        /// That of `GenerationEvent::Started`, once the stream has output.
        plan_epoch: Option<u64>,
        request: Cow<'a, GenerationRequest>,
        earlier: EarlierOutput,
    },
    Heartbeat,
    /// Answered by `StreamMessage::PrefixStored`. See `Scheduler::store_prefix`.
    StorePrefix {
        chain: ChainId,
        scopes: PageScopes,
        cache_generation: u64,
        tokens: Cow<'a, [u32]>,
    },
    CopyOutputs(OutputUpdates),
    /// The stream has finished or was cancelled, so the router will not resume it.
    ReleaseLease,
    /// These two answer `StreamMessage::FetchTile`.
    TilePart(serde_bytes::ByteBuf),
    TileEnd,
    /// Answered by `StreamMessage::Bindings`.
    ResolveName(ModelNameHash),
}

#[derive(Serialize, Deserialize)]
pub enum StreamMessage {
    Heartbeat,
    /// `index` counts the request's events from zero, so the final event proves that none was lost.
    Event {
        index: u64,
        event: GenerationEvent,
    },
    FetchTile(usize),
    Estimate(Option<ChainEstimate>),
    PrefixStored,
    Bindings(NameBindings),
}

/// Sends `message`, and returns its answer. The first stage's heartbeats show that a slow upload continues.
pub async fn exchange_message(connection: &mut Connection, message: &RouterMessage<'_>) -> io::Result<StreamMessage> {
    let (mut reader, mut writer) = tokio::io::split(connection);
    let read_answer = async {
        loop {
            match read_while_active(&mut reader, SILENCE_TIMEOUT).await? {
                StreamMessage::Heartbeat => {}
                answer => return Ok(answer),
            }
        }
    };
    Ok(tokio::try_join!(write_message(&mut writer, message), read_answer)?.1)
}

/// A scheduler knows no conversation from before its own start, as after a restart or in a new chain. The disk does.
async fn add_stored_pages(
    host: &StageHost,
    (mut estimate, root_key): (ChainEstimate, PageKey),
    prompt: Arc<[u32]>,
    is_follow_up: bool,
    has_shared_scope: bool,
) -> ChainEstimate {
    if !estimate.holds_conversation {
        let mut stored_count = host.page_service.count_local_tokens(root_key, &prompt, 0);
        if has_shared_scope {
            let (service, tokens) = (host.page_service.clone(), prompt.clone());
            let lookup = async move { service.find_last_checkpoint(root_key, &tokens, &[]).await };
            stored_count = stored_count.min(host.page_service.spawn_task(lookup).await.unwrap_or(0));
        }
        estimate.uncached_tokens = estimate.uncached_tokens.min((prompt.len() - stored_count) as u32);
        // A page is unfinished only where a prompt or an answer has ended, which may also be a shared prefix.
        estimate.holds_conversation = is_follow_up && !stored_count.is_multiple_of(PAGE_TOKENS as usize);
    }
    estimate
}

pub async fn serve_request(host: &StageHost, connection: Connection) -> io::Result<()> {
    let router = connection.get_peer();
    let (mut reader, mut writer) = tokio::io::split(connection);
    let send_command = |chain, command| {
        if let Some(stage) = host.find_stage(StageAddress { chain, stage_index: 0 }) {
            _ = stage.send(command);
        }
    };
    let (mut copies, mut is_router_reading) = (OutputCopies::default(), true);
    loop {
        let read = read_while_active(&mut reader, ROUTER_TIMEOUT);
        let message = match is_router_reading {
            true => run_with_heartbeats(&mut writer, StreamMessage::Heartbeat, read).await??,
            false => read.await?,
        };
        is_router_reading = !matches!(message, RouterMessage::CopyOutputs(_));
        match message {
            RouterMessage::Heartbeat
            | RouterMessage::ReleaseLease
            | RouterMessage::TilePart(_)
            | RouterMessage::TileEnd => {}
            RouterMessage::EstimateRequest {
                chain,
                scopes,
                prompt,
                conversation_key,
                is_follow_up,
                has_shared_scope,
            } => {
                let (prompt, (reply, result)) = (Arc::<[u32]>::from(prompt), oneshot::channel());
                send_command(
                    chain,
                    StageCommand::EstimateRequest { scopes, prompt: prompt.clone(), conversation_key, reply },
                );
                let add_pages = |reply| add_stored_pages(host, reply, prompt, is_follow_up, has_shared_scope);
                let estimate = OptionFuture::from(result.await.ok().map(add_pages)).await;
                write_message(&mut writer, &StreamMessage::Estimate(estimate)).await?;
            }
            RouterMessage::ResolveName(name) => {
                write_message(&mut writer, &StreamMessage::Bindings(host.name_resolver.list_bindings(name))).await?
            }
            RouterMessage::CopyOutputs(updates) => copies.apply_updates(&host.retry_drafts, updates),
            RouterMessage::StorePrefix { chain, scopes, cache_generation, tokens } => {
                send_command(
                    chain,
                    StageCommand::StorePrefix { scopes, cache_generation, tokens: tokens.into_owned() },
                );
                write_message(&mut writer, &StreamMessage::PrefixStored).await?;
            }
            RouterMessage::Submit { chain, stream_number, plan_epoch, request, mut earlier } => {
                let (id, (sender, events)) = (host.allocate_id(), mpsc::unbounded_channel());
                // A retry may arrive through another router.
                let mut output = host.retry_drafts.start_recording(&request);
                output.tokens.clone_from(&earlier.delivered_tokens);
                earlier.draft_tokens = std::cmp::max_by_key(earlier.draft_tokens, output.find_draft(), Vec::len);
                let stream = StreamId { router, number: stream_number };
                let mut request = SubmittedRequest { id, stream, plan_epoch, request: request.into_owned(), earlier };
                let (tile_requests, tile_recipients) = RemotePixels::attach_source(&mut request.request.images);
                if plan_epoch.is_none() && host.name_resolver.has_other_binding(&request.request) {
                    _ = sender.send(GenerationEvent::Failed(GenerationError::ModelChanged));
                } else {
                    send_command(chain, StageCommand::Submit(Box::new(request), sender));
                }
                // The router closes first: closing over unread heartbeats would reset the connection and discard
                // events that are still in the socket's buffer.
                let result = tokio::select! {
                    biased;
                    result = read_router_messages(&mut reader, tile_recipients) => result,
                    Err(error) = write_events(&mut writer, events, tile_requests, output) => Err(error),
                };
                send_command(chain, StageCommand::Disconnect { id, is_released: result.is_ok() });
                return result;
            }
        }
    }
}

/// Succeeds once the router has released the stream's lease.
async fn read_router_messages(
    reader: &mut (impl AsyncRead + Unpin),
    mut tile_recipients: TileRecipients,
) -> io::Result<()> {
    let mut pixels = Vec::new();
    loop {
        match read_while_active(reader, ROUTER_TIMEOUT).await? {
            RouterMessage::Heartbeat => {}
            RouterMessage::TilePart(part) => pixels.extend_from_slice(&part),
            RouterMessage::TileEnd => {
                _ = tile_recipients.try_recv().map_err(io::Error::other)?.send(std::mem::take(&mut pixels))
            }
            RouterMessage::ReleaseLease => return Ok(()),
            _ => return Err(io::Error::other("a connection carries one request")),
        }
    }
}

async fn write_events(
    writer: &mut (impl AsyncWrite + Unpin),
    mut events: mpsc::UnboundedReceiver<GenerationEvent>,
    mut tile_requests: TileRequests,
    mut output: OutputRecorder<'_>,
) -> io::Result<()> {
    let mut index = 0;
    loop {
        let event = tokio::select! {
            event = timeout(HEARTBEAT_INTERVAL, events.recv()) => event,
            Some(tile_index) = tile_requests.recv() => {
                write_message(writer, &StreamMessage::FetchTile(tile_index)).await?;
                continue;
            }
        };
        let Ok(event) = event else {
            write_message(writer, &StreamMessage::Heartbeat).await?;
            continue;
        };
        let event = event.unwrap_or_else(|| {
            GenerationEvent::Failed(GenerationError::ChainFailed("its first stage is not loaded".into()))
        });
        match &event {
            GenerationEvent::Token(token) => output.add_tokens(&[token.id]),
            GenerationEvent::Finished(_) => output.is_finished = true,
            _ => {}
        }
        let is_final = event.is_final();
        write_message(writer, &StreamMessage::Event { index, event }).await?;
        if is_final {
            return Ok(());
        }
        index += 1;
    }
}
