//! Embedding requests. A node sends all inputs of one to the model's node, which returns the vectors batch by batch.

use crate::{
    executor::compute::ComputeThread,
    ring::heartbeat::{SILENCE_TIMEOUT, limit_time, read_while_active, run_with_heartbeats},
    routing::{
        name_resolver::NameResolver,
        router::{LOADING_TIMEOUT, UNAVAILABLE_TIMEOUT},
        table::RoutingTable,
    },
};
use layerpool_engine::TextEncoder;
use layerpool_transport::{Connection, Service, Transport, write_message};
use layerpool_types::{ChainId, EncoderRequest, EncoderSequence, GenerationError};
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

/// How long either node waits for the other without progress. It covers the detection of a silent node's loss.
const OUTAGE_TIMEOUT: Duration = Duration::from_secs(45);
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// Each message must leave within `OUTAGE_TIMEOUT`, also on a slow link.
const MESSAGE_VECTOR_COUNT: usize = 8;
/// An exiting node repeats its suspension of admission more often than this.
const SUSPENSION_DURATION: Duration = Duration::from_secs(3);

type Vectors = Vec<Vec<f32>>;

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

    /// Each message is an `Option`. `None` is a heartbeat during the upload, and no vectors are one during a computation.
    async fn serve_request(self: Arc<Self>, connection: Connection) -> io::Result<()> {
        let (mut reader, mut writer) = tokio::io::split(connection);
        let (chain, request, sequences): (ChainId, EncoderRequest, Vec<EncoderSequence>) =
            run_with_heartbeats(&mut writer, None::<Vectors>, read_while_active(&mut reader, OUTAGE_TIMEOUT)).await??;
        if !self.name_resolver.has_same_encoder(request.name) {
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
            let computation =
                self.compute.run_encoder_pass(pass, (request.user_key, request.is_flex), loaded.reservation.clone());
            let values =
                run_with_heartbeats(&mut writer, Some(Vectors::new()), self.compute.run_unless_stalled(computation))
                    .await??;
            let vectors = Vec::from_iter(values.chunks(values.len() / (sequence_count - remaining.len())));
            for part in vectors.chunks(MESSAGE_VECTOR_COUNT) {
                limit_time(OUTAGE_TIMEOUT, write_message(&mut writer, &Some(part))).await?;
            }
        }
        Ok(())
    }
}

