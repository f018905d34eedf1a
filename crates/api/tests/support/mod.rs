//! A backend whose events are written by the caller, with a byte-level tokenizer.

use layerpool_api::{AdminCommand, AdminError, Backend, ClusterStatus, PlanRecord, ServedModel, async_trait};
use layerpool_model::{ModelMetadata, SyntheticSpec};
use layerpool_tokenizer::Tokenizer;
use layerpool_types::{ContentHash, FinishReason, GenerationEvent, GenerationRequest, SampledToken};
use std::sync::Arc;
use tokio::sync::{mpsc, watch};

pub const CONTEXT_TOKENS: u32 = 32_768;
pub const EPOCH: u64 = 7;

/// Appended to the synthetic template, to give it Qwen 3's thinking switch.
const THINKING_TEMPLATE: &str = "{%- if enable_thinking is false %}<think></think>{% endif -%}";

pub struct ScriptedBackend {
    /// The tokens of each call of `store_prefix`.
    pub stored_prefixes: std::sync::Mutex<Vec<Vec<u32>>>,
    /// `None` while the tokenizer is being fetched.
    pub model: watch::Sender<Option<Arc<ServedModel>>>,
    tokenizer: Arc<Tokenizer>,
    jobs: mpsc::UnboundedSender<Job>,
}

/// A request that has reached the backend.
pub struct Job {
    pub request: GenerationRequest,
    pub events: mpsc::Sender<GenerationEvent>,
    tokenizer: Arc<Tokenizer>,
}

impl ScriptedBackend {
    pub fn create_with_job_queue() -> (Arc<Self>, mpsc::UnboundedReceiver<Job>) {
        Self::create_with_metadata(|metadata| metadata.chat_template.as_mut().unwrap().push_str(THINKING_TEMPLATE))
    }

    pub fn create_with_metadata(
        edit_metadata: impl FnOnce(&mut ModelMetadata),
    ) -> (Arc<Self>, mpsc::UnboundedReceiver<Job>) {
        let mut metadata = SyntheticSpec::build_small("llama").open_model().unwrap().get_metadata().clone();
        edit_metadata(&mut metadata);
        let model = Arc::new(ServedModel::new(ContentHash([0; 32]), &metadata, CONTEXT_TOKENS).unwrap());
        let tokenizer = Arc::new(Tokenizer::new(&metadata.vocabulary).unwrap());
        let (jobs, job_receiver) = mpsc::unbounded_channel();
        (
            Arc::new(Self {
                model: watch::Sender::new(Some(model)),
                tokenizer,
                jobs,
                stored_prefixes: Default::default(),
            }),
            job_receiver,
        )
    }
}

impl Job {
    pub fn get_prompt_text(&self) -> String {
        let bytes = self.request.prompt.iter().flat_map(|&id| self.tokenizer.get_token_bytes(id)).copied();
        String::from_utf8_lossy(&bytes.collect::<Vec<_>>()).into_owned()
    }

    /// The events of a complete answer: one token for each byte of `text`, then a stop token, cut at `max_tokens`.
    pub fn build_answer(&self, text: &str) -> Vec<GenerationEvent> {
        let mut ids = self.tokenizer.encode_text(text);
        ids.push(self.tokenizer.get_stop_tokens()[0]);
        let max_tokens = self.request.max_tokens as usize;
        let reason = if ids.len() > max_tokens { FinishReason::Length } else { FinishReason::StopToken };
        let top_count = self.request.sampling.top_logprob_count;
        let tokens = ids.into_iter().take(max_tokens).map(|id| {
            let top_logprobs = (0..top_count.unwrap_or(0).into()).map(|rank| (rank, f32::NEG_INFINITY)).collect();
            GenerationEvent::Token(SampledToken {
                id,
                logprob: top_count.map(|_| -0.25),
                top_logprobs,
                ..Default::default()
            })
        });
        let start = GenerationEvent::Started { epoch: EPOCH, cached_tokens: 3 };
        std::iter::once(start).chain(tokens).chain([GenerationEvent::Finished(reason)]).collect()
    }

    /// Stops early if the request is cancelled.
    pub async fn send_events(&self, events: impl IntoIterator<Item = GenerationEvent>) {
        for event in events {
            if self.events.send(event).await.is_err() {
                return;
            }
        }
    }
}

#[async_trait]
impl Backend for ScriptedBackend {
    fn get_model(&self) -> Result<Arc<ServedModel>, String> {
        self.model.borrow().clone().filter(|_| self.is_serving()).ok_or_else(|| "the script has ended".to_owned())
    }

    async fn wait_for_model(&self) -> Result<Arc<ServedModel>, String> {
        self.model.subscribe().wait_for(Option::is_some).await.unwrap();
        self.get_model()
    }

    fn start_generation(
        &self,
        _model: layerpool_types::ModelBinding,
        request: GenerationRequest,
    ) -> mpsc::Receiver<GenerationEvent> {
        let (events, receiver) = mpsc::channel(1);
        let _ = self.jobs.send(Job { request, events, tokenizer: self.tokenizer.clone() });
        receiver
    }

    /// The job's prompt ends with `tokens`.
    fn resume_generation(
        &self,
        model: layerpool_types::ModelBinding,
        request: &GenerationRequest,
        _origin: (u64, layerpool_types::ChainId),
        tokens: &[u32],
    ) -> Option<mpsc::Receiver<GenerationEvent>> {
        let prompt = [&request.prompt, tokens].concat();
        Some(self.start_generation(model, GenerationRequest { prompt, ..request.clone() }))
    }

    fn store_prefix(&self, _epoch: u64, _request: &GenerationRequest, tokens: Vec<u32>) {
        self.stored_prefixes.lock().unwrap().push(tokens);
    }

    fn is_serving(&self) -> bool {
        !self.jobs.is_closed()
    }

    fn get_status(&self) -> ClusterStatus {
        let mut status = ClusterStatus { epoch: EPOCH, ..ClusterStatus::default() };
        (status.local.pipeline.traffic.prompt_tokens, status.local.cache.hits.computed_tokens) = (1, 1);
        status
    }

    fn list_plans(&self) -> Vec<PlanRecord> {
        Vec::new()
    }

    async fn run_command(&self, command: AdminCommand) -> Result<String, AdminError> {
        Ok(format!("{command:?}"))
    }
}
