//! Members of a group, which fetch and store only their bytes of each shard.

use super::*;
use layerpool_store::SliceRequest;
use layerpool_types::{ByteSelection, Share};

/// A part that every member has, rows of which each has some, and then 100 rows of which each has some columns.
pub fn select_bytes(share: Share) -> ByteSelection {
    let mut selection = ByteSelection::default();
    for (row_count, row_bytes, share) in [(1, 1000, Share::WHOLE), (1, 59_000, share), (100, 400, share)] {
        let columns = share.select_range(row_bytes);
        selection.append_rows(row_count, row_bytes as u64, columns.start as u64..columns.end as u64);
    }
    selection
}

pub fn list_shares() -> Vec<Share> {
    Share::divide_whole(&[2.0, 5.0, 3.0])
}

impl Node {
    pub async fn fetch_slices(&self, model: &TestModel, member_index: usize, layers: &[u32]) -> Result<(), StoreError> {
        let (share, selections) =
            (list_shares()[member_index], Vec::from_iter(list_shares().into_iter().map(select_bytes)));
        let create_request = |key| SliceRequest { key, share, selections: selections.clone().into(), member_index };
        let (slices, keys) = (Vec::from_iter(to_keys(layers).into_iter().map(create_request)), ShardSet::new());
        self.store.set_slice_pins(slices.iter().map(|slice| (model.get_hash(), slice.key, share)).collect());
        let last_report = Mutex::new((0, 1));
        let record_progress = |done_bytes, total_bytes| *last_report.lock() = (done_bytes, total_bytes);
        let fetch =
            self.exchange.fetch_parts(model.get_hash(), (&keys, &slices), Priority::Foreground, record_progress);
        timeout(TEST_TIMEOUT, fetch).await.expect("the fetch finishes")?;
        let expected_bytes = count_slice_bytes(member_index) * layers.len() as u64;
        assert_eq!(last_report.into_inner(), (expected_bytes, expected_bytes));
        Ok(())
    }

    /// Also checks the bytes.
    fn read_slice(&self, model: &TestModel, member_index: usize, layer: u32) -> io::Result<()> {
        let (share, key, mut bytes) = (list_shares()[member_index], ShardKey::Layer(layer), Vec::new());
        let reader = self.store.open_share(model.get_hash(), key, (share, select_bytes(share)));
        reader.map_err(io::Error::other)?.read_to_end(&mut bytes)?;
        let runs = select_bytes(share).into_runs();
        assert!(runs.flat_map(|run| &model.shards[&key][run.start as usize..run.end as usize]).eq(&bytes));
        Ok(())
    }

    fn list_slice_paths(&self) -> Vec<PathBuf> {
        fs::read_dir(self.directory.path().join("shards")).unwrap().map(|entry| entry.unwrap().path()).collect()
    }
}

fn count_slice_bytes(member_index: usize) -> u64 {
    select_bytes(list_shares()[member_index]).count_selected_bytes()
}

#[tokio::test]
async fn members_receive_and_store_only_their_bytes_and_keep_them_without_a_holder() {
    let model = TestModel::generate_random(1, 3);
    let mut nodes = start_nodes(4, &model).await;
    let fetches = nodes[1..].iter().enumerate().map(|(index, node)| node.fetch_slices(&model, index, &[0, 2]));
    join_all(fetches).await.into_iter().for_each(Result::unwrap);
    (0..3).for_each(|index| nodes[0].read_slice(&model, index, 1).unwrap());
    nodes[0].announced.lock().clear();
    for (index, node) in nodes[1..].iter_mut().enumerate() {
        assert_eq!([node.store.get_received_bytes(), node.store.get_used_bytes()], [2 * count_slice_bytes(index); 2]);
        node.restart_exchange();
        node.fetch_slices(&model, index, &[0, 2]).await.unwrap();
        [0, 2].into_iter().for_each(|layer| node.read_slice(&model, index, layer).unwrap());
        assert!(node.read_slice(&model, (index + 1) % 3, 0).is_err());
        let holdings = node.store.watch_holdings().borrow().clone();
        assert_eq!(holdings.slices, [(model.get_hash(), list_shares()[index], to_keys(&[0, 2]))]);
        assert_eq!(holdings.durable, []);
    }
}

