//! Carries decode frames over lossy hops as redundant datagrams.
//!
//! TCP repairs the loss of a short message's last packet only after a timeout of 200 ms or more, and stalls every other
//! session meanwhile. Stages restore the order of these frames and drop duplicates, so they may arrive by any
//! path. A frame that is not acknowledged in time follows on the hop's connection. See `journal/lossy-hops.md`.

use crate::ring::{
    erasure::{Assembly, Piece, split_message},
    frame::Frame,
    link::{StageAddress, decode_payload, encode_payload},
    loss_detector::LossDetector,
};
use futures::StreamExt;
use layerpool_transport::{Datagram, Service, Transport};
use layerpool_types::{LinkEstimate, NodeId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;
use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::sync::mpsc;
use tokio_util::time::{DelayQueue, delay_queue::Key};

/// Frames whose pieces are collected at one time.
const MAX_ASSEMBLY_COUNT: usize = 64;

/// The current estimate of the path from this node to another.
pub type HopEstimator = Arc<dyn Fn(NodeId) -> Option<LinkEstimate> + Send + Sync>;

#[derive(Serialize, Deserialize)]
enum RelayMessage {
    Piece { frame_id: u64, piece: Piece },
    Acknowledgement { frame_id: u64 },
    Probe { serial: u64 },
    ProbeReply { serial: u64 },
}

/// By the node at the end of the hop.
type LossDetectors = Arc<Mutex<HashMap<NodeId, LossDetector>>>;

/// Tells the sender that a stage has taken its frame, which then does not follow on the connection.
pub struct Acknowledgement {
    transport: Transport,
    node: NodeId,
    frame_id: u64,
}

impl Acknowledgement {
    pub fn send_datagram(self) {
        send_message(&self.transport, self.node, &RelayMessage::Acknowledgement { frame_id: self.frame_id });
    }
}

fn send_message(transport: &Transport, node: NodeId, message: &RelayMessage) {
    let payload = postcard::to_stdvec(message).expect("plain data always serializes");
    transport.send_one_way_datagram(node, Service::ChainLink, &payload);
}

struct OutgoingFrame {
    node: NodeId,
    address: StageAddress,
    frame: Frame,
    timeout: Duration,
    fallback: mpsc::UnboundedSender<Frame>,
}

#[derive(Clone)]
pub struct RelaySender {
    frames: mpsc::UnboundedSender<OutgoingFrame>,
    probes: mpsc::UnboundedSender<(NodeId, u64)>,
    estimate_hop: HopEstimator,
    loss_detectors: LossDetectors,
}

impl RelaySender {
    /// Sends `frame` to the stage at `address` on `node`: through `fallback` if the hop is lossless or datagrams fail.
    pub fn send_frame(
        &self,
        node: NodeId,
        address: StageAddress,
        frame: Frame,
        fallback: &mpsc::UnboundedSender<Frame>,
    ) {
        match (self.estimate_hop)(node).filter(|&link| link.may_lose_packets() || self.probe_hop(node)) {
            Some(link) => {
                let timeout = 2 * Duration::from_micros(link.round_trip_microseconds.into());
                _ = self.frames.send(OutgoingFrame { node, address, frame, timeout, fallback: fallback.clone() });
            }
            None => _ = fallback.send(frame),
        }
    }

    /// Returns whether an earlier probe was lost recently.
    fn probe_hop(&self, node: NodeId) -> bool {
        let (mut detectors, now) = (self.loss_detectors.lock(), Instant::now());
        let detector = detectors.entry(node).or_default();
        if let Some(serial) = detector.start_probe(now) {
            _ = self.probes.send((node, serial));
        }
        detector.has_recent_loss(now)
    }
}

pub struct DatagramRelay {
    transport: Transport,
    frames: mpsc::UnboundedReceiver<OutgoingFrame>,
    probes: mpsc::UnboundedReceiver<(NodeId, u64)>,
    loss_detectors: LossDetectors,
    next_frame_id: u64,
    unacknowledged: HashMap<u64, (OutgoingFrame, Key)>,
    timeouts: DelayQueue<u64>,
    /// By sender and frame id, oldest first.
    assemblies: VecDeque<((NodeId, u64), Assembly)>,
}

impl DatagramRelay {
    pub fn create_with_sender(transport: Transport, estimate_hop: HopEstimator) -> (Self, RelaySender) {
        let (sender, frames) = mpsc::unbounded_channel();
        let ((probe_sender, probes), loss_detectors) = (mpsc::unbounded_channel(), LossDetectors::default());
        let relay = Self {
            transport,
            frames,
            probes,
            loss_detectors: loss_detectors.clone(),
            // A restarted node must not repeat the ids that its peers remember.
            next_frame_id: rand::random::<u64>() >> 1,
            unacknowledged: HashMap::new(),
            timeouts: DelayQueue::new(),
            assemblies: VecDeque::new(),
        };
        (relay, RelaySender { frames: sender, probes: probe_sender, estimate_hop, loss_detectors })
    }

    /// Calls `deliver_frame(sender, address, frame, acknowledgement)` for each frame that arrives.
    pub async fn relay_frames(mut self, deliver_frame: impl Fn(NodeId, StageAddress, Frame, Acknowledgement)) {
        let mut datagrams = self.transport.listen_datagrams(Service::ChainLink);
        loop {
            tokio::select! {
                Some(outgoing) = self.frames.recv() => self.send_pieces(outgoing),
                Some((node, serial)) = self.probes.recv() => {
                    send_message(&self.transport, node, &RelayMessage::Probe { serial });
                }
                Some(datagram) = datagrams.recv() => {
                    if let Some((address, frame, acknowledgement)) = self.handle_datagram(&datagram) {
                        deliver_frame(datagram.sender, address, frame, acknowledgement);
                    }
                }
                Some(expired) = self.timeouts.next() => {
                    if let Some((outgoing, _)) = self.unacknowledged.remove(expired.get_ref()) {
                        _ = outgoing.fallback.send(outgoing.frame);
                    }
                }
                else => return,
            }
        }
    }

    fn send_pieces(&mut self, outgoing: OutgoingFrame) {
        let frame_id = self.next_frame_id;
        self.next_frame_id += 1;
        let message = (outgoing.address, &outgoing.frame, encode_payload(outgoing.frame.get_activations()));
        let Some(pieces) = postcard::to_stdvec(&message).ok().and_then(split_message) else {
            // The draft rows of a wide model can exceed the size limit.
            _ = outgoing.fallback.send(outgoing.frame);
            return;
        };
        for piece in pieces {
            send_message(&self.transport, outgoing.node, &RelayMessage::Piece { frame_id, piece });
        }
        let key = self.timeouts.insert(frame_id, outgoing.timeout);
        self.unacknowledged.insert(frame_id, (outgoing, key));
    }

    fn handle_datagram(&mut self, datagram: &Datagram) -> Option<(StageAddress, Frame, Acknowledgement)> {
        match postcard::from_bytes(&datagram.payload).ok()? {
            RelayMessage::Acknowledgement { frame_id } => {
                let (_, key) = self.unacknowledged.remove(&frame_id)?;
                self.timeouts.remove(&key);
                None
            }
            RelayMessage::Probe { serial } => {
                send_message(&self.transport, datagram.sender, &RelayMessage::ProbeReply { serial });
                None
            }
            RelayMessage::ProbeReply { serial } => {
                self.loss_detectors.lock().get_mut(&datagram.sender)?.record_reply(serial, Instant::now());
                None
            }
            RelayMessage::Piece { frame_id, piece } => {
                let message = self.obtain_assembly((datagram.sender, frame_id)).add_piece(piece)?;
                let (address, mut frame, bytes): (StageAddress, Frame, &Bytes) = postcard::from_bytes(&message).ok()?;
                if !frame.may_use_datagrams() {
                    return None;
                }
                if let Frame::Work(_, _, activations) = &mut frame {
                    decode_payload(activations, bytes, bytes.len()).ok()?;
                }
                Some((
                    address,
                    frame,
                    Acknowledgement { transport: self.transport.clone(), node: datagram.sender, frame_id },
                ))
            }
        }
    }

    fn obtain_assembly(&mut self, key: (NodeId, u64)) -> &mut Assembly {
        let index = self.assemblies.iter().rposition(|(other, _)| *other == key).unwrap_or_else(|| {
            if self.assemblies.len() == MAX_ASSEMBLY_COUNT {
                self.assemblies.pop_front();
            }
            self.assemblies.push_back((key, Assembly::default()));
            self.assemblies.len() - 1
        });
        &mut self.assemblies[index].1
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ring::frame::{Completion, Fence, Timing};
    use layerpool_transport::testing::create_loopback_cluster;
    use layerpool_types::{ChainId, ContentHash};

    #[test]
    fn hop_with_measured_loss_is_lossy_at_any_rate() {
        let link = LinkEstimate {
            bits_per_second: 100_000_000,
            round_trip_microseconds: 4000,
            spread_microseconds: 0,
            was_wired: false,
            loss_per_million: 20_000,
        };
        assert!(link.may_lose_packets());
        assert!(LinkEstimate { bits_per_second: 700_000_000, ..link }.may_lose_packets());
    }

    #[tokio::test]
    async fn fast_hop_changes_to_datagrams_after_a_lost_probe() {
        let transports = create_loopback_cluster(2).await;
        let link = LinkEstimate { bits_per_second: 1 << 30, round_trip_microseconds: 200, ..Default::default() };
        let create_relay =
            |index: usize| DatagramRelay::create_with_sender(transports[index].clone(), Arc::new(move |_| Some(link)));
        let ((relay, sender), (mut peer, _)) = (create_relay(0), create_relay(1));
        let mut datagrams = transports[1].listen_datagrams(Service::ChainLink);
        let fence = Fence { chain: ChainId { epoch: 1, hash: ContentHash([1; 32]) }, incarnation: 1 };
        let completion = Completion {
            slot: 0,
            end_position: 1,
            id: Default::default(),
            tokens: Vec::new(),
            drafts: None,
            timing: Timing::default(),
        };
        let send_frames = async {
            loop {
                let (address, fallback) =
                    (StageAddress { chain: fence.chain, stage_index: 0 }, mpsc::unbounded_channel().0);
                sender.send_frame(
                    transports[1].get_node_id(),
                    address,
                    Frame::Completion(fence, completion.clone()),
                    &fallback,
                );
                tokio::time::sleep(Duration::from_millis(5)).await;
            }
        };
        let count_probes_before_frame = async {
            for index in 0.. {
                let datagram = datagrams.recv().await.unwrap();
                if index != 3 && peer.handle_datagram(&datagram).is_some() {
                    return index;
                }
            }
            unreachable!("the range has no end")
        };
        tokio::select! {
            () = relay.relay_frames(|_, _, _, _| ()) => unreachable!("the relay has a sender"),
            () = send_frames => unreachable!("the loop has no end"),
            result = tokio::time::timeout(Duration::from_secs(30), count_probes_before_frame) => {
                assert!(result.expect("no frame was sent as datagrams") >= 5);
            }
        }
    }
}
