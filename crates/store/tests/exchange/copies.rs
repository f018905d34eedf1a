//! Which copies count, and which files may be deleted.

use super::*;
use layerpool_store::Departure;

async fn wait_for_keys(store: &Store, model: &TestModel, layers: &[u32]) {
    let mut holdings = store.watch_holdings();
    let expected = holdings.wait_for(|holdings| {
        let keys = holdings.durable.iter().filter(|(hash, _)| *hash == model.get_hash()).flat_map(|(_, keys)| keys);
        keys.eq(&to_keys(layers))
    });
    timeout(TEST_TIMEOUT, expected).await.expect("the holdings change").unwrap();
}

/// Replaces the file with a link to a directory, which opens and cannot be read. Returns the file's new path.
#[cfg(unix)]
fn make_unreadable(node: &Node, model: &TestModel) -> PathBuf {
    let (path, moved_path) = (node.get_layer_path(model, 0), node.directory.path().join("moved"));
    fs::rename(&path, &moved_path).unwrap();
    std::os::unix::fs::symlink(node.directory.path(), &path).unwrap();
    assert!(node.read_layer(model, 0).is_err());
    assert!(path.is_symlink(), "the file was deleted");
    assert_eq!(list_keys(&node.store, model.get_hash()), ShardSet::new());
    moved_path
}

#[cfg(unix)]
#[tokio::test]
async fn an_unreadable_file_is_kept_and_offered_once_it_is_readable() {
    let model = TestModel::generate_random(20, 1);
    let nodes = start_nodes(2, &model).await;
    nodes[1].fetch_layers(&model, &[0]).await.unwrap();
    nodes[0].announced.lock().clear();
    fs::rename(make_unreadable(&nodes[1], &model), nodes[1].get_layer_path(&model, 0)).unwrap();
    nodes[1].fetch_layers(&model, &[0]).await.unwrap();
    assert_eq!(nodes[1].read_layer(&model, 0).unwrap(), model.shards[&ShardKey::Layer(0)]);
}

#[cfg(unix)]
#[tokio::test]
async fn a_download_replaces_a_file_that_stays_unreadable() {
    let model = TestModel::generate_random(21, 1);
    let nodes = start_nodes(2, &model).await;
    nodes[1].store.set_disk_budget(LAYER_BYTES);
    nodes[1].fetch_layers(&model, &[0]).await.unwrap();
    make_unreadable(&nodes[1], &model);
    nodes[1].fetch_layers(&model, &[0]).await.unwrap();
    assert_eq!(nodes[1].read_layer(&model, 0).unwrap(), model.shards[&ShardKey::Layer(0)]);
}

#[tokio::test]
async fn a_deleted_file_is_withdrawn_and_a_foreign_name_hides_no_shard() {
    let model = TestModel::generate_random(22, 8);
    let mut nodes = start_nodes(2, &model).await;
    let layers = Vec::from_iter(0..8);
    nodes[1].fetch_layers(&model, &layers).await.unwrap();
    for &layer in &layers {
        fs::write(nodes[1].get_layer_path(&model, layer).with_extension("bak"), "foreign").unwrap();
    }
    nodes[1].restart_exchange();
    assert_eq!(list_keys(&nodes[1].store, model.get_hash()), to_keys(&layers));
    fs::remove_file(nodes[1].get_layer_path(&model, 0)).unwrap();
    wait_for_keys(&nodes[1].store, &model, &layers[1..]).await;
}

#[tokio::test]
async fn a_deleted_source_counts_only_for_the_shards_that_were_preserved() {
    let model = TestModel::generate_random(23, 2);
    let nodes = start_nodes(2, &model).await;
    *model.is_deleted.lock() = true;
    let (source, keys) = (nodes[0].transport.get_node_id(), [0, 1].map(|layer| (ShardKey::Layer(layer), LAYER_BYTES)));
    let confirm_layers = || {
        nodes[1].exchange.confirm_shards(
            source,
            model.get_hash(),
            keys,
            Departure::new(nodes[1].transport.get_node_id()),
        )
    };
    assert_eq!(confirm_layers().await, ShardSet::new());
    assert_eq!(nodes[0].read_layer(&model, 0).unwrap(), model.shards[&ShardKey::Layer(0)]);
    nodes[0].exchange.preserve_shards(model.get_hash(), &[ShardKey::Layer(1)]).await.unwrap();
    assert_eq!(confirm_layers().await, to_keys(&[1]));
    assert_eq!(list_keys(&nodes[0].store, model.get_hash()), [ShardKey::Metadata, ShardKey::Layer(1)].into());
}

