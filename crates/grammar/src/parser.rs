//! The calls into llguidance.

use super::escape_decoder::{EscapeDecoder, EscapeTokens};
use super::number_override::{NumberOverride, WILDCARD_BYTES, list_number_tokens};
use super::number_spellings::{add_number_spellings, list_number_spellings};
use super::reasoning_guard::{ReasoningGuard, parse_guard_comment};
use super::token_mask::TokenMask;
use super::{CONTINUED_TEXT_SEPARATOR, GrammarError, THINK_END, convert_error};
use crate::output_text::get_output_bytes;
use layerpool_tokenizer::Tokenizer;
use llguidance::api::{GrammarInit, ParserLimits, TopLevelGrammar};
use llguidance::toktrie::{InferenceCapabilities, TokEnv, TokRxInfo, TokTrie, TokenizerEnv};
use llguidance::{Matcher, ParserFactory, panic_utils};
use serde::{Deserialize, Serialize};
use std::panic::AssertUnwindSafe;
use std::sync::Arc;

/// An optional property takes four items.
const MAX_ROW_ITEM_COUNT: usize = 8192;
/// The fuel that a step needs depends on what earlier masks have cached, so any limit on it would give a resumed text
/// another result. This value cannot be reached, and leaves room for llguidance's additions.
const UNLIMITED_LEXER_FUEL: u64 = u64::MAX / 4;
/// For the same reason, more than fit into the heap of a worker.
const MAX_LEXER_STATE_COUNT: usize = 1_000_000;
/// llguidance recurses along chains of references, which overflows a default stack well within `MAX_SCHEMA_BYTES`.
pub const STACK_BYTES: usize = 32 << 20;
/// A node of the token trie counts its parents in ten bits.
const MAX_TRIE_TOKEN_BYTES: usize = 1023;
/// Most tokens are valid inside a JSON string. They are allowed as one set, without a walk of the token trie. The
/// bound on their length makes that hold for strings with a `maxLength` too.
const STRING_TOKEN_PATTERN: &str = r#"[^"\\\x00-\x1F\x7F]{1,30}"#;

pub type TextEncoder = Box<dyn Fn(&[u8]) -> Vec<u32> + Send + Sync>;

pub fn run_on_large_stack<T: Send>(task: impl FnOnce() -> Result<T, GrammarError> + Send) -> Result<T, GrammarError> {
    std::thread::scope(|scope| {
        let builder = std::thread::Builder::new().name("grammar".to_owned()).stack_size(STACK_BYTES);
        let thread = builder.spawn_scoped(scope, task).map_err(convert_error)?;
        thread.join().map_err(|_| convert_error("the compiler panicked"))?
    })
}

/// What llguidance needs of a vocabulary.
#[derive(Serialize, Deserialize)]
pub struct TokenList {
    /// The bytes of all tokens in order.
    bytes: Vec<u8>,
    /// Zero for a token that no grammar allows as text.
    lengths: Vec<u16>,
    stop_tokens: Vec<u32>,
}

impl TokenList {
    pub fn new(tokenizer: &Tokenizer) -> Self {
        let stop_tokens = tokenizer.get_stop_tokens().to_vec();
        let get_trie_bytes = |id| match get_output_bytes(tokenizer, id) {
            bytes if bytes.iter().any(|byte| WILDCARD_BYTES.contains(byte)) => &[],
            bytes if bytes.len() <= MAX_TRIE_TOKEN_BYTES && !stop_tokens.contains(&id) => bytes,
            _ => &[],
        };
        let words = (0..tokenizer.get_token_count() as u32).map(get_trie_bytes);
        let bytes = words.clone().flatten().copied().collect();
        Self { bytes, lengths: words.map(|word| word.len() as u16).collect(), stop_tokens }
    }
}

pub struct GrammarParserFactory(ParserFactory, Arc<EscapeTokens>, Arc<[u32]>);

impl GrammarParserFactory {
    pub fn new(tokens: TokenList, encode_text: TextEncoder) -> Result<Self, GrammarError> {
        let TokenList { bytes, lengths, stop_tokens } = tokens;
        let mut bytes = bytes.into_iter();
        let words = lengths.iter().map(|&length| bytes.by_ref().take(length.into()).collect());
        let words: Vec<Vec<u8>> = words.chain(WILDCARD_BYTES.map(|byte| vec![byte])).collect();
        let &first_stop_token = stop_tokens.first().ok_or_else(|| convert_error("the model has no stop token"))?;
        let info = TokRxInfo::new(words.len() as u32, first_stop_token);
        let trie = TokTrie::from(&info, &words).with_eos_tokens(&stop_tokens);
        drop((words, bytes, lengths));
        let environment: TokEnv = Arc::new(TokenizerAdapter { trie, encode_text });
        let slices = [STRING_TOKEN_PATTERN.to_owned()];
        let mut factory =
            ParserFactory::new(&environment, InferenceCapabilities::default(), &slices).map_err(convert_error)?;
        *factory.quiet().limits_mut() = ParserLimits {
            initial_lexer_fuel: UNLIMITED_LEXER_FUEL,
            step_lexer_fuel: UNLIMITED_LEXER_FUEL,
            max_lexer_states: MAX_LEXER_STATE_COUNT,
            max_items_in_row: MAX_ROW_ITEM_COUNT,
            verbose_errors: false,
            ..ParserLimits::default()
        };
        let number_tokens = list_number_tokens(environment.tok_trie());
        Ok(Self(factory, Arc::new(EscapeTokens::new(environment)), number_tokens))
    }

