//! Fits texts into an encoder's context. A longer text becomes several **windows**, unless the request asks otherwise.

use super::fields::Fields;
use crate::ServedModel;
use crate::error::ApiError;
use layerpool_tokenizer::WordPieceTokenizer;
use layerpool_types::EncoderSequence;
use std::ops::Range;

/// OpenAI's limit.
const MAX_INPUT_COUNT: usize = 2048;
/// Of all windows. They fit into one message between nodes.
const MAX_TOKEN_COUNT: usize = 1_000_000;
/// The boundary tokens of a pair, and one token of each text.
const MIN_CONTEXT_TOKENS: usize = 5;
/// A document's windows share this fraction, so that one of them has the sentence at a cut.
const OVERLAP_DIVISOR: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
enum OverflowPolicy {
    Split,
    Truncate,
    Refuse,
}

#[derive(Default)]
pub struct WindowList {
    pub sequences: Vec<EncoderSequence>,
    /// For each input, the indexes of its sequences.
    pub input_ranges: Vec<Range<usize>>,
    pub token_count: usize,
}

pub struct WindowBuilder<'a> {
    model_name: &'a str,
    tokenizer: &'a WordPieceTokenizer,
    prompt: &'a str,
    /// The name of the request's list of inputs.
    parameter: &'static str,
    policy: OverflowPolicy,
    max_length: usize,
    pub list: WindowList,
}

impl<'a> WindowBuilder<'a> {
    /// Takes `truncate` as in Ollama, and `truncate_prompt_tokens` as in vLLM.
    pub fn new(
        fields: &mut Fields,
        model: &'a ServedModel,
        parameter: &'static str,
        input_count: usize,
    ) -> Result<Self, ApiError> {
        if !(1..=MAX_INPUT_COUNT).contains(&input_count) {
            return Err(
                fields.build_error(parameter, format!("expected 1 to {MAX_INPUT_COUNT} strings, got {input_count}"))
            );
        }
        let (tokenizer, prompt, _) = model.embedding.as_ref().expect("the request has selected an encoder");
        let context_tokens = model.context_tokens as usize;
        let length = match fields.get_value("truncate_prompt_tokens") == -1 {
            true => fields.take_optional::<i8>("truncate_prompt_tokens")?.map(|_| context_tokens),
            false => fields.take_in_range("truncate_prompt_tokens", MIN_CONTEXT_TOKENS..=context_tokens)?,
        };
        let policy = match (fields.take_optional("truncate")?, length) {
            (Some(false), Some(_)) => {
                return Err(fields.build_error("truncate", "false contradicts truncate_prompt_tokens"));
            }
            (Some(false), None) => OverflowPolicy::Refuse,
            (None, None) => OverflowPolicy::Split,
            _ => OverflowPolicy::Truncate,
        };
        let (max_length, list) = (length.unwrap_or(context_tokens), WindowList::default());
        Ok(Self { model_name: &model.name, tokenizer, prompt, parameter, policy, max_length, list })
    }

    /// Each window begins with the model's prompt.
    pub fn add_text(&mut self, text: &str) -> Result<(), ApiError> {
        let mut tokens = self.encode_words(&[self.prompt, text].concat());
        let words = tokens.split_off(self.encode_words(self.prompt).len().min(tokens.len()));
        let (text_length, [first_token, separator]) =
            (self.check_length(tokens.len() + 2, words.len())?, self.tokenizer.get_boundary_tokens());
        for window in self.split_words(&words, text_length, 0) {
            self.add_sequence([&[first_token], &tokens[..], window, &[separator]].concat(), None)?;
        }
        self.finish_input();
        Ok(())
    }

    pub fn encode_query(&self, query: &str) -> Vec<u32> {
        self.encode_words(&[self.prompt, query].concat())
    }

    /// Without the boundary tokens.
    pub fn encode_words(&self, text: &str) -> Vec<u32> {
        let tokens = self.tokenizer.encode_text(text);
        tokens[1..tokens.len() - 1].to_vec()
    }