#[tokio::test]
async fn no_copy_is_evicted_in_favor_of_a_node_that_is_being_removed() {
    let model = TestModel::generate_random(24, 2);
    let nodes = start_nodes(2, &model).await;
    nodes[1].store.set_disk_budget(LAYER_BYTES);
    nodes[1].fetch_layers(&model, &[0]).await.unwrap();
    assert!(nodes[1].store.confirm_shard(
        model.get_hash(),
        ShardKey::Layer(0),
        Some(Departure::new(nodes[0].transport.get_node_id()))
    ));
    assert!(matches!(nodes[1].fetch_layers(&model, &[1]).await, Err(StoreError::DiskBudget { .. })));
}

#[tokio::test]
async fn copy_is_evicted_once_every_attempt_to_remove_its_other_holder_is_cancelled() {
    let model = TestModel::generate_random(41, 1);
    let nodes = start_nodes(2, &model).await;
    nodes[1].fetch_layers(&model, &[0]).await.unwrap();
    nodes[1].store.set_pins(vec![(model.get_hash(), to_keys(&[]))]);
    nodes[1].store.set_disk_budget(LAYER_BYTES / 2);
    let [source, holder] = [0, 1].map(|index| nodes[index].transport.get_node_id());
    let departures = [(); 2].map(|()| Departure::new(source));
    for departure in departures {
        nodes[0]
            .exchange
            .confirm_shards(holder, model.get_hash(), [(ShardKey::Layer(0), LAYER_BYTES)], departure)
            .await;
    }
    for departure in departures {
        assert!(nodes[1].exchange.enforce_budget().await.is_err());
        nodes[0].exchange.cancel_departure(holder, departure).await;
    }
    assert!(nodes[1].exchange.enforce_budget().await.unwrap());
}

#[tokio::test]
async fn a_source_supplies_every_model_that_has_its_weights() {
    let [model, mut edited] = [(); 2].map(|()| TestModel::generate_random(25, 2));
    Arc::get_mut(&mut edited).unwrap().shards.insert(ShardKey::Metadata, b"edited".to_vec());
    let nodes = start_nodes(2, &edited).await;
    nodes[1].add_source(&model);
    nodes[1].fetch_layers(&edited, &[0, 1]).await.unwrap();
    assert_eq!(nodes[1].store.get_received_bytes(), 0);
    assert_eq!(nodes[1].read_layer(&edited, 1).unwrap(), model.shards[&ShardKey::Layer(1)]);
}

#[tokio::test]
async fn a_lowered_budget_evicts_all_but_pins_and_last_copies() {
    let (former, model) = (TestModel::generate_random(26, 1), TestModel::generate_random(27, 2));
    let nodes = start_nodes(2, &model).await;
    nodes[0].add_source(&former);
    nodes[1].fetch_layers(&former, &[0]).await.unwrap();
    nodes[1].fetch_layers(&model, &[0, 1]).await.unwrap();
    nodes[1].store.set_disk_budget(LAYER_BYTES);
    assert!(!nodes[1].exchange.enforce_budget().await.unwrap());
    assert_eq!(nodes[1].store.get_used_bytes(), 3 * LAYER_BYTES);
    nodes[1].store.set_pins(vec![(model.get_hash(), to_keys(&[0]))]);
    nodes[0].announced.lock().clear();
    assert!(nodes[1].exchange.enforce_budget().await.is_err());
    assert_eq!(nodes[1].store.get_used_bytes(), 2 * LAYER_BYTES);
    nodes[0].announce_shards();
    assert!(nodes[1].exchange.enforce_budget().await.unwrap());
    assert_eq!(list_keys(&nodes[1].store, model.get_hash()), to_keys(&[0]));
}

