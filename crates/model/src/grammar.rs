//! Token masks for constrained decoding, computed by llguidance.
//!
//! A grammar describes the text that [`crate::StreamDecoder`] produces, so it does not depend on which markers are
//! single tokens. Control tokens that decode to no text are never allowed, except a stop token where the text may end.

use crate::Tokenizer;
use llguidance::api::{ParserLimits, TopLevelGrammar};
use llguidance::toktrie::{InferenceCapabilities, TokEnv, TokRxInfo, TokTrie, TokenizerEnv};
use llguidance::{Matcher, ParserFactory};
use std::borrow::Cow;
use std::sync::{Arc, OnceLock};

/// A grammar travels with the first chunk of its prompt.
pub(crate) const MAX_GRAMMAR_BYTES: usize = 256 << 10;
/// A state takes 1 to 2 kB.
const MAX_LEXER_STATE_COUNT: usize = 50_000;
/// An optional property takes four items.
const MAX_ROW_ITEM_COUNT: usize = 8192;
/// llguidance recurses along chains of references, which overflows a default stack well within `MAX_GRAMMAR_BYTES`.
const COMPILER_STACK_BYTES: usize = 256 << 20;
/// Most tokens are valid inside a JSON string. They are allowed as one set, without a walk of the token trie. The
/// bound on their length makes that hold for strings with a `maxLength` too.
const STRING_TOKEN_PATTERN: &str = r#"[^"\\\x00-\x1F\x7F]{1,30}"#;

/// The grammar is malformed, unsatisfiable or too complex.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
pub struct GrammarError(pub String);

/// Later lines of llguidance's messages quote the grammar.
fn convert_error(error: impl ToString) -> GrammarError {
    GrammarError(error.to_string().lines().next().unwrap_or_default().to_owned())
}

pub struct GrammarCompiler {
    tokenizer: Arc<Tokenizer>,
    /// Built for the first grammar, so that a node which never sees one has no token tries in memory.
    factory: OnceLock<Result<ParserFactory, GrammarError>>,
}

impl GrammarCompiler {
    pub fn new(tokenizer: Arc<Tokenizer>) -> Self {
        Self { tokenizer, factory: OnceLock::new() }
    }

    /// `grammar` is in llguidance's variant of Lark.
    pub fn compile_grammar(&self, grammar: &str) -> Result<GrammarMatcher, GrammarError> {
        if grammar.len() > MAX_GRAMMAR_BYTES {
            return Err(GrammarError(format!(
                "the grammar has {} bytes; the limit is {MAX_GRAMMAR_BYTES}",
                grammar.len()
            )));
        }
        let factory = self.factory.get_or_init(|| self.build_factory()).as_ref().map_err(Clone::clone)?;
        let build_matcher = || {
            let parser = factory.create_parser(TopLevelGrammar::from_lark(grammar.to_owned()));
            let mut matcher = Matcher::new(parser);
            matcher.compute_mask_or_eos().map_err(convert_error)?;
            Ok(GrammarMatcher(matcher))
        };
        std::thread::scope(|scope| {
            let builder = std::thread::Builder::new().name("grammar".to_owned()).stack_size(COMPILER_STACK_BYTES);
            let thread = builder.spawn_scoped(scope, build_matcher).map_err(convert_error)?;
            thread.join().map_err(|_| convert_error("the compiler panicked"))?
        })
    }

    fn build_factory(&self) -> Result<ParserFactory, GrammarError> {
        let tokenizer = self.tokenizer.clone();
        let stop_tokens = tokenizer.get_stop_tokens();
        let &first_stop_token = stop_tokens.first().ok_or_else(|| convert_error("the model has no stop token"))?;
        let token_count = tokenizer.get_token_count() as u32;
        let get_trie_bytes = |id| match tokenizer.get_output_bytes(id) {
            bytes if !bytes.is_empty() && !stop_tokens.contains(&id) => bytes.to_vec(),
            _ => Vec::new(),
        };
        let words: Vec<Vec<u8>> = (0..token_count).map(get_trie_bytes).collect();
        let trie = TokTrie::from(&TokRxInfo::new(token_count, first_stop_token), &words).with_eos_tokens(stop_tokens);
        let environment: TokEnv = Arc::new(TokenizerAdapter { trie, tokenizer });
        let slices = [STRING_TOKEN_PATTERN.to_owned()];
        let mut factory =
            ParserFactory::new(&environment, InferenceCapabilities::default(), &slices).map_err(convert_error)?;
        *factory.quiet().limits_mut() = ParserLimits {
            max_lexer_states: MAX_LEXER_STATE_COUNT,
            max_items_in_row: MAX_ROW_ITEM_COUNT,
            verbose_errors: false,
            ..ParserLimits::default()
        };
        Ok(factory)
    }
}

/// The state of one text in a grammar. It depends on the accepted tokens alone.
pub struct GrammarMatcher(Matcher);

impl GrammarMatcher {
    /// Sets the logit of every token that cannot follow to negative infinity.
    pub fn mask_logits(&mut self, logits: &mut [f32]) -> Result<(), GrammarError> {
        let mask = self.0.compute_mask_or_eos().map_err(convert_error)?;
        let words = mask.as_slice().iter().copied().chain(std::iter::repeat(0));
        for (logits, word) in logits.chunks_mut(u32::BITS as usize).zip(words) {
            for (bit_index, logit) in logits.iter_mut().enumerate() {
                *logit = if word >> bit_index & 1 == 1 { *logit } else { f32::NEG_INFINITY };
            }
        }
        Ok(())
    }

    /// Fails if the token cannot follow.
    pub fn accept_token(&mut self, id: u32) -> Result<(), GrammarError> {
        // llguidance stops where only a stop token can follow, and then refuses even that token.
        if self.0.is_stopped() && self.0.tok_env().map_err(convert_error)?.tok_trie().eos_tokens().contains(&id) {
            return Ok(());
        }
        self.0.consume_token(id).map_err(convert_error)
    }
}

struct TokenizerAdapter {
    trie: TokTrie,
    tokenizer: Arc<Tokenizer>,
}

impl TokenizerEnv for TokenizerAdapter {
    fn tok_trie(&self) -> &TokTrie {
        &self.trie
    }

    /// Text that the grammar forces gets the tokens that the model saw in training, unless the tokenizer's
    /// normalization would change that text.
    fn tokenize_bytes(&self, bytes: &[u8]) -> Vec<u32> {
        let text = String::from_utf8_lossy(bytes);
        let tokens = self.tokenizer.encode_with_control_tokens(&text, |text| Cow::Borrowed(text));
        let token_bytes = || tokens.iter().map(|&id| self.trie.token(id));
        let is_exact = token_bytes().flatten().eq(bytes) && token_bytes().all(|bytes| !bytes.is_empty());
        if is_exact { tokens } else { self.trie.greedy_tokenize(bytes) }
    }
}
