//! Many nodes that need the same shards at once.

use super::*;

const LARGE_LAYER_BYTES: u64 = 20 << 20;

fn count_sent_bytes(node: &Node) -> u64 {
    node.transport.get_traffic(Service::Shards).sent_bytes
}

async fn wait_for_bytes(node: &Node, byte_count: u64) {
    while node.store.get_received_bytes() < byte_count {
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

/// A source whose reads are slow, and three nodes of a swarm. The source's second upload keeps it from being idle.
async fn start_swarm(seed: u64) -> (Arc<TestModel>, Vec<Node>) {
    let model = TestModel::generate_sized(seed, 2, LARGE_LAYER_BYTES);
    let nodes = start_nodes(4, &model).await;
    SWARMS.lock().insert(model.get_hash(), nodes[1..].iter().map(|node| node.transport.get_node_id()).collect());
    *model.read_delay.lock() = Duration::from_millis(2);
    (model, nodes)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn large_shards_are_relayed_before_their_first_recipient_has_them() {
    let (model, nodes) = start_swarm(30).await;
    let fetch_later = async |node: &Node| {
        wait_for_bytes(&nodes[1], 1 << 20).await;
        node.fetch_layers(&model, &[0, 1]).await.unwrap();
    };
    let check_progress = async {
        wait_for_bytes(&nodes[2], 1).await;
        wait_for_bytes(&nodes[3], 1).await;
        assert!(list_keys(&nodes[1].store, model.get_hash()).is_empty(), "no relay ran before a shard was complete");
        *model.read_delay.lock() = Duration::ZERO;
        assert!(count_sent_bytes(&nodes[1]) > 0);
    };
    let (result, ..) = tokio::join!(
        nodes[1].fetch_layers(&model, &[0, 1]),
        fetch_later(&nodes[2]),
        fetch_later(&nodes[3]),
        check_progress
    );
    result.unwrap();
    for (node, layer) in nodes[1..].iter().flat_map(|node| [(node, 0), (node, 1)]) {
        assert!(node.read_layer(&model, layer).unwrap() == model.shards[&ShardKey::Layer(layer)]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn download_continues_from_the_source_after_its_relay_is_cancelled() {
    let (model, nodes) = start_swarm(31).await;
    let (keys, reports) = (to_keys(&[0, 1]), Mutex::new(Vec::new()));
    let fetch_later = async {
        wait_for_bytes(&nodes[1], 1 << 20).await;
        let record_progress = |done_bytes, _| reports.lock().push(done_bytes);
        nodes[2].exchange.fetch_shards(model.get_hash(), &keys, Priority::Foreground, record_progress).await.unwrap();
    };
    let cancel_relay = async {
        tokio::select! {
            _ = nodes[1].fetch_layers(&model, &[0, 1]) => panic!("the first recipient finished before its relay began"),
            () = wait_for_bytes(&nodes[2], 1 << 20) => *model.read_delay.lock() = Duration::ZERO,
        }
    };
    timeout(TEST_TIMEOUT, futures::future::join(fetch_later, cancel_relay)).await.expect("the fetch finishes");
    assert!(count_sent_bytes(&nodes[1]) > 0 && reports.lock().is_sorted());
    for layer in [0, 1] {
        assert!(nodes[2].read_layer(&model, layer).unwrap() == model.shards[&ShardKey::Layer(layer)]);
    }
}

#[tokio::test]
async fn only_the_root_of_a_tree_asks_the_source() {
    let model = TestModel::generate_random(32, 2);
    let nodes = start_nodes(8, &model).await;
    let ids = Vec::from_iter(nodes.iter().map(|node| node.transport.get_node_id()));
    PARENTS.lock().extend((2..8).map(|index| (ids[index], ids[index / 2])));
    join_all(nodes[1..].iter().rev().map(|node| node.fetch_layers(&model, &[0, 1])))
        .await
        .into_iter()
        .for_each(Result::unwrap);
    let sent_bytes = count_sent_bytes(&nodes[0]);
    assert!((2 * LAYER_BYTES..3 * LAYER_BYTES).contains(&sent_bytes), "the source sent {sent_bytes} bytes");
}

#[tokio::test]
async fn parent_that_is_dead_or_fetches_nothing_is_passed_over() {
    let model = TestModel::generate_random(33, 1);
    let mut nodes = start_nodes(5, &model).await;
    let ids = Vec::from_iter(nodes.iter().map(|node| node.transport.get_node_id()));
    PARENTS.lock().extend([(ids[1], ids[3]), (ids[2], ids[4])]);
    drop(nodes.pop());
    join_all(nodes[1..3].iter().map(|node| node.fetch_layers(&model, &[0]))).await.into_iter().for_each(Result::unwrap);
    assert!(nodes[1..3].iter().all(|node| node.store.get_received_bytes() == LAYER_BYTES));
}
