//! Feeds the decoders of network input, and of typed codes and sizes. Any panic, timeout or large allocation is a defect.
//!
//! ```sh
//! FUZZ_TARGET=gossip cargo fuzz run -O --sanitizer none wire fuzz/corpus/gossip -- -max_total_time=300 -timeout=10 -malloc_limit_mb=64
//! ```
//!
//! Each crate's `fuzzing` module defines its targets, and its tests run them on seeded corruptions.
#![no_main]

use layerpool_transport::testing::FuzzTarget;
use std::{path::Path, sync::LazyLock};

static TARGET: LazyLock<FuzzTarget> = LazyLock::new(|| {
    let targets = [
        layerpool_control::fuzzing::TARGETS,
        layerpool_membership::fuzzing::TARGETS,
        layerpool_pipeline::fuzzing::TARGETS,
        layerpool_transport::fuzzing::TARGETS,
    ]
    .concat();
    let name = std::env::var("FUZZ_TARGET").unwrap_or_default();
    let names: Vec<_> = targets.iter().map(|target| target.name).collect();
    let target = targets.into_iter().find(|target| target.name == name);
    target.unwrap_or_else(|| panic!("FUZZ_TARGET is {name:?}, expected one of {names:?}"))
});

libfuzzer_sys::fuzz_target!(init: write_samples(), |data: &[u8]| (TARGET.check_input)(data));

fn write_samples() {
    let directory = Path::new("fuzz/corpus").join(TARGET.name);
    std::fs::create_dir_all(&directory).unwrap();
    for (index, sample) in (TARGET.list_samples)().iter().enumerate() {
        std::fs::write(directory.join(format!("sample-{index}")), sample).unwrap();
    }
}
