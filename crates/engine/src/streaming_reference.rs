//! The reference for a model that does not fit in memory. It cannot generate, but it checks recorded answers.
//!
//! Each layer is loaded once and run over all recorded tokens. Each position is then sampled as its request would
//! have sampled it. If every sample equals the recorded token, then by induction [`crate::Reference`] generates that
//! answer.

use crate::error::ensure_argument;
use crate::{ComputePool, EngineError, Sampler, Segment, StageModel, load_shard};
use layerpool_model::ModelFile;
use layerpool_types::{GenerationRequest, ModelProfile, PAGE_TOKENS, SampledToken, ShardKey, Share};
use std::sync::Arc;

pub struct RecordedAnswer {
    pub request: GenerationRequest,
    /// A final stop token may be left out.
    pub tokens: Vec<u32>,
}

pub struct StreamingReference<'a> {
    pub model: &'a ModelFile,
    pub pool: ComputePool,
    /// Answers whose activations need more memory than this are divided over several passes through the model.
    pub max_activation_bytes: usize,
}

/// The input rows of one answer.
struct Sequence {
    answer_index: usize,
    tokens: Vec<u32>,
    prompt_length: usize,
    /// The preceding sequence leaves the KV of all earlier positions in the cache.
    start_position: usize,
}

impl Sequence {
    fn get_new_tokens(&self) -> &[u32] {
        &self.tokens[self.start_position..]
    }
}

/// Sorted, so that each sequence shares as long a prefix with its predecessor as with any earlier one. A state
/// cannot return to an earlier position, so with `has_state` a sequence shares all of its predecessor or nothing.
fn list_sequences(answers: &[&RecordedAnswer], has_state: bool) -> Vec<Sequence> {
    let build_sequence = |(answer_index, answer): (usize, &&RecordedAnswer)| {
        let GenerationRequest { prompt, max_tokens, .. } = &answer.request;
        let input_count = answer.tokens.len().min(max_tokens.saturating_sub(1) as usize);
        let tokens = [prompt, &answer.tokens[..input_count]].concat();
        Sequence { answer_index, tokens, prompt_length: prompt.len(), start_position: 0 }
    };
    let mut sequences: Vec<_> = answers.iter().enumerate().map(build_sequence).collect();
    sequences.sort_by(|left, right| left.tokens.cmp(&right.tokens));
    for index in 1..sequences.len() {
        let pairs = sequences[index - 1].tokens.iter().zip(&sequences[index].tokens);
        let shared_count = pairs.take_while(|(left, right)| left == right).count();
        // The last prompt row yields the first logits.
        let start_position = shared_count.min(sequences[index].prompt_length.saturating_sub(1));
        if !has_state || start_position == sequences[index - 1].tokens.len() {
            sequences[index].start_position = start_position;
        }
    }
    sequences
}

/// Divides the indices of `answers` into `part_count` parts of about equal arithmetic. A conversation stays in one part.
pub fn divide_answers(answers: &[&RecordedAnswer], profile: &ModelProfile, part_count: usize) -> Vec<Vec<usize>> {
    let count_operations = |sequence: &Sequence| -> u64 {
        let mean_position = (sequence.start_position + sequence.tokens.len()) as u64 / 2;
        let layers = profile
            .layers
            .iter()
            .map(|layer| layer.count_fixed_operations() + layer.attention_operations * mean_position);
        layers.sum::<u64>() * sequence.get_new_tokens().len() as u64
    };
    let sequences = list_sequences(answers, profile.has_state());
    let mut conversations: Vec<(u64, &[Sequence])> = sequences
        .chunk_by(|previous, next| 2 * next.start_position >= previous.prompt_length)
        .map(|turns| (turns.iter().map(count_operations).sum(), turns))
        .collect();
    conversations.sort_by_key(|&(operation_count, _)| std::cmp::Reverse(operation_count));
    let mut parts = vec![(0, Vec::new()); part_count.max(1)];
    for (operation_count, turns) in conversations {
        let part = parts.iter_mut().min_by_key(|part| part.0).expect("there is at least one part");
        part.0 += operation_count;
        part.1.extend(turns.iter().map(|turn| turn.answer_index));
    }
    parts.into_iter().map(|(_, indices)| indices).collect()
}

