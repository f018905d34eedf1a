//! Carries control messages: each in one datagram if it fits, and otherwise on a connection of its own.

use crate::message::Message;
use layerpool_transport::{MAX_DATAGRAM_PAYLOAD_BYTES, Service, Transport, read_message, write_message};
use layerpool_types::NodeId;
use std::{collections::BTreeMap, io, sync::Arc, time::Duration};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    sync::mpsc,
    task::JoinSet,
    time::timeout,
};

/// A complete state of 10,000 nodes takes about 3 MB.
const MAX_MESSAGE_BYTES: usize = 32 << 20;
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(10);
/// Beyond these limits a message is dropped, and the protocol repeats it.
const MAX_TRANSFER_COUNT: usize = 64;
const MAX_PEER_TRANSFER_COUNT: usize = 3;

pub struct Network {
    transport: Transport,
    datagrams: mpsc::Receiver<layerpool_transport::Datagram>,
    connections: mpsc::Receiver<layerpool_transport::Connection>,
    incoming: JoinSet<Option<(NodeId, Message)>>,
    outgoing: JoinSet<()>,
    /// Each transfer in progress holds a clone of its peer's counter.
    peer_transfers: BTreeMap<NodeId, Arc<()>>,
}

impl Network {
    pub fn new(transport: Transport) -> Self {
        Self {
            datagrams: transport.listen_datagrams(Service::Control),
            connections: transport.listen(Service::Control),
            incoming: JoinSet::new(),
            outgoing: JoinSet::new(),
            peer_transfers: BTreeMap::new(),
            transport,
        }
    }

    /// Never blocks, and may drop the message.
    pub fn send_message(&mut self, to: NodeId, message: Message) {
        if let Ok(payload) = postcard::to_slice(&message, &mut [0; MAX_DATAGRAM_PAYLOAD_BYTES]) {
            self.transport.send_datagram(to, Service::Control, payload);
            return;
        }
        while self.outgoing.try_join_next().is_some() {}
        self.peer_transfers.retain(|_, counter| Arc::strong_count(counter) > 1);
        let counter = self.peer_transfers.entry(to).or_default();
        if self.outgoing.len() < MAX_TRANSFER_COUNT && Arc::strong_count(counter) <= MAX_PEER_TRANSFER_COUNT {
            let (transport, counter) = (self.transport.clone(), counter.clone());
            self.outgoing.spawn(async move {
                if let Ok(Err(error)) = timeout(TRANSFER_TIMEOUT, transfer_message(&transport, to, &message)).await {
                    tracing::debug!("cannot send a control message to {to:?}: {error}");
                }
                drop(counter);
            });
        }
    }

    /// Cancel safe.
    pub async fn receive_message(&mut self) -> (NodeId, Message) {
        loop {
            tokio::select! {
                Some(datagram) = self.datagrams.recv() => {
                    if let Ok(message) = postcard::from_bytes(&datagram.payload) {
                        return (datagram.sender, message);
                    }
                }
                Some(mut connection) = self.connections.recv(), if self.incoming.len() < MAX_TRANSFER_COUNT => {
                    self.incoming.spawn(async move {
                        let message = timeout(TRANSFER_TIMEOUT, read_message(&mut connection, MAX_MESSAGE_BYTES)).await;
                        Some((connection.get_peer(), message.ok()?.ok()?))
                    });
                }
                Some(result) = self.incoming.join_next() => {
                    if let Ok(Some(received)) = result {
                        return received;
                    }
                }
                else => std::future::pending().await,
            }
        }
    }
}

async fn transfer_message(transport: &Transport, to: NodeId, message: &Message) -> io::Result<()> {
    let mut connection = transport.connect(to, Service::Control).await.map_err(io::Error::other)?;
    write_message(&mut connection, message).await?;
    connection.shutdown().await?;
    // The transfer counts against the limits until the peer has read the message and closed its end.
    let _ = connection.read_u8().await;
    Ok(())
}
