//! What the HTTP layer needs from the node behind it.

use crate::model_description::WeightSummary;
use crate::model_name::read_model_name;
use crate::shared_prompts::PrefixDigestCache;
use crate::{AdminCommand, AdminError, ClusterStatus, ModelDescription, ModelUse, PlanRecord};
use layerpool_chat::ChatTemplate;
use layerpool_grammar::GrammarCompiler;
use layerpool_model::{ModelError, ModelMetadata, SamplingDefaults, VisionConfig};
use layerpool_tokenizer::{Tokenizer, WordPieceTokenizer};
use layerpool_types::{
    ChainId, ContentHash, DeploymentId, EncoderRequest, EncoderSequence, GenerationError, GenerationEvent,
    GenerationRequest, ModelBinding, ModelKey, ModelNameHash, ResolvedName, SamplingParameters,
};
use std::sync::Arc;
use tokio::sync::mpsc;

/// A source of tokens and of cluster state. The synchronous methods must not block.
#[async_trait::async_trait]
pub trait Backend: Send + Sync + 'static {
    /// The model that new requests are tokenized for. The error explains why there is none yet.
    fn get_model(&self) -> Result<Arc<ServedModel>, String>;

    /// Like `get_model`, but waits for a limited time if a chain has a model that `get_model` cannot return yet.
    async fn wait_for_model(&self) -> Result<Arc<ServedModel>, String> {
        self.get_model()
    }

    /// The models beside that of `get_model`.
    fn list_added_models(&self) -> Vec<ModelDescription> {
        Vec::new()
    }

    /// The added model `name`, or else the first encoder for the use case. The error explains why it takes no request.
    async fn find_added_model(
        &self,
        _name: ModelNameHash,
        _use_case: ModelUse,
    ) -> Option<Result<Arc<ServedModel>, String>> {
        None
    }

    /// One vector for each of `sequences`, from an embedding model. A reranker's has one value, the logit.
    async fn compute_embeddings(
        &self,
        _request: EncoderRequest,
        _sequences: &[EncoderSequence],
    ) -> Result<Vec<Vec<f32>>, GenerationError> {
        Err(GenerationError::Invalid("only a cluster serves embedding models".into()))
    }

    /// Starts a request that was tokenized for `model`.
    ///
    /// The response's status line waits for the first event, so a first `Failed` becomes an HTTP error. The
    /// receiver is always drained promptly, however slowly the client reads; dropping it cancels the request.
    fn start_generation(&self, model: ModelBinding, request: GenerationRequest) -> mpsc::Receiver<GenerationEvent>;

    /// Continues a cancelled request after its `tokens`. `origin` is their plan's epoch, and the chain of the last one.
    /// `None` if that plan no longer serves.
    fn resume_generation(
        &self,
        _model: ModelBinding,
        _request: &GenerationRequest,
        _origin: (u64, ChainId),
        _tokens: &[u32],
    ) -> Option<mpsc::Receiver<GenerationEvent>> {
        None
    }

    /// Announces that a follow-up will continue `tokens`, a prefix of what a chain of `epoch` has just computed.
    fn store_prefix(&self, _epoch: u64, _request: &GenerationRequest, _tokens: Vec<u32>) {}

    /// Whether a complete chain is serving.
    fn is_serving(&self) -> bool;

    fn get_status(&self) -> ClusterStatus;

    /// Committed plans, oldest first.
    fn list_plans(&self) -> Vec<PlanRecord>;

    /// The plan `epoch` with every chain that it lists, while all of them are known.
    fn find_plan(&self, _epoch: u64) -> Option<PlanRecord> {
        None
    }

    /// The `PlanRecord::hash` of the plan `epoch`, while `list_plans` has it.
    fn find_plan_hash(&self, _epoch: u64) -> Option<String> {
        None
    }

    /// Runs a command whose caller presented the administration key, and returns the text to show to that caller.
    async fn run_command(&self, command: AdminCommand) -> Result<String, AdminError>;
}

