//! An embedding model turns each sequence of tokens into one vector, and a cross-encoder into one logit.

use super::attention::pad_length;
use super::operations::LayerNorm;
use super::{Encoder, EncoderInput, EncoderPass, Step};
use crate::arena::count_resident_bytes;
use crate::batch::check_tokens;
use crate::error::ensure_argument;
use crate::layout::{ShardLayout, Vector};
use crate::profile::profile_weights;
use crate::{EngineError, LoadedShard};
use layerpool_kernels::{Isa, add_scaled, compute_dot_product, compute_sigmoid};
use layerpool_model::{ModelConfig, ModelHeader};
use layerpool_types::{EncoderSequence, ModelProfile, ShardKey, Share};
use std::sync::Arc;

/// A query waits for one batch of each other request, so batches are no larger than a few steps.
const MIN_BATCH_ROWS: usize = 1536;

/// The locations of the tensors in the head shard.
pub(crate) struct TextLayers {
    encoder: Encoder,
    position_table: Vector,
    type_table: Vector,
    input_norm: LayerNorm,
    pools_first_token: bool,
    unpooled_token_count: usize,
    classifier: Option<Classifier>,
}

/// Two projections of one row, each with its weight and its bias.
struct Classifier([[Vector; 2]; 2]);

impl Classifier {
    fn new(layout: &ShardLayout) -> Result<Self, EngineError> {
        let find_projection = |stem| {
            let [weight, bias] = ["weight", "bias"].map(|suffix| layout.require_vector(&format!("{stem}.{suffix}")));
            Ok::<_, EngineError>([weight?, bias?])
        };
        Ok(Self([find_projection("pooler.dense")?, find_projection("classifier")?]))
    }

    fn compute_logit(&self, isa: Isa, weights: &[u8], row: &[f32]) -> f32 {
        let project_row = |[weight, bias]: &[Vector; 2], input: &[f32]| {
            let rows = weight.get_values(weights).chunks(input.len()).zip(bias.get_values(weights));
            Vec::from_iter(rows.map(|(row, bias)| compute_dot_product(isa, row, input) + bias))
        };
        let compute_tanh = |value: f32| 2.0 * compute_sigmoid(2.0 * value) - 1.0;
        project_row(&self.0[1], &Vec::from_iter(project_row(&self.0[0], row).into_iter().map(compute_tanh)))[0]
    }
}

impl TextLayers {
    /// `None` unless the shard of `layout` has them.
    pub fn find_in_shard(config: &ModelConfig, layout: &ShardLayout) -> Result<Option<Self>, EngineError> {
        let Some(text_config) = config.text_encoder.filter(|_| layout.key == ShardKey::Head) else { return Ok(None) };
        Ok(Some(Self {
            encoder: Encoder::new(text_config.encoder, layout, "", MIN_BATCH_ROWS.max(config.context_limit as usize))?,
            position_table: layout.require_vector("position_embd.weight")?,
            type_table: layout.require_vector("token_types.weight")?,
            input_norm: LayerNorm::new(layout, "token_embd_norm")?,
            pools_first_token: text_config.pools_first_token,
            unpooled_token_count: text_config.unpooled_token_count.unwrap_or(0),
            classifier: text_config.is_reranker.then(|| Classifier::new(layout)).transpose()?,
        }))
    }

    pub fn count_workspace_bytes(&self) -> usize {
        self.encoder.count_workspace_bytes(|_| 0)
    }
}

/// `None` for a model that generates text.
pub(crate) fn build_encoder_profile(header: &ModelHeader) -> Result<Option<ModelProfile>, EngineError> {
    let head_layout = ShardLayout::new(header, ShardKey::Head, Share::WHOLE)?;
    let Some(layers) = TextLayers::find_in_shard(&header.config, &head_layout)? else { return Ok(None) };
    let mut head = profile_weights(header, &head_layout);
    head.resident_bytes += count_resident_bytes(layers.count_workspace_bytes());
    Ok(Some(ModelProfile {
        name: header.name.clone(),
        embedding: profile_weights(header, &ShardLayout::new(header, ShardKey::Embedding, Share::WHOLE)?),
        head,
        metadata_bytes: header.metadata_bytes,
        context_limit: header.config.context_limit,
        is_reranker: layers.classifier.is_some(),
        ..ModelProfile::default()
    }))
}

pub struct TextEncoder {
    layers: TextLayers,
    embedding: Arc<LoadedShard>,
    head: Arc<LoadedShard>,
    vocabulary_size: usize,
    max_length: usize,
}

