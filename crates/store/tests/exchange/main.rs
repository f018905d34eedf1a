//! Stores that exchange shards over loopback connections.

mod copies;
mod ranges;
mod slices;
mod spreading;

use futures::future::join_all;
use layerpool_store::{DiskCache, PeerDirectory, Priority, ShardExchange, SourceHandle, Store, StoreError};
use layerpool_transport::{Service, Transport, testing::create_loopback_cluster};
use layerpool_types::{ContentHash, Manifest, NodeId, ShardKey, ShardManifest, ShardSet, ShardSource};
use parking_lot::Mutex;
use rand::{RngCore, SeedableRng, rngs::StdRng};
use std::{
    collections::BTreeMap,
    fs,
    io::{self, Read},
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};
use tempfile::TempDir;
use tokio::time::timeout;

const LAYER_BYTES: u64 = 100_000;
const CHUNK_BYTES: usize = 16_384;
const TEST_TIMEOUT: Duration = Duration::from_secs(25);

struct TestModel {
    shards: BTreeMap<ShardKey, Vec<u8>>,
    /// Reads beyond this offset fail.
    readable_bytes: Mutex<u64>,
    read_delay: Mutex<Duration>,
    read_lock: tokio::sync::RwLock<()>,
    read_count: AtomicU64,
    is_deleted: Mutex<bool>,
}

impl TestModel {
    fn generate_random(seed: u64, layer_count: u32) -> Arc<Self> {
        Self::generate_sized(seed, layer_count, LAYER_BYTES)
    }

    fn generate_sized(seed: u64, layer_count: u32, layer_bytes: u64) -> Arc<Self> {
        let mut rng = StdRng::seed_from_u64(seed);
        let generate_shard = |key| {
            let mut bytes = vec![0; if key == ShardKey::Metadata { 10 } else { layer_bytes as usize }];
            rng.fill_bytes(&mut bytes);
            (key, bytes)
        };
        let shards = (0..layer_count).map(ShardKey::Layer).chain([ShardKey::Metadata]).map(generate_shard).collect();
        Arc::new(Self {
            shards,
            readable_bytes: Mutex::new(u64::MAX),
            read_delay: Mutex::default(),
            read_lock: Default::default(),
            read_count: 0.into(),
            is_deleted: false.into(),
        })
    }

    fn build_manifest(&self) -> Manifest {
        let describe_shard = |(&key, bytes): (&ShardKey, &Vec<u8>)| ShardManifest {
            key,
            byte_count: bytes.len() as u64,
            chunk_bytes: CHUNK_BYTES as u32,
            chunk_hashes: bytes.chunks(CHUNK_BYTES).map(ContentHash::hash_bytes).collect(),
        };
        Manifest { shards: self.shards.iter().map(describe_shard).collect() }
    }

    fn get_hash(&self) -> ContentHash {
        self.build_manifest().compute_hash()
    }
}

impl ShardSource for TestModel {
    fn read_shard_at(&self, key: ShardKey, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        if offset >= *self.readable_bytes.lock() {
            return Err(io::ErrorKind::TimedOut.into());
        }
        self.read_count.fetch_add(1, Ordering::Relaxed);
        drop(futures::executor::block_on(self.read_lock.read()));
        let read_delay = *self.read_delay.lock();
        std::thread::sleep(read_delay);
        buffer.copy_from_slice(&self.shards[&key][offset as usize..][..buffer.len()]);
        Ok(())
    }

    fn is_persistent(&self) -> bool {
        !*self.is_deleted.lock()
    }
}

/// The nodes whose holdings "gossip" has announced.
type Announced = Arc<Mutex<Vec<(NodeId, Store)>>>;

/// The nodes that load each model together.
static SWARMS: Mutex<BTreeMap<ContentHash, Vec<NodeId>>> = Mutex::new(BTreeMap::new());

/// The parent of each node that has one.
static PARENTS: Mutex<BTreeMap<NodeId, NodeId>> = Mutex::new(BTreeMap::new());

