//! A model of the link from one member of a group to another, with the guarantees of `ring::member_link` and no others.

use crate::ring::frame::MemberMessage;
use rand::Rng;
use std::collections::VecDeque;

pub enum MemberLinkEvent {
    Message(MemberMessage),
    /// The sender learns that its connection has ended.
    SenderNotified,
    /// For the receiver's `StageProtocol::handle_member_link`.
    ReceiverNotified(Result<(), String>),
}

#[derive(Clone, Copy, PartialEq)]
enum ConnectionState {
    Open,
    Reset,
    /// The sender knows of the reset.
    Connecting,
}

pub struct MemberLink {
    pub sender_index: usize,
    pub receiver_index: usize,
    state: ConnectionState,
    /// In the order in which they were sent.
    messages: VecDeque<MemberMessage>,
}

impl MemberLink {
    pub fn new(sender_index: usize, receiver_index: usize) -> Self {
        Self { sender_index, receiver_index, state: ConnectionState::Connecting, messages: VecDeque::new() }
    }

    pub fn send_message(&mut self, message: MemberMessage) {
        self.messages.push_back(message);
    }

    pub fn reset_connection(&mut self) {
        self.state = ConnectionState::Reset;
    }

    pub fn has_events(&self) -> bool {
        self.state != ConnectionState::Open || !self.messages.is_empty()
    }

    pub fn poll_event(&mut self, random: &mut impl Rng) -> Option<MemberLinkEvent> {
        match self.state {
            ConnectionState::Open => {
                let overtaking_index = self.messages.iter().position(|message| !message.is_bulk);
                let index = overtaking_index.filter(|_| random.random_bool(0.7)).unwrap_or(0);
                self.messages.remove(index).map(MemberLinkEvent::Message)
            }
            _ if random.random_bool(0.9) => None,
            _ if random.random_bool(0.3) => Some(MemberLinkEvent::ReceiverNotified(Err("a reset".into()))),
            ConnectionState::Reset => {
                self.state = ConnectionState::Connecting;
                self.messages.clear();
                Some(MemberLinkEvent::SenderNotified)
            }
            ConnectionState::Connecting => {
                self.state = ConnectionState::Open;
                // Messages that were queued during the last connection attempt are sent.
                self.messages.drain(..random.random_range(0..=self.messages.len()));
                Some(MemberLinkEvent::ReceiverNotified(Ok(())))
            }
        }
    }
}
