//! Carries control messages: each in one datagram if it fits, and otherwise on a connection of its own.
//! While a firewall keeps that connection from opening, it also travels in fragments.

use crate::{
    fragments::{ReassemblyBuffer, split_message},
    message::{Command, Message},
};
use layerpool_transport::{
    Connection, Datagram, MAX_DATAGRAM_PAYLOAD_BYTES, Service, Transport, read_message, write_message,
};
use layerpool_types::NodeId;
use rand::seq::SliceRandom;
use std::{
    collections::BTreeMap,
    io,
    net::SocketAddr,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};
use tokio::{sync::mpsc, task::JoinSet, time::timeout};

/// Far above the complete state of 10,000 nodes.
const MAX_MESSAGE_BYTES: usize = 32 << 20;
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(10);
/// Beyond these limits a message is dropped, and the protocol repeats it.
const MAX_TRANSFER_COUNT: usize = 64;
const MAX_PEER_TRANSFER_COUNT: usize = 3;
/// Of the replies to a `Fetch` above `MAX_SMALL_REPLY_BYTES`, each of which takes up to 0.5 MB with 1,000 nodes. It covers
/// a node's children in the tree of announcements.
const MAX_LARGE_REPLY_COUNT: usize = 20;
const MAX_SMALL_REPLY_BYTES: usize = 32 << 10;
/// A large reply needs a connection to this node, which a firewall may block. So after this many fetches without a
/// reply, this node opens the connection itself.
const DATAGRAM_FETCH_COUNT: u32 = 2;
/// A peer that has accepted no connection for this long after an attempt is sent fragments.
const FRAGMENTATION_DELAY: Duration = Duration::from_secs(1);

/// Each task ends with the message that it has read, if any.
type Transfers = JoinSet<io::Result<(Connection, Message)>>;

pub struct Network {
    /// Fetches sent since the last reply.
    unanswered_fetch_count: u32,
    transport: Transport,
    datagrams: mpsc::Receiver<Datagram>,
    connections: mpsc::Receiver<Connection>,
    incoming: Transfers,
    outgoing: Transfers,
    /// The connection of the `Fetch` that was received last, until it is answered.
    fetch_connection: Option<Connection>,
    /// Each transfer in progress holds a clone of its peer's counter.
    peer_transfers: BTreeMap<NodeId, Arc<()>>,
    /// Each large reply in progress holds a clone.
    large_reply_counter: Arc<()>,
    /// The transport forgets a node's addresses at its removal, after the first message about that.
    removed_addresses: BTreeMap<NodeId, Vec<SocketAddr>>,
    /// For each peer, the first attempt to connect since the last one that succeeded.
    attempt_times: Arc<Mutex<BTreeMap<NodeId, Instant>>>,
    reassembly_buffer: ReassemblyBuffer,
}

impl Network {
    pub fn new(transport: Transport) -> Self {
        Self {
            unanswered_fetch_count: 0,
            datagrams: transport.listen_datagrams(Service::Control),
            connections: transport.listen_for_service(Service::Control),
            incoming: JoinSet::new(),
            outgoing: JoinSet::new(),
            fetch_connection: None,
            peer_transfers: BTreeMap::new(),
            large_reply_counter: Arc::default(),
            removed_addresses: BTreeMap::new(),
            attempt_times: Arc::default(),
            reassembly_buffer: ReassemblyBuffer::default(),
            transport,
        }
    }

    /// Never blocks, and may drop the message.
    pub fn send_message(&mut self, to: NodeId, message: Message) {
        if matches!(message, Message::RemovalNotice { .. } | Message::RemovalStored) {
            return self.send_to_removed_node(to, &message);
        }
        let is_fetch_reply = matches!(message, Message::FetchReply { .. });
        let connection = self.fetch_connection.take_if(|connection| is_fetch_reply && connection.get_peer() == to);
        let is_fetch = matches!(message, Message::Fetch { .. });
        self.unanswered_fetch_count = self.unanswered_fetch_count.saturating_add(is_fetch.into());
        let needs_connection = connection.is_some() || is_fetch && self.unanswered_fetch_count > DATAGRAM_FETCH_COUNT;
        // Members drop a removed node's datagrams. If its `RemovalNotice` is lost, a refused handshake replaces that.
        let is_departure =
            matches!(message, Message::Command(Command::RemoveNode(node, _)) if node == self.transport.get_node_id());
        if !needs_connection && let Ok(payload) = postcard::to_slice(&message, &mut [0; MAX_DATAGRAM_PAYLOAD_BYTES]) {
            self.transport.send_datagram(to, Service::Control, payload);
            if !is_departure {
                return;
            }
        }
        // The requester of a reply opens a connection itself, and a complete state would add to an overload.
        if !is_fetch_reply && self.is_refusing_connections(to) {
            self.send_fragments(to, &message);
        }
        self.peer_transfers.retain(|_, counter| Arc::strong_count(counter) > 1);
        let counter = self.peer_transfers.entry(to).or_default();
        if self.outgoing.len() >= MAX_TRANSFER_COUNT || Arc::strong_count(counter) > MAX_PEER_TRANSFER_COUNT {
            return;
        }
        let is_large_reply = is_fetch_reply
            && postcard::experimental::serialized_size(&message).is_ok_and(|size| size > MAX_SMALL_REPLY_BYTES);
        if is_large_reply && Arc::strong_count(&self.large_reply_counter) > MAX_LARGE_REPLY_COUNT {
            return;
        }
        let reply_counter = is_large_reply.then(|| self.large_reply_counter.clone());
        let (transport, counter, attempt_times) = (self.transport.clone(), counter.clone(), self.attempt_times.clone());
        let transfer = async move {
            let _counter = counter;
            let mut connection = match connection {
                Some(connection) => connection,
                None => {
                    attempt_times.lock().unwrap().entry(to).or_insert_with(Instant::now);
                    let connection = transport.connect_to_node(to, Service::Control).await.map_err(io::Error::other)?;
                    attempt_times.lock().unwrap().remove(&to);
                    connection
                }
            };
            write_message(&mut connection, &message).await?;
            drop((message, reply_counter));
            // The transfer counts against the limits until the peer replies or, usually, closes its end.
            read_transfer(connection).await
        };
        self.outgoing.spawn(async { timeout(TRANSFER_TIMEOUT, transfer).await? });
    }