#[tokio::test]
async fn file_whose_deletion_failed_counts_against_the_budget() {
    let model = TestModel::generate_random(40, 1);
    let nodes = start_nodes(2, &model).await;
    nodes[1].fetch_layers(&model, &[0]).await.unwrap();
    // A directory in place of the file makes the deletion fail, for root too.
    let path = nodes[1].get_layer_path(&model, 0);
    fs::remove_file(&path).unwrap();
    fs::create_dir(&path).unwrap();
    nodes[1].store.set_pins(vec![(model.get_hash(), to_keys(&[]))]);
    nodes[1].store.set_disk_budget(0);
    _ = nodes[1].exchange.enforce_budget().await;
    fs::remove_dir(&path).unwrap();
    fs::write(&path, &model.shards[&ShardKey::Layer(0)]).unwrap();
    nodes[1].store.check_copies();
    assert_eq!(nodes[1].store.get_used_bytes(), LAYER_BYTES);
    assert!(nodes[1].exchange.enforce_budget().await.unwrap());
    assert!(!path.exists());
}

#[tokio::test]
async fn file_that_is_being_copied_back_is_neither_offered_nor_deleted() {
    for (is_absence_noticed, is_preallocated) in [(true, false), (true, true), (false, false), (false, true)] {
        let model = TestModel::generate_random(30, 1);
        let nodes = start_nodes(2, &model).await;
        nodes[1].fetch_layers(&model, &[0]).await.unwrap();
        let (path, content) = (nodes[1].get_layer_path(&model, 0), &model.shards[&ShardKey::Layer(0)]);
        if is_absence_noticed {
            fs::remove_file(&path).unwrap();
            nodes[1].store.check_copies();
        }
        let mut prefix = content[..content.len() / 2].to_vec();
        prefix.resize(if is_preallocated { content.len() } else { prefix.len() }, 0);
        fs::write(&path, prefix).unwrap();
        let file = fs::File::options().write(true).open(&path).unwrap();
        file.set_modified(std::time::UNIX_EPOCH).unwrap();
        nodes[1].store.check_copies();
        let reader = nodes[1].store.open_shard(model.get_hash(), ShardKey::Layer(0));
        assert!(!reader.is_ok_and(|mut reader| std::io::copy(&mut reader, &mut std::io::sink()).is_ok()));
        nodes[1].store.check_copies();
        assert!(path.exists(), "{is_absence_noticed} {is_preallocated}");
        wait_for_keys(&nodes[1].store, &model, &[]).await;
        std::io::Write::write_all(&mut &file, content).unwrap();
        wait_for_keys(&nodes[1].store, &model, &[0]).await;
        assert_eq!(&nodes[1].read_layer(&model, 0).unwrap(), content);
    }
}

#[tokio::test]
async fn files_count_again_when_their_directory_returns() {
    let model = TestModel::generate_random(30, 2);
    let nodes = start_nodes(2, &model).await;
    nodes[1].fetch_layers(&model, &[0, 1]).await.unwrap();
    let directory = nodes[1].get_layer_path(&model, 0).parent().unwrap().to_owned();
    fs::rename(&directory, directory.with_extension("moved")).unwrap();
    assert!(nodes[1].store.open_shard(model.get_hash(), ShardKey::Layer(0)).is_err());
    wait_for_keys(&nodes[1].store, &model, &[]).await;
    nodes[1].store.check_copies();
    fs::rename(directory.with_extension("moved"), &directory).unwrap();
    wait_for_keys(&nodes[1].store, &model, &[0, 1]).await;
    assert_eq!(nodes[1].read_layer(&model, 0).unwrap(), model.shards[&ShardKey::Layer(0)]);
}

fn sum_file_bytes(directory: &std::path::Path) -> u64 {
    fs::read_dir(directory).unwrap().filter_map(|entry| Some(entry.ok()?.metadata().ok()?.len())).sum()
}

