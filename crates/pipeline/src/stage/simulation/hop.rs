//! A model of one hop, with the guarantees of `ring::link` and `ring::datagram_relay` and no others.

use crate::ring::frame::Frame;
use rand::Rng;
use std::collections::{BTreeMap, VecDeque};

const DATAGRAM_LOSS_PROBABILITY: f64 = 0.2;

pub enum HopEvent {
    Frame(Frame),
    /// With the id for `Hop::send_acknowledgement`.
    Datagram(u64, Frame),
    /// The sender learns that its connection has ended.
    SenderNotified,
    /// The receiver learns that its connection has ended or was replaced.
    ReceiverNotified,
}

#[derive(Clone, Copy, PartialEq)]
enum ConnectionState {
    Open,
    Reset,
    /// The sender knows of the reset.
    Reconnecting,
}

pub struct Hop {
    state: ConnectionState,
    /// In the order in which they were sent.
    frames: VecDeque<Frame>,
    uses_datagrams: bool,
    datagrams: Vec<(u64, Frame)>,
    unacknowledged: BTreeMap<u64, Frame>,
    next_datagram_id: u64,
    loses_next_work: bool,
}

impl Hop {
    pub fn new(uses_datagrams: bool) -> Self {
        Self {
            state: ConnectionState::Open,
            frames: VecDeque::new(),
            uses_datagrams,
            datagrams: Vec::new(),
            unacknowledged: BTreeMap::new(),
            next_datagram_id: 0,
            loses_next_work: false,
        }
    }

    pub fn send_frame(&mut self, frame: Frame) {
        if frame.may_use_datagrams() && std::mem::take(&mut self.loses_next_work) {
            return;
        }
        if self.uses_datagrams && frame.may_use_datagrams() {
            self.next_datagram_id += 1;
            self.datagrams.push((self.next_datagram_id, frame.clone()));
            self.unacknowledged.insert(self.next_datagram_id, frame);
        } else {
            self.frames.push_back(frame);
        }
    }

    pub fn send_acknowledgement(&mut self, id: u64, random: &mut impl Rng) {
        if !random.random_bool(DATAGRAM_LOSS_PROBABILITY) {
            self.unacknowledged.remove(&id);
        }
    }

    pub fn reset_connection(&mut self) {
        self.state = ConnectionState::Reset;
    }

    /// Drops a decode frame without a trace, which only an audit can detect.
    pub fn lose_next_work(&mut self) {
        self.loses_next_work = true;
    }

    pub fn poll_event(&mut self, random: &mut impl Rng) -> Option<HopEvent> {
        if random.random_bool(0.2) {
            self.frames.extend(self.unacknowledged.pop_first().map(|(_, frame)| frame));
        }
        if !self.datagrams.is_empty() && random.random_bool(0.5) {
            let (id, frame) = self.datagrams.swap_remove(random.random_range(0..self.datagrams.len()));
            return (!random.random_bool(DATAGRAM_LOSS_PROBABILITY)).then_some(HopEvent::Datagram(id, frame));
        }
        match self.state {
            ConnectionState::Open => {
                let overtaking_index = self.frames.iter().position(|frame| !frame.is_bulk());
                let index = overtaking_index.filter(|_| random.random_bool(0.7)).unwrap_or(0);
                self.frames.remove(index).map(HopEvent::Frame)
            }
            _ if random.random_bool(0.95) => None,
            _ if random.random_bool(0.3) => Some(HopEvent::ReceiverNotified),
            ConnectionState::Reset => {
                self.state = ConnectionState::Reconnecting;
                self.frames.clear();
                Some(HopEvent::SenderNotified)
            }
            ConnectionState::Reconnecting => {
                self.state = ConnectionState::Open;
                // Frames that were queued during the last connection attempt are sent.
                self.frames.drain(..random.random_range(0..=self.frames.len()));
                Some(HopEvent::ReceiverNotified)
            }
        }
    }
}