    /// The first mask reports a fault of `grammar`.
    pub fn create_parser(&self, mut grammar: String) -> GrammarParser {
        let (rules, continued_text) = grammar.split_once(CONTINUED_TEXT_SEPARATOR).unwrap_or((&grammar, ""));
        let continued_tokens = self.0.tok_env().tok_trie().greedy_tokenize(continued_text.as_bytes());
        grammar.truncate(rules.len());
        let guard_options = parse_guard_comment(&grammar);
        let matcher = Matcher::new(panic_utils::catch_unwind(AssertUnwindSafe(|| {
            let spellings = list_number_spellings(&grammar);
            let source = GrammarInit::Serialized(TopLevelGrammar::from_lark(grammar));
            let (rules, mut lexer) = source.to_internal(Some(self.0.tok_env().clone()), self.0.limits().clone())?;
            add_number_spellings(&mut lexer, &spellings)?;
            self.0.create_parser_from_init_default(GrammarInit::Internal(rules, lexer))
        })));
        if let Some(error) = matcher.get_error() {
            return GrammarParser(Err(convert_error(error)));
        }
        let (decoder, environment) = (EscapeDecoder::new(matcher, self.1.clone()), self.0.tok_env().clone());
        let guard = guard_options.map(|(format, is_open)| ReasoningGuard::new(&decoder, format, is_open));
        GrammarParser(guard.transpose().and_then(|guard| {
            let mut state = ParserState { decoder, guard, numbers: NumberOverride::new(self.2.clone()), environment };
            match continued_tokens.into_iter().try_for_each(|id| state.accept_token(id)) {
                Ok(()) => Ok(state),
                Err(_) => Err(convert_error("the unfinished call in the final message does not match it")),
            }
        }))
    }
}

pub struct GrammarParser(Result<ParserState, GrammarError>);

impl GrammarParser {
    pub fn compute_mask(&mut self) -> Result<TokenMask, GrammarError> {
        self.get_state()?.compute_mask()
    }

    pub fn accept_token(&mut self, id: u32) -> Result<(), GrammarError> {
        self.get_state()?.accept_token(id)
    }

    fn get_state(&mut self) -> Result<&mut ParserState, GrammarError> {
        self.0.as_mut().map_err(|error| error.clone())
    }
}

struct ParserState {
    decoder: EscapeDecoder,
    /// `None` once the answer has begun.
    guard: Option<ReasoningGuard>,
    numbers: NumberOverride,
    environment: TokEnv,
}

impl ParserState {
    fn compute_mask(&mut self) -> Result<TokenMask, GrammarError> {
        let mut mask = self.decoder.compute_mask()?;
        let mut substitutes = self.decoder.allow_raw_whitespace(&mut mask);
        if let Some(guard) = self.guard.as_mut().filter(|guard| guard.is_open()) {
            let (trie, allows_stop) = (self.environment.tok_trie(), guard.allows_stop());
            let end_token = trie.token_id(THINK_END.as_bytes()).filter(|&id| mask.is_allowed(id));
            for &id in trie.eos_tokens() {
                if !allows_stop || !mask.is_allowed(id) {
                    mask.disallow_token(id);
                    substitutes.extend(end_token.map(|end_token| (id, end_token)));
                }
            }
        }
        let overrides = self.numbers.update_mask(&mut self.decoder, self.environment.tok_trie(), &mut mask);
        Ok(TokenMask { words: mask.as_slice().to_vec(), substitutes, overrides })
    }

    fn accept_token(&mut self, id: u32) -> Result<(), GrammarError> {
        let trie = self.environment.tok_trie();
        if trie.eos_tokens().contains(&id) && self.guard.as_mut().is_some_and(|guard| !guard.allows_stop()) {
            return Err(convert_error("the output cannot end with an invalid call"));
        }
        self.guard.take_if(|guard| !guard.accept_token(id, trie.token(id)));
        self.numbers.accept_token(&mut self.decoder, id, trie.token(id))
    }
}

struct TokenizerAdapter {
    trie: TokTrie,
    encode_text: TextEncoder,
}

impl TokenizerEnv for TokenizerAdapter {
    fn tok_trie(&self) -> &TokTrie {
        &self.trie
    }

    /// Text that the grammar forces gets the tokens that the model saw in training, unless the tokenizer's
    /// normalization would change that text.
    fn tokenize_bytes(&self, bytes: &[u8]) -> Vec<u32> {
        let tokens = (self.encode_text)(bytes);
        let token_bytes = || tokens.iter().map(|&id| self.trie.token(id));
        let is_exact = token_bytes().flatten().eq(bytes) && token_bytes().all(|bytes| !bytes.is_empty());
        if is_exact { tokens } else { self.trie.greedy_tokenize(bytes) }
    }
}