impl StreamingReference<'_> {
    /// For each answer, returns the tokens that its request generates, up to and including the first that the answer
    /// does not have. Calls `report_progress` with the share of the work that is done.
    pub fn resample_answers(
        &mut self,
        answers: &[&RecordedAnswer],
        report_progress: impl FnMut(f64),
    ) -> Result<Vec<Vec<SampledToken>>, EngineError> {
        let mut all_samples = self.sample_all_positions(answers, report_progress, Sampler::sample_token)?;
        for (samples, answer) in all_samples.iter_mut().zip(answers) {
            let equal_count = samples.iter().zip(&answer.tokens).take_while(|(sample, id)| sample.id == **id).count();
            samples.truncate(equal_count + 1);
        }
        Ok(all_samples)
    }

    /// For each position of each answer, returns what `sample_logits` makes of the request's sampler, the logits after the
    /// recorded tokens, and the position.
    pub fn sample_all_positions<Sample: Clone>(
        &mut self,
        answers: &[&RecordedAnswer],
        mut report_progress: impl FnMut(f64),
        sample_logits: fn(&mut Sampler, &[f32], u32) -> Sample,
    ) -> Result<Vec<Vec<Sample>>, EngineError> {
        ensure_argument!(answers.iter().all(|answer| !answer.request.prompt.is_empty()), "a prompt has no token");
        let config = &self.model.get_header().config;
        let passes = split_passes(
            list_sequences(answers, crate::build_profile(self.model.get_header())?.has_state()),
            self.max_activation_bytes / size_of::<f32>() / config.get_row_width(),
        );
        let mut samples = vec![Vec::new(); answers.len()];
        for (pass_index, sequences) in passes.iter().enumerate() {
            let mut activations = self.embed_sequences(answers, sequences)?;
            for layer in 0..config.layer_count {
                self.run_layer(layer as u32, sequences, &mut activations)?;
                report_progress(
                    (pass_index as f64 + (layer + 1) as f64 / config.layer_count as f64) / passes.len() as f64,
                );
            }
            let mut head =
                self.load_stage(ShardKey::Head, 1)?.with_vocabulary(&self.model.get_metadata().vocabulary)?;
            for (sequence, rows) in sequences.iter().zip(&activations) {
                let rows = &rows[(sequence.prompt_length - 1 - sequence.start_position) * config.get_row_width()..];
                samples[sequence.answer_index] =
                    self.sample_rows(&mut head, answers[sequence.answer_index], rows, sample_logits)?;
            }
        }
        Ok(samples)
    }

    fn embed_sequences(
        &mut self,
        answers: &[&RecordedAnswer],
        sequences: &[Sequence],
    ) -> Result<Vec<Vec<f32>>, EngineError> {
        let stage = self.load_stage(ShardKey::Embedding, 1)?;
        let embed_sequence = |sequence: &Sequence| {
            let (mut rows, input) =
                (Vec::new(), (&sequence.tokens[..], &answers[sequence.answer_index].request.images));
            while rows.len() < sequence.get_new_tokens().len() * stage.get_row_width() {
                let position = sequence.start_position + rows.len() / stage.get_row_width();
                rows.extend(stage.embed_span(&mut self.pool, input, position..sequence.tokens.len())?);
            }
            Ok(rows)
        };
        sequences.iter().map(embed_sequence).collect()
    }

    /// All sequences use the same pages: each overwrites the KV that follows its shared prefix.
    fn run_layer(
        &mut self,
        layer: u32,
        sequences: &[Sequence],
        activations: &mut [Vec<f32>],
    ) -> Result<(), EngineError> {
        let max_length = sequences.iter().map(|sequence| sequence.tokens.len() as u32).max().unwrap_or(1);
        let page_table = Vec::from_iter(0..max_length.div_ceil(PAGE_TOKENS));
        let mut stage = self.load_stage(ShardKey::Layer(layer), page_table.len() as u32)?;
        let (chunk_rows, row_width) = (stage.get_max_batch_rows(), stage.get_row_width());
        for (sequence, rows) in sequences.iter().zip(activations) {
            let start_positions = (sequence.start_position as u32..).step_by(chunk_rows);
            for (activations, start_position) in rows.chunks_mut(chunk_rows * row_width).zip(start_positions) {
                let segment =
                    Segment { activations, start_position, page_table: &page_table, state: Default::default() };
                stage.run_layers(&mut self.pool, layer..layer + 1, &mut [segment])?;
            }
        }
        Ok(())
    }

    /// `rows` starts with the last row of the prompt.
    fn sample_rows<Sample>(
        &mut self,
        head: &mut StageModel,
        answer: &RecordedAnswer,
        rows: &[f32],
        sample_logits: fn(&mut Sampler, &[f32], u32) -> Sample,
    ) -> Result<Vec<Sample>, EngineError> {
        let rows: Vec<&[f32]> = rows.chunks_exact(head.get_row_width()).collect();
        let mut sampler = head.create_sampler(answer.request.sampling.clone());
        let mut samples = Vec::new();
        head.compute_logits(&mut self.pool, &rows, |index, logits| {
            samples.push(sample_logits(&mut sampler, logits, (answer.request.prompt.len() + index) as u32));
        })?;
        Ok(samples)
    }

    /// A stage that holds only the shard `key`.
    fn load_stage(&self, key: ShardKey, page_count: u32) -> Result<StageModel, EngineError> {
        let header = self.model.get_header();
        let shard = load_shard(header, key, Share::WHOLE, self.pool.get_isa(), &mut self.model.open_shard(key))?;
        let layers = if let ShardKey::Layer(layer) = key { layer..layer + 1 } else { 0..0 };
        StageModel::new(header, layers, Share::WHOLE, vec![Arc::new(shard)], page_count)
    }
}