    fn send_to_removed_node(&mut self, to: NodeId, message: &Message) {
        let list_addresses = || self.transport.list_paths(to).iter().map(|path| path.destination).collect();
        let payload = postcard::to_stdvec(message).expect("plain data always serializes");
        for address in self.removed_addresses.entry(to).or_insert_with(list_addresses) {
            self.transport.send_datagram_to(to, *address, Service::Control, &payload);
        }
    }

    fn is_refusing_connections(&self, peer: NodeId) -> bool {
        self.attempt_times.lock().unwrap().get(&peer).is_some_and(|time| time.elapsed() >= FRAGMENTATION_DELAY)
    }

    fn send_fragments(&self, to: NodeId, message: &Message) {
        let encode_message = |message: &Message| postcard::to_stdvec(message).expect("every message is serializable");
        let mut fragments = split_message(&encode_message(message));
        // A full socket buffer drops the end of a burst, which must differ in each repetition.
        fragments.shuffle(&mut rand::rng());
        for fragment in fragments {
            self.transport.send_datagram(to, Service::Control, &encode_message(&Message::Fragment(fragment)));
        }
    }

    fn decode_datagram(&mut self, datagram: &Datagram) -> Option<Message> {
        match postcard::from_bytes(&datagram.payload).ok()? {
            Message::Fragment(fragment) => {
                postcard::from_bytes(&self.reassembly_buffer.add_fragment(datagram.sender, fragment)?).ok()
            }
            Message::ConnectionFailed => {
                self.transport.record_inbound_failure();
                None
            }
            message => Some(message),
        }
    }

    /// Cancel safe.
    pub async fn receive_message(&mut self) -> (NodeId, Message) {
        let (from, message) = self.receive_from_any_source().await;
        if matches!(message, Message::FetchReply { .. }) {
            self.unanswered_fetch_count = 0;
        }
        (from, message)
    }

    async fn receive_from_any_source(&mut self) -> (NodeId, Message) {
        loop {
            let result = tokio::select! {
                Some(datagram) = self.datagrams.recv() => match self.decode_datagram(&datagram) {
                    Some(message) => return (datagram.sender, message),
                    None => continue,
                },
                Some(connection) = self.connections.recv(), if self.incoming.len() < MAX_TRANSFER_COUNT => {
                    self.incoming.spawn(async { timeout(TRANSFER_TIMEOUT, read_transfer(connection)).await? });
                    continue;
                }
                Some(result) = self.incoming.join_next() => result,
                Some(result) = self.outgoing.join_next() => result,
                else => std::future::pending().await,
            };
            if let Ok(Ok((connection, message))) = result {
                let peer = connection.get_peer();
                self.fetch_connection = matches!(message, Message::Fetch { .. }).then_some(connection);
                return (peer, message);
            }
        }
    }
}

async fn read_transfer(mut connection: Connection) -> io::Result<(Connection, Message)> {
    let message = read_message(&mut connection, MAX_MESSAGE_BYTES).await?;
    Ok((connection, message))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::{Entry, State, Version};
    use layerpool_transport::testing::create_loopback_cluster;

    fn build_reply(byte_count: usize) -> Message {
        let mut next_state = State::default();
        next_state
            .placements
            .entry(Default::default())
            .or_default()
            .update_summary(|summary| summary.problem = "x".repeat(byte_count));
        let entry = Entry::default().build_successor(next_state, 1);
        Message::FetchReply {
            start_id: 0,
            version: entry.version,
            delta: Some(entry.compute_delta(Version::default())),
        }
    }

    #[tokio::test]
    async fn burst_of_fetches_holds_few_large_replies_and_blocks_no_small_one() {
        let transports = create_loopback_cluster(41).await;
        let mut network = Network::new(transports[0].clone());
        for peer in &transports[1..] {
            network.send_message(peer.get_node_id(), build_reply(100_000));
        }
        assert_eq!(network.outgoing.len(), 20);
        network.send_message(transports[40].get_node_id(), build_reply(10_000));
        assert_eq!(network.outgoing.len(), 21);
        network.outgoing.shutdown().await;
        network.send_message(transports[40].get_node_id(), build_reply(100_000));
        assert_eq!(network.outgoing.len(), 1);
    }
}
