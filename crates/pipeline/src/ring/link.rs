//! One hop of a chain's ring, or from one member of a group to another: a connection with heartbeats in both directions,
//! on which decode frames overtake prompt frames.

use crate::{
    executor::compute::ComputeThread,
    ring::{
        datagram_relay::RelaySender,
        flow_control::{BufferDemand, BufferLimits, BulkQueue, ChunkBuffer},
        frame::Frame,
        heartbeat::{HEARTBEAT_INTERVAL, SILENCE_TIMEOUT, SUSPECT_SILENCE_TIMEOUT, limit_time, read_within},
        hop_health::{DeliverySample, HopHealth, PADDING_BYTES},
        inline_task::yield_if_inline,
    },
};
use layerpool_transport::{Connection, Service, Transport, write_message};
use layerpool_types::{ChainId, HopFault, NodeId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_bytes::Bytes;
use std::{
    borrow::Cow,
    convert::Infallible,
    io,
    sync::atomic::{AtomicU64, Ordering},
    time::{Duration, Instant},
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    sync::{mpsc, watch},
    time::{sleep, sleep_until, timeout},
};
use tokio_util::io::{InspectReader, InspectWriter};

/// A decode frame waits for at most one fragment of a prompt frame, plus what the socket has already taken.
const FRAGMENT_BYTES: usize = 16_000;

const MIN_RETRY_DELAY: Duration = Duration::from_millis(20);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);
const SUSPICION_POLL_INTERVAL: Duration = Duration::from_millis(100);

const STALL_MESSAGE: &str = "the compute thread has stalled";

/// Opens a link. The answer is a `bool`: whether the node runs that stage. It is repeated as a heartbeat until it is `true`.
#[derive(Serialize, Deserialize)]
pub struct LinkRequest {
    pub address: StageAddress,
    /// The sender's stage index, unless the link is a hop of the ring.
    pub member_index: Option<usize>,
    /// Makes the request fail on a path that drops large packets.
    padding: Vec<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct StageAddress {
    pub chain: ChainId,
    pub stage_index: usize,
}

/// What a link carries. The payload travels beside the frame's encoding, to avoid copies.
pub trait LinkFrame: Clone + Serialize + DeserializeOwned + 'static {
    type Value: bytemuck::Pod;

    /// Whether other frames may overtake this one.
    fn is_bulk(&self) -> bool;
    fn get_payload(&self) -> &[Self::Value];
    fn set_payload(&mut self, payload: Vec<Self::Value>);

    /// Of a bulk frame.
    fn get_buffer_demand(&self) -> BufferDemand {
        BufferDemand::default()
    }

    /// Charges the rows of that demand to the receiver.
    fn charge_buffer(&mut self, _buffer: &ChunkBuffer) {}
}

impl LinkFrame for Frame {
    type Value = f32;

    fn is_bulk(&self) -> bool {
        Frame::is_bulk(self)
    }

    fn get_payload(&self) -> &[f32] {
        self.get_activations()
    }

    fn set_payload(&mut self, payload: Vec<f32>) {
        if let Self::Work(_, _, activations) = self {
            *activations = payload;
        }
    }

    fn get_buffer_demand(&self) -> BufferDemand {
        BufferDemand::from_frame(self)
    }

    fn charge_buffer(&mut self, buffer: &ChunkBuffer) {
        if let Self::Work(_, work, _) = self {
            buffer.charge_work(work);
        }
    }
}

