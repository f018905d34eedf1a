//! Carries decode frames over lossy hops as redundant datagrams.
//!
//! TCP repairs the loss of a short message's last packet only after a timeout of 200 ms or more, and stalls every other
//! session meanwhile. A decode frame has no predecessor in flight, so it may arrive by any path and stages drop
//! duplicates. A frame that is not acknowledged in time follows on the hop's connection. See `journal/lossy-hops.md`.

use crate::ring::{
    erasure::{Assembly, Piece, split_message},
    frame::Frame,
    link::{StageAddress, decode_activations, encode_activations},
};
use futures::StreamExt;
use layerpool_transport::{Datagram, Service, Transport};
use layerpool_types::{LinkEstimate, NodeId};
use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;
use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
    time::Duration,
};
use tokio::sync::mpsc;
use tokio_util::time::{DelayQueue, delay_queue::Key};

/// Frames whose pieces are collected at one time.
const MAX_ASSEMBLY_COUNT: usize = 64;

/// A loss of a percent takes many pings to show, but keeps a probe below this rate.
const LOSSLESS_BITS_PER_SECOND: u64 = 300_000_000;

fn may_lose_packets(link: LinkEstimate) -> bool {
    !link.is_wired() && (link.loss_per_million > 0 || link.bits_per_second < LOSSLESS_BITS_PER_SECOND)
}

/// The current estimate of the path from this node to another.
pub type HopEstimator = Arc<dyn Fn(NodeId) -> Option<LinkEstimate> + Send + Sync>;

#[derive(Serialize, Deserialize)]
enum RelayMessage {
    Piece { frame_id: u64, piece: Piece },
    Acknowledgement { frame_id: u64 },
}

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
    estimate_hop: HopEstimator,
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
        match (self.estimate_hop)(node).filter(|&link| may_lose_packets(link)) {
            Some(link) => {
                let timeout = 2 * Duration::from_micros(link.round_trip_microseconds.into());
                _ = self.frames.send(OutgoingFrame { node, address, frame, timeout, fallback: fallback.clone() });
            }
            None => _ = fallback.send(frame),
        }
    }
}

pub struct DatagramRelay {
    transport: Transport,
    frames: mpsc::UnboundedReceiver<OutgoingFrame>,
    next_frame_id: u64,
    unacknowledged: HashMap<u64, (OutgoingFrame, Key)>,
    timeouts: DelayQueue<u64>,
    /// By sender and frame id, oldest first.
    assemblies: VecDeque<((NodeId, u64), Assembly)>,
}

impl DatagramRelay {
    pub fn create_with_sender(transport: Transport, estimate_hop: HopEstimator) -> (Self, RelaySender) {
        let (sender, frames) = mpsc::unbounded_channel();
        let relay = Self {
            transport,
            frames,
            // A restarted node must not repeat the ids that its peers remember.
            next_frame_id: rand::random::<u64>() >> 1,
            unacknowledged: HashMap::new(),
            timeouts: DelayQueue::new(),
            assemblies: VecDeque::new(),
        };
        (relay, RelaySender { frames: sender, estimate_hop })
    }

    /// Calls `deliver_frame(sender, address, frame, acknowledgement)` for each frame that arrives.
    pub async fn relay_frames(mut self, deliver_frame: impl Fn(NodeId, StageAddress, Frame, Acknowledgement)) {
        let mut datagrams = self.transport.listen_datagrams(Service::ChainLink);
        loop {
            tokio::select! {
                Some(outgoing) = self.frames.recv() => self.send_pieces(outgoing),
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
        let message = (outgoing.address, &outgoing.frame, encode_activations(outgoing.frame.get_activations()));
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
            RelayMessage::Piece { frame_id, piece } => {
                let message = self.obtain_assembly((datagram.sender, frame_id)).add_piece(piece)?;
                let (address, mut frame, bytes): (StageAddress, Frame, &Bytes) = postcard::from_bytes(&message).ok()?;
                frame.get_decode_serial()?;
                if let Frame::Work(_, _, activations) = &mut frame {
                    decode_activations(activations, bytes, bytes.len()).ok()?;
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

    #[test]
    #[should_panic(expected = "known bug fast-lossy-hop")]
    fn hop_with_measured_loss_is_lossy_at_any_rate() {
        let link =
            LinkEstimate { bits_per_second: 100_000_000, round_trip_microseconds: 4000, loss_per_million: 20_000 };
        assert!(may_lose_packets(link));
        assert!(may_lose_packets(LinkEstimate { bits_per_second: 700_000_000, ..link }), "known bug fast-lossy-hop");
    }
}
