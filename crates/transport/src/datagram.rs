//! Encryption of datagrams, without I/O.
//!
//! Layout: `Header`, then the service and payload under ChaCha20-Poly1305 with the header as associated data. The key
//! is derived from the pair's X25519 secret, the sender and the sender's random session, and the nonce is a counter.
//!
//! A recipient remembers counters only in memory, so it accepts a packet only if the header has its current replay id.
//! Gossip distributes those ids. A packet with another one is answered with a [`Challenge`], and then sent again.

use crate::admission::AccessControl;
use crate::credentials::Token;
use crate::{Identity, Incompatibility, Path, Service, WIRE_VERSION};
use chacha20poly1305::aead::{Aead, KeyInit, Payload};
use chacha20poly1305::{ChaCha20Poly1305, Nonce};
use layerpool_types::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::collections::hash_map::{Entry, HashMap};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

/// With the header, the tag and IPv6 and UDP headers, this fits an MTU of 1,420 bytes.
pub const MAX_DATAGRAM_PAYLOAD_BYTES: usize = 1280;

/// Sessions of one sender whose counters are remembered. A restart of the sender begins a new session. One more
/// replaces the recipient's replay id, which invalidates all earlier packets.
const REMEMBERED_SESSION_COUNT: usize = 1024;
/// The latest datagrams, to all recipients together, that a challenge can still request.
const RETAINED_DATAGRAM_COUNT: usize = 128;

#[derive(Debug)]
pub struct Datagram {
    /// Authenticated.
    pub sender: NodeId,
    pub source_address: SocketAddr,
    pub payload: Vec<u8>,
}

type Session = [u8; 12];
/// Differs for each period in which a node remembers the counters that it has accepted.
type ReplayId = [u8; 8];
/// No node has it, so no node has accepted a packet with it.
const UNKNOWN_REPLAY_ID: ReplayId = [0; 8];

/// The payloads of `Service::Transport`.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum TransportMessage {
    Challenge(Challenge),
    /// Sent only to this address of the recipient.
    PathProbe(SocketAddr),
    PathProbeReply(SocketAddr),
}

/// The reply to the packet with `session` and `counter`, which lacked `replay_id`.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Challenge {
    session: Session,
    counter: u64,
    replay_id: ReplayId,
    replay_id_age: Duration,
}

#[derive(Debug, PartialEq)]
pub(crate) enum OpenedPacket {
    Accepted(Service, Vec<u8>),
    /// It may be a replay. The sender must get this challenge.
    Challenged(Challenge),
    /// It was a challenge. `packet` replaces the refused one, and must be sent on `paths`.
    Resealed {
        service: Service,
        paths: Vec<Path>,
        packet: Vec<u8>,
    },
}

struct RetainedDatagram {
    recipient: NodeId,
    recipient_replay_id: ReplayId,
    counter: u64,
    send_time: Instant,
    paths: Vec<Path>,
    service: Service,
    payload: Vec<u8>,
}

#[derive(Serialize, Deserialize)]
struct Header {
    wire_version: u8,
    sender: NodeId,
    token: Token,
    session: Session,
    counter: u64,
    recipient_replay_id: ReplayId,
}

impl Header {
    fn build_cipher(&self, pair_key: &[u8; 32]) -> (ChaCha20Poly1305, Nonce) {
        let key = blake3::Hasher::new_keyed(pair_key).update(&self.sender.0).update(&self.session).finalize();
        let mut nonce = Nonce::default();
        nonce[..8].copy_from_slice(&self.counter.to_le_bytes());
        (ChaCha20Poly1305::new(key.as_bytes().into()), nonce)
    }
}

/// Accepts each counter once, and none that is 128 or more behind the highest.
struct ReplayWindow {
    session: Session,
    highest_counter: u64,
    /// Bit `i` is set if `highest_counter - i` was accepted.
    accepted: u128,
}

impl ReplayWindow {
    fn accept_counter(&mut self, counter: u64) -> bool {
        let shift_left = |bits: u128, distance: u64| bits.checked_shl(distance.min(128) as u32).unwrap_or(0);
        if counter > self.highest_counter {
            self.accepted = shift_left(self.accepted, counter - self.highest_counter);
            self.highest_counter = counter;
        }
        let bit = shift_left(1, self.highest_counter - counter);
        let is_new = bit & !self.accepted != 0;
        self.accepted |= bit;
        is_new
    }
}

struct PeerState {
    pair_key: [u8; 32],
    sent_count: u64,
    /// The highest counter that the peer has challenged.
    challenged_counter: u64,
    windows: Vec<ReplayWindow>,
}

