//! The links from one member of a group to each other member, which carry the contributions to a layer.

use super::{
    frame::MemberMessage,
    inline_task::InlineTask,
    link::{FrameQueues, LinkFrame, QueueSender},
};
use parking_lot::Mutex;
use std::{collections::BTreeMap, sync::Arc};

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
pub struct MemberSender(BTreeMap<usize, (QueueSender<MemberMessage>, InlineTask)>);

impl MemberSender {
    /// The task must run the link that reads the queues.
    pub fn add_member(&mut self, stage_index: usize) -> (FrameQueues<MemberMessage>, InlineTask) {
        let (sender, queues) = QueueSender::create_with_queues(Default::default());
        let task = InlineTask::default();
        self.0.insert(stage_index, (sender, task.clone()));
        (queues, task)
    }

    /// A message sent while the link is down is lost. Its receiver ends the incarnation.
    pub fn send_message(&self, stage_index: usize, message: MemberMessage) {
        let (sender, task) = &self.0[&stage_index];
        if message.is_bulk { sender.push_frame(message) } else { task.poll_after(|| sender.push_frame(message)) }
    }
}

/// The tasks that read the links from the other members, by their stage index.
#[derive(Clone, Default)]
pub struct MemberReaders(Arc<Mutex<BTreeMap<usize, InlineTask>>>);

impl MemberReaders {
    pub fn replace_task(&self, stage_index: usize) -> InlineTask {
        self.0.lock().entry(stage_index).insert_entry(InlineTask::default()).get().clone()
    }

    /// Reads the messages that have arrived, on this thread.
    pub fn poll_tasks(&self) {
        self.0.try_lock().iter().flat_map(|tasks| tasks.values()).for_each(|task| task.poll_after(|| {}));
    }
}
