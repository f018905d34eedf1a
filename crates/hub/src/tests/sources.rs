use super::*;
use crate::{ModelCache, ModelSource, open_model, read_header};
use layerpool_model::{Activity, Preset};
use std::sync::atomic::{AtomicU64, Ordering};

#[test]
fn manifest_is_cached_until_the_file_or_the_entry_changes() {
    let directory = tempfile::tempdir().unwrap();
    let (path, cache) = (directory.path().join("m.gguf"), ModelCache::new(directory.path()));
    let hash_model = || {
        let hashed_bytes = AtomicU64::new(0);
        let model = open_model(&ModelSource::Path(path.clone()), &cache, &|_| {}).unwrap();
        let manifest = model.compute_manifest(&|progress| {
            assert_eq!(progress.activity, Activity::Hashing);
            hashed_bytes.store(progress.done_bytes, Ordering::Relaxed);
        });
        (manifest.unwrap(), hashed_bytes.into_inner())
    };
    let spec = SyntheticSpec::build_small("llama");
    spec.write_file(&path, &|_| {}).unwrap();
    let (manifest, hashed_bytes) = hash_model();
    assert_eq!(hashed_bytes, manifest.shards.iter().map(|shard| shard.byte_count).sum::<u64>());
    assert_eq!(hash_model(), (manifest.clone(), 0));

    let entry_path = directory.path().join("manifests").read_dir().unwrap().next().unwrap().unwrap().path();
    let mut entry = std::fs::read(&entry_path).unwrap();
    *entry.last_mut().unwrap() ^= 1;
    std::fs::write(entry_path, entry).unwrap();
    assert_eq!(hash_model(), (manifest.clone(), hashed_bytes));

    SyntheticSpec { seed: 1, ..spec }.write_file(&path, &|_| {}).unwrap();
    assert_ne!(hash_model().0, manifest);
}

#[test]
fn presets_have_their_documented_sizes() {
    let cache = ModelCache::new("unused");
    for (preset, megabytes) in [
        (Preset::Micro, 4),
        (Preset::Sparse, 127),
        (Preset::Tiny, 421),
        (Preset::Dense, 4147),
        (Preset::Moe, 4242),
        (Preset::Studio, 420_402),
    ] {
        let header = read_header(&ModelSource::Synthetic(preset.into()), &cache).unwrap();
        assert_eq!((header.config.layer_count, header.count_weight_bytes() / 1_000_000), (96, megabytes));
    }
    // The published files of DeepSeek V3 have 713 and 404 GB.
    for (variant, gigabytes) in [
        ("studio,layers=12", 54),
        ("deepseek", 713),
        ("deepseek,quant=Q4_K_M", 404),
        ("glm", 454),
        ("glm,quant=Q8_0", 800),
    ] {
        let model = open_model(&ModelSource::Synthetic(variant.parse().unwrap()), &cache, &|_| {}).unwrap();
        assert_eq!(model.get_header().count_weight_bytes() / 1_000_000_000, gigabytes, "{variant}");
    }
}