pub(crate) struct DatagramCipher {
    identity: Identity,
    session: Session,
    replay_id: ReplayId,
    replay_id_time: Instant,
    /// Entries are never removed, since a counter must not repeat. Only members get one.
    peers: HashMap<NodeId, PeerState>,
    peer_replay_ids: HashMap<NodeId, ReplayId>,
    /// Oldest first.
    retained_datagrams: VecDeque<RetainedDatagram>,
}

impl DatagramCipher {
    pub fn new(identity: Identity, now: Instant) -> Self {
        Self {
            identity,
            session: rand::random(),
            replay_id: rand::random(),
            replay_id_time: now,
            peers: HashMap::new(),
            peer_replay_ids: HashMap::new(),
            retained_datagrams: VecDeque::new(),
        }
    }

    /// This node must never have had `replay_id` before.
    pub fn replace_replay_id(&mut self, replay_id: u64, now: Instant) {
        (self.replay_id, self.replay_id_time) = (replay_id.to_le_bytes(), now);
        self.peers.values_mut().for_each(|peer| peer.windows = Vec::new());
    }

    pub fn set_peer_replay_id(&mut self, peer: NodeId, replay_id: u64) {
        self.peer_replay_ids.insert(peer, replay_id.to_le_bytes());
    }

    fn get_peer_replay_id(&self, peer: NodeId) -> ReplayId {
        self.peer_replay_ids.get(&peer).copied().unwrap_or(UNKNOWN_REPLAY_ID)
    }

    fn get_peer_state(&mut self, peer: NodeId) -> Option<&mut PeerState> {
        Some(match self.peers.entry(peer) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(PeerState {
                pair_key: self.identity.derive_pair_key(peer)?,
                sent_count: 0,
                challenged_counter: 0,
                windows: Vec::new(),
            }),
        })
    }

    /// Retains `payload`, to send it on `paths` again after a challenge. Returns `None` if `recipient` is not a public key.
    pub fn seal_datagram(
        &mut self,
        access: &AccessControl,
        recipient: NodeId,
        paths: &[Path],
        service: Service,
        payload: &[u8],
        now: Instant,
    ) -> Option<Vec<u8>> {
        let packet = self.seal_packet(access, recipient, service, payload)?;
        if self.retained_datagrams.len() == RETAINED_DATAGRAM_COUNT {
            self.retained_datagrams.pop_front();
        }
        self.retained_datagrams.push_back(RetainedDatagram {
            recipient,
            recipient_replay_id: self.get_peer_replay_id(recipient),
            counter: self.peers[&recipient].sent_count,
            send_time: now,
            paths: paths.to_vec(),
            service,
            payload: payload.to_vec(),
        });
        Some(packet)
    }

    fn seal_packet(
        &mut self,
        access: &AccessControl,
        recipient: NodeId,
        service: Service,
        payload: &[u8],
    ) -> Option<Vec<u8>> {
        let (sender, session) = (self.identity.get_node_id(), self.session);
        let (token, recipient_replay_id) =
            (access.compute_token_for(sender, recipient), self.get_peer_replay_id(recipient));
        let peer = self.get_peer_state(recipient)?;
        peer.sent_count += 1;
        let counter = peer.sent_count;
        let header = Header { wire_version: WIRE_VERSION, sender, token, session, counter, recipient_replay_id };
        let (cipher, nonce) = header.build_cipher(&peer.pair_key);
        let mut packet = postcard::to_stdvec(&header).ok()?;
        let plaintext = postcard::to_extend(&service, Vec::with_capacity(1 + payload.len())).ok()?;
        packet.extend(cipher.encrypt(&nonce, Payload { msg: &[&plaintext, payload].concat(), aad: &packet }).ok()?);
        Some(packet)
    }

    /// Returns `None` unless a member sealed `packet` for this node, and if it is known to be a replay.
    pub fn open_datagram(
        &mut self,
        access: &AccessControl,
        packet: &[u8],
        now: Instant,
    ) -> Option<(NodeId, OpenedPacket)> {
        let (header, ciphertext) = postcard::take_from_bytes::<Header>(packet).ok()?;
        if header.wire_version != WIRE_VERSION || access.check_member(header.sender, &header.token).is_err() {
            return None;
        }
        let peer = self.get_peer_state(header.sender)?;
        let (cipher, nonce) = header.build_cipher(&peer.pair_key);
        let aad = &packet[..packet.len() - ciphertext.len()];
        let plaintext = cipher.decrypt(&nonce, Payload { msg: ciphertext, aad }).ok()?;
        let (service, payload) = postcard::take_from_bytes(&plaintext).ok()?;
        if service == Service::Transport
            && let Ok(TransportMessage::Challenge(challenge)) = postcard::from_bytes(payload)
        {
            return Some((header.sender, self.answer_challenge(access, header.sender, &challenge, now)?));
        }
        if header.recipient_replay_id == self.replay_id {
            match self.find_or_insert_window(&header) {
                Some(window) => {
                    if !window.accept_counter(header.counter) {
                        return None;
                    }
                    access.record_token(header.sender, &header.token);
                    return Some((header.sender, OpenedPacket::Accepted(service, payload.to_vec())));
                }
                None => self.replace_replay_id(rand::random(), now),
            }
        }
        // The challenge needs the secret that the sender knows.
        access.record_token(header.sender, &header.token);
        let Header { session, counter, .. } = header;
        let challenge =
            Challenge { session, counter, replay_id: self.replay_id, replay_id_age: now - self.replay_id_time };
        Some((header.sender, OpenedPacket::Challenged(challenge)))
    }

    /// Returns `None` if the sender has `REMEMBERED_SESSION_COUNT` other sessions.
    fn find_or_insert_window(&mut self, header: &Header) -> Option<&mut ReplayWindow> {
        let windows = &mut self.peers.get_mut(&header.sender)?.windows;
        let index = windows.iter().rposition(|window| window.session == header.session).unwrap_or(windows.len());
        if index == windows.len() && index < REMEMBERED_SESSION_COUNT {
            windows.reserve_exact(1);
            windows.push(ReplayWindow { session: header.session, highest_counter: 0, accepted: 0 });
        }
        windows.get_mut(index)
    }

    fn answer_challenge(
        &mut self,
        access: &AccessControl,
        peer: NodeId,
        challenge: &Challenge,
        now: Instant,
    ) -> Option<OpenedPacket> {
        let state = self.peers.get_mut(&peer).filter(|_| challenge.session == self.session)?;
        if challenge.counter > state.challenged_counter {
            state.challenged_counter = challenge.counter;
            self.peer_replay_ids.insert(peer, challenge.replay_id);
        }
        let is_challenged =
            |datagram: &RetainedDatagram| (datagram.recipient, datagram.counter) == (peer, challenge.counter);
        let index = self.retained_datagrams.iter().rposition(is_challenged)?;
        let RetainedDatagram { recipient_replay_id, send_time, paths, service, payload, .. } =
            self.retained_datagrams.remove(index)?;
        // The peer may have accepted it under its former replay id.
        if recipient_replay_id != UNKNOWN_REPLAY_ID && now - send_time > challenge.replay_id_age {
            return None;
        }
        Some(OpenedPacket::Resealed { service, paths, packet: self.seal_packet(access, peer, service, &payload)? })
    }
}