#[derive(Serialize, Deserialize)]
pub enum LinkMessage<'a, F: Clone = Frame> {
    /// From the receiver, with the bytes that it has read from this connection.
    Acknowledgement { received_bytes: u64 },
    /// From an idle sender, with padding.
    Heartbeat(Cow<'a, Bytes>),
    /// Payload of the next bulk frame.
    Fragment(Cow<'a, Bytes>),
    /// A frame with the payload that no fragment has carried.
    Frame(Cow<'a, F>, Cow<'a, Bytes>),
    /// The link continues on the replacement connection that the receiver has accepted.
    Handover,
    /// From the receiver, with the prompt rows of this link that it no longer holds.
    Release { row_count: u64 },
}

/// Queues frames for the stage at `address` on `node`. Waiting chunks stay charged to this stage's buffer.
#[derive(Clone)]
pub struct FrameSender {
    node: NodeId,
    address: StageAddress,
    relay: RelaySender,
    queues: QueueSender<Frame>,
}

#[derive(Clone)]
pub struct QueueSender<F> {
    interactive: mpsc::UnboundedSender<F>,
    bulk: mpsc::UnboundedSender<F>,
}

impl<F: LinkFrame> QueueSender<F> {
    pub fn create_with_queues(limits: BufferLimits) -> (Self, FrameQueues<F>) {
        let (interactive, interactive_receiver) = mpsc::unbounded_channel();
        let (bulk, bulk_receiver) = mpsc::unbounded_channel();
        let (waiting, released_rows) = (BulkQueue::new(limits), watch::Sender::new(0));
        let queues = FrameQueues { interactive: interactive_receiver, bulk: bulk_receiver, waiting, released_rows };
        (Self { interactive, bulk }, queues)
    }

    pub fn push_frame(&self, frame: F) {
        let queue = if frame.is_bulk() { &self.bulk } else { &self.interactive };
        _ = queue.send(frame);
    }
}

pub struct FrameQueues<F = Frame> {
    interactive: mpsc::UnboundedReceiver<F>,
    bulk: mpsc::UnboundedReceiver<F>,
    /// Those from `bulk` for which the receiver has had no room.
    waiting: BulkQueue<F>,
    released_rows: watch::Sender<u64>,
}

impl<F: LinkFrame> FrameQueues<F> {
    fn discard_frames(&mut self) {
        while self.interactive.try_recv().or_else(|_| self.bulk.try_recv()).is_ok() {}
        self.waiting.discard_frames();
        self.released_rows.send_replace(0);
    }

    /// The next frame that may be sent. Safe to cancel.
    async fn receive_frame(&mut self) -> F {
        let mut releases = self.released_rows.subscribe();
        loop {
            let released_rows = *releases.borrow_and_update();
            if let Some(frame) = self.interactive.try_recv().ok().or_else(|| self.waiting.pop_frame(released_rows)) {
                return frame;
            }
            tokio::select! {
                biased;
                Some(frame) = self.interactive.recv() => return frame,
                Some(frame) = self.bulk.recv() => self.waiting.push_frame(frame.get_buffer_demand(), frame),
                _ = releases.changed() => {}
            }
        }
    }
}

impl FrameSender {
    pub fn create_with_queues(
        node: NodeId,
        address: StageAddress,
        relay: RelaySender,
        limits: BufferLimits,
    ) -> (Self, FrameQueues) {
        let (sender, queues) = QueueSender::create_with_queues(limits);
        (Self { node, address, relay, queues: sender }, queues)
    }

    /// A frame sent while the link is down is lost. The next stage reports `Broken` when the link returns.
    pub fn send_frame(&self, frame: Frame) {
        if frame.may_use_datagrams() {
            return self.relay.send_frame(self.node, self.address, frame, &self.queues.interactive);
        }
        self.queues.push_frame(frame);
    }
}

pub enum OutboundEvent {
    /// An established link ended.
    Lost(io::Error),
}

/// The sending end of a hop.
pub struct OutboundLink<F> {
    pub transport: Transport,
    pub compute: ComputeThread,
    pub node: NodeId,
    pub address: StageAddress,
    /// See `LinkRequest`.
    pub member_index: Option<usize>,
    pub queues: FrameQueues<F>,
    pub events: mpsc::UnboundedSender<OutboundEvent>,
    pub fault: watch::Sender<Option<HopFault>>,
}

/// Publishes the fault of `health` after each update.
struct HopMonitor {
    health: Mutex<HopHealth>,
    fault: watch::Sender<Option<HopFault>>,
}

impl HopMonitor {
    fn update_health(&self, update: impl FnOnce(&mut HopHealth)) {
        let mut health = self.health.lock();
        update(&mut health);
        let fault = health.get_fault(Instant::now());
        self.fault.send_if_modified(|current| std::mem::replace(current, fault) != fault);
    }
}

impl<F: LinkFrame> OutboundLink<F> {
    /// Connects, sends frames and reconnects, until dropped.
    pub async fn maintain_connection(mut self) {
        let mut retry_delay = MIN_RETRY_DELAY;
        let monitor = HopMonitor { health: Mutex::default(), fault: self.fault.clone() };
        loop {
            match self.open_connection(&monitor).await {
                Ok(connection) => {
                    let Err(error) = self.send_frames(connection, &monitor).await;
                    monitor.update_health(|health| health.record_break(Instant::now()));
                    _ = self.events.send(OutboundEvent::Lost(error));
                    retry_delay = MIN_RETRY_DELAY;
                }
                Err(fault) => monitor.update_health(|health| health.set_connection_fault(Some(fault))),
            }
            sleep(retry_delay).await;
            retry_delay = MAX_RETRY_DELAY.min(retry_delay * 2);
        }
    }

    fn build_request(&self) -> LinkRequest {
        LinkRequest { address: self.address, member_index: self.member_index, padding: vec![0; PADDING_BYTES] }
    }

    /// Waits for as long as the next node answers that its stage is not running.
    async fn open_connection(&mut self, monitor: &HopMonitor) -> Result<Connection, HopFault> {
        self.queues.discard_frames();
        let request = self.build_request();
        let connect = async {
            match self.transport.connect_to_node(self.node, Service::ChainLink).await {
                Ok(connection) => request_link(connection, request).await.map_err(|_| HopFault::Silent),
                Err(error) if error.is_refusal() => Err(HopFault::Closed),
                Err(_) => Err(HopFault::Silent),
            }
        };
        let (mut connection, mut is_running) =
            timeout(SILENCE_TIMEOUT, connect).await.unwrap_or(Err(HopFault::Silent))?;
        while !is_running {
            // That explains the last break.
            monitor.update_health(|health| *health = HopHealth::default());
            // The answer may be outdated, and nothing would repeat a member's message of a later incarnation.
            if self.member_index.is_none() {
                self.queues.discard_frames();
            }
            is_running = read_within(&mut connection, SILENCE_TIMEOUT).await.map_err(|_| HopFault::Silent)?;
        }
        Ok(connection)
    }

    /// Moves to a better path when one appears, between two frames, so that no stream fails.
    async fn send_frames(&mut self, mut connection: Connection, monitor: &HopMonitor) -> io::Result<Infallible> {
        loop {
            monitor.update_health(|health| health.set_connection_fault(None));
            let (better_path, request) = (self.transport.connect_better_path(&connection), self.build_request());
            let replacement = async {
                match request_link(better_path.await, request).await {
                    Ok((connection, true)) => connection,
                    _ => std::future::pending().await,
                }
            };
            let ((mut reader, writer), sent_bytes) = (tokio::io::split(connection), AtomicU64::new(0));
            let mut writer = InspectWriter::new(writer, |bytes| count_bytes(&sent_bytes, bytes));
            let is_suspected = || self.transport.is_suspected_peer(self.node);
            let released_rows = self.queues.released_rows.clone();
            let acknowledgements =
                read_acknowledgements(&mut reader, &sent_bytes, &released_rows, monitor, is_suspected);
            connection = tokio::select! {
                Err(error) = acknowledgements => return Err(error),
                result = write_frames(&mut writer, &mut self.queues, &self.compute, monitor, replacement) => result?,
            };
            limit_time(SILENCE_TIMEOUT, write_message(&mut writer, &LinkMessage::<F>::Handover)).await?;
            // Closing before the receiver does could reset the connection, and discard its last frames.
            tokio::spawn(async move {
                timeout(SILENCE_TIMEOUT, tokio::io::copy(&mut reader, &mut tokio::io::sink())).await
            });
        }
    }
}

fn count_bytes(counter: &AtomicU64, bytes: &[u8]) {
    counter.fetch_add(bytes.len() as u64, Ordering::Relaxed);
}

async fn read_acknowledgements(
    reader: &mut (impl AsyncRead + Unpin),
    sent_bytes: &AtomicU64,
    released_rows: &watch::Sender<u64>,
    monitor: &HopMonitor,
    is_suspected: impl Fn() -> bool,
) -> io::Result<Infallible> {
    loop {
        match read_unless_suspected(reader, &is_suspected).await? {
            LinkMessage::Acknowledgement { received_bytes } => {
                let (time, sent_bytes) = (Instant::now(), sent_bytes.load(Ordering::Relaxed));
                monitor.update_health(|health| {
                    health.record_delivery(DeliverySample { time, sent_bytes, received_bytes })
                });
            }
            LinkMessage::Release { row_count } => _ = released_rows.send_replace(row_count),
            _ => return Err(io::ErrorKind::InvalidData.into()),
        }
    }
}

async fn read_unless_suspected(
    reader: &mut (impl AsyncRead + Unpin),
    is_suspected: impl Fn() -> bool,
) -> io::Result<LinkMessage<'static>> {
    let wait_for_suspicion = async move {
        sleep(SUSPECT_SILENCE_TIMEOUT).await;
        while !is_suspected() {
            sleep(SUSPICION_POLL_INTERVAL).await;
        }
    };
    tokio::select! {
        biased;
        result = read_within(reader, SILENCE_TIMEOUT) => result,
        () = wait_for_suspicion => Err(io::Error::new(io::ErrorKind::TimedOut, "its node answers no member")),
    }
}

