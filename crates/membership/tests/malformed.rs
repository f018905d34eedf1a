//! Corrupted gossip is refused or applied, and never panics or makes an oversized datagram.

use layerpool_membership::swim::{Output, Swim};
use layerpool_membership::{AccessLink, Member, MemberState};
use layerpool_transport::MAX_DATAGRAM_PAYLOAD_BYTES;
use layerpool_types::{NodeFacts, NodeId};
use proptest::prelude::*;
use std::time::Duration;

fn create_swim(index: u8, name_length: usize) -> Swim {
    let facts = NodeFacts { name: "n".repeat(name_length), ..NodeFacts::default() }.into();
    let member =
        Member { state: MemberState::Alive, start_id: 1, facts, addresses: [].into(), link: AccessLink::default() };
    Swim::new(Duration::ZERO, NodeId([index; 32]), member, index.into())
}

/// Encodes `message`, overwrites one byte if `edit` is given, and decodes the result.
fn corrupt_message<T: serde::Serialize + serde::de::DeserializeOwned>(
    message: &T,
    edit: Option<(prop::sample::Index, u8)>,
) -> Option<T> {
    let mut bytes = postcard::to_stdvec(message).unwrap();
    edit.into_iter().for_each(|(position, value)| *position.get_mut(&mut bytes) = value);
    postcard::from_bytes(&bytes).ok()
}

proptest! {
    #[test]
    fn corrupted_messages_leave_the_local_member_alive(
        name_length in 0..1500usize,
        edits: Vec<Option<(prop::sample::Index, u8)>>,
    ) {
        let (mut nodes, mut edits) = ([create_swim(0, name_length), create_swim(1, 8)], edits.into_iter());
        for step in 0..40u32 {
            let (now, mut sender) = (Duration::from_millis(200) * step, step as usize % 2);
            nodes[sender].handle_timeout(now);
            while let Some(output) = nodes[sender].poll_output() {
                let Output::Send { message, .. } = output else { continue };
                prop_assert!(postcard::to_stdvec(&message).unwrap().len() <= MAX_DATAGRAM_PAYLOAD_BYTES);
                if let Some(message) = corrupt_message(&message, edits.next().flatten()) {
                    nodes[1 - sender].handle_message(now, NodeId([sender as u8; 32]), ([127, 0, 0, 1], 1).into(), message);
                }
            }
            let mut next = Some(nodes[sender].start_sync());
            while let Some(message) = next.and_then(|message| corrupt_message(&message, edits.next().flatten())) {
                next = nodes[1 - sender].handle_sync(now, NodeId([sender as u8; 32]), message);
                sender = 1 - sender;
            }
        }
        prop_assert_eq!(nodes[0].get_member(NodeId([0; 32])).map(|member| member.state), Some(MemberState::Alive));
    }
}
