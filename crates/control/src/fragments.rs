//! Carries a large message in datagrams, for a peer that accepts no connection.
//!
//! The protocol repeats its messages. Fragments are named by the hash of their message, so a repetition fills the gaps.

use layerpool_transport::MAX_DATAGRAM_PAYLOAD_BYTES;
use layerpool_types::{ContentHash, NodeId};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};

/// Leaves room for the other fields of a `Fragment`, and for the tag of its `Message`.
const FRAGMENT_BYTES: usize = MAX_DATAGRAM_PAYLOAD_BYTES - 48;
/// About 1 MB, which is the profiles of 100 large models.
const MAX_FRAGMENT_COUNT: usize = 850;
/// Beyond this many fragments, the oldest incomplete message is dropped.
const MAX_BUFFERED_FRAGMENT_COUNT: usize = 2 * MAX_FRAGMENT_COUNT;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fragment {
    message_hash: ContentHash,
    index: usize,
    count: usize,
    bytes: Vec<u8>,
}

/// Returns no fragment if `message` needs more than `MAX_FRAGMENT_COUNT`.
pub fn split_message(message: &[u8]) -> Vec<Fragment> {
    let count = message.len().div_ceil(FRAGMENT_BYTES);
    if count > MAX_FRAGMENT_COUNT {
        return Vec::new();
    }
    let message_hash = ContentHash::hash_value(&message);
    let chunks = message.chunks(FRAGMENT_BYTES).enumerate();
    chunks.map(|(index, bytes)| Fragment { message_hash, index, count, bytes: bytes.to_vec() }).collect()
}

struct PartialMessage {
    key: (NodeId, ContentHash),
    chunks: BTreeMap<usize, Vec<u8>>,
}

/// The incomplete messages, oldest first.
#[derive(Default)]
pub struct ReassemblyBuffer(VecDeque<PartialMessage>);

impl ReassemblyBuffer {
    /// Returns the message that `fragment` completes.
    pub fn add_fragment(&mut self, sender: NodeId, fragment: Fragment) -> Option<Vec<u8>> {
        let key = (sender, fragment.message_hash);
        let index = self.0.iter().position(|message| message.key == key).unwrap_or_else(|| {
            self.0.push_back(PartialMessage { key, chunks: BTreeMap::new() });
            self.0.len() - 1
        });
        self.0[index].chunks.insert(fragment.index, fragment.bytes);
        if self.0[index].chunks.len() == fragment.count {
            return Some(self.0.remove(index)?.chunks.into_values().flatten().collect());
        }
        if self.0.iter().map(|message| message.chunks.len()).sum::<usize>() > MAX_BUFFERED_FRAGMENT_COUNT {
            self.0.pop_front();
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::Message;

    const SENDER: NodeId = NodeId([1; 32]);

    #[test]
    fn repetition_completes_the_largest_message_despite_losses() {
        let message = Vec::from_iter((0..FRAGMENT_BYTES * MAX_FRAGMENT_COUNT).map(|index| (index % 251) as u8));
        let (mut buffer, fragments) = (ReassemblyBuffer::default(), split_message(&message));
        let last_datagram = postcard::to_stdvec(&Message::Fragment(fragments.last().unwrap().clone())).unwrap();
        assert!(last_datagram.len() <= MAX_DATAGRAM_PAYLOAD_BYTES);
        assert!(fragments.iter().step_by(2).all(|fragment| buffer.add_fragment(SENDER, fragment.clone()).is_none()));
        let result = fragments.into_iter().rev().find_map(|fragment| buffer.add_fragment(SENDER, fragment));
        assert!(result == Some(message));
    }

    #[test]
    fn incomplete_messages_take_bounded_memory() {
        let mut buffer = ReassemblyBuffer::default();
        for index in 0..2 * MAX_BUFFERED_FRAGMENT_COUNT {
            let message = [&index.to_le_bytes()[..], &[0; FRAGMENT_BYTES]].concat();
            assert_eq!(buffer.add_fragment(SENDER, split_message(&message).remove(0)), None);
        }
        assert_eq!(buffer.0.len(), MAX_BUFFERED_FRAGMENT_COUNT);
    }
}