async fn write_acknowledgements(
    writer: &mut (impl AsyncWrite + Unpin),
    received_bytes: &AtomicU64,
    buffer: &ChunkBuffer,
    compute: &ComputeThread,
) -> io::Result<Infallible> {
    let (mut releases, mut deadline) = (buffer.watch_releases(), Instant::now() + HEARTBEAT_INTERVAL);
    // The previous connection of this link may have lost its last report.
    releases.mark_changed();
    while !compute.is_stalled() {
        let message: LinkMessage = tokio::select! {
            biased;
            () = sleep_until(deadline.into()) => {
                deadline = Instant::now() + HEARTBEAT_INTERVAL;
                LinkMessage::Acknowledgement { received_bytes: received_bytes.load(Ordering::Relaxed) }
            }
            _ = releases.changed() => LinkMessage::Release { row_count: buffer.get_totals().released_rows },
        };
        write_message(writer, &message).await?;
    }
    Err(io::Error::other(STALL_MESSAGE))
}

/// Returns `connection` with the first answer.
async fn request_link(mut connection: Connection, request: LinkRequest) -> io::Result<(Connection, bool)> {
    connection.limit_unsent_bytes(FRAGMENT_BYTES as u32)?;
    write_message(&mut connection, &request).await?;
    read_within(&mut connection, SILENCE_TIMEOUT).await.map(|is_running| (connection, is_running))
}

