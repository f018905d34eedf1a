//! `layerpool up`: runs a node.

use super::{
    foreground::run_foreground,
    node_output::{flush_output, queue_output, start_output_thread},
    options::{ComputeOptions, DEFAULT_API_ADDRESS, DataDirectoryOption},
    pairing::{confirm_new_cluster, pair_machine},
    terminal::write_output,
    values::{parse_listen_address, parse_token_count, parse_words, read_option_file},
};
use crate::node::{
    Node,
    data_directory::{DataDirectory, DirectoryLock, Settings, read_wire_version},
    defaults::check_memory_budget,
    models::{ModelOptions, ModelRequest, ModelSettings, UnfinishedStart, format_absolute_source, parse_draft_source},
    upgrade::{Executable, RestartState, has_process_run_node},
};
use anyhow::{Context, ensure};
use clap::{ArgAction, builder::BoolishValueParser};
use layerpool_control::Revision;
use layerpool_engine::Isa;
use layerpool_hub::ModelSource;
use layerpool_transport::{ClusterCredentials, JoinCode, Transport, WIRE_VERSION};
use layerpool_types::{format_size, parse_budget};
use std::{
    net::{SocketAddr, TcpListener},
    path::{Path, PathBuf},
    time::Duration,
};

/// Network tasks need little CPU time. A second thread keeps heartbeats going while the first encrypts shards.
const RUNTIME_THREAD_COUNT: usize = 2;
/// tokio wakes idle threads in turn. With its default of 10 s, three tasks a second keep the 30 threads of one burst
/// alive, and the allocator's cache and arena of each grow to 0.4 MB. Below a second, an idle node would start a thread
/// for each periodic check.
const BLOCKING_THREAD_IDLE_TIMEOUT: Duration = Duration::from_millis(1200);
const MAX_NAME_BYTES: usize = 63;

