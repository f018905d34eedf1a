//! The router's side of leases: it tells any stage that asks which of its streams depend on that stage's chain.

use crate::ring::heartbeat::{SILENCE_TIMEOUT, limit_time, read_within};
use layerpool_transport::{Connection, Service, Transport, write_message};
use layerpool_types::{ChainId, NodeId};
use parking_lot::Mutex;
use std::{collections::HashMap, io, sync::Arc, time::Duration};
use tokio::time::{Instant, sleep};

/// A firewall that resets a stream's connection refuses new ones meanwhile.
const MIN_REFUSAL_DURATION: Duration = Duration::from_secs(3);
const REFUSAL_RETRY_DELAY: Duration = Duration::from_millis(250);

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

/// The streams of `router` that depend on `chain`. A machine that refuses connections for `MIN_REFUSAL_DURATION` has no
/// process, and so none, unless `is_alive` says that it still answers gossip.
pub async fn fetch_stream_numbers(
    transport: &Transport,
    router: NodeId,
    chain: ChainId,
    is_alive: impl Fn() -> bool + Send + Sync,
) -> io::Result<Vec<u64>> {
    let exchange = async {
        let start_time = Instant::now();
        let mut connection = loop {
            match transport.connect_to_node(router, Service::Leases).await {
                Err(error) if !error.is_refusal() => return Err(error.into()),
                Err(_) if start_time.elapsed() >= MIN_REFUSAL_DURATION && !is_alive() => return Ok(Vec::new()),
                Err(_) => sleep(REFUSAL_RETRY_DELAY).await,
                Ok(connection) => break connection,
            }
        };
        write_message(&mut connection, &chain).await?;
        read_within(&mut connection, SILENCE_TIMEOUT).await
    };
    limit_time(SILENCE_TIMEOUT, exchange).await
}

#[cfg(test)]
mod tests {
    use super::*;
    use layerpool_transport::testing::create_loopback_cluster;
    use layerpool_types::ContentHash;

    #[tokio::test]
    async fn only_a_lasting_refusal_denies_the_streams() {
        let transports = create_loopback_cluster(2).await;
        let (router, chain) = (transports[1].get_node_id(), ChainId { epoch: 1, hash: ContentHash([0; 32]) });
        let stream = OpenStreams::start_service(&transports[1]).open_stream();
        stream.set_chain(Some(chain));
        // A bound socket that does not listen refuses connections.
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        transports[0].set_addresses(router, vec![socket.local_addr().unwrap()]);
        fetch_stream_numbers(&transports[0], router, chain, || true).await.unwrap_err();
        assert_eq!(fetch_stream_numbers(&transports[0], router, chain, || false).await.unwrap(), [0; 0]);
        let end_refusal = async {
            sleep(Duration::from_millis(500)).await;
            transports[0].set_addresses(router, vec![transports[1].get_local_address()]);
        };
        let (numbers, ()) = tokio::join!(fetch_stream_numbers(&transports[0], router, chain, || false), end_refusal);
        assert_eq!(numbers.unwrap(), [stream.number]);
    }
}