    /// Pairs each window of `query` with each one of `document`. If both are long, each gets half of the context.
    pub fn add_pair(&mut self, query: &[u32], document: &[u32]) -> Result<(), ApiError> {
        let (text_length, [first_token, separator]) =
            (self.check_length(3, query.len() + document.len())?, self.tokenizer.get_boundary_tokens());
        // As in Transformers, the longer text gets an odd token.
        let half_length = (text_length + usize::from(query.len() > document.len())) / 2;
        let query_length = half_length.max(text_length.saturating_sub(document.len()));
        for query in self.split_words(query, query_length, 0) {
            let document_length = text_length - query.len();
            for window in self.split_words(document, document_length, document_length / OVERLAP_DIVISOR) {
                let tokens = [&[first_token], query, &[separator], window, &[separator]].concat();
                self.add_sequence(tokens, Some(query.len() + 2))?;
            }
        }
        self.finish_input();
        Ok(())
    }

    /// Returns how many of the `text_count` tokens a window may have beside the `fixed_count` that each has.
    fn check_length(&self, fixed_count: usize, text_count: usize) -> Result<usize, ApiError> {
        let (token_count, Self { max_length, model_name, parameter, .. }) = (fixed_count + text_count, self);
        if token_count <= *max_length || self.policy != OverflowPolicy::Refuse && fixed_count + 2 <= *max_length {
            return Ok(max_length - fixed_count);
        }
        let reason = format!(
            "it has {token_count} tokens, and the maximum context length of {model_name} is {max_length} tokens"
        );
        let error = ApiError::from_parameter(&format!("{parameter}[{}]", self.list.input_ranges.len()), reason);
        Err(ApiError { code: "context_length_exceeded", ..error })
    }

    fn split_words<'b>(&self, tokens: &'b [u32], max_length: usize, overlap: usize) -> Vec<&'b [u32]> {
        match self.policy {
            OverflowPolicy::Truncate => vec![&tokens[..tokens.len().min(max_length)]],
            _ => split_evenly(tokens, max_length, overlap, |id| self.tokenizer.is_word_start(id)),
        }
    }

    fn add_sequence(&mut self, tokens: Vec<u32>, second_text_index: Option<usize>) -> Result<(), ApiError> {
        self.list.token_count += tokens.len();
        if self.list.token_count > MAX_TOKEN_COUNT {
            return Err(ApiError::from_parameter(
                self.parameter,
                format!("expected at most {MAX_TOKEN_COUNT} tokens in all"),
            ));
        }
        self.list.sequences.push(EncoderSequence { tokens, second_text_index });
        Ok(())
    }

    fn finish_input(&mut self) {
        let start = self.list.input_ranges.last().map_or(0, |range| range.end);
        self.list.input_ranges.push(start..self.list.sequences.len());
    }
}

/// The windows have similar lengths, and end between words unless a word is very long.
fn split_evenly(
    mut tokens: &[u32],
    max_length: usize,
    overlap: usize,
    is_word_start: impl Fn(u32) -> bool,
) -> Vec<&[u32]> {
    let mut windows = Vec::new();
    while tokens.len() > max_length {
        let find_cut =
            |index: usize| (index - index / 4..=index).rfind(|&each| is_word_start(tokens[each])).unwrap_or(index);
        let window_count = (tokens.len() - overlap).div_ceil(max_length - overlap);
        let end = find_cut((tokens.len() - overlap).div_ceil(window_count) + overlap);
        windows.push(&tokens[..end]);
        tokens = &tokens[if overlap == 0 { end } else { find_cut(end - overlap) }..];
    }
    windows.push(tokens);
    windows
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn windows_fit_and_cover_every_token(token_count in 0..2000u32, max_length in 1..300usize, word_length in 1..40u32) {
            let tokens = Vec::from_iter(0..token_count);
            for overlap in [0, max_length / OVERLAP_DIVISOR] {
                let windows = split_evenly(&tokens, max_length, overlap, |id| id % word_length == 0);
                prop_assert!(windows.iter().all(|window| window.len() <= max_length));
                prop_assert_eq!(windows.len() == 1, tokens.len() <= max_length);
                let mut covered = windows.concat();
                prop_assert!(covered.len() >= tokens.len() + overlap * (windows.len() - 1));
                if overlap > 0 {
                    covered.sort();
                    covered.dedup();
                }
                prop_assert_eq!(&covered, &tokens);
            }
        }
    }
}