impl TextEncoder {
    pub fn new(config: &ModelConfig, shards: &[Arc<LoadedShard>]) -> Result<Self, EngineError> {
        let find_shard =
            |key| shards.iter().find(|shard| shard.get_key() == key).cloned().ok_or(EngineError::MissingShard(key));
        let (embedding, head) = (find_shard(ShardKey::Embedding)?, find_shard(ShardKey::Head)?);
        let layers = TextLayers::find_in_shard(config, &head.layout)?;
        let layers = layers.ok_or_else(|| EngineError::UnsupportedModel("it is no embedding model".into()))?;
        Ok(Self {
            layers,
            embedding,
            head,
            vocabulary_size: config.vocabulary_size,
            max_length: config.context_limit as usize,
        })
    }

    /// Takes one batch from the start of `sequences`, which is not empty. The pass's output has one vector for each.
    pub fn start_pass(self: &Arc<Self>, sequences: &mut &[EncoderSequence]) -> Result<EncoderPass, EngineError> {
        let (mut lengths, mut free_rows) = (Vec::new(), self.layers.encoder.max_row_count);
        for sequence in sequences.iter() {
            let length = sequence.tokens.len();
            ensure_argument!(
                sequence.second_text_index.is_some() == self.layers.classifier.is_some(),
                "a cross-encoder takes pairs of texts, and an embedding model single ones"
            );
            ensure_argument!(
                (1..=self.max_length).contains(&length),
                "an input has {length} tokens; expected 1 to {}",
                self.max_length
            );
            let Some(row_count) = free_rows.checked_sub(pad_length(length)) else { break };
            free_rows = row_count;
            lengths.push(length);
        }
        let batch = sequences.split_off(..lengths.len()).expect("each length is that of a sequence");
        let rows = Vec::from_iter(batch.iter().flat_map(|sequence| {
            let get_type = |position| usize::from(sequence.second_text_index.is_some_and(|index| position >= index));
            let tokens = sequence.tokens.iter().enumerate();
            tokens.map(move |(position, &token)| InputRow { token, position, token_type: get_type(position) })
        }));
        check_tokens(rows.iter().map(|row| row.token), self.vocabulary_size)?;
        let input = Box::new(TextInput { model: self.clone(), rows });
        let result_length = if self.layers.classifier.is_some() { 1 } else { self.layers.encoder.config.hidden_size };
        Ok(EncoderPass::new(self.head.clone(), input, &lengths, lengths.len() * result_length))
    }
}

#[derive(Clone, Copy)]
struct InputRow {
    token: u32,
    position: usize,
    token_type: usize,
}

struct TextInput {
    model: Arc<TextEncoder>,
    rows: Vec<InputRow>,
}

impl EncoderInput for TextInput {
    fn get_encoder(&self) -> &Encoder {
        &self.model.layers.encoder
    }

    fn embed_rows(&self, step: &mut Step) {
        let TextEncoder { layers, embedding, vocabulary_size, .. } = &*self.model;
        let (isa, weights, (table, _)) = (step.pool.get_isa(), step.weights, &embedding.layout.tensors[0]);
        let rows = &self.rows[step.rows.clone()];
        let row_bytes = table.byte_count as usize / vocabulary_size;
        step.pool.map_rows(rows.len(), &mut step.residuals, |index, row| {
            let (width, InputRow { token, position, token_type }) = (row.len(), rows[index]);
            table.tensor_type.dequantize_row(&embedding.weights[token as usize * row_bytes..][..row_bytes], row);
            add_scaled(isa, row, &layers.type_table.get_values(weights)[token_type * width..][..width], 1.0);
            add_scaled(isa, row, &layers.position_table.get_values(weights)[position * width..][..width], 1.0);
            layers.input_norm.normalize_row(isa, weights, layers.encoder.config.norm_epsilon, row);
        });
    }

    fn finish_rows(&self, step: &mut Step, output: &mut [f32]) {
        let isa = step.pool.get_isa();
        if let Some(classifier) = &self.model.layers.classifier {
            for (sequence, logit) in step.sequences.iter().zip(output) {
                if step.rows.contains(&sequence.rows.start) {
                    let row = step.residuals.get_row(sequence.rows.start - step.rows.start);
                    *logit = classifier.compute_logit(isa, step.weights, row);
                }
            }
            return;
        }
        for (sequence, sum) in step.sequences.iter().zip(output.chunks_mut(step.residuals.get_width())) {
            // A prompt that ends within a word can have more tokens than it has together with the text.
            let first_row = (sequence.rows.start + self.model.layers.unpooled_token_count).min(sequence.rows.end - 1);
            let end_row = if self.model.layers.pools_first_token { first_row + 1 } else { sequence.rows.end };
            for row in first_row.max(step.rows.start)..end_row.min(step.rows.end) {
                add_scaled(isa, sum, step.residuals.get_row(row - step.rows.start), 1.0);
            }
            if step.rows.contains(&(end_row - 1)) {
                let norm = compute_dot_product(isa, sum, sum).sqrt().max(f32::MIN_POSITIVE);
                sum.iter_mut().for_each(|value| *value /= norm);
            }
        }
    }
}
