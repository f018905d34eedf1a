//! Fuzz targets for gossip and for discovery packets.

use crate::discovery::{Announcement, DiscoveryPacket};
use crate::swim::{Message, Output, Swim, SyncMessage};
use crate::{AccessLink, Member, MemberState};
use layerpool_transport::MAX_DATAGRAM_PAYLOAD_BYTES;
use layerpool_transport::testing::{FuzzTarget, decode_sequence, encode_sample};
use layerpool_types::{ClusterId, NodeFacts, NodeId};
use serde::{Deserialize, Serialize};
use std::{net::Ipv4Addr, time::Duration};

pub const TARGETS: &[FuzzTarget] = &[
    FuzzTarget { name: "gossip", list_samples: record_gossip, check_input: check_gossip },
    FuzzTarget { name: "discovery", list_samples: list_packets, check_input: check_packet },
];

#[derive(Clone, Serialize, Deserialize)]
enum Input {
    Datagram(Message),
    Sync(SyncMessage),
    Delay { tenths_of_seconds: u8 },
}

/// One of two nodes, whose indexes are 0 and 1.
struct Peer {
    index: u8,
    swim: Swim,
    now: Duration,
}

impl Peer {
    fn new(index: u8, name_length: usize) -> Self {
        let facts = NodeFacts { name: "n".repeat(name_length), ..NodeFacts::default() }.into();
        let member =
            Member { state: MemberState::Alive, start_id: 1, facts, addresses: [].into(), link: AccessLink::default() };
        Self { index, swim: Swim::new(Duration::ZERO, NodeId([index; 32]), member, index.into()), now: Duration::ZERO }
    }

    /// Returns what this node sends in response.
    fn handle_input(&mut self, input: Input) -> Vec<Input> {
        let (sender, mut replies) = (NodeId([1 - self.index; 32]), Vec::new());
        match input {
            Input::Datagram(message) => self.swim.handle_message(self.now, sender, ([127, 0, 0, 1], 1).into(), message),
            Input::Sync(message) => replies.extend(self.swim.handle_sync(self.now, sender, message).map(Input::Sync)),
            Input::Delay { tenths_of_seconds } => {
                self.now += Duration::from_millis(100) * tenths_of_seconds.into();
                self.swim.handle_timeout(self.now);
            }
        }
        while let Some(output) = self.swim.poll_output() {
            let Output::Send { message, .. } = output else { continue };
            assert!(encode_sample(&message).len() <= MAX_DATAGRAM_PAYLOAD_BYTES);
            replies.push(Input::Datagram(message));
        }
        replies
    }
}

/// What node 0 receives while the two meet and probe each other. The long name fits no datagram.
fn record_gossip() -> Vec<Vec<u8>> {
    let record_inputs = |(name_length, starter): (usize, usize)| {
        let (mut peers, mut recorded) = ([Peer::new(0, 8), Peer::new(1, name_length)], Vec::new());
        let delays = (0..16).map(|step| (step % 2, Input::Delay { tenths_of_seconds: 3 }));
        let mut pending = Vec::from_iter(delays.chain([(1 - starter, Input::Sync(peers[starter].swim.start_sync()))]));
        while let Some((index, input)) = pending.pop() {
            recorded.extend((index == 0).then(|| encode_sample(&input)));
            pending.extend(peers[index].handle_input(input).into_iter().map(|reply| (1 - index, reply)));
        }
        recorded.concat()
    };
    [(8, 0), (8, 1), (1000, 1), (1500, 0)].map(record_inputs).into()
}

fn check_gossip(bytes: &[u8]) {
    let mut peer = Peer::new(0, 8);
    decode_sequence(bytes).for_each(|input| drop(peer.handle_input(input)));
    assert_eq!(peer.swim.get_member(NodeId([0; 32])).map(|member| member.state), Some(MemberState::Alive));
}

fn list_packets() -> Vec<Vec<u8>> {
    let member = Announcement::Member { cluster_id: ClusterId([1; 16]), node: NodeId([2; 32]), member_count: 14 };
    let responses = [member, Announcement::Candidate { slot: 42, name: "laptop".into() }]
        .map(|announcement| DiscoveryPacket::Response { announcement, port: 7181 });
    let packets = responses.into_iter().chain([DiscoveryPacket::Query]);
    packets.map(|packet| packet.encode_packet(Ipv4Addr::LOCALHOST).unwrap()).collect()
}

fn check_packet(bytes: &[u8]) {
    if let Some(packet) = DiscoveryPacket::decode_packet(bytes)
        && let Ok(encoded) = packet.encode_packet(Ipv4Addr::LOCALHOST)
    {
        assert_eq!(DiscoveryPacket::decode_packet(&encoded), Some(packet));
    }
}

#[test]
fn corrupted_inputs_leave_the_local_member_alive_and_datagrams_small() {
    TARGETS.iter().for_each(|target| target.check_corruptions(3000));
}
