//! `layerpool up`: runs a node.

use super::options::{DEFAULT_API_ADDRESS, DataDirectoryOption, resolve_cache_directory};
use layerpool_types::parse_size;

#[derive(clap::Args)]
pub struct UpOptions {
    #[command(flatten)]
    data_directory: DataDirectoryOption,
    /// The memory that this node may use
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    memory: Option<u64>,
    /// The address of the HTTP API
    #[arg(long, value_name = "ADDR:PORT", default_value = DEFAULT_API_ADDRESS)]
    api_listen: std::net::SocketAddr,
}

pub fn run_up(options: UpOptions) -> anyhow::Result<()> {
    let _ = (options.data_directory.resolve_path()?, resolve_cache_directory()?, options.memory, options.api_listen);
    let _ = super::foreground::attend_node;
    todo!()
}
