//! The links from one member of a group to each other member, which carry the contributions to a layer.

use super::{
    frame::MemberMessage,
    link::{FrameQueues, LinkFrame, QueueSender},
};
use std::collections::BTreeMap;

impl LinkFrame for MemberMessage {
    type Value = u8;

    fn is_bulk(&self) -> bool {
        self.is_bulk
    }

    fn get_payload(&self) -> &[u8] {
        &self.payload
    }

    fn set_payload(&mut self, payload: Vec<u8>) {
        self.payload = payload.into();
    }
}

/// Queues messages for the other members, by their stage index. The scheduler's window bounds the queues.
#[derive(Clone, Default)]
pub struct MemberSender(BTreeMap<usize, QueueSender<MemberMessage>>);

impl MemberSender {
    pub fn add_member(&mut self, stage_index: usize) -> FrameQueues<MemberMessage> {
        let (sender, queues) = QueueSender::create_with_queues(Default::default());
        self.0.insert(stage_index, sender);
        queues
    }

    /// A message sent while the link is down is lost. Its receiver ends the incarnation.
    pub fn send_message(&self, stage_index: usize, message: MemberMessage) {
        self.0[&stage_index].push_frame(message);
    }
}
