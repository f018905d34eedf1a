//! A seeded event queue that runs the shipped [`Swim`] on a lossy network.

use layerpool_membership::swim::{Message, Output, Swim, SyncMessage};
use layerpool_membership::{AccessLink, Member, MemberState};
use layerpool_types::{NodeFacts, NodeId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::{net::SocketAddr, time::Duration};

/// Ethernet, IP, UDP and the transport's header and tag.
const DATAGRAM_OVERHEAD_BYTES: usize = 42 + 88;
/// Half of a TCP and TLS handshake, and of the closing packets.
const CONNECTION_OVERHEAD_BYTES: usize = 1000;
const MAX_STALL: Duration = Duration::from_secs(3);
const ADDRESS: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 1);

enum Event {
    Timeout,
    Datagram(usize, Message),
    Sync(usize, SyncMessage),
}

#[derive(Default)]
pub struct Machine {
    pub swim: Option<Swim>,
    /// Machines on different sides cannot reach each other.
    pub side: u8,
    /// Events wait until then, as for a process that is not scheduled.
    pub stalled_until: Duration,
    /// Added to the delay of each message to this machine, whose timers still fire on time.
    pub receive_delay: Duration,
    timeout_time: Option<Duration>,
    earliest_sync_time: Duration,
    /// The node's clock starts at zero then.
    start_time: Duration,
}

/// The effects of busy CPUs.
#[derive(Clone, Copy)]
pub struct Load {
    /// Each message takes up to this long.
    pub max_delay: Duration,
    /// A node skips the state exchanges that fall due this soon after its last one, as the driver does.
    pub sync_pause: Duration,
    /// The chance that an event starts a stall of up to `MAX_STALL`, on a machine that has been running for a second.
    pub stall_probability: f64,
}

pub struct World {
    pub now: Duration,
    pub machines: Vec<Machine>,
    pub rng: ChaCha8Rng,
    pub loss_probability: f64,
    pub load: Load,
    pub sent_bytes: usize,
    /// (observer, subject) for each death that was declared or accepted.
    pub deaths: BTreeSet<(usize, usize)>,
    ids: Vec<NodeId>,
    events: BTreeMap<(Duration, u64), (usize, Event)>,
    event_count: u64,
}

/// An id ends with the index of its machine.
fn get_index(node: NodeId) -> usize {
    usize::from(u16::from_le_bytes([node.0[30], node.0[31]]))
}

