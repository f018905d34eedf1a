//! Embedding requests. A node sends all inputs of one to the model's node, which returns the vectors batch by batch.

use crate::{
    executor::compute::ComputeThread,
    ring::heartbeat::{HEARTBEAT_INTERVAL, SILENCE_TIMEOUT, limit_time, read_within},
    routing::{name_resolver::NameResolver, table::RoutingTable},
};
use layerpool_engine::TextEncoder;
use layerpool_transport::{Connection, Service, Transport, write_message};
use layerpool_types::{ChainId, GenerationError, ResolvedName};
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, Weak},
    time::Duration,
};
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

/// How long a request waits without progress, which covers the loss of the model's node and a load elsewhere.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(45);
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// An exiting node repeats its suspension of admission more often than this.
const SUSPENSION_DURATION: Duration = Duration::from_secs(3);

/// It serves until it is dropped.
pub struct LoadedEncoder {
    encoder: Arc<TextEncoder>,
    /// See `StageResources::reservation`.
    reservation: Arc<dyn Send + Sync>,
    /// Each open request has a receiver. The value is the time until which new requests are refused.
    requests: watch::Sender<Instant>,
}

impl LoadedEncoder {
    pub fn new(encoder: Arc<TextEncoder>, reservation: Arc<dyn Send + Sync>) -> Self {
        Self { encoder, reservation, requests: watch::Sender::new(Instant::now()) }
    }

    pub async fn wait_until_idle(&self) {
        self.requests.closed().await;
    }
}

pub struct EmbeddingHost {
    compute: ComputeThread,
    name_resolver: NameResolver,
    encoders: Mutex<BTreeMap<ChainId, Weak<LoadedEncoder>>>,
}

impl EmbeddingHost {
    pub(crate) fn start_service(
        transport: &Transport,
        compute: ComputeThread,
        name_resolver: NameResolver,
    ) -> Arc<Self> {
        let host = Arc::new(Self { compute, name_resolver, encoders: Mutex::default() });
        let (mut connections, listener) = (transport.listen_for_service(Service::Embeddings), host.clone());
        tokio::spawn(async move {
            while let Some(connection) = connections.recv().await {
                tokio::spawn(listener.clone().serve_request(connection));
            }
        });
        host
    }

    pub fn add_encoder(&self, chain: ChainId, encoder: &Arc<LoadedEncoder>) {
        let mut encoders = self.encoders.lock();
        encoders.retain(|_, encoder| encoder.strong_count() > 0);
        encoders.insert(chain, Arc::downgrade(encoder));
    }

    /// As `StageHost::suspend_admission`. Returns `None` unless `chain` has an encoder here.
    pub(crate) fn suspend_admission(&self, chain: ChainId) -> Option<bool> {
        let loaded = self.find_encoder(chain).ok()?;
        loaded.requests.send_replace(Instant::now() + SUSPENSION_DURATION);
        Some(loaded.requests.is_closed())
    }

    fn find_encoder(&self, chain: ChainId) -> io::Result<Arc<LoadedEncoder>> {
        Ok(self.encoders.lock().get(&chain).and_then(Weak::upgrade).ok_or(io::ErrorKind::NotFound)?)
    }

    /// A message without vectors is a heartbeat.
    async fn serve_request(self: Arc<Self>, mut connection: Connection) -> io::Result<()> {
        let (chain, name, sequences): (ChainId, ResolvedName, Vec<Vec<u32>>) =
            read_within(&mut connection, OUTAGE_TIMEOUT).await?;
        if !self.name_resolver.has_same_encoder(name) {
            return Err(io::Error::other("the name selects another model in this node's state"));
        }
        let request_guard = self.find_encoder(chain)?.requests.subscribe();
        if Instant::now() < *request_guard.borrow() {
            return Err(io::Error::other("this node is exiting"));
        }
        let mut remaining = &sequences[..];
        while !remaining.is_empty() {
            let loaded = self.find_encoder(chain)?;
            let (sequence_count, pass) =
                (remaining.len(), loaded.encoder.start_pass(&mut remaining).map_err(io::Error::other)?);
            let mut computation = std::pin::pin!(self.compute.run_encoder_pass(pass, loaded.reservation.clone()));
            let values = loop {
                match timeout(HEARTBEAT_INTERVAL, &mut computation).await {
                    Ok(values) => break values,
                    Err(_) => write_message(&mut connection, &Vec::<Vec<f32>>::new()).await?,
                }
            };
            let vectors = Vec::from_iter(values.chunks(values.len() / (sequence_count - remaining.len())));
            limit_time(OUTAGE_TIMEOUT, write_message(&mut connection, &vectors)).await?;
        }
        Ok(())
    }
}

/// A vector depends only on the model and its input, so after a failure any chain of that model computes the missing ones.
pub async fn fetch_embeddings(
    transport: &Transport,
    mut tables: watch::Receiver<RoutingTable>,
    name: ResolvedName,
    sequences: &[Vec<u32>],
) -> Result<Vec<Vec<f32>>, GenerationError> {
    let (mut vectors, mut progress_time) = (Vec::new(), Instant::now());
    loop {
        let route =
            tables.borrow_and_update().routes.iter().copied().find(|route| route.model.hash == name.binding.key.hash);
        let fetch_missing = async {
            let route = route.ok_or_else(|| io::Error::other("no machine has loaded it"))?;
            let mut connection =
                limit_time(SILENCE_TIMEOUT, transport.connect_to_node(route.first_node, Service::Embeddings)).await?;
            limit_time(
                SILENCE_TIMEOUT,
                write_message(&mut connection, &(route.chain, name, &sequences[vectors.len()..])),
            )
            .await?;
            while vectors.len() < sequences.len() {
                vectors.extend(read_within::<Vec<Vec<f32>>>(&mut connection, SILENCE_TIMEOUT).await?);
                progress_time = Instant::now();
            }
            io::Result::Ok(())
        };
        match fetch_missing.await {
            Ok(()) => return Ok(vectors),
            Err(error) if progress_time.elapsed() > OUTAGE_TIMEOUT => {
                return Err(GenerationError::Unavailable(format!("the embedding model does not answer: {error}")));
            }
            Err(_) => _ = timeout(RETRY_DELAY, tables.changed()).await,
        }
    }
}