/// Runs the receiving end of a hop until it fails.
pub async fn run_inbound_link<F: LinkFrame>(
    mut connection: Connection,
    mut replacements: mpsc::Receiver<Connection>,
    compute: &ComputeThread,
    max_payload_bytes: usize,
    mut handle_frame: impl FnMut(F),
) -> io::Result<Infallible> {
    write_message(&mut connection, &true).await?;
    let buffer = ChunkBuffer::default();
    let mut handle_frame = |mut frame: F| {
        frame.charge_buffer(&buffer);
        handle_frame(frame);
    };
    loop {
        let ((reader, mut writer), received_bytes) = (tokio::io::split(connection), AtomicU64::new(0));
        let mut reader = InspectReader::new(reader, |bytes| count_bytes(&received_bytes, bytes));
        let mut replacement = None;
        let accept_replacements = async {
            while let Some(mut connection) = replacements.recv().await {
                if write_message(&mut connection, &true).await.is_ok() {
                    replacement = Some(connection);
                }
            }
            std::future::pending::<Infallible>().await
        };
        tokio::select! {
            result = read_frames(&mut reader, max_payload_bytes, &mut handle_frame) => result?,
            Err(error) = write_acknowledgements(&mut writer, &received_bytes, &buffer, compute) => return Err(error),
            never = accept_replacements => match never {},
        }
        connection = replacement.ok_or_else(|| io::Error::other("a handover has no replacement connection"))?;
    }
}

/// Returns at a `Handover`.
pub async fn read_frames<F: LinkFrame>(
    reader: &mut (impl AsyncRead + Unpin),
    max_payload_bytes: usize,
    mut handle_frame: impl FnMut(F),
) -> io::Result<()> {
    let mut bulk_payload = Vec::new();
    loop {
        match read_within::<LinkMessage<F>>(reader, SILENCE_TIMEOUT).await? {
            LinkMessage::Heartbeat(_) | LinkMessage::Acknowledgement { .. } | LinkMessage::Release { .. } => {}
            LinkMessage::Handover => return Ok(()),
            LinkMessage::Fragment(bytes) => {
                decode_payload(&mut bulk_payload, &bytes, max_payload_bytes)?;
                yield_if_inline().await;
            }
            LinkMessage::Frame(frame, bytes) => {
                let mut frame = frame.into_owned();
                let mut payload = if frame.is_bulk() { std::mem::take(&mut bulk_payload) } else { Vec::new() };
                decode_payload(&mut payload, &bytes, max_payload_bytes)?;
                payload.shrink_to_fit();
                frame.set_payload(payload);
                handle_frame(frame);
            }
        }
    }
}

/// Appends to `payload`.
pub fn decode_payload<T: bytemuck::Pod>(
    payload: &mut Vec<T>,
    bytes: &[u8],
    max_payload_bytes: usize,
) -> io::Result<()> {
    if !bytes.len().is_multiple_of(size_of::<T>()) || size_of_val(&payload[..]) + bytes.len() > max_payload_bytes {
        return Err(io::Error::other(format!("a frame's payload is misaligned or exceeds {max_payload_bytes} bytes")));
    }
    payload.extend(bytes.chunks_exact(size_of::<T>()).map(bytemuck::pod_read_unaligned::<T>));
    Ok(())
}