/// In bits per second, for the nodes that have a slow link.
static UPLINK_RATES: Mutex<BTreeMap<NodeId, u64>> = Mutex::new(BTreeMap::new());

struct TestDirectory(NodeId, Announced);

impl PeerDirectory for TestDirectory {
    fn list_holders(&self, model: ContentHash, key: ShardKey) -> Vec<NodeId> {
        let announced = self.1.lock();
        let can_send = |store: &Store| {
            let volatile = store.watch_holdings().borrow().volatile.clone();
            list_keys(store, model).contains(&key)
                || volatile.iter().any(|(hash, keys)| *hash == model && keys.contains(&key))
        };
        let holders = announced.iter().filter(|(id, store)| *id != self.0 && can_send(store));
        holders.map(|(id, _)| *id).collect()
    }

    fn list_slice_holders(&self, model: ContentHash, key: ShardKey) -> Vec<(NodeId, layerpool_types::Share)> {
        let list_shares = |(id, store): &(NodeId, Store)| {
            let (id, slices) = (*id, store.watch_holdings().borrow().slices.clone());
            let held = slices.into_iter().filter(move |(hash, _, keys)| *hash == model && keys.contains(&key));
            held.map(move |(_, share, _)| (id, share))
        };
        self.1.lock().iter().flat_map(list_shares).collect()
    }

    fn estimate_download_rate(&self, peer: NodeId) -> Option<u64> {
        Some(UPLINK_RATES.lock().get(&peer).copied().unwrap_or(1_000_000_000))
    }

    fn list_swarm_peers(&self, model: ContentHash, _: &ShardSet) -> Vec<NodeId> {
        SWARMS.lock().get(&model).into_iter().flatten().copied().filter(|id| *id != self.0).collect()
    }

    fn find_parent(&self, _: ContentHash, _: ShardKey) -> Option<NodeId> {
        PARENTS.lock().get(&self.0).copied()
    }

    fn has_slow_link(&self) -> bool {
        false
    }
}

struct Node {
    directory: TempDir,
    store: Store,
    exchange: ShardExchange,
    transport: Transport,
    announced: Announced,
    sources: Mutex<Vec<SourceHandle>>,
}

impl Node {
    fn announce_shards(&self) {
        self.announced.lock().push((self.transport.get_node_id(), self.store.clone()));
    }

    fn add_source(&self, model: &Arc<TestModel>) {
        let keys = model.shards.keys().copied().collect();
        self.sources
            .lock()
            .push(self.store.add_source(Arc::new(model.build_manifest()), &keys, model.clone()).unwrap());
    }

    fn restart_exchange(&mut self) {
        self.store = Store::open_directory(self.directory.path(), u64::MAX).unwrap();
        let peers = Arc::new(TestDirectory(self.transport.get_node_id(), self.announced.clone()));
        self.exchange = ShardExchange::start_service(self.store.clone(), self.transport.clone(), peers);
    }

    async fn fetch_layers(&self, model: &TestModel, layers: &[u32]) -> Result<(), StoreError> {
        let keys = to_keys(layers);
        let fetch = self.exchange.fetch_shards(model.get_hash(), &keys, Priority::Foreground, |_, _| {});
        timeout(TEST_TIMEOUT, fetch).await.expect("the fetch finishes")
    }

    fn read_layer(&self, model: &TestModel, layer: u32) -> io::Result<Vec<u8>> {
        let mut bytes = Vec::new();
        self.store.open_shard(model.get_hash(), ShardKey::Layer(layer)).unwrap().read_to_end(&mut bytes).map(|_| bytes)
    }

    fn get_layer_path(&self, model: &TestModel, layer: u32) -> PathBuf {
        let hash = model.build_manifest().get_shard(ShardKey::Layer(layer)).unwrap().compute_hash();
        self.directory.path().join("shards").join(hash.to_string())
    }