#[tokio::test]
async fn a_holder_hashes_a_shard_once_for_all_members() {
    let model = TestModel::generate_random(2, 1);
    let nodes = start_nodes(3, &model).await;
    let mut read_counts = Vec::new();
    for node in &nodes[1..] {
        model.read_count.store(0, Ordering::Relaxed);
        node.fetch_slices(&model, 0, &[0]).await.unwrap();
        read_counts.push(model.read_count.load(Ordering::Relaxed));
    }
    assert!(read_counts[1] < read_counts[0], "{read_counts:?}");
}

#[tokio::test]
async fn a_corrupt_holder_supplies_no_slice_even_if_the_damage_is_in_another_share() {
    let model = TestModel::generate_random(3, 1);
    let nodes = start_nodes(3, &model).await;
    nodes[1].fetch_layers(&model, &[0]).await.unwrap();
    nodes[1].corrupt_layer(&model, 0);
    nodes[2].exchange.fetch_shards(model.get_hash(), &ShardSet::new(), Priority::Foreground, |_, _| {}).await.unwrap();
    nodes[0].announced.lock().clear();
    nodes[1].announce_shards();
    let restore_holder = async {
        while !list_keys(&nodes[1].store, model.get_hash()).is_empty() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        assert_eq!(nodes[2].store.get_received_bytes(), 0);
        nodes[0].announce_shards();
    };
    tokio::join!(nodes[2].fetch_slices(&model, 0, &[0]), restore_holder).0.unwrap();
    nodes[2].read_slice(&model, 0, 0).unwrap();
}

#[tokio::test]
async fn a_damaged_slice_or_record_is_fetched_again() {
    let model = TestModel::generate_random(4, 1);
    let mut nodes = start_nodes(2, &model).await;
    for directory in ["shards", "slices"] {
        nodes[1].fetch_slices(&model, 1, &[0]).await.unwrap();
        let path = fs::read_dir(nodes[1].directory.path().join(directory)).unwrap().next().unwrap().unwrap().path();
        let mut bytes = fs::read(&path).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(path, bytes).unwrap();
        nodes[1].restart_exchange();
        assert!(nodes[1].read_slice(&model, 1, 0).is_err(), "{directory}");
        nodes[1].fetch_slices(&model, 1, &[0]).await.unwrap();
        nodes[1].read_slice(&model, 1, 0).unwrap();
    }
}

#[tokio::test]
async fn a_slice_of_other_bytes_is_not_read_for_the_same_share() {
    let model = TestModel::generate_random(5, 1);
    let nodes = start_nodes(2, &model).await;
    nodes[1].fetch_slices(&model, 0, &[0]).await.unwrap();
    let (share, mut selection) = (list_shares()[0], select_bytes(list_shares()[0]));
    selection.ranges[1].offset += 1;
    let result = nodes[1].store.open_share(model.get_hash(), ShardKey::Layer(0), (share, selection));
    assert!(matches!(result, Err(StoreError::Missing { .. })));
}

#[tokio::test]
async fn slices_of_a_former_share_make_room_and_pinned_ones_stay() {
    let model = TestModel::generate_random(6, 3);
    let nodes = start_nodes(2, &model).await;
    nodes[1].store.set_disk_budget(2 * count_slice_bytes(1));
    nodes[1].fetch_slices(&model, 2, &[0, 1]).await.unwrap();
    nodes[1].fetch_slices(&model, 1, &[0, 1]).await.unwrap();
    assert_eq!(nodes[1].list_slice_paths().len(), 2);
    assert!(matches!(nodes[1].fetch_slices(&model, 1, &[0, 1, 2]).await, Err(StoreError::DiskBudget { .. })));
    (0..2).for_each(|layer| nodes[1].read_slice(&model, 1, layer).unwrap());
}