/// Returns the output of `stop` once it is ready, between two frames.
async fn write_frames<F: LinkFrame, T>(
    writer: &mut (impl AsyncWrite + Unpin),
    queues: &mut FrameQueues<F>,
    compute: &ComputeThread,
    monitor: &HopMonitor,
    stop: impl Future<Output = T>,
) -> io::Result<T> {
    let mut stop = std::pin::pin!(stop);
    while !compute.is_stalled() {
        let next_frame = tokio::select! {
            biased;
            output = &mut stop => return Ok(output),
            result = timeout(HEARTBEAT_INTERVAL, queues.receive_frame()) => result,
        };
        let Ok(frame) = next_frame else {
            let padding = vec![0; monitor.health.lock().take_padding_bytes().max(1)];
            for chunk in padding.chunks(PADDING_BYTES) {
                write_message(writer, &LinkMessage::<F>::Heartbeat(Cow::Borrowed(Bytes::new(chunk)))).await?;
            }
            continue;
        };
        let fragments = if frame.is_bulk() { encode_payload(frame.get_payload()) } else { Bytes::new(&[]) };
        if frame.is_bulk() {
            // Both queues may have been filled between their polls, and a bulk frame must overtake no other.
            write_interactive_frames(writer, queues).await?;
        }
        for fragment in fragments.chunks(FRAGMENT_BYTES) {
            write_message(writer, &LinkMessage::<F>::Fragment(Cow::Borrowed(Bytes::new(fragment)))).await?;
            write_interactive_frames(writer, queues).await?;
            yield_if_inline().await;
        }
        write_frame(writer, &frame).await?;
    }
    Err(io::Error::other(STALL_MESSAGE))
}

async fn write_interactive_frames(
    writer: &mut (impl AsyncWrite + Unpin),
    queues: &mut FrameQueues<impl LinkFrame>,
) -> io::Result<()> {
    while let Ok(frame) = queues.interactive.try_recv() {
        write_frame(writer, &frame).await?;
    }
    Ok(())
}

pub async fn write_frame(writer: &mut (impl AsyncWrite + Unpin), frame: &impl LinkFrame) -> io::Result<()> {
    let payload = if frame.is_bulk() { &[] } else { frame.get_payload() };
    write_message(writer, &LinkMessage::Frame(Cow::Borrowed(frame), Cow::Borrowed(encode_payload(payload)))).await
}

pub fn encode_payload(payload: &[impl bytemuck::Pod]) -> &Bytes {
    const { assert!(cfg!(target_endian = "little"), "activations are sent in memory order") };
    Bytes::new(bytemuck::cast_slice(payload))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        fuzzing::create_work,
        ring::frame::{Fence, Work, WorkKind},
    };
    use futures::FutureExt;

    #[test]
    fn chunk_waits_until_the_receiver_has_dropped_an_earlier_one_and_other_frames_do_not() {
        let (sender, mut queues) = QueueSender::create_with_queues(BufferLimits { buffer_rows: 6, chunk_rows: 2 });
        let fence = Fence { chain: ChainId { epoch: 1, hash: layerpool_types::ContentHash([1; 32]) }, incarnation: 2 };
        let work = Work { row_count: 2, kind: WorkKind::Prompt { remaining_rows: 9 }, ..create_work(fence) };
        (0..4).for_each(|_| sender.push_frame(Frame::Work(fence, work.clone(), Vec::new())));
        let buffer = ChunkBuffer::default();
        let mut receive_frames = || {
            queues.released_rows.send_replace(buffer.get_totals().released_rows);
            let mut frames = Vec::from_iter(std::iter::from_fn(|| queues.receive_frame().now_or_never()));
            frames.iter_mut().for_each(|frame| frame.charge_buffer(&buffer));
            frames
        };
        let mut chunks = receive_frames();
        assert_eq!(chunks.len(), 2);
        sender.push_frame(Frame::SuspendAdmission);
        let copy = chunks.pop().clone();
        assert!(matches!(receive_frames()[..], [Frame::SuspendAdmission]));
        drop(copy);
        assert!(matches!(receive_frames()[..], [Frame::Work(..)]));
    }

    #[tokio::test(start_paused = true)]
    async fn link_fails_early_only_if_it_is_silent_and_its_peer_is_suspected() {
        for (suspicion_ms, expected_ms) in [(0, 2200), (3000, 3000), (9000, 4500)] {
            let ((mut reader, _writer), start_time) = (tokio::io::duplex(1), tokio::time::Instant::now());
            let result = read_unless_suspected(&mut reader, || start_time.elapsed().as_millis() >= suspicion_ms).await;
            assert_eq!((result.is_err(), start_time.elapsed().as_millis()), (true, expected_ms));
        }
    }
}