#[derive(clap::Args)]
pub struct UpOptions {
    /// The model to serve, or with --join a copy of it: a GGUF file, a safetensors directory, hf:OWNER/REPO[:QUANT] or synthetic:PRESET
    #[arg(long, value_name = "SOURCE")]
    model: Option<ModelSource>,
    /// A small model with the same vocabulary, whose predictions speed up answers without changing them; or none
    #[arg(long, value_name = "SOURCE", requires = "model")]
    draft: Option<String>,
    /// The number of concurrent chats [default: 6]
    #[arg(long, value_name = "N", requires = "model")]
    sessions: Option<u32>,
    /// The tokens that each chat may hold [default: the smaller of 32768 and the model's limit]
    #[arg(long, value_name = "TOKENS", requires = "model", value_parser = parse_token_count)]
    context: Option<u32>,
    /// A TOML file of [[stage]] tables with layer_count and node, or nodes and shares, which replaces the planner's choice
    #[arg(long, value_name = "FILE", requires = "model")]
    placement: Option<PathBuf>,
    /// Create a cluster even if another one is on the LAN
    #[arg(long, conflicts_with = "join")]
    new: bool,
    /// Join the cluster that printed this code
    #[arg(long, value_name = "CODE", env = "LAYERPOOL_JOIN", hide_env_values = true, num_args = 1..)]
    join: Vec<String>,
    #[command(flatten)]
    node: NodeOptions,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Node options (all but --kernels are remembered for the next start)")]
struct NodeOptions {
    /// The memory that this node may use [default: RAM less the larger of 4 GiB and 10%]
    #[arg(long, value_name = "SIZE", num_args = 1..=2, action = ArgAction::Set)]
    memory: Vec<String>,
    /// The disk space that this node's shards may use [default: most of the free space]
    #[arg(long, value_name = "SIZE", num_args = 1..=2, action = ArgAction::Set)]
    disk: Vec<String>,
    /// This node's name in status [default: the host name]
    #[arg(long, value_parser = parse_name)]
    name: Option<String>,
    /// The address for other nodes, TCP and UDP [default: 0.0.0.0:7181]
    #[arg(long, value_name = "ADDR:PORT", value_parser = parse_listen_address)]
    listen: Option<SocketAddr>,
    /// The address of the HTTP API [default: 127.0.0.1:7180]
    #[arg(long, value_name = "ADDR:PORT", value_parser = parse_listen_address)]
    api_listen: Option<SocketAddr>,
    /// Whether chat needs a key on loopback too, as behind a proxy that adds no forwarding header [default: off]
    #[arg(long, value_name = "on|off", num_args = 0..=1, default_missing_value = "on", value_parser = BoolishValueParser::new(), hide_possible_values = true)]
    require_key: Option<bool>,
    /// A node to contact besides those that discovery finds; repeatable
    #[arg(long = "peer", value_name = "HOST:PORT", value_parser = parse_peer)]
    peers: Vec<String>,
    /// Neither announce this node nor listen for others by multicast
    #[arg(long)]
    no_discovery: bool,
    /// Undo an earlier --no-discovery
    #[arg(long, conflicts_with = "no_discovery")]
    discovery: bool,
    /// Speculative decoding in the chains that begin on this node. It never changes the output [default: on]
    #[arg(long, value_name = "on|off", env = "LAYERPOOL_SPECULATION", value_parser = BoolishValueParser::new(), hide_possible_values = true)]
    speculation: Option<bool>,
    /// The most sessions beyond --sessions in each chain that begins on this node [default: as many as its cache and batches hold]
    #[arg(long, value_name = "N")]
    extra_sessions: Option<u32>,
    #[command(flatten)]
    compute: ComputeOptions,
    #[command(flatten)]
    data_directory: DataDirectoryOption,
}

pub fn run_up(mut options: UpOptions) -> anyhow::Result<()> {
    let executable = Executable::find_current()?;
    let path = options.node.data_directory.resolve_path()?;
    let restart_state = RestartState::read_from_environment().or_else(|| {
        // Later releases than that with wire version 9 store theirs.
        (has_process_run_node(&path) && read_wire_version(&path) == Some(0)).then(RestartState::default)
    });
    let memory_bytes = parse_words(&options.node.memory, parse_budget).context("--memory")?;
    if restart_state.is_some() {
        options.remove_cluster_options();
    } else {
        memory_bytes.map(check_memory_budget).transpose().context("--memory")?;
    }
    // The code is parsed here, because a command-line error would repeat the secret.
    let join_code = (!options.join.is_empty()).then(|| options.join.concat().parse::<JoinCode>()).transpose()?;
    let request = options.build_model_request()?;
    let disk_bytes = parse_words(&options.node.disk, parse_budget).context("--disk")?;
    // A migration is irreversible and depends on `memory_bytes`, so a refused command must not reach it.
    check_cluster_id(&path, join_code.as_ref())?;
    let lock = DirectoryLock::acquire_lock(path.clone())?;
    let mut settings = lock.preview_settings()?;
    ensure!(!settings.has_left, "this machine has left its cluster; delete {} to join one again", path.display());
    let has_cluster = check_cluster_id(&path, join_code.as_ref())?;
    if let Some(request) = request.as_ref().filter(|request| !has_cluster || !settings.models.is_repeated(request)) {
        request.inspect_source().with_context(|| format!("cannot serve {}", request.source))?;
    }
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(RUNTIME_THREAD_COUNT)
        .on_thread_start(layerpool_platform::request_short_time_slices)
        .thread_keep_alive(BLOCKING_THREAD_IDLE_TIMEOUT)
        .enable_all()
        .build()?;
    options.node.override_settings(&mut settings);
    runtime.block_on(async { check_listen_addresses(&settings) })?;
    let directory = DataDirectory::open_directory(lock, memory_bytes)?;
    directory.apply_settings(|settings| {
        apply_memory_option(settings, memory_bytes);
        settings.disk_bytes = disk_bytes.or(settings.disk_bytes);
        settings.wire_version = WIRE_VERSION;
        options.node.override_settings(settings);
        if !has_cluster {
            settings.models = ModelSettings::default();
        }
    });
    let result = runtime.block_on(async {
        let credentials = establish_cluster(&directory, &options, join_code, &request).await?;
        let has_workload_option =
            options.sessions.or(options.context).is_some() || options.placement.is_some() || options.draft.is_some();
        let is_copy = !options.join.is_empty() || !(directory.get_settings().is_creator || has_workload_option);
        // A member whose disk is full must still restart and serve.
        if let Err(error) = directory.update_settings(|settings| settings.models.apply_start(request.as_ref(), is_copy))
        {
            tracing::warn!("the options are in force, but the next start may not remember them: {error:#}");
        }
        let isa = options.node.compute.get_isa();
        run_node(directory, credentials, isa, request, &executable, restart_state.unwrap_or_default()).await
    });
    // A download or a hash may still be running.
    runtime.shutdown_background();
    flush_output();
    result
}

/// Fails if `join_code` is of another cluster than the data directory `path`. Returns whether that has a cluster.
fn check_cluster_id(path: &Path, join_code: Option<&JoinCode>) -> anyhow::Result<bool> {
    let Some(stored) = ClusterCredentials::load_from_directory(path)? else { return Ok(false) };
    if let Some(JoinCode { credentials, .. }) = join_code {
        ensure!(
            stored.cluster_id == credentials.cluster_id,
            "{} belongs to cluster {} and the join code to cluster {}; pass another --data-dir, or delete it",
            path.display(),
            stored.cluster_id,
            credentials.cluster_id
        );
    }
    Ok(true)
}

/// Fails if another program has one of the addresses, or this machine lacks it.
fn check_listen_addresses(settings: &Settings) -> anyhow::Result<()> {
    let (listen, api_listen) = (settings.get_listen_address(), get_api_address(settings)?);
    let _sockets = Transport::reserve_address(listen)
        .with_context(|| format!("cannot listen on {listen}; pass another --listen"))?;
    TcpListener::bind(api_listen).map(drop).with_context(|| describe_api_error(api_listen))
}

fn get_api_address(settings: &Settings) -> anyhow::Result<SocketAddr> {
    Ok(settings.api_listen.map_or_else(|| DEFAULT_API_ADDRESS.parse(), Ok)?)
}

fn describe_api_error(api_listen: SocketAddr) -> String {
    format!("cannot serve the API on {api_listen}; pass another --api-listen")
}

/// Decides which cluster the data directory belongs to, and stores that.
async fn establish_cluster(
    directory: &DataDirectory,
    options: &UpOptions,
    join_code: Option<JoinCode>,
    request: &Option<ModelRequest>,
) -> anyhow::Result<ClusterCredentials> {
    let path = directory.get_path();
    let stored = ClusterCredentials::load_from_directory(path)?;
    let join_code = match (stored, join_code) {
        (None, None) if !options.new && request.is_none() => Some(pair_machine(&directory.get_settings()).await?),
        (_, join_code) => join_code,
    };
    let credentials = match (stored, join_code) {
        (Some(stored), None) => return Ok(stored),
        (stored, Some(JoinCode { mut credentials, hints })) => {
            if let Some(stored) = stored
                && credentials.is_replaced_in(path)?
            {
                credentials = stored;
            }
            let result = directory.update_settings(|settings| {
                settings.hints = hints;
                settings.is_creator &= stored.is_some();
                settings.has_new_secret = stored.is_some_and(|stored| stored != credentials);
            });
            // An existing member needs the hints and the secret only for this start.
            if let Some(stored) = stored {
                if stored != credentials
                    && let Err(error) = credentials.save_to_directory(path)
                {
                    tracing::warn!("the join code is in force, but the next start may not remember it: {error}");
                }
                return Ok(credentials);
            }
            result?;
            credentials
        }
        (None, None) => {
            if !options.new {
                confirm_new_cluster(&directory.get_settings()).await?;
            }
            let start = request.clone().map(|request| UnfinishedStart::new(request, Some(Revision::default())));
            directory
                .update_settings(|settings| (settings.is_creator, settings.models.unfinished_start) = (true, start))?;
            directory.apply_settings(|settings| settings.has_new_cluster = true);
            ClusterCredentials::generate_random()
        }
    };
    layerpool_control::StoredState::enter_cluster(path, credentials.cluster_id, directory.get_settings().is_creator)?;
    credentials.save_to_directory(path)?;
    Ok(credentials)
}

async fn run_node(
    directory: DataDirectory,
    credentials: ClusterCredentials,
    isa: Isa,
    request: Option<ModelRequest>,
    executable: &Executable,
    restart_state: RestartState,
) -> anyhow::Result<()> {
    let settings = directory.get_settings();
    let api_listen = get_api_address(&settings)?;
    start_output_thread()?;
    let node = Node::start_services(directory, credentials, isa).await?;
    node.apply_restart_state(restart_state);
    let server = layerpool_api::start_cluster_api(
        api_listen,
        node.context.data_directory.get_path(),
        node.clone(),
        node.clone(),
        settings.requires_key,
    )
    .await;
    let server = server.with_context(|| describe_api_error(api_listen))?;
    node.apply_key_file();
    if settings.is_creator {
        // The code holds the cluster's secret, which stays out of log files.
        let is_terminal = std::io::IsTerminal::is_terminal(&std::io::stdout());
        let code = if is_terminal {
            node.context.transport.create_join_code().to_string()
        } else {
            "CODE    (`layerpool invite` prints CODE)".into()
        };
        queue_output(move |_| {
            write_output(&format!("On each other machine, run:\n\n  layerpool up --join {code}\n\n"))
        });
    }
    tokio::select! {
        result = run_foreground(&node, &server, executable, node.shards.clone().run_start_request(request)) => result,
        error = node.context.membership.wait_for_duplicate() => Err(error.into()),
    }
}

impl UpOptions {
    /// Leaves a plain `up` with node options. The files that the others name may have changed since they took effect.
    fn remove_cluster_options(&mut self) {
        (self.model, self.draft, self.sessions, self.context, self.placement) = Default::default();
        (self.new, self.join) = Default::default();
    }

