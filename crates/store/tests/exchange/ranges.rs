//! Verified reads of any range of a share.

use super::slices::{list_shares, select_bytes};
use super::*;
use layerpool_store::ShareRanges;
use layerpool_types::{ByteSelection, Share};
use rand::Rng;
use std::ops::Range;

const KEY: ShardKey = ShardKey::Layer(0);

fn read_range(ranges: &Arc<ShareRanges>, range: Range<usize>) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    ranges.open_range(range.start as u64..range.end as u64)?.read_to_end(&mut bytes).map(|_| bytes)
}

fn draw_range(random: &mut StdRng, length: usize) -> Range<usize> {
    let (start, max_bytes) = (random.random_range(0..length), 1 << random.random_range(0..20));
    start..random.random_range(start + 1..=length.min(start + max_bytes))
}

/// A store with a file of the model's only layer, which has chunks of `chunk_bytes`.
fn store_layer(model: &Arc<TestModel>, chunk_bytes: usize) -> (TempDir, Arc<ShareRanges>, PathBuf, Store) {
    let (directory, mut manifest) = (tempfile::tempdir().unwrap(), model.build_manifest());
    let (store, layer) = (Store::open_directory(directory.path(), u64::MAX).unwrap(), &mut manifest.shards[1]);
    layer.chunk_bytes = chunk_bytes as u32;
    layer.chunk_hashes = model.shards[&KEY].chunks(chunk_bytes).map(ContentHash::hash_bytes).collect();
    let (path, hash) =
        (directory.path().join("shards").join(layer.compute_hash().to_string()), manifest.compute_hash());
    let _source = store.add_source(manifest.into(), &[KEY].into(), model.clone()).unwrap();
    store.store_source_shard(hash, KEY).unwrap();
    (directory, store.open_share_ranges(hash, KEY, (Share::WHOLE, ByteSelection::default())).unwrap(), path, store)
}

#[test]
fn range_has_the_right_bytes_or_fails_whenever_the_file_is_damaged() {
    let (model, mut failure_count) = (TestModel::generate_sized(1, 1, 1_234_567), 0);
    for (seed, chunk_bytes) in (0..40).zip([16_384, 100_000, 256 << 10, 1 << 20, 4 << 20].into_iter().cycle()) {
        let ((_directory, ranges, path, _), random) =
            (store_layer(&model, chunk_bytes), &mut StdRng::seed_from_u64(seed));
        let expected = &model.shards[&KEY];
        for _ in 0..seed % 4 * 5 {
            let range = draw_range(random, expected.len());
            assert!(read_range(&ranges, range.clone()).unwrap() == expected[range], "seed {seed}");
        }
        let (mut bytes, range) = (expected.clone(), draw_range(random, expected.len()));
        let position = random.random_range(range.clone());
        match seed % 3 {
            0 => bytes.truncate(position),
            _ => bytes[position] ^= 1,
        }
        fs::write(&path, bytes).unwrap();
        for range in [draw_range(random, expected.len()), range] {
            match read_range(&ranges, range.clone()) {
                Ok(actual) => assert!(actual == expected[range], "seed {seed}"),
                Err(error) => failure_count += u32::from(error.kind() == io::ErrorKind::InvalidData),
            }
        }
    }
    assert!(failure_count >= 40);
}

#[test]
fn only_the_first_read_of_a_chunk_depends_on_all_of_it() {
    let model = TestModel::generate_sized(1, 1, 1 << 20);
    for is_first_read in [false, true] {
        let (_directory, ranges, path, store) = store_layer(&model, 1 << 20);
        if !is_first_read {
            read_range(&ranges, 0..1).unwrap();
        }
        let mut bytes = model.shards[&KEY].clone();
        bytes[64 << 10] ^= 1;
        fs::write(&path, bytes).unwrap();
        assert_eq!(read_range(&ranges, 0..64 << 10).is_err(), is_first_read);
        assert_eq!(*store.watch_loss_count().borrow() > 1, is_first_read);
    }
}

#[tokio::test]
async fn ranges_of_a_share_come_from_its_slice_or_from_the_whole_shard() {
    let (model, random) = (TestModel::generate_random(1, 1), &mut StdRng::seed_from_u64(0));
    let (nodes, share) = (start_nodes(3, &model).await, list_shares()[1]);
    nodes[1].fetch_slices(&model, 1, &[0]).await.unwrap();
    nodes[2].fetch_layers(&model, &[0]).await.unwrap();
    let mut expected = Vec::new();
    select_bytes(share).filter_reader(&model.shards[&KEY][..]).read_to_end(&mut expected).unwrap();
    for node in &nodes {
        let ranges = node.store.open_share_ranges(model.get_hash(), KEY, (share, select_bytes(share))).unwrap();
        for range in (0..200).map(|_| draw_range(random, expected.len())) {
            let (ranges, expected) = (ranges.clone(), &expected[range.clone()]);
            assert!(
                tokio::task::spawn_blocking(move || read_range(&ranges, range)).await.unwrap().unwrap() == expected
            );
        }
    }
}