/// Each pass has at most `max_row_count` rows or a single sequence, and starts with an empty cache.
fn split_passes(sequences: Vec<Sequence>, max_row_count: usize) -> Vec<Vec<Sequence>> {
    let (mut passes, mut row_count) = (Vec::<Vec<Sequence>>::new(), 0);
    for sequence in sequences {
        row_count += sequence.get_new_tokens().len();
        match passes.last_mut().filter(|_| row_count <= max_row_count) {
            Some(pass) => pass.push(sequence),
            None => {
                row_count = sequence.tokens.len();
                passes.push(vec![Sequence { start_position: 0, ..sequence }]);
            }
        }
    }
    passes
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Isa, Reference, build_profile};
    use layerpool_model::SyntheticSpec;
    use layerpool_types::GenerationEvent;

    /// Two conversations of three turns, the last of which is regenerated, with the tokens that `Reference` samples.
    fn record_answers(model: &ModelFile) -> (Vec<RecordedAnswer>, Vec<Vec<SampledToken>>) {
        let mut reference = Reference::load_model(model, 1024, 2, Isa::detect_best()).unwrap();
        let (mut prompts, mut answers, mut all_samples) = ([vec![40], vec![41]], Vec::new(), Vec::new());
        for index in 0..8 {
            let prompt = &mut prompts[index % 2];
            if index < 6 {
                prompt
                    .extend(answers.iter().rev().nth(1).into_iter().flat_map(|answer: &RecordedAnswer| &answer.tokens));
                prompt.extend((0..170).map(|offset| 32 + (offset * (index as u32 + 2)) % 90));
            }
            let mut request = GenerationRequest::new(prompt.clone(), 12);
            (request.sampling.seed, request.sampling.frequency_penalty) = (index as u64, 0.5);
            request.sampling.top_logprob_count = Some(2);
            let mut samples = Vec::new();
            reference.generate_tokens(&request, |event| {
                if let GenerationEvent::Token(token) = event {
                    samples.push(token);
                }
                true
            });
            answers.push(RecordedAnswer { request, tokens: samples.iter().map(|token| token.id).collect() });
            all_samples.push(samples);
        }
        (answers, all_samples)
    }

    #[test]
    fn samples_equal_the_reference_and_end_at_a_changed_token() {
        for (architecture, max_activation_bytes) in [
            ("qwen3moe", usize::MAX),
            ("deepseek2", usize::MAX),
            ("glm-dsa", usize::MAX),
            ("qwen35", usize::MAX),
            ("llama", 200_000),
        ] {
            let model = SyntheticSpec::build_small(architecture).open_model().unwrap();
            let (mut answers, mut expected) = record_answers(&model);
            answers[2].tokens[5] ^= 1;
            expected[2].truncate(6);
            let pool = ComputePool::new(2, Isa::detect_best()).unwrap();
            let mut reference = StreamingReference { model: &model, pool, max_activation_bytes };
            assert_eq!(
                reference.resample_answers(&Vec::from_iter(&answers), |_| {}).unwrap(),
                expected,
                "{architecture}"
            );
        }
    }

    #[test]
    fn turns_of_a_conversation_share_their_rows_and_their_part() {
        let model = SyntheticSpec::build_small("llama").open_model().unwrap();
        let answers = record_answers(&model).0;
        let answers = Vec::from_iter(&answers);
        let row_count: usize =
            list_sequences(&answers, false).iter().map(|sequence| sequence.get_new_tokens().len()).sum();
        assert_eq!(row_count, 2 * (3 * (170 + 12) + 12));
        let mut parts = divide_answers(&answers, &build_profile(model.get_header()).unwrap(), 3);
        parts.iter_mut().for_each(|part| part.sort());
        assert_eq!(parts, [vec![0, 2, 4, 6], vec![1, 3, 5, 7], vec![]]);
    }
}