    fn build_model_request(&self) -> anyhow::Result<Option<ModelRequest>> {
        let Some(source) = &self.model else { return Ok(None) };
        let read_placement =
            |path: &PathBuf| read_option_file("--placement", path, super::placement_file::parse_placement);
        let forced_placement = self.placement.as_ref().map(read_placement).transpose()?;
        let options = ModelOptions {
            session_count: self.sessions,
            context_tokens: self.context,
            forced_placement,
            draft: self.draft.as_deref().map(parse_draft_source).transpose().context("--draft")?,
        };
        Ok(Some(ModelRequest { source: format_absolute_source(source)?, options }))
    }
}

impl NodeOptions {
    fn override_settings(&self, settings: &mut Settings) {
        settings.name = self.name.clone().or(settings.name.take());
        settings.thread_count = self.compute.threads.or(settings.thread_count);
        settings.listen = self.listen.or(settings.listen);
        settings.api_listen = self.api_listen.or(settings.api_listen);
        settings.requires_key = self.require_key.unwrap_or(settings.requires_key);
        if !self.peers.is_empty() {
            settings.peers = self.peers.clone();
        }
        settings.is_discovery_disabled = self.no_discovery || (settings.is_discovery_disabled && !self.discovery);
        settings.is_speculation_disabled =
            self.speculation.map_or(settings.is_speculation_disabled, |is_enabled| !is_enabled);
        settings.extra_session_count = self.extra_sessions.or(settings.extra_session_count);
    }
}

/// An unchanged `--memory` does not undo a later `layerpool memory`.
fn apply_memory_option(settings: &mut Settings, memory_bytes: Option<u64>) {
    let Some(option_bytes) = memory_bytes else { return };
    if !settings.is_memory_replaced || settings.replaced_memory_bytes != memory_bytes {
        (settings.memory_bytes, settings.is_memory_replaced) = (memory_bytes, false);
    } else if let Some(limit_bytes) = settings.memory_bytes.filter(|&bytes| bytes != option_bytes) {
        let (limit, option) = (format_size(limit_bytes), format_size(option_bytes));
        tracing::warn!("the memory limit stays {limit}, since `layerpool memory` has replaced --memory {option}");
    }
}

fn parse_name(text: &str) -> Result<String, String> {
    let name = text.trim();
    let is_valid = (1..=MAX_NAME_BYTES).contains(&name.len()) && !name.contains(char::is_control);
    is_valid
        .then(|| name.to_owned())
        .ok_or_else(|| format!("a name has 1 to {MAX_NAME_BYTES} bytes and no control character"))
}

fn parse_peer(text: &str) -> Result<String, String> {
    let peer = text.trim();
    let is_valid = peer.rsplit_once(':').is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok());
    is_valid.then(|| peer.to_owned()).ok_or_else(|| "expected HOST:PORT, such as 192.168.1.20:7181".into())
}