    fn corrupt_layer(&self, model: &TestModel, layer: u32) {
        let mut bytes = fs::read(self.get_layer_path(model, layer)).unwrap();
        bytes[50_000] ^= 1;
        fs::write(self.get_layer_path(model, layer), bytes).unwrap();
    }
}

fn to_keys(layers: &[u32]) -> ShardSet {
    layers.iter().copied().map(ShardKey::Layer).collect()
}

fn list_keys(store: &Store, model: ContentHash) -> ShardSet {
    store
        .watch_holdings()
        .borrow()
        .durable
        .iter()
        .filter(|(hash, _)| *hash == model)
        .flat_map(|(_, keys)| keys.clone())
        .collect()
}

/// The first node has `model` as its source, and is the only one announced.
async fn start_nodes(node_count: usize, model: &Arc<TestModel>) -> Vec<Node> {
    let announced = Announced::default();
    let start_node = |transport: Transport| {
        let directory = tempfile::tempdir().unwrap();
        let store = Store::open_directory(directory.path(), u64::MAX).unwrap();
        store.set_pins(Vec::new());
        let peers = Arc::new(TestDirectory(transport.get_node_id(), announced.clone()));
        let exchange = ShardExchange::start_service(store.clone(), transport.clone(), peers);
        Node { directory, store, exchange, transport, announced: announced.clone(), sources: Mutex::default() }
    };
    let nodes: Vec<Node> = create_loopback_cluster(node_count).await.into_iter().map(start_node).collect();
    nodes[0].add_source(model);
    nodes[0].announce_shards();
    nodes
}

#[tokio::test]
async fn fetched_shards_survive_a_restart_and_the_source_copies_only_its_metadata() {
    let model = TestModel::generate_random(1, 4);
    let mut nodes = start_nodes(2, &model).await;
    let (keys, reports) = (to_keys(&[1, 2]), Mutex::new(Vec::new()));
    let record_progress = |done_bytes, total_bytes| reports.lock().push((done_bytes, total_bytes));
    nodes[1].exchange.fetch_shards(model.get_hash(), &keys, Priority::Background, record_progress).await.unwrap();
    assert!(reports.lock().is_sorted());
    assert_eq!(reports.lock().last(), Some(&(2 * LAYER_BYTES, 2 * LAYER_BYTES)));

    nodes[1].restart_exchange();
    nodes[1].fetch_layers(&model, &[1, 2]).await.unwrap();
    assert_eq!(nodes[1].store.get_received_bytes(), 0);
    assert_eq!(list_keys(&nodes[1].store, model.get_hash()), keys);
    assert_eq!(nodes[1].read_layer(&model, 2).unwrap(), model.shards[&ShardKey::Layer(2)]);
    assert_eq!(nodes[0].store.get_used_bytes(), model.shards[&ShardKey::Metadata].len() as u64);
    assert!(matches!(nodes[1].fetch_layers(&model, &[9]).await, Err(StoreError::Missing { .. })));
}

/// Leaves the first four chunks of layer 0 in a partial file of `node`, and returns its path.
async fn interrupt_download(node: &Node, model: &TestModel) -> PathBuf {
    *model.readable_bytes.lock() = 4 * CHUNK_BYTES as u64;
    let partial_path = node.get_layer_path(model, 0).with_extension("part");
    let wait_for_bytes = async {
        while fs::metadata(&partial_path).map_or(0, |metadata| metadata.len()) < 4 * CHUNK_BYTES as u64 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        _ = node.fetch_layers(model, &[0]) => panic!("the source cannot deliver the whole shard"),
        () = wait_for_bytes => partial_path,
    }
}