/// A model's tokenizer, chat template and limits. Building one takes time, so a backend keeps it.
pub struct ServedModel {
    pub hash: ContentHash,
    pub name: String,
    pub context_tokens: u32,
    /// False for the default model.
    pub is_added: bool,
    /// For the status.
    pub warning: Option<String>,
    pub(crate) tokenizer: Arc<Tokenizer>,
    pub(crate) grammar_compiler: GrammarCompiler,
    pub(crate) sampling_defaults: SamplingDefaults,
    pub(crate) use_case: ModelUse,
    /// For an embedding model or a reranker: its tokenizer, the prompt that precedes each text, and the length of its vectors.
    pub(crate) embedding: Option<(WordPieceTokenizer, String, usize)>,
    pub(crate) vision: Option<VisionConfig>,
    /// The error explains why chat requests are refused; raw completions still work.
    pub(crate) template: Result<ChatTemplate, String>,
    pub(crate) prefix_digests: PrefixDigestCache,
    pub(crate) weights: WeightSummary,
}

impl ServedModel {
    /// `hash` is the manifest hash. Blocks while it builds the tokenizer.
    pub fn new(hash: ContentHash, metadata: &ModelMetadata, context_tokens: u32) -> Result<Self, ModelError> {
        let tool_source = metadata.named_chat_templates.get("tool_use").map(String::as_str);
        let template = match &metadata.chat_template {
            Some(source) => ChatTemplate::new(source, tool_source).map_err(|error| error.to_string()),
            None => Err("the model has no chat template; use /v1/completions".to_owned()),
        };
        let tokenizer = Tokenizer::get_shared_instance(&metadata.vocabulary)?;
        let config = &metadata.header.config;
        let word_piece =
            config.text_encoder.map(|encoder| WordPieceTokenizer::new(&metadata.vocabulary, encoder.word_piece));
        let settings = &metadata.embedding_settings;
        let vector_length = settings.truncated_length.unwrap_or(config.hidden_size);
        Ok(Self {
            use_case: match config.text_encoder {
                Some(encoder) if encoder.is_reranker => ModelUse::Reranking,
                Some(_) => ModelUse::Embedding,
                None => ModelUse::Generation,
            },
            embedding: word_piece.transpose()?.map(|tokenizer| (tokenizer, settings.prompt.clone(), vector_length)),
            hash,
            name: metadata.header.name.clone(),
            context_tokens,
            is_added: false,
            warning: metadata.describe_missing_file(),
            grammar_compiler: GrammarCompiler::new(tokenizer.clone()),
            sampling_defaults: metadata.sampling,
            vision: metadata.header.config.vision,
            tokenizer,
            template,
            weights: WeightSummary::new(hash, &metadata.header, vector_length),
            prefix_digests: PrefixDigestCache::default(),
        })
    }

    pub fn get_binding(&self) -> ModelBinding {
        let deployment =
            if self.is_added { DeploymentId::Added(ModelNameHash::new(&self.name)) } else { DeploymentId::Default };
        ModelBinding { key: ModelKey { hash: self.hash, context_tokens: self.context_tokens }, deployment }
    }

    /// `body` is that of a request which has selected this model.
    pub(crate) fn build_resolved_name(&self, body: &[u8]) -> ResolvedName {
        ResolvedName { name: read_model_name(body), binding: self.get_binding() }
    }

    /// The model's own settings, and OpenAI's defaults where it has none.
    pub(crate) fn get_default_sampling(&self) -> SamplingParameters {
        let (own, neutral) = (&self.sampling_defaults, SamplingParameters::default());
        SamplingParameters {
            temperature: own.temperature.unwrap_or(neutral.temperature),
            top_k: own.top_k.unwrap_or(neutral.top_k),
            top_p: own.top_p.unwrap_or(neutral.top_p),
            min_p: own.min_p.unwrap_or(neutral.min_p),
            presence_penalty: own.presence_penalty.unwrap_or(neutral.presence_penalty),
            frequency_penalty: own.frequency_penalty.unwrap_or(neutral.frequency_penalty),
            ..neutral
        }
    }
}
