//! The router's side of leases: it tells any stage that asks which of its streams depend on that stage's chain.

use crate::ring::heartbeat::{SILENCE_TIMEOUT, limit_time, read_within};
use layerpool_transport::{Connection, Service, Transport, write_message};
use layerpool_types::{ChainId, NodeId};
use parking_lot::Mutex;
use std::{collections::HashMap, io, sync::Arc};

/// The chain on which each stream depends, by `StreamId::number`.
#[derive(Clone, Default)]
pub struct OpenStreams(Arc<Mutex<HashMap<u64, ChainId>>>);

/// Dropping it ends the stream's leases.
pub struct OpenStream {
    streams: OpenStreams,
    pub number: u64,
}

impl OpenStreams {
    pub fn start_service(transport: &Transport) -> Self {
        let (streams, mut connections) = (Self::default(), transport.listen_for_service(Service::Leases));
        let listener = streams.clone();
        tokio::spawn(async move {
            while let Some(connection) = connections.recv().await {
                tokio::spawn(listener.clone().answer_query(connection));
            }
        });
        streams
    }

    pub fn open_stream(&self) -> OpenStream {
        OpenStream { streams: self.clone(), number: rand::random() }
    }

    async fn answer_query(self, mut connection: Connection) -> io::Result<()> {
        let chain: ChainId = read_within(&mut connection, SILENCE_TIMEOUT).await?;
        let numbers =
            Vec::from_iter(self.0.lock().iter().filter(|(_, other)| **other == chain).map(|(number, _)| *number));
        write_message(&mut connection, &numbers).await
    }
}

impl OpenStream {
    pub fn set_chain(&self, chain: Option<ChainId>) {
        let mut streams = self.streams.0.lock();
        match chain {
            Some(chain) => streams.insert(self.number, chain),
            None => streams.remove(&self.number),
        };
    }
}

impl Drop for OpenStream {
    fn drop(&mut self) {
        self.set_chain(None);
    }
}

/// The streams of `router` that depend on `chain`. A machine that refuses the connection has no process, and so none.
pub async fn fetch_stream_numbers(transport: &Transport, router: NodeId, chain: ChainId) -> io::Result<Vec<u64>> {
    let exchange = async {
        let mut connection = match transport.connect_to_node(router, Service::Leases).await {
            Err(error) if error.is_refusal() => return Ok(Vec::new()),
            result => result?,
        };
        write_message(&mut connection, &chain).await?;
        read_within(&mut connection, SILENCE_TIMEOUT).await
    };
    limit_time(SILENCE_TIMEOUT, exchange).await
}
