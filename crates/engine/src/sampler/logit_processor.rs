//! The changes to logits that depend on earlier tokens: penalties and the grammar's mask.

use layerpool_grammar::{GrammarCompiler, GrammarError, GrammarMatcher};
use layerpool_types::SamplingParameters;
use std::collections::BTreeMap;

#[derive(Default)]
pub struct LogitProcessor {
    /// How often each token was generated. Empty without a presence or frequency penalty.
    token_counts: BTreeMap<u32, u32>,
    /// For each token, the value of `history_length` before its last occurrence. Empty without a repetition penalty.
    last_indexes: BTreeMap<u32, u32>,
    history_length: u32,
    /// `None` without a grammar, and once the grammar has failed.
    matcher: Option<Box<GrammarMatcher>>,
    grammar_error: Option<GrammarError>,
}

impl LogitProcessor {
    pub fn new(parameters: &SamplingParameters, compiler: Option<&GrammarCompiler>) -> Self {
        let mut processor =
            match parameters.grammar.as_ref().and_then(|grammar| Some(compiler?.compile_grammar(grammar))) {
                Some(Ok(matcher)) => Self { matcher: Some(Box::new(matcher)), ..Self::default() },
                result => Self { grammar_error: result.and_then(Result::err), ..Self::default() },
            };
        for &id in parameters.repetition_penalty.iter().flat_map(|penalty| &penalty.prompt_tokens) {
            processor.extend_history(id);
        }
        processor
    }

    /// A copy without the grammar.
    pub fn clone_penalties(&self) -> Self {
        let (token_counts, last_indexes) = (self.token_counts.clone(), self.last_indexes.clone());
        Self { token_counts, last_indexes, history_length: self.history_length, ..Self::default() }
    }

    pub fn has_grammar_failed(&self, parameters: &SamplingParameters) -> bool {
        parameters.grammar.is_some() && self.matcher.is_none()
    }

    pub fn is_grammar_failure_transient(&self) -> bool {
        matches!(self.grammar_error, Some(GrammarError::WorkerUnavailable(_) | GrammarError::InsufficientMemory { .. }))
    }

    pub fn process_logits(&mut self, parameters: &SamplingParameters, logits: &mut [f32]) {
        if let Some(penalty) = &parameters.repetition_penalty {
            for (&id, &index) in &self.last_indexes {
                if self.history_length - index <= penalty.window_tokens
                    && let Some(logit) = logits.get_mut(id as usize)
                {
                    *logit = if *logit > 0.0 { *logit / penalty.factor } else { *logit * penalty.factor };
                }
            }
        }
        let SamplingParameters { presence_penalty, frequency_penalty, ref logit_bias, .. } = *parameters;
        let penalties =
            self.token_counts.iter().map(|(&id, &count)| (id, -presence_penalty - count as f32 * frequency_penalty));
        for (id, adjustment) in logit_bias.iter().copied().chain(penalties) {
            if let Some(logit) = logits.get_mut(id as usize) {
                *logit += adjustment;
            }
        }
        self.update_matcher(|matcher| matcher.mask_logits(logits));
    }

    pub fn accept_token(&mut self, parameters: &SamplingParameters, id: u32) {
        if parameters.presence_penalty != 0.0 || parameters.frequency_penalty != 0.0 {
            *self.token_counts.entry(id).or_default() += 1;
        }
        if parameters.repetition_penalty.is_some() {
            self.extend_history(id);
        }
        self.update_matcher(|matcher| matcher.accept_token(id));
    }

    fn update_matcher(&mut self, update: impl FnOnce(&mut GrammarMatcher) -> Result<(), GrammarError>) {
        if let Some(Err(error)) = self.matcher.as_deref_mut().map(update) {
            (self.matcher, self.grammar_error) = (None, Some(error));
        }
    }

    fn extend_history(&mut self, id: u32) {
        self.last_indexes.insert(id, self.history_length);
        self.history_length += 1;
    }
}