#[tokio::test]
async fn files_that_return_after_their_space_was_reused_are_evicted() {
    for is_absence_noticed in [true, false] {
        let (former, model) = (TestModel::generate_random(31, 2), TestModel::generate_random(32, 2));
        let mut nodes = start_nodes(2, &model).await;
        nodes[0].add_source(&former);
        nodes[1].fetch_layers(&former, &[0, 1]).await.unwrap();
        nodes[1].fetch_layers(&model, &[]).await.unwrap();
        let paths = [nodes[1].get_layer_path(&former, 0), nodes[1].get_layer_path(&former, 1).with_extension("part")];
        fs::rename(paths[1].with_extension(""), &paths[1]).unwrap();
        nodes[1].restart_exchange();
        let node = &nodes[1];
        node.store.set_disk_budget(2 * LAYER_BYTES);
        node.store.set_pins(vec![(model.get_hash(), to_keys(&[0, 1]))]);
        tokio::spawn(node.exchange.clone().maintain_budget());
        paths.iter().for_each(|path| fs::rename(path, node.directory.path().join(path.file_name().unwrap())).unwrap());
        if is_absence_noticed {
            node.store.check_copies();
        }
        node.fetch_layers(&model, &[0, 1]).await.unwrap();
        paths.iter().for_each(|path| fs::rename(node.directory.path().join(path.file_name().unwrap()), path).unwrap());
        let wait_for_eviction = async {
            while sum_file_bytes(paths[0].parent().unwrap()) > 2 * LAYER_BYTES {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        timeout(TEST_TIMEOUT, wait_for_eviction).await.expect("the files fit the budget");
        assert_eq!(list_keys(&node.store, model.get_hash()), to_keys(&[0, 1]));
    }
}

#[tokio::test]
async fn truncated_file_counts_against_the_budget() {
    let model = TestModel::generate_random(33, 2);
    let nodes = start_nodes(2, &model).await;
    nodes[1].store.set_disk_budget(LAYER_BYTES);
    nodes[1].fetch_layers(&model, &[0]).await.unwrap();
    let path = nodes[1].get_layer_path(&model, 0);
    fs::File::options().write(true).open(&path).unwrap().set_len(LAYER_BYTES / 2).unwrap();
    assert!(nodes[1].read_layer(&model, 0).is_err());
    nodes[1].fetch_layers(&model, &[1]).await.unwrap();
    let byte_count = sum_file_bytes(path.parent().unwrap());
    assert!(byte_count <= LAYER_BYTES, "the files have {byte_count} bytes");
}

/// Two nodes, of which the second has half of layer 0 of `model` in a file, and a budget of one layer.
async fn start_with_truncated_file(model: &Arc<TestModel>) -> (Vec<Node>, PathBuf) {
    let nodes = start_nodes(2, model).await;
    nodes[1].store.set_disk_budget(LAYER_BYTES);
    nodes[1].fetch_layers(model, &[]).await.unwrap();
    let path = nodes[1].get_layer_path(model, 0);
    fs::write(&path, &model.shards[&ShardKey::Layer(0)][..LAYER_BYTES as usize / 2]).unwrap();
    nodes[1].store.check_copies();
    assert_eq!(nodes[1].store.get_used_bytes(), LAYER_BYTES / 2);
    (nodes, path)
}

#[tokio::test]
async fn incomplete_file_is_evicted_only_if_an_intact_copy_is_confirmed() {
    for is_source_local in [false, true] {
        let model = TestModel::generate_random(34, 2);
        let (nodes, path) = start_with_truncated_file(&model).await;
        nodes[1].store.set_pins(vec![(model.get_hash(), to_keys(if is_source_local { &[0] } else { &[] }))]);
        nodes[1].store.set_disk_budget(0);
        nodes[0].announced.lock().clear();
        assert!(nodes[1].exchange.enforce_budget().await.is_err());
        assert!(path.exists(), "the only copy was deleted");
        if is_source_local {
            nodes[1].add_source(&model);
        } else {
            nodes[0].announce_shards();
        }
        assert!(nodes[1].exchange.enforce_budget().await.unwrap());
        assert!(!path.exists(), "the file exceeds the budget");
    }
}

#[tokio::test]
async fn incomplete_file_blocks_neither_its_replacement_nor_another_model() {
    let (model, next_model) = (TestModel::generate_random(35, 1), TestModel::generate_random(36, 1));
    for fetched_model in [&model, &next_model] {
        let (nodes, path) = start_with_truncated_file(&model).await;
        // This source still delivers its shards, but confirms none.
        *model.is_deleted.lock() = true;
        nodes[0].add_source(&next_model);
        nodes[1].fetch_layers(fetched_model, &[0]).await.unwrap();
        assert_eq!(sum_file_bytes(path.parent().unwrap()), LAYER_BYTES);
        assert_eq!(nodes[1].store.get_used_bytes(), LAYER_BYTES);
        *model.is_deleted.lock() = false;
    }
}

#[tokio::test]
async fn files_that_were_absent_at_the_start_are_offered_once_they_are_intact() {
    let model = TestModel::generate_random(37, 2);
    let mut nodes = start_nodes(2, &model).await;
    nodes[1].fetch_layers(&model, &[0, 1]).await.unwrap();
    let manifest_path = nodes[1].store.get_directory().join("manifests").join(model.get_hash().to_string());
    let paths = [nodes[1].get_layer_path(&model, 0), nodes[1].get_layer_path(&model, 1), manifest_path];
    let contents = paths.clone().map(|path| fs::read(path).unwrap());
    paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    nodes[1].restart_exchange();
    fs::write(&paths[0], &contents[0]).unwrap();
    fs::write(&paths[1], &contents[0]).unwrap();
    fs::File::options().write(true).open(&paths[1]).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    fs::write(&paths[2], &contents[2]).unwrap();
    wait_for_keys(&nodes[1].store, &model, &[0]).await;
    nodes[1].store.check_copies();
    assert_eq!(list_keys(&nodes[1].store, model.get_hash()), to_keys(&[0]));
    assert!(paths[1].exists(), "a file that may still be copied was deleted");
    fs::write(&paths[1], &contents[1]).unwrap();
    wait_for_keys(&nodes[1].store, &model, &[0, 1]).await;
    assert_eq!(nodes[1].read_layer(&model, 1).unwrap(), contents[1]);
}

/// Moves the empty shard directory of `node` to a disk image, which is unmounted when the testbed is dropped.
#[cfg(target_os = "linux")]
fn mount_shard_disk(node: &Node) -> (Arc<layerpool_testbed::Testbed>, layerpool_testbed::faults::Disk) {
    use layerpool_testbed::{Isolation, Testbed, faults::Disk};
    let testbed = Testbed::create_uniform(1, "100 MB", Isolation::Loopback).unwrap();
    let (mount_point, directory) = (testbed.get_directory().join("node/disk"), node.directory.path().join("shards"));
    let disk = Disk::mount_new_image(&mount_point, 32 << 20).unwrap();
    fs::remove_dir(&directory).unwrap();
    std::os::unix::fs::symlink(mount_point, directory).unwrap();
    (testbed, disk)
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn download_takes_the_space_of_its_damaged_file_on_a_full_disk() {
    if layerpool_testbed::skip_unless_root("download_takes_the_space_of_its_damaged_file_on_a_full_disk") {
        return;
    }
    for is_source_deleted in [false, true] {
        replace_damaged_file_on_a_full_disk(is_source_deleted).await;
    }
}

#[cfg(target_os = "linux")]
async fn replace_damaged_file_on_a_full_disk(is_source_deleted: bool) {
    let model = TestModel::generate_random(39, 1);
    let nodes = start_nodes(2, &model).await;
    *model.is_deleted.lock() = is_source_deleted;
    let (_testbed, disk) = mount_shard_disk(&nodes[1]);
    nodes[1].fetch_layers(&model, &[0]).await.unwrap();
    let mut file = fs::File::options().write(true).open(nodes[1].get_layer_path(&model, 0)).unwrap();
    io::Write::write_all(&mut file, &[0; 4096]).unwrap();
    drop(file);
    assert!(nodes[1].read_layer(&model, 0).is_err());
    // The file system needs a few free blocks beyond a file's size.
    let padding_path = nodes[1].get_layer_path(&model, 0).with_file_name("padding");
    fs::write(&padding_path, [1; LAYER_BYTES as usize / 2]).unwrap();
    disk.fill_space().unwrap();
    fs::remove_file(padding_path).unwrap();
    nodes[1].fetch_layers(&model, &[0]).await.unwrap();
    assert_eq!(nodes[1].read_layer(&model, 0).unwrap(), model.shards[&ShardKey::Layer(0)]);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn deletion_on_a_stalled_disk_does_not_block_the_index() {
    if layerpool_testbed::skip_unless_root("deletion_on_a_stalled_disk_does_not_block_the_index") {
        return;
    }
    for is_corrupt in [false, true] {
        let model = TestModel::generate_random(38, 1);
        let nodes = start_nodes(2, &model).await;
        let node = &nodes[1];
        let (_testbed, disk) = mount_shard_disk(node);
        node.fetch_layers(&model, &[0]).await.unwrap();
        if is_corrupt {
            node.corrupt_layer(&model, 0);
        }
        let stall = disk.stall_writes().unwrap();
        let deletion = if is_corrupt {
            let mut reader = node.store.open_shard(model.get_hash(), ShardKey::Layer(0)).unwrap();
            tokio::task::spawn_blocking(move || assert!(io::copy(&mut reader, &mut io::sink()).is_err()))
        } else {
            node.store.set_pins(vec![(model.get_hash(), ShardSet::new())]);
            node.store.set_disk_budget(0);
            let exchange = node.exchange.clone();
            tokio::spawn(async move { assert!(exchange.enforce_budget().await.unwrap()) })
        };
        wait_for_keys(&node.store, &model, &[]).await;
        // The file is still there, and must not be offered again.
        node.store.check_copies();
        assert_eq!(list_keys(&node.store, model.get_hash()), ShardSet::new());
        assert!(node.get_layer_path(&model, 0).exists());
        node.store.set_disk_budget(LAYER_BYTES);
        let resume_disk = async {
            drop(stall);
            deletion.await.unwrap();
        };
        tokio::join!(node.fetch_layers(&model, &[0]), resume_disk).0.unwrap();
        assert_eq!(node.read_layer(&model, 0).unwrap(), model.shards[&ShardKey::Layer(0)]);
    }
}

#[tokio::test]
async fn fetch_evicts_nothing_until_the_current_models_are_known() {
    let (model, added) = (TestModel::generate_random(41, 1), TestModel::generate_random(42, 1));
    let mut nodes = start_nodes(2, &model).await;
    nodes[1].fetch_layers(&model, &[0]).await.unwrap();
    nodes[0].sources.lock().clear();
    nodes[0].add_source(&added);
    nodes[1].restart_exchange();
    nodes[1].store.set_disk_budget(LAYER_BYTES);
    let mut fetch = Box::pin(nodes[1].fetch_layers(&added, &[0]));
    assert!(timeout(Duration::from_secs(2), &mut fetch).await.is_err());
    nodes[1].store.set_pins(vec![(model.get_hash(), ShardSet::new()), (added.get_hash(), ShardSet::new())]);
    assert!(matches!(fetch.await, Err(StoreError::DiskBudget { .. })));
    assert_eq!(list_keys(&nodes[1].store, model.get_hash()), to_keys(&[0]));
}

#[tokio::test]
async fn fetch_of_some_backups_evicts_unassigned_copies_before_the_other_backups() {
    let model = TestModel::generate_random(43, 4);
    let nodes = start_nodes(2, &model).await;
    nodes[1].store.set_disk_budget(3 * LAYER_BYTES);
    nodes[1].fetch_layers(&model, &[0, 1, 2]).await.unwrap();
    nodes[1].store.set_backups(Some((model.get_hash(), to_keys(&[0, 1, 3]))));
    nodes[1].fetch_layers(&model, &[3]).await.unwrap();
    assert_eq!(list_keys(&nodes[1].store, model.get_hash()), to_keys(&[0, 1, 3]));
}

#[tokio::test(flavor = "multi_thread")]
async fn source_that_hangs_keeps_no_upload_from_another_model() {
    let (model, hanging_model) = (TestModel::generate_random(44, 1), TestModel::generate_random(45, 1));
    let nodes = start_nodes(2, &model).await;
    nodes[0].add_source(&hanging_model);
    let _stall = hanging_model.read_lock.write().await;
    let ([source, other], keys) = ([0, 1].map(|index| nodes[index].transport.get_node_id()), [(ShardKey::Layer(0), 0)]);
    let confirm_layer =
        |_| nodes[1].exchange.confirm_shards(source, hanging_model.get_hash(), keys, Departure::new(other));
    join_all((0..layerpool_types::MAX_UPLOAD_COUNT).map(confirm_layer)).await;
    nodes[1].fetch_layers(&model, &[0]).await.unwrap();
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn file_that_a_read_only_disk_has_kept_counts_as_soon_as_the_disk_is_writable() {
    if layerpool_testbed::skip_unless_root("file_that_a_read_only_disk_has_kept_counts_as_soon_as_the_disk_is_writable")
    {
        return;
    }
    let model = TestModel::generate_random(44, 1);
    let nodes = start_nodes(2, &model).await;
    let (node, (testbed, _disk)) = (&nodes[1], mount_shard_disk(&nodes[1]));
    let remount_disk = |options| {
        let mut command = std::process::Command::new("mount");
        command.args(["-o", options]).arg(testbed.get_directory().join("node/disk"));
        layerpool_testbed::run_to_completion(&mut command).unwrap();
    };
    node.fetch_layers(&model, &[0]).await.unwrap();
    node.store.set_pins(vec![(model.get_hash(), to_keys(&[]))]);
    node.store.set_disk_budget(LAYER_BYTES / 2);
    remount_disk("remount,ro");
    // The second failure delays the next scan by this time.
    _ = node.exchange.enforce_budget().await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    node.store.check_copies();
    _ = node.exchange.enforce_budget().await;
    remount_disk("remount,rw");
    node.store.check_copies();
    assert!(node.store.get_used_bytes() >= LAYER_BYTES);
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn shard_that_root_downloads_gets_the_owner_of_the_data_directory() {
    use std::os::unix::fs::{MetadataExt, chown};
    const USER_ID: u32 = 65534;
    if layerpool_testbed::skip_unless_root("shard_that_root_downloads_gets_the_owner_of_the_data_directory") {
        return;
    }
    let model = TestModel::generate_random(45, 1);
    let nodes = start_nodes(2, &model).await;
    let path = nodes[1].get_layer_path(&model, 0);
    chown(path.parent().unwrap(), Some(USER_ID), None).unwrap();
    nodes[1].fetch_layers(&model, &[0]).await.unwrap();
    assert_eq!(path.metadata().unwrap().uid(), USER_ID);
    let directory = path.with_file_name("new");
    Store::open_directory(&directory, 0).unwrap();
    assert_eq!(directory.join("shards").metadata().unwrap().uid(), USER_ID);
}

#[tokio::test]
async fn deleted_manifest_is_written_again_and_a_damaged_one_before_a_confirmation() {
    let model = TestModel::generate_random(61, 1);
    let mut nodes = start_nodes(2, &model).await;
    let node = &mut nodes[1];
    node.fetch_layers(&model, &[0]).await.unwrap();
    let path = node.directory.path().join("manifests").join(model.get_hash().to_string());
    for is_deleted in [false, true] {
        if is_deleted {
            node.store.set_pins(vec![(model.get_hash(), ShardSet::new())]);
            fs::remove_file(&path).unwrap();
            node.store.check_copies();
        } else {
            fs::write(&path, "damaged").unwrap();
            assert!(node.store.confirm_shard(model.get_hash(), ShardKey::Layer(0), None));
        }
        node.restart_exchange();
        assert_eq!(list_keys(&node.store, model.get_hash()), to_keys(&[0]), "deleted: {is_deleted}");
    }
}