/// Whether `packet` claims to be from a node that is not listed and has another secret. Nothing authenticates that.
pub(crate) fn has_unknown_token(access: &AccessControl, packet: &[u8]) -> bool {
    postcard::take_from_bytes::<Header>(packet).is_ok_and(|(header, _)| {
        header.wire_version == WIRE_VERSION
            && access.check_member(header.sender, &header.token) == Err(Incompatibility::Secret)
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ClusterCredentials;
    use proptest::prelude::*;
    use std::collections::BTreeSet;

    const SECOND: Duration = Duration::from_secs(1);

    struct Fixture {
        access: AccessControl,
        sender: DatagramCipher,
        recipient: DatagramCipher,
        now: Instant,
    }

    impl Fixture {
        fn new() -> Self {
            let (access, now) =
                (AccessControl::from_credentials(ClusterCredentials::generate_random()), Instant::now());
            let [sender, recipient] = [(); 2].map(|()| DatagramCipher::new(Identity::generate_random(), now));
            Self { access, sender, recipient, now }
        }

        /// As gossip does.
        fn announce_replay_id(&mut self) {
            let replay_id = u64::from_le_bytes(self.recipient.replay_id);
            self.sender.set_peer_replay_id(self.recipient.identity.get_node_id(), replay_id);
        }

        fn restart_recipient(&mut self) {
            self.now += SECOND;
            self.recipient = DatagramCipher::new(self.recipient.identity.clone(), self.now);
            self.now += SECOND;
        }

        fn seal_payload(&mut self, payload: &[u8]) -> Vec<u8> {
            let recipient = self.recipient.identity.get_node_id();
            self.sender.seal_datagram(&self.access, recipient, &[], Service::Control, payload, self.now).unwrap()
        }

        /// Relays any challenge and its answer. Returns the packet that the recipient has accepted.
        fn deliver_packet(&mut self, packet: &[u8]) -> Option<Vec<u8>> {
            let (access, now) = (&self.access, self.now);
            let (sender, OpenedPacket::Challenged(challenge)) = self.recipient.open_datagram(access, packet, now)?
            else {
                return Some(packet.to_vec());
            };
            let payload = postcard::to_stdvec(&TransportMessage::Challenge(challenge)).unwrap();
            let reply = self.recipient.seal_datagram(access, sender, &[], Service::Transport, &payload, now).unwrap();
            let (_, OpenedPacket::Resealed { packet, .. }) = self.sender.open_datagram(access, &reply, now)? else {
                panic!("a challenge was not recognized");
            };
            assert_eq!(self.sender.open_datagram(access, &reply, now), None);
            self.deliver_packet(&packet)
        }
    }

    #[test]
    fn replay_is_refused_after_the_recipient_restarts() {
        let mut fixture = Fixture::new();
        let mut recorded_packets = Vec::new();
        for _ in 0..2 {
            let packet = fixture.seal_payload(&[1]);
            recorded_packets.extend([fixture.deliver_packet(&packet).unwrap(), packet]);
        }
        fixture.restart_recipient();
        assert!(recorded_packets.iter().all(|packet| fixture.deliver_packet(packet).is_none()));
    }

    #[test]
    fn first_datagram_to_a_restarted_recipient_arrives_once() {
        let mut fixture = Fixture::new();
        fixture.announce_replay_id();
        fixture.restart_recipient();
        let packet = fixture.seal_payload(&[1]);
        assert_eq!([(); 2].map(|()| fixture.deliver_packet(&packet).is_some()), [true, false]);
    }

    #[test]
    fn replay_is_refused_after_the_sender_restarts_repeatedly() {
        let mut fixture = Fixture::new();
        let pair_key = fixture.sender.get_peer_state(fixture.recipient.identity.get_node_id()).unwrap().pair_key;
        let packets = [(); REMEMBERED_SESSION_COUNT + 2].map(|()| {
            fixture.now += SECOND;
            fixture.sender = DatagramCipher::new(fixture.sender.identity.clone(), fixture.now);
            // Deriving it again would take most of this test's time.
            let peer = PeerState { pair_key, sent_count: 0, challenged_counter: 0, windows: Vec::new() };
            fixture.sender.peers.insert(fixture.recipient.identity.get_node_id(), peer);
            fixture.announce_replay_id();
            let packet = fixture.seal_payload(&[1]);
            fixture.deliver_packet(&packet).unwrap()
        });
        assert!(packets.iter().all(|packet| fixture.deliver_packet(packet).is_none()));
    }

    #[test]
    fn largest_packet_fits_an_mtu_of_1420_bytes() {
        let mut fixture = Fixture::new();
        fixture.sender.get_peer_state(fixture.recipient.identity.get_node_id()).unwrap().sent_count = 1 << 41;
        assert!(fixture.seal_payload(&[0; MAX_DATAGRAM_PAYLOAD_BYTES]).len() + 40 + 8 <= 1420);
    }

    proptest! {
        #[test]
        fn only_the_recipient_opens_an_intact_packet_once(payload: Vec<u8>, position: prop::sample::Index, bit in 0..8u8) {
            let mut fixture = Fixture::new();
            fixture.announce_replay_id();
            let packet = fixture.seal_payload(&payload);
            let Fixture { access, mut sender, mut recipient, now } = fixture;
            let mut other = DatagramCipher::new(Identity::generate_random(), now);
            let mut corrupt = packet.clone();
            corrupt[position.index(packet.len())] ^= 1u8 << bit;

            prop_assert_eq!(recipient.open_datagram(&access, &corrupt, now), None);
            prop_assert_eq!(recipient.open_datagram(&access, &packet[..position.index(packet.len())], now), None);
            let foreign_access = AccessControl::from_credentials(ClusterCredentials::generate_random());
            prop_assert_eq!(recipient.open_datagram(&foreign_access, &packet, now), None);
            prop_assert_eq!(other.open_datagram(&access, &packet, now), None);
            prop_assert_eq!(sender.open_datagram(&access, &packet, now), None);
            let expected = (sender.identity.get_node_id(), OpenedPacket::Accepted(Service::Control, payload));
            prop_assert_eq!(recipient.open_datagram(&access, &packet, now), Some(expected));
            prop_assert_eq!(recipient.open_datagram(&access, &packet, now), None);
        }

        #[test]
        fn replay_window_equals_a_set(counters in prop::collection::vec(0..400u64, 0..300)) {
            let mut window = ReplayWindow { session: [0; 12], highest_counter: 0, accepted: 0 };
            let mut seen = BTreeSet::new();
            for counter in counters {
                let expected = seen.insert(counter) && seen.last().unwrap() - counter < 128;
                prop_assert_eq!(window.accept_counter(counter), expected);
            }
        }
    }
}
