//! Encryption of datagrams, without I/O.
//!
//! Layout: `Header`, then the service and payload under ChaCha20-Poly1305 with the header as associated data. The key
//! is derived from the pair's X25519 secret, the sender and the sender's random session, and the nonce is a counter.

use crate::admission::AccessControl;
use crate::credentials::Token;
use crate::{Identity, Incompatibility, Service, WIRE_VERSION};
use chacha20poly1305::aead::{Aead, KeyInit, Payload};
use chacha20poly1305::{ChaCha20Poly1305, Nonce};
use layerpool_types::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::hash_map::{Entry, HashMap};
use std::net::SocketAddr;

/// With the header, the tag and IPv6 and UDP headers, this fits an MTU of 1,420 bytes.
pub const MAX_DATAGRAM_PAYLOAD_BYTES: usize = 1280;

/// Sessions of one sender whose counters are remembered. A restart of the sender begins a new session. Whoever has
/// recorded more sessions than this can evict the current one, and so replay its datagrams.
const REMEMBERED_SESSION_COUNT: usize = 1024;

#[derive(Debug)]
pub struct Datagram {
    /// Authenticated.
    pub sender: NodeId,
    pub source_address: SocketAddr,
    pub payload: Vec<u8>,
}

type Session = [u8; 12];

#[derive(Serialize, Deserialize)]
struct Header {
    wire_version: u8,
    sender: NodeId,
    token: Token,
    session: Session,
    counter: u64,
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
    windows: Vec<ReplayWindow>,
}

pub(crate) struct DatagramCipher {
    identity: Identity,
    session: Session,
    /// Entries are never removed, since a counter must not repeat. Only members get one.
    peers: HashMap<NodeId, PeerState>,
}

impl DatagramCipher {
    pub fn new(identity: Identity) -> Self {
        Self { identity, session: rand::random(), peers: HashMap::new() }
    }