#[tokio::test]
async fn a_partial_file_is_hashed_once_however_long_no_holder_is_present() {
    let model = TestModel::generate_random(2, 1);
    let nodes = start_nodes(2, &model).await;
    let partial_path = interrupt_download(&nodes[1], &model).await;
    nodes[1].announced.lock().clear();
    // A second pass over the verified chunks would find this, and download them again.
    let mut bytes = fs::read(&partial_path).unwrap();
    bytes[0] ^= 1;
    fs::write(&partial_path, bytes).unwrap();
    let restore_holder = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        *model.readable_bytes.lock() = u64::MAX;
        nodes[0].announce_shards();
    };
    tokio::join!(nodes[1].fetch_layers(&model, &[0]), restore_holder).0.unwrap();
    assert_eq!(nodes[1].store.get_received_bytes(), LAYER_BYTES);
    assert_eq!(nodes[1].read_layer(&model, 0).unwrap_err().kind(), io::ErrorKind::InvalidData);
}

/// Records each budget together with the bytes of the shard files at that moment.
#[derive(Default)]
struct RecordingCache {
    used_bytes: Mutex<u64>,
    shard_directory: PathBuf,
    records: Mutex<Vec<(u64, u64)>>,
}

impl DiskCache for RecordingCache {
    fn get_used_bytes(&self) -> u64 {
        *self.used_bytes.lock()
    }

    fn set_budget(&self, budget_bytes: u64) {
        let files = fs::read_dir(&self.shard_directory).unwrap().flatten();
        self.records.lock().push((budget_bytes, files.map(|file| file.metadata().unwrap().len()).sum()));
    }
}

#[tokio::test]
async fn the_cache_shrinks_before_a_shard_is_written() {
    let model = TestModel::generate_random(2, 2);
    let nodes = start_nodes(2, &model).await;
    let shard_directory = nodes[1].directory.path().join("shards");
    let cache = Arc::new(RecordingCache { shard_directory, ..RecordingCache::default() });
    nodes[1].store.set_disk_budget(2 * LAYER_BYTES);
    nodes[1].store.attach_cache(cache.clone());
    for layer in 0..2 {
        nodes[1].fetch_layers(&model, &[layer]).await.unwrap();
    }
    assert_eq!(*cache.records.lock(), [(2 * LAYER_BYTES, 0), (LAYER_BYTES, 0), (0, LAYER_BYTES)]);
}

#[tokio::test]
async fn an_interrupted_download_resumes_after_its_last_good_chunk() {
    let model = TestModel::generate_random(2, 1);
    let mut nodes = start_nodes(2, &model).await;
    let partial_path = interrupt_download(&nodes[1], &model).await;
    let mut bytes = fs::read(&partial_path).unwrap();
    bytes[3 * CHUNK_BYTES] ^= 1;
    fs::write(&partial_path, bytes).unwrap();

    *model.readable_bytes.lock() = u64::MAX;
    nodes[1].restart_exchange();
    nodes[1].fetch_layers(&model, &[0]).await.unwrap();
    assert_eq!(nodes[1].store.get_received_bytes(), LAYER_BYTES - 3 * CHUNK_BYTES as u64);
    assert_eq!(nodes[1].read_layer(&model, 0).unwrap(), model.shards[&ShardKey::Layer(0)]);
}

#[tokio::test]
async fn a_corrupt_or_truncated_file_is_dropped_and_fetched_again() {
    let model = TestModel::generate_random(3, 2);
    let nodes = start_nodes(2, &model).await;
    nodes[1].fetch_layers(&model, &[0, 1]).await.unwrap();
    nodes[1].corrupt_layer(&model, 0);
    fs::write(nodes[1].get_layer_path(&model, 1), &model.shards[&ShardKey::Layer(1)][..CHUNK_BYTES]).unwrap();
    for layer in [0, 1] {
        assert_eq!(nodes[1].read_layer(&model, layer).unwrap_err().kind(), io::ErrorKind::InvalidData);
    }
    assert_eq!(list_keys(&nodes[1].store, model.get_hash()), ShardSet::new());
    nodes[1].fetch_layers(&model, &[0, 1]).await.unwrap();
    assert_eq!(nodes[1].read_layer(&model, 0).unwrap(), model.shards[&ShardKey::Layer(0)]);
}

