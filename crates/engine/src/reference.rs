//! The single-machine reference: one request at a time, with no prefix cache, scheduler or speculation.

use crate::error::ensure_argument;
use crate::{ComputePool, EngineError, LoadedShard, Segment, StageModel, load_shard};
use layerpool_kernels::Isa;
use layerpool_model::ModelFile;
use layerpool_types::{
    FinishReason, GenerationError, GenerationEvent, GenerationRequest, PAGE_TOKENS, ShardKey, Share,
};
use parking_lot::Mutex;
use std::sync::Arc;

/// A whole model in one process.
pub struct Reference {
    pool: ComputePool,
    stage: StageModel,
    context_tokens: u32,
    page_table: Vec<u32>,
    activations: Vec<f32>,
}

/// Loads every weight shard of `model`, on the threads of `pool`.
pub fn load_all_shards(model: &ModelFile, pool: &mut ComputePool) -> Result<Vec<Arc<LoadedShard>>, EngineError> {
    load_shards(model, pool, |_| true)
}

fn load_shards(
    model: &ModelFile,
    pool: &mut ComputePool,
    is_included: fn(&ShardKey) -> bool,
) -> Result<Vec<Arc<LoadedShard>>, EngineError> {
    let (header, isa) = (model.get_header(), pool.get_isa());
    let keys: Vec<ShardKey> = header.shards.keys().copied().filter(is_included).collect();
    let shards = Mutex::new(Vec::new());
    pool.run_tasks(keys.len(), &|index| {
        let shard = load_shard(header, keys[index], Share::WHOLE, isa, &mut model.open_shard(keys[index]));
        shards.lock().push(shard.map(Arc::new));
    });
    shards.into_inner().into_iter().collect()
}

impl Reference {
    pub fn load_model(
        model: &ModelFile,
        context_tokens: u32,
        thread_count: usize,
        isa: Isa,
    ) -> Result<Self, EngineError> {
        let header = model.get_header();
        let mut pool = ComputePool::new(thread_count, isa)?;
        let page_count = context_tokens.div_ceil(PAGE_TOKENS);
        let shards = load_shards(model, &mut pool, |&key| key != ShardKey::Prediction)?;
        let stage = StageModel::new(header, 0..header.config.layer_count as u32, Share::WHOLE, shards, page_count)?
            .with_vocabulary(&model.get_metadata().vocabulary)?;
        Ok(Self { pool, stage, context_tokens, page_table: (0..page_count).collect(), activations: Vec::new() })
    }

    /// Emits `Started` (with epoch 0), the tokens and `Finished`, or `Failed`. Stops when `emit` returns false.
    pub fn generate_tokens(&mut self, request: &GenerationRequest, mut emit: impl FnMut(GenerationEvent) -> bool) {
        if let Err(error) = self.run_request(request, &mut emit) {
            emit(GenerationEvent::Failed(GenerationError::Invalid(error.to_string())));
        }
    }

    /// Calls `receive_logits(position, logits)` with the prediction that follows each of `tokens`.
    pub fn evaluate_tokens(
        &mut self,
        tokens: &[u32],
        mut receive_logits: impl FnMut(usize, &[f32]),
    ) -> Result<(), EngineError> {
        let chunk_rows = self.stage.get_max_batch_rows();
        for (chunk, start_position) in tokens.chunks(chunk_rows).zip((0..).step_by(chunk_rows)) {
            self.run_chunk(chunk, start_position)?;
            let rows: Vec<&[f32]> = self.activations.chunks_exact(self.stage.get_row_width()).collect();
            self.stage
                .compute_logits(&mut self.pool, &rows, |row, logits| receive_logits(start_position + row, logits))?;
        }
        Ok(())
    }

    fn run_request(
        &mut self,
        request: &GenerationRequest,
        emit: &mut impl FnMut(GenerationEvent) -> bool,
    ) -> Result<(), EngineError> {
        let (prompt_length, max_tokens) = (request.prompt.len(), request.max_tokens as usize);
        ensure_argument!(
            prompt_length > 0 && max_tokens > 0 && prompt_length + max_tokens <= self.context_tokens as usize,
            "the prompt has {prompt_length} tokens and max_tokens is {max_tokens}; expected at least 1 each and at most {} together",
            self.context_tokens
        );
        let (chunk_rows, row_width, mut position) = (self.stage.get_max_batch_rows(), self.stage.get_row_width(), 0);
        while position < prompt_length {
            let positions = position..prompt_length.min(position + chunk_rows);
            let rows = self.stage.embed_span(&mut self.pool, (&request.prompt, &request.images), positions)?;
            for chunk in rows.chunks(chunk_rows * row_width) {
                chunk.clone_into(&mut self.activations);
                self.run_activations(position)?;
                position += chunk.len() / row_width;
            }
        }
        let mut sampler = self.stage.create_sampler(request.sampling.clone());
        let mut is_open = emit(GenerationEvent::Started { epoch: 0, cached_tokens: 0 });
        let mut tokens = request.prompt.clone();
        while is_open {
            let last_row = &self.activations[self.activations.len() - self.stage.get_row_width()..];
            let mut id = 0;
            self.stage.compute_logits(&mut self.pool, &[last_row], |_, logits| {
                let token = sampler.sample_token(logits, position as u32);
                id = token.id;
                is_open = emit(GenerationEvent::Token(token));
            })?;
            let is_stop_token = request.stop_tokens.contains(&id);
            if is_open && (is_stop_token || position + 1 == prompt_length + max_tokens) {
                emit(GenerationEvent::Finished(if is_stop_token {
                    FinishReason::StopToken
                } else {
                    FinishReason::Length
                }));
                break;
            }
            tokens.push(id);
            self.activations =
                self.stage.embed_span(&mut self.pool, (&tokens, &request.images), position..position + 1)?;
            self.run_activations(position)?;
            position += 1;
        }
        Ok(())
    }

    /// Leaves the last layer's output in `self.activations`.
    fn run_chunk(&mut self, tokens: &[u32], start_position: usize) -> Result<(), EngineError> {
        self.activations.resize(tokens.len() * self.stage.get_row_width(), 0.0);
        self.stage.embed_tokens(tokens, &mut self.activations)?;
        self.run_activations(start_position)
    }

    fn run_activations(&mut self, start_position: usize) -> Result<(), EngineError> {
        let segment = Segment {
            activations: &mut self.activations,
            start_position: start_position as u32,
            page_table: &self.page_table,
            state: Default::default(),
        };
        self.stage.run_layers(&mut self.pool, self.stage.get_layer_range(), &mut [segment])
    }
}