    fn get_peer_state(&mut self, peer: NodeId) -> Option<&mut PeerState> {
        Some(match self.peers.entry(peer) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(PeerState {
                pair_key: self.identity.derive_pair_key(peer)?,
                sent_count: 0,
                windows: Vec::new(),
            }),
        })
    }

    /// Returns `None` if `recipient` is not a public key.
    pub fn seal_datagram(
        &mut self,
        access: &AccessControl,
        recipient: NodeId,
        service: Service,
        payload: &[u8],
    ) -> Option<Vec<u8>> {
        let (sender, session) = (self.identity.get_node_id(), self.session);
        let token = access.compute_token_for(sender, recipient);
        let peer = self.get_peer_state(recipient)?;
        peer.sent_count += 1;
        let header = Header { wire_version: WIRE_VERSION, sender, token, session, counter: peer.sent_count };
        let (cipher, nonce) = header.build_cipher(&peer.pair_key);
        let mut packet = postcard::to_stdvec(&header).ok()?;
        let plaintext = postcard::to_extend(&service, Vec::with_capacity(1 + payload.len())).ok()?;
        packet.extend(cipher.encrypt(&nonce, Payload { msg: &[&plaintext, payload].concat(), aad: &packet }).ok()?);
        Some(packet)
    }

    /// Returns `None` unless a member sealed `packet` for this node and it is not a replay.
    pub fn open_datagram(&mut self, access: &AccessControl, packet: &[u8]) -> Option<(NodeId, Service, Vec<u8>)> {
        let (header, ciphertext) = postcard::take_from_bytes::<Header>(packet).ok()?;
        if header.wire_version != WIRE_VERSION || access.check_member(header.sender, &header.token).is_err() {
            return None;
        }
        let peer = self.get_peer_state(header.sender)?;
        let (cipher, nonce) = header.build_cipher(&peer.pair_key);
        let aad = &packet[..packet.len() - ciphertext.len()];
        let plaintext = cipher.decrypt(&nonce, Payload { msg: ciphertext, aad }).ok()?;

        let index = peer.windows.iter().position(|window| window.session == header.session).unwrap_or_else(|| {
            peer.windows.truncate(REMEMBERED_SESSION_COUNT - 1);
            peer.windows.reserve_exact(1);
            peer.windows.insert(0, ReplayWindow { session: header.session, highest_counter: 0, accepted: 0 });
            0
        });
        let (service, payload) = postcard::take_from_bytes(&plaintext).ok()?;
        if !peer.windows[index].accept_counter(header.counter) {
            return None;
        }
        access.record_token(header.sender, &header.token);
        Some((header.sender, service, payload.to_vec()))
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

    /// Returns a packet that `recipient` has accepted from a new session of `sender`.
    fn deliver_packet(access: &AccessControl, sender: &Identity, recipient: &mut DatagramCipher) -> Vec<u8> {
        let recipient_id = recipient.identity.get_node_id();
        let packet =
            DatagramCipher::new(sender.clone()).seal_datagram(access, recipient_id, Service::Control, &[1]).unwrap();
        assert!(recipient.open_datagram(access, &packet).is_some());
        packet
    }

    /// Whether a restarted recipient accepts each of two replays.
    fn replay_after_restart() -> [bool; 2] {
        let access = AccessControl::from_credentials(ClusterCredentials::generate_random());
        let mut recipient = DatagramCipher::new(Identity::generate_random());
        let packet = deliver_packet(&access, &Identity::generate_random(), &mut recipient);
        let mut restarted = DatagramCipher::new(recipient.identity);
        [(); 2].map(|()| restarted.open_datagram(&access, &packet).is_some())
    }

    #[test]
    #[should_panic(expected = "known bug datagram-replay")]
    fn replay_is_refused_after_the_recipient_restarts() {
        assert!(!replay_after_restart()[0], "known bug datagram-replay");
    }

    #[test]
    fn replay_is_accepted_at_most_once_after_the_recipient_restarts() {
        assert!(!replay_after_restart()[1]);
    }

    #[test]
    fn replay_is_refused_after_the_sender_restarts_repeatedly() {
        let access = AccessControl::from_credentials(ClusterCredentials::generate_random());
        let (sender, mut recipient) = (Identity::generate_random(), DatagramCipher::new(Identity::generate_random()));
        let packets = [(); 100].map(|()| deliver_packet(&access, &sender, &mut recipient));
        assert!(packets.iter().all(|packet| recipient.open_datagram(&access, packet).is_none()));
    }

    proptest! {
        #[test]
        fn only_the_recipient_opens_an_intact_packet_once(payload: Vec<u8>, position: prop::sample::Index, bit in 0..8u8) {
            let access = AccessControl::from_credentials(ClusterCredentials::generate_random());
            let [mut sender, mut recipient, mut other] =
                [(); 3].map(|()| DatagramCipher::new(Identity::generate_random()));
            let packet =
                sender.seal_datagram(&access, recipient.identity.get_node_id(), Service::Control, &payload).unwrap();
            let mut corrupt = packet.clone();
            corrupt[position.index(packet.len())] ^= 1u8 << bit;

            prop_assert_eq!(recipient.open_datagram(&access, &corrupt), None);
            prop_assert_eq!(recipient.open_datagram(&access, &packet[..position.index(packet.len())]), None);
            let foreign_access = AccessControl::from_credentials(ClusterCredentials::generate_random());
            prop_assert_eq!(recipient.open_datagram(&foreign_access, &packet), None);
            prop_assert_eq!(other.open_datagram(&access, &packet), None);
            prop_assert_eq!(sender.open_datagram(&access, &packet), None);
            let expected = (sender.identity.get_node_id(), Service::Control, payload);
            prop_assert_eq!(recipient.open_datagram(&access, &packet), Some(expected));
            prop_assert_eq!(recipient.open_datagram(&access, &packet), None);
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