#[tokio::test]
async fn a_peer_that_sends_a_bad_chunk_drops_its_copy() {
    let model = TestModel::generate_random(4, 1);
    let nodes = start_nodes(3, &model).await;
    nodes[1].fetch_layers(&model, &[0]).await.unwrap();
    nodes[2].exchange.fetch_shards(model.get_hash(), &ShardSet::new(), Priority::Foreground, |_, _| {}).await.unwrap();
    nodes[1].corrupt_layer(&model, 0);
    nodes[0].announced.lock().clear();
    nodes[1].announce_shards();
    let announce_source_after_drop = async {
        nodes[1].store.watch_holdings().wait_for(|holdings| holdings.durable.is_empty()).await.unwrap();
        nodes[0].announce_shards();
    };
    tokio::join!(nodes[2].fetch_layers(&model, &[0]), announce_source_after_drop).0.unwrap();
    assert_eq!(nodes[2].read_layer(&model, 0).unwrap(), model.shards[&ShardKey::Layer(0)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_source_sends_each_shard_twice_to_forty_nodes_without_gossip() {
    let model = TestModel::generate_random(5, 3);
    let nodes = start_nodes(41, &model).await;
    for result in join_all(nodes[1..].iter().map(|node| node.fetch_layers(&model, &[0, 1, 2]))).await {
        result.unwrap();
    }
    let sent_bytes = nodes[0].transport.get_traffic(Service::Shards).sent_bytes;
    assert!((6 * LAYER_BYTES..7 * LAYER_BYTES).contains(&sent_bytes), "the source sent {sent_bytes} bytes");
}

#[tokio::test]
async fn a_swarm_needs_few_copies_from_its_source_and_outlasts_a_silent_member() {
    let (model, layers) = (TestModel::generate_sized(21, 24, 200_000), Vec::from_iter(0..24));
    let mut nodes = start_nodes(10, &model).await;
    SWARMS.lock().insert(model.get_hash(), nodes[1..].iter().map(|node| node.transport.get_node_id()).collect());
    drop(nodes.pop());
    *model.read_delay.lock() = Duration::from_millis(5);
    join_all(nodes[1..].iter().map(|node| node.fetch_layers(&model, &layers)))
        .await
        .into_iter()
        .for_each(Result::unwrap);
    assert!(nodes[1..].iter().all(|node| node.store.get_received_bytes() == 24 * 200_000));
    let copy_count = nodes[0].transport.get_traffic(Service::Shards).sent_bytes as f64 / (24.0 * 200_000.0);
    assert!(copy_count < 4.0, "the source sent {copy_count} of the 8 copies");
}

#[tokio::test]
async fn a_redirect_to_dead_nodes_returns_to_the_source() {
    let model = TestModel::generate_random(6, 1);
    let mut nodes = start_nodes(4, &model).await;
    for _ in 0..2 {
        nodes.pop().unwrap().fetch_layers(&model, &[0]).await.unwrap();
    }
    nodes[1].fetch_layers(&model, &[0]).await.unwrap();
    assert_eq!(nodes[1].store.get_received_bytes(), LAYER_BYTES);
}

#[tokio::test]
async fn a_download_leaves_a_peer_that_is_far_slower_than_estimated() {
    let [slow, fast] = [(); 2].map(|()| TestModel::generate_sized(10, 1, 4_000_000));
    *slow.read_delay.lock() = Duration::from_millis(500);
    let nodes = start_nodes(3, &slow).await;
    nodes[1].add_source(&fast);
    let announce_during_download = async {
        while nodes[2].store.get_received_bytes() == 0 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        nodes[1].announce_shards();
    };
    tokio::join!(nodes[2].fetch_layers(&slow, &[0]), announce_during_download).0.unwrap();
    assert_eq!(nodes[2].store.get_received_bytes(), 4_000_000);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_holder_that_stops_sending_is_left_and_not_asked_for_further_shards() {
    let [stalled, intact] = [(); 2].map(|()| TestModel::generate_random(11, 12));
    let nodes = start_nodes(3, &stalled).await;
    nodes[1].add_source(&intact);
    // Every read of the source blocks until the guard is dropped.
    let guard = stalled.read_lock.write().await;
    let request_count = stalled.read_count.load(Ordering::Relaxed) + 1;
    let announce_during_stall = async {
        while stalled.read_count.load(Ordering::Relaxed) < request_count {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        nodes[1].announce_shards();
    };
    let layers = Vec::from_iter(0..12);
    let fetch = timeout(Duration::from_secs(15), nodes[2].fetch_layers(&stalled, &layers));
    tokio::join!(fetch, announce_during_stall).0.expect("the fetch does not wait for the I/O timeout").unwrap();
    assert_eq!(stalled.read_count.load(Ordering::Relaxed), request_count);
    drop(guard);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_saturated_source_sends_most_shards_once() {
    let (model, layers) = (TestModel::generate_sized(12, 96, 20_000), Vec::from_iter(0..96));
    let nodes = start_nodes(73, &model).await;
    *model.read_delay.lock() = Duration::from_millis(50);
    // Three chains of 24 stages.
    let fetches =
        nodes[1..].iter().zip(layers.chunks(4).cycle()).map(|(node, layers)| node.fetch_layers(&model, layers));
    join_all(fetches).await.into_iter().for_each(Result::unwrap);
    let copy_count = nodes[0].transport.get_traffic(Service::Shards).sent_bytes as f64 / (96.0 * 20_000.0);
    assert!(copy_count < 2.0, "the source sent {copy_count} times the model, including manifests and redirects");
}

#[tokio::test]
async fn shards_of_a_former_model_yield_to_a_growing_cache() {
    let (former, model) = (TestModel::generate_random(13, 4), TestModel::generate_random(14, 1));
    let nodes = start_nodes(2, &model).await;
    nodes[0].add_source(&former);
    let (store, shard_directory) = (&nodes[1].store, nodes[1].directory.path().join("shards"));
    let cache = Arc::new(RecordingCache { shard_directory, ..RecordingCache::default() });
    store.set_disk_budget(9 * LAYER_BYTES);
    store.attach_cache(cache.clone());
    nodes[1].fetch_layers(&former, &[0, 1, 2, 3]).await.unwrap();
    nodes[1].fetch_layers(&model, &[0]).await.unwrap();
    store.set_pins(vec![(model.get_hash(), ShardSet::new())]);
    tokio::spawn(nodes[1].exchange.clone().maintain_budget());
    // Sizes are in layers.
    for (cache_size, expected_size) in [(0, 5), (2, 4), (7, 1)] {
        *cache.used_bytes.lock() = cache_size * LAYER_BYTES;
        let wait_for_eviction = async {
            tokio::time::sleep(Duration::from_millis(1500)).await;
            while cache.records.lock().last().unwrap().0 < (9 - expected_size) * LAYER_BYTES {
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        };
        timeout(TEST_TIMEOUT, wait_for_eviction).await.expect("the cache's budget grows");
        assert_eq!(store.get_used_bytes(), expected_size * LAYER_BYTES);
    }
    assert_eq!(list_keys(store, model.get_hash()), to_keys(&[0]));
}

#[tokio::test]
async fn eviction_takes_former_models_then_backups_and_never_pins() {
    let (former, model) = (TestModel::generate_random(7, 1), TestModel::generate_random(8, 5));
    let nodes = start_nodes(2, &model).await;
    nodes[0].add_source(&former);
    nodes[1].store.set_disk_budget(3 * LAYER_BYTES);
    nodes[1].fetch_layers(&former, &[0]).await.unwrap();
    nodes[1].store.set_pins(vec![(model.get_hash(), to_keys(&[0]))]);
    nodes[1].fetch_layers(&model, &[0, 1]).await.unwrap();
    nodes[1].fetch_layers(&model, &[2]).await.unwrap();
    assert_eq!(list_keys(&nodes[1].store, model.get_hash()), to_keys(&[0, 1, 2]));
    nodes[1].fetch_layers(&model, &[3, 4]).await.unwrap();
    assert_eq!(list_keys(&nodes[1].store, model.get_hash()), to_keys(&[0, 3, 4]));
    let result = nodes[1].fetch_layers(&model, &[2, 3, 4]).await;
    assert!(matches!(result, Err(StoreError::DiskBudget { missing_bytes: LAYER_BYTES })), "{result:?}");
    assert_eq!(fs::read_dir(nodes[1].directory.path().join("shards")).unwrap().count(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn two_nodes_that_evict_at_once_keep_one_copy() {
    for seed in 0..20 {
        let model = TestModel::generate_random(seed, 2);
        let nodes = start_nodes(3, &model).await;
        for node in &nodes[1..] {
            node.store.set_disk_budget(LAYER_BYTES);
            node.fetch_layers(&model, &[0]).await.unwrap();
        }
        // With the source unannounced, layer 0 has two copies and layer 1 cannot arrive.
        nodes[0].announced.lock().clear();
        nodes[1..].iter().for_each(Node::announce_shards);
        let (first, second) = (nodes[1].fetch_layers(&model, &[1]), nodes[2].fetch_layers(&model, &[1]));
        let result = futures::future::select(Box::pin(first), Box::pin(second)).await.factor_first().0;
        assert!(matches!(result, Err(StoreError::DiskBudget { .. })));
        assert!(nodes[1..].iter().any(|node| list_keys(&node.store, model.get_hash()) == to_keys(&[0])));
    }
}

#[tokio::test]
async fn an_unwritable_file_is_an_error_and_the_fetch_succeeds_later() {
    let model = TestModel::generate_random(9, 1);
    let nodes = start_nodes(2, &model).await;
    let partial_path = nodes[1].get_layer_path(&model, 0).with_extension("part");
    fs::create_dir(&partial_path).unwrap();
    assert!(matches!(nodes[1].fetch_layers(&model, &[0]).await, Err(StoreError::File { .. })));
    assert_eq!(list_keys(&nodes[1].store, model.get_hash()), ShardSet::new());
    fs::remove_dir(partial_path).unwrap();
    nodes[1].fetch_layers(&model, &[0]).await.unwrap();
}

/// Returns the bytes that a background download of layer 0 gets in each second of its first three.
async fn measure_background_rate(nodes: &[Node], model: &TestModel) -> f64 {
    nodes[1].fetch_layers(model, &[]).await.unwrap();
    let (start_time, keys) = (std::time::Instant::now(), to_keys(&[0]));
    let fetch = nodes[1].exchange.fetch_shards(model.get_hash(), &keys, Priority::Background, |_, _| {});
    timeout(Duration::from_secs(3), fetch).await.unwrap_err();
    nodes[1].store.get_received_bytes() as f64 / start_time.elapsed().as_secs_f64()
}

#[tokio::test]
async fn background_download_leaves_most_of_a_link_that_is_slow_for_its_buffer() {
    let model = TestModel::generate_sized(42, 1, 4_000_000);
    let nodes = start_nodes(2, &model).await;
    UPLINK_RATES.lock().insert(nodes[0].transport.get_node_id(), 80_000);
    let share = measure_background_rate(&nodes, &model).await / 10_000.0;
    assert!(share < 0.3, "{share}");
}

#[tokio::test]
async fn background_download_leaves_most_of_a_link_that_is_slower_than_its_estimate() {
    let model = TestModel::generate_sized(43, 1, 4_000_000);
    let nodes = start_nodes(2, &model).await;
    // Each read has 16 KiB.
    *model.read_delay.lock() = Duration::from_millis(250);
    let share = measure_background_rate(&nodes, &model).await / 65_536.0;
    assert!(share < 0.3, "{share}");
}
