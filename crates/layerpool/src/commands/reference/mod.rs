//! `layerpool reference`: the whole model in one process, behind the same HTTP API as a cluster.

mod check;

use super::client::ApiClient;
use super::options::{ComputeOptions, DEFAULT_API_ADDRESS};
use super::progress::run_with_progress_bar;
use super::terminal::write_output;
use super::values::{parse_listen_address, parse_token_count};
use crate::node::defaults::{resolve_cache_directory, resolve_context_tokens};
use crate::node::models::refuse_embedding_model;
use check::{AnswerChecker, Part, parse_part, read_records};
use layerpool_api::{
    AdminCommand, AdminError, Backend, ClusterState, ClusterStatus, ModelStatus, PlanRecord, ServedModel, async_trait,
    start_api,
};
use layerpool_engine::{ComputePool, Reference, StreamingReference};
use layerpool_hub::{ModelCache, ModelSource, open_model};
use layerpool_tokenizer::Tokenizer;
use layerpool_types::{ContentHash, GenerationError, GenerationEvent, GenerationRequest};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::sync::Arc;
use tokio::sync::mpsc;

/// Starts the line of standard output that has the API's URL.
pub const READY_PREFIX: &str = "The reference is serving at ";
const MAX_QUEUE_LENGTH: usize = 256;
const EVENT_CAPACITY: usize = 64;
/// Rows of this size take far longer to compute than their layer takes to load.
const MAX_ACTIVATION_BYTES: usize = 2 << 30;

#[derive(clap::Args)]
pub struct ReferenceOptions {
    /// A GGUF file, a safetensors directory, hf:OWNER/REPO[:QUANT] or synthetic:PRESET
    #[arg(long, value_name = "SOURCE")]
    model: ModelSource,
    /// The most tokens in one request [default: 32768, or the model's limit if that is lower]
    #[arg(long, value_name = "TOKENS", value_parser = parse_token_count)]
    context: Option<u32>,
    /// The address of the HTTP API
    #[arg(long, value_name = "ADDR:PORT", default_value = DEFAULT_API_ADDRESS, value_parser = parse_listen_address)]
    api_listen: SocketAddr,
    /// Check the chat answers in these files of JSON lines and exit. Only one layer is in memory at a time
    #[arg(long = "check", value_name = "FILE", num_args = 1.., conflicts_with = "api_listen")]
    record_paths: Vec<PathBuf>,
    /// Check only this share of the answers, so that N machines can divide the work
    #[arg(long, value_name = "K/N", default_value = "1/1", requires = "record_paths", value_parser = parse_part)]
    part: Part,
    #[command(flatten)]
    compute: ComputeOptions,
}

type Job = (GenerationRequest, mpsc::Sender<GenerationEvent>);

/// Computes on the calling thread until the check is complete, or else until the process is ended.
pub fn run_reference(options: ReferenceOptions) -> anyhow::Result<()> {
    let records = read_records(&options.record_paths)?;
    let cache = ModelCache::new(resolve_cache_directory()?);
    let model_file = run_with_progress_bar(|progress| open_model(&options.model, &cache, progress))?;
    let header = model_file.get_header();
    refuse_embedding_model(header)?;
    let context_tokens = resolve_context_tokens(options.context, header.config.context_limit)?;
    let (thread_count, isa) = (options.compute.get_thread_count(), options.compute.get_isa());
    let (job_sender, mut jobs) = mpsc::channel(MAX_QUEUE_LENGTH);
    let backend = ReferenceBackend {
        // The model never changes, so no request needs its manifest hash.
        model: Arc::new(ServedModel::new(ContentHash([0; 32]), model_file.get_metadata(), context_tokens)?),
        model_status: ModelStatus {
            name: header.name.clone(),
            layer_count: header.config.layer_count as u32,
            weight_bytes: header.count_weight_bytes(),
            sessions: 1,
            context_tokens,
        },
        jobs: job_sender,
    };
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
    if !records.is_empty() {
        let server = runtime.block_on(start_api((Ipv4Addr::LOCALHOST, 0).into(), None, Arc::new(backend)))?;
        let pool = ComputePool::new(thread_count, isa)?;
        let checker = AnswerChecker {
            reference: StreamingReference { model: &model_file, pool, max_activation_bytes: MAX_ACTIVATION_BYTES },
            tokenizer: Tokenizer::new(&model_file.get_metadata().vocabulary)?,
            client: ApiClient::from_address(server.get_address(), None)?,
            jobs,
        };
        return runtime.block_on(checker.check_records(&records, options.part));
    }

    let mut reference = Reference::load_model(&model_file, context_tokens, thread_count, isa)?;
    let server = runtime.block_on(start_api(options.api_listen, None, Arc::new(backend)))?;
    write_output(&format!("{READY_PREFIX}http://{}/v1\n", server.get_address()));
    if let Some(key) = server.get_required_key() {
        write_output(&format!("API key: {key}\n"));
    }
    while let Some((request, events)) = jobs.blocking_recv() {
        if !events.is_closed() {
            reference.generate_tokens(&request, |event| events.blocking_send(event).is_ok());
        }
    }
    Ok(())
}

struct ReferenceBackend {
    model: Arc<ServedModel>,
    model_status: ModelStatus,
    jobs: mpsc::Sender<Job>,
}

#[async_trait]
impl Backend for ReferenceBackend {
    fn get_model(&self) -> Result<Arc<ServedModel>, String> {
        Ok(self.model.clone())
    }

    fn start_generation(
        &self,
        _model: layerpool_types::ModelBinding,
        request: GenerationRequest,
    ) -> mpsc::Receiver<GenerationEvent> {
        let (sender, receiver) = mpsc::channel(EVENT_CAPACITY);
        let position = (MAX_QUEUE_LENGTH - self.jobs.capacity()) as u32;
        let send_first_event = |event| sender.try_send(event).expect("a new channel has room");
        match self.jobs.try_reserve() {
            Ok(permit) => {
                send_first_event(GenerationEvent::Queued { position });
                permit.send((request, sender));
            }
            Err(_) => send_first_event(GenerationEvent::Failed(GenerationError::QueueFull)),
        }
        receiver
    }

    fn is_serving(&self) -> bool {
        true
    }

    fn get_status(&self) -> ClusterStatus {
        ClusterStatus {
            state: ClusterState::Serving,
            explanation: "This is the single-machine reference.".to_owned(),
            model: Some(self.model_status.clone()),
            ..ClusterStatus::default()
        }
    }

    fn list_plans(&self) -> Vec<PlanRecord> {
        Vec::new()
    }

    async fn run_command(&self, _command: AdminCommand) -> Result<String, AdminError> {
        Err(AdminError::Refused("the reference has no cluster to administer".to_owned()))
    }
}
