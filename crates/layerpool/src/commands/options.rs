//! Options that several commands share.

use crate::node::defaults::get_default_thread_count;
use anyhow::Context;
use clap::builder::RangedU64ValueParser;
use layerpool_engine::{Isa, MAX_THREAD_COUNT};
use std::path::PathBuf;

pub const DEFAULT_API_ADDRESS: &str = "127.0.0.1:7180";

#[derive(Clone, clap::Args)]
pub struct DataDirectoryOption {
    /// The directory for this node's identity, plans and shards [default: layerpool in the user's data directory]
    #[arg(long = "data-dir", value_name = "DIR", env = "LAYERPOOL_DATA_DIR")]
    data_directory: Option<PathBuf>,
}

impl DataDirectoryOption {
    pub fn resolve_path(&self) -> anyhow::Result<PathBuf> {
        self.data_directory
            .clone()
            .or_else(|| Some(dirs::data_local_dir()?.join("layerpool")))
            .context("this user has no home directory; pass --data-dir")
    }
}

#[derive(Clone, clap::Args)]
pub struct ComputeOptions {
    /// Compute threads [default: one for each physical core that the process may use]
    #[arg(long, value_name = "N", value_parser = RangedU64ValueParser::<usize>::from(1..=MAX_THREAD_COUNT as u64))]
    pub threads: Option<usize>,
    /// The instruction set, which never changes the output: scalar, avx2, avxvnni, avx512 or neon [default: the fastest]
    #[arg(long, value_name = "ISA")]
    kernels: Option<Isa>,
}

impl ComputeOptions {
    pub fn get_thread_count(&self) -> usize {
        self.threads.unwrap_or_else(get_default_thread_count)
    }

    pub fn get_isa(&self) -> Isa {
        self.kernels.unwrap_or_else(Isa::detect_best)
    }
}