impl World {
    /// Starts `node_count` nodes within `start_window`. Each joins through the first.
    pub fn start_cluster(seed: u64, node_count: usize, start_window: Duration) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let create_id = |index: usize| {
            let mut id: [u8; 32] = rng.random();
            id[30..].copy_from_slice(&(index as u16).to_le_bytes());
            NodeId(id)
        };
        let ids = (0..node_count).map(create_id).collect();
        let mut world = Self {
            now: Duration::ZERO,
            machines: (0..node_count).map(|_| Machine::default()).collect(),
            rng,
            loss_probability: 0.01,
            load: Load { max_delay: Duration::from_millis(10), sync_pause: Duration::ZERO, stall_probability: 0.0 },
            sent_bytes: 0,
            deaths: BTreeSet::new(),
            ids,
            events: BTreeMap::new(),
            event_count: 0,
        };
        for index in 0..node_count {
            world.start_node(index, 0);
            world.run_for(start_window / node_count as u32);
        }
        world
    }

    pub fn start_node(&mut self, index: usize, contact_index: usize) {
        let facts = NodeFacts { name: format!("machine-{index:060}"), ..NodeFacts::default() };
        let member = Member {
            state: MemberState::Alive,
            start_id: self.rng.random(),
            facts: facts.into(),
            addresses: [ADDRESS].into(),
            link: AccessLink::default(),
        };
        self.machines[index].swim = Some(Swim::new(Duration::ZERO, self.ids[index], member, self.rng.random()));
        self.machines[index].start_time = self.now;
        self.start_sync(index, contact_index);
        self.call_swim(index, |_, _| {});
    }

    pub fn get_member(&self, observer: usize, subject: usize) -> Option<&Member> {
        self.machines[observer].swim.as_ref()?.get_member(self.ids[subject])
    }

    /// Whether every running node counts exactly the running nodes as live.
    pub fn is_converged(&self) -> bool {
        let running = || self.machines.iter().filter_map(|machine| machine.swim.as_ref());
        let running_count = running().count();
        let mut stopped = (0..self.ids.len()).filter(|&index| self.machines[index].swim.is_none());
        let is_dead_for = |swim: &Swim, index: usize| {
            swim.get_member(self.ids[index]).is_none_or(|member| member.state == MemberState::Dead)
        };
        running().all(|swim| swim.count_live() == running_count)
            && stopped.all(|index| running().all(|swim| is_dead_for(swim, index)))
    }

    /// Returns the time until `condition` holds. Panics after two simulated minutes.
    #[track_caller]
    pub fn run_until(&mut self, condition: impl Fn(&Self) -> bool) -> Duration {
        let start_time = self.now;
        while !condition(self) {
            assert!(self.now < start_time + Duration::from_secs(120), "the condition never held");
            self.run_for(Duration::from_millis(100));
        }
        self.now - start_time
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end_time = self.now + duration;
        while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= end_time) {
            let ((time, _), (index, event)) = entry.remove_entry();
            self.now = time;
            self.handle_event(index, event);
        }
        self.now = end_time;
    }

    fn handle_event(&mut self, index: usize, event: Event) {
        let machine = &mut self.machines[index];
        if machine.stalled_until + Duration::from_secs(1) < self.now
            && self.rng.random_bool(self.load.stall_probability)
        {
            machine.stalled_until = self.now + MAX_STALL.mul_f64(self.rng.random());
        }
        if machine.stalled_until > self.now {
            let time = machine.stalled_until;
            return self.schedule_event(time, index, event);
        }
        match event {
            Event::Timeout if machine.timeout_time.is_some_and(|time| time <= self.now) => {
                machine.timeout_time = None;
                self.call_swim(index, Swim::handle_timeout);
            }
            Event::Timeout => {}
            Event::Datagram(sender, message) => {
                let sender = self.ids[sender];
                self.call_swim(index, |swim, now| swim.handle_message(now, sender, ADDRESS, message));
            }
            Event::Sync(sender, message) => {
                let peer = self.ids[sender];
                if let Some(reply) = self.call_swim(index, |swim, now| swim.handle_sync(now, peer, message)).flatten() {
                    self.send_sync(index, sender, reply);
                }
            }
        }
    }

    /// Returns `None` if the node is not running.
    pub fn call_swim<T>(&mut self, index: usize, call: impl FnOnce(&mut Swim, Duration) -> T) -> Option<T> {
        let start_time = self.machines[index].start_time;
        let result = call(self.machines[index].swim.as_mut()?, self.now - start_time);
        while let Some(output) = self.machines[index].swim.as_mut()?.poll_output() {
            match output {
                Output::Send { recipient, message, .. } => {
                    self.sent_bytes +=
                        DATAGRAM_OVERHEAD_BYTES + postcard::experimental::serialized_size(&message).unwrap();
                    if !self.rng.random_bool(self.loss_probability) {
                        self.deliver_event(index, get_index(recipient), Event::Datagram(index, message));
                    }
                }
                Output::Sync(peer) if self.now >= self.machines[index].earliest_sync_time => {
                    self.machines[index].earliest_sync_time = self.now + self.load.sync_pause;
                    self.start_sync(index, get_index(peer));
                }
                Output::MemberChanged(node) if self.get_member(index, get_index(node))?.state == MemberState::Dead => {
                    self.deaths.insert((index, get_index(node)));
                }
                Output::DuplicateDetected => panic!("node {index} took an earlier process for a duplicate"),
                _ => {}
            }
        }
        let machine = &mut self.machines[index];
        let time = (start_time + machine.swim.as_ref()?.poll_timeout()).max(self.now);
        if machine.timeout_time.is_none_or(|scheduled| time < scheduled || scheduled < self.now) {
            machine.timeout_time = Some(time);
            self.schedule_event(time, index, Event::Timeout);
        }
        Some(result)
    }

    fn start_sync(&mut self, from: usize, to: usize) {
        if let Some(message) = self.machines[from].swim.as_ref().filter(|_| from != to).map(Swim::start_sync) {
            self.sent_bytes += 2 * CONNECTION_OVERHEAD_BYTES;
            self.send_sync(from, to, message);
        }
    }

    fn send_sync(&mut self, from: usize, to: usize, message: SyncMessage) {
        self.sent_bytes += postcard::experimental::serialized_size(&message).unwrap();
        self.deliver_event(from, to, Event::Sync(from, message));
    }

    fn deliver_event(&mut self, from: usize, to: usize, event: Event) {
        if self.machines[from].side == self.machines[to].side {
            let time = self.now + self.rng.random_range(Duration::from_micros(200)..self.load.max_delay);
            self.schedule_event(time + self.machines[to].receive_delay, to, event);
        }
    }

    fn schedule_event(&mut self, time: Duration, index: usize, event: Event) {
        self.event_count += 1;
        self.events.insert((time, self.event_count), (index, event));
    }
}