#[tokio::test]
async fn a_selection_outside_the_shard_is_refused() {
    let model = TestModel::generate_random(7, 1);
    let nodes = start_nodes(2, &model).await;
    let mut selection = select_bytes(Share::WHOLE);
    selection.ranges[2].run_count = u64::MAX / selection.ranges[2].run_bytes / 2;
    let slices = [SliceRequest {
        key: ShardKey::Layer(0),
        share: list_shares()[0],
        selections: [selection].into(),
        member_index: 0,
    }];
    model.read_count.store(0, Ordering::Relaxed);
    let keys = ShardSet::new();
    let fetch = nodes[1].exchange.fetch_parts(model.get_hash(), (&keys, &slices), Priority::Foreground, |_, _| {});
    assert!(timeout(Duration::from_secs(1), fetch).await.is_err());
    assert_eq!(model.read_count.load(Ordering::Relaxed), 0);
}

/// Node 0 has the model and no longer announces it. The next three have the slices of layers 0 and 1.
/// Node 5 has an unannounced slice of the second member.
async fn start_group_without_holder(model: &Arc<TestModel>) -> Vec<Node> {
    let nodes = start_nodes(6, model).await;
    nodes[5].fetch_slices(model, 1, &[0]).await.unwrap();
    nodes[4].fetch_layers(model, &[]).await.unwrap();
    let fetches = nodes[1..4].iter().enumerate().map(|(index, node)| node.fetch_slices(model, index, &[0, 1]));
    join_all(fetches).await.into_iter().for_each(Result::unwrap);
    nodes[0].announced.lock().clear();
    nodes[1..5].iter().for_each(Node::announce_shards);
    nodes
}

#[tokio::test]
async fn slices_are_joined_to_a_whole_shard_by_a_member_or_another_node() {
    let model = TestModel::generate_random(11, 2);
    let nodes = start_group_without_holder(&model).await;
    for (node, layer) in [(&nodes[4], 0), (&nodes[2], 1)] {
        node.fetch_layers(&model, &[layer]).await.unwrap();
        assert_eq!(list_keys(&node.store, model.get_hash()), to_keys(&[layer]));
        (0..3).for_each(|member_index| node.read_slice(&model, member_index, layer).unwrap());
    }
}

#[tokio::test]
async fn a_new_share_is_joined_from_the_slices_of_other_shares() {
    let model = TestModel::generate_random(12, 2);
    let nodes = start_group_without_holder(&model).await;
    nodes[4].fetch_slices(&model, 1, &[0, 1]).await.unwrap();
    (0..2).for_each(|layer| nodes[4].read_slice(&model, 1, layer).unwrap());
}

#[tokio::test]
async fn a_join_resumes_after_a_corrupt_slice_has_been_dropped_and_replaced() {
    let model = TestModel::generate_random(13, 2);
    let nodes = start_group_without_holder(&model).await;
    for path in nodes[2].list_slice_paths() {
        let mut bytes = fs::read(&path).unwrap();
        *bytes.last_mut().unwrap() ^= 1;
        fs::write(path, bytes).unwrap();
    }
    let replace_slice = async {
        while nodes[2].store.watch_holdings().borrow().slices[0].2.len() == 2 {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        assert_eq!(list_keys(&nodes[4].store, model.get_hash()), ShardSet::new());
        nodes[5].announce_shards();
    };
    tokio::join!(nodes[4].fetch_layers(&model, &[0]), replace_slice).0.unwrap();
    assert_eq!(nodes[4].read_layer(&model, 0).unwrap(), model.shards[&ShardKey::Layer(0)]);
    assert!(nodes[4].store.get_received_bytes() < 3 * LAYER_BYTES / 2);
}