/// A vector depends only on the model and its input, so after a failure any chain of that model computes the missing ones.
pub async fn fetch_embeddings(
    transport: &Transport,
    mut tables: watch::Receiver<RoutingTable>,
    request: EncoderRequest,
    sequences: &[EncoderSequence],
) -> Result<Vec<Vec<f32>>, GenerationError> {
    let model = request.name.binding.key.hash;
    let (mut vectors, mut progress_time) = (Vec::new(), Instant::now());
    let (mut chain_awaited_at, mut has_found_route) = (progress_time, false);
    loop {
        let route = tables.borrow_and_update().routes.iter().copied().find(|route| route.model.hash == model);
        let fetch_missing = async {
            let route = route.ok_or_else(|| io::Error::other("no machine has loaded it"))?;
            let connection = transport.connect_to_node(route.first_node, Service::Embeddings);
            let (mut reader, mut writer) = tokio::io::split(limit_time(SILENCE_TIMEOUT, connection).await?);
            let message = (route.chain, request, &sequences[vectors.len()..]);
            let read_vectors = async {
                while vectors.len() < sequences.len() {
                    if let Some(part) = read_while_active::<Option<Vectors>>(&mut reader, SILENCE_TIMEOUT).await? {
                        vectors.extend(part);
                        progress_time = Instant::now();
                    }
                }
                Ok(())
            };
            tokio::try_join!(write_message(&mut writer, &message), read_vectors)?;
            io::Result::Ok(())
        };
        let Err(error) = fetch_missing.await else { return Ok(vectors) };
        let table = tables.borrow().clone();
        if table.loading_models.iter().any(|key| key.hash == model) {
            chain_awaited_at = Instant::now();
        }
        // A chain of one stage is listed as intact until the leader has detected the loss of its node.
        has_found_route |= route.is_some();
        let may_return = has_found_route && progress_time.elapsed() <= OUTAGE_TIMEOUT
            || table.resumable_chains.iter().any(|chain| chain.may_return(model));
        if !may_return && progress_time.max(chain_awaited_at).elapsed() > UNAVAILABLE_TIMEOUT
            || progress_time.elapsed() > LOADING_TIMEOUT
        {
            return Err(GenerationError::Unavailable(format!("the embedding model does not answer: {error}")));
        }
        _ = timeout(RETRY_DELAY, tables.changed()).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Route;
    use layerpool_transport::testing::create_loopback_cluster;
    use layerpool_types::{ContentHash, ModelBinding, ModelKey, ModelNameHash, NodeId, ResolvedName};
    use tokio::io::AsyncWriteExt;

    async fn fetch_vector(
        transport: &Transport,
        table: &watch::Sender<RoutingTable>,
        name: ResolvedName,
    ) -> Result<Vectors, GenerationError> {
        let sequences = [EncoderSequence { tokens: vec![1], second_text_index: None }];
        fetch_embeddings(transport, table.subscribe(), EncoderRequest { name, user_key: 0, is_flex: false }, &sequences)
            .await
    }

    #[tokio::test]
    async fn request_without_a_chain_waits_as_long_as_one_for_generation() {
        let transports = create_loopback_cluster(1).await;
        let key = ModelKey { hash: ContentHash([1; 32]), context_tokens: 8 };
        let name = ResolvedName {
            name: ModelNameHash::new("encoder"),
            binding: ModelBinding { key, deployment: Default::default() },
        };
        tokio::time::pause();
        for (loading_models, expected) in [(vec![], UNAVAILABLE_TIMEOUT), (vec![key], LOADING_TIMEOUT)] {
            let (table, start_time) =
                (watch::Sender::new(RoutingTable { loading_models, ..RoutingTable::default() }), Instant::now());
            fetch_vector(&transports[0], &table, name).await.unwrap_err();
            assert_eq!(start_time.elapsed().as_secs(), expected.as_secs());
        }
    }

    #[tokio::test]
    #[should_panic(expected = "known bug embedding-requests-wait-wrongly")]
    async fn request_that_reaches_no_listed_chain_waits_as_long_as_one_for_generation() {
        let (transports, key) =
            (create_loopback_cluster(1).await, ModelKey { hash: ContentHash([1; 32]), context_tokens: 8 });
        let (chain, first_node) = (ChainId { epoch: 1, hash: key.hash }, NodeId([2; 32]));
        let routes = vec![Route { chain, model: key, first_node, is_broken: false }];
        let table = watch::Sender::new(RoutingTable { routes, ..RoutingTable::default() });
        let name = ResolvedName {
            name: ModelNameHash::new("encoder"),
            binding: ModelBinding { key, deployment: Default::default() },
        };
        tokio::time::pause();
        let start_time = Instant::now();
        fetch_vector(&transports[0], &table, name).await.unwrap_err();
        let duration = start_time.elapsed();
        assert!(
            duration <= UNAVAILABLE_TIMEOUT + SILENCE_TIMEOUT,
            "known bug embedding-requests-wait-wrongly: the request failed after {duration:?}"
        );
    }

    #[tokio::test]
    async fn vectors_that_outlast_the_silence_timeout_are_received() {
        let transports = create_loopback_cluster(2).await;
        let (key, expected) = (ModelKey { hash: ContentHash([1; 32]), context_tokens: 8 }, vec![vec![0.5f32; 4]]);
        let (chain, first_node) = (ChainId { epoch: 1, hash: key.hash }, transports[1].get_node_id());
        let routes = vec![Route { chain, model: key, first_node, is_broken: false }];
        let table = watch::Sender::new(RoutingTable { routes, ..RoutingTable::default() });
        let binding = ModelBinding { key, deployment: Default::default() };
        let name = ResolvedName { name: ModelNameHash::new("encoder"), binding };
        let (mut connections, mut bytes) = (transports[1].listen_for_service(Service::Embeddings), Vec::new());
        write_message(&mut bytes, &Some(&expected)).await.unwrap();
        let send_slowly = async {
            let mut connection = connections.recv().await.unwrap();
            for byte in &bytes {
                tokio::time::sleep(SILENCE_TIMEOUT / 20).await;
                connection.write_u8(*byte).await.unwrap();
                connection.flush().await.unwrap();
            }
            connection
        };
        let (result, _) = tokio::join!(fetch_vector(&transports[0], &table, name), send_slowly);
        assert_eq!(result, Ok(expected));
    }
}
