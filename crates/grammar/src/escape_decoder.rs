//! Lets a JSON string have `\/`, `\uXXXX`, and unescaped line breaks and tabs, which the reader of the output must escape.
//!
//! llguidance allows `\u` for control characters only, so a model that starts `\u00fc` would be forced into one of them.
//! Such escapes are therefore decoded before it sees them, and patterns, lengths and names apply to the characters.

use super::number_override::WILDCARD_BYTES;
use super::{GrammarError, convert_error, is_format_marker};
use llguidance::Matcher;
use llguidance::toktrie::{SimpleVob, TokEnv};
use std::ops::RangeInclusive;
use std::sync::Arc;

/// Only a JSON string accepts both spellings of one of these characters, and refuses `INVALID_ESCAPE`.
const PROBE_ESCAPES: [[&[u8]; 2]; 2] = [[br"\u007f", br"\u007F"], [br"\u000a", br"\u000A"]];
const INVALID_ESCAPE: &[u8] = br"\q";
/// The code points that encoders escape although JSON does not require it.
const ESCAPED_RANGES: [RangeInclusive<u32>; 3] = [0x2F..=0x2F, 0x80..=0xD7FF, 0xE000..=0x10FFFF];
/// Of which one follows every number in JSON or between tags.
const NUMBER_ENDS: &[u8] = b",}]\n<";
/// The bytes that models write unescaped in a JSON string, each with its escape.
const RAW_WHITESPACE: [(u8, &[u8]); 3] = [(b'\n', br"\n"), (b'\t', br"\t"), (b'\r', br"\r")];
const UNICODE_ESCAPE_BYTES: usize = 6;

/// `token` with the escapes of `RAW_WHITESPACE`. `None` unless it consists of those bytes and spaces, and has one.
fn escape_whitespace(token: &[u8]) -> Option<Vec<u8>> {
    let find_escape = |byte: &u8| RAW_WHITESPACE.iter().find(|(raw, _)| raw == byte).map(|&(_, escape)| escape);
    let parts = token.iter().map(|byte| find_escape(byte).or((*byte == b' ').then_some(b" ")));
    Some(parts.collect::<Option<Vec<_>>>()?.concat()).filter(|text| text != token)
}

/// The tokens of one vocabulary that the decoder needs.
pub struct EscapeTokens {
    environment: TokEnv,
    /// By byte.
    byte_tokens: Vec<Option<u32>>,
    /// Those that contain `\/` or `\u`, or that end with a backslash after the punctuation of JSON.
    escape_tokens: Vec<u32>,
    marker_tokens: Vec<u32>,
    /// Each with the result of `escape_whitespace`.
    whitespace_tokens: Vec<(u32, Vec<u8>)>,
}

impl EscapeTokens {
    pub fn new(environment: TokEnv) -> Self {
        let trie = environment.tok_trie();
        let byte_tokens = (0..=u8::MAX).map(|byte| trie.token_id(&[byte])).collect();
        let has_escape = |&id: &u32| match trie.token(id) {
            [head @ .., b'\\'] if head.iter().all(|byte| b"{[,: \"".contains(byte)) => true,
            bytes => bytes.windows(2).any(|pair| matches!(pair, br"\/" | br"\u")),
        };
        let escape_tokens = (0..trie.vocab_size() as u32).filter(has_escape).collect();
        let is_marker = |&id: &u32| str::from_utf8(trie.token(id)).is_ok_and(is_format_marker);
        let marker_tokens = (0..trie.vocab_size() as u32).filter(is_marker).collect();
        let add_escapes = |id| Some((id, escape_whitespace(trie.token(id))?));
        let whitespace_tokens = (0..trie.vocab_size() as u32).filter_map(add_escapes).collect();
        Self { environment, byte_tokens, escape_tokens, marker_tokens, whitespace_tokens }
    }
}

#[derive(Clone, Default)]
enum EscapeState {
    #[default]
    Outside,
    /// After a backslash that the matcher has received.
    Verbatim,
    /// The start of an escape, which the matcher has not received.
    Incomplete(Vec<u8>),
}

/// Where the text ends, as far as its punctuation shows. It misses a string after its first `<` or `[`, with which the
/// markers of calls start.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Position {
    BeforeValue,
    InString,
    AfterBackslash,
    Other,
}

impl Position {
    fn advance_past(self, text: &[u8]) -> Self {
        text.iter().fold(self, |position, byte| match (position, byte) {
            (_, b'[') => Self::BeforeValue,
            (Self::InString, b'\\') => Self::AfterBackslash,
            (Self::InString, b'"' | b'\n') | (_, b'<') => Self::Other,
            (Self::InString | Self::AfterBackslash, _) | (Self::BeforeValue, b'"') => Self::InString,
            (_, b'{' | b',' | b':') => Self::BeforeValue,
            _ if byte.is_ascii_whitespace() => position,
            _ => Self::Other,
        })
    }
}

#[derive(Clone)]
pub struct EscapeDecoder {
    matcher: Matcher,
    tokens: Arc<EscapeTokens>,
    state: EscapeState,
    position: Position,
}

impl EscapeDecoder {
    pub fn new(matcher: Matcher, tokens: Arc<EscapeTokens>) -> Self {
        Self { matcher, tokens, state: EscapeState::Outside, position: Position::BeforeValue }
    }

    pub fn compute_mask(&mut self) -> Result<SimpleVob, GrammarError> {
        let tokens = self.tokens.clone();
        let trie = tokens.environment.tok_trie();
        let (mut mask, candidates) = match self.state {
            EscapeState::Incomplete(_) => (trie.alloc_token_set(), (0..trie.vocab_size() as u32).collect()),
            _ => (self.matcher.compute_mask_or_eos().map_err(convert_error)?, tokens.escape_tokens.clone()),
        };
        let wildcard_tokens = WILDCARD_BYTES.iter().filter_map(|&byte| tokens.byte_tokens[usize::from(byte)]);
        for id in candidates {
            match self.decode_token(trie.token(id)) {
                Some((text, _)) if self.is_unchanged(&text, trie.token(id)) => {}
                result => mask.set(id as usize, result.is_some_and(|(text, _)| self.accepts_text(&text))),
            }
        }
        wildcard_tokens.for_each(|id| mask.disallow_token(id));
        // llguidance forces the tokens of a prefix that two markers share, unless those are at most four.
        if mask.num_set() == 1 && matches!(self.state, EscapeState::Outside) {
            let is_valid = |&&id: &&u32| self.matcher.validate_tokens(&[id]).is_ok_and(|count| count == 1);
            tokens.marker_tokens.iter().filter(is_valid).for_each(|&id| mask.allow_token(id));
        }
        self.matcher.get_error().map_or(Ok(mask), |error| Err(convert_error(error)))
    }

    /// In a JSON string, a masked token of raw whitespace would often leave the closing quote as the most likely one.
    /// Returns each with the token of its first escape as its substitute, and adds those without one to `mask`.
    pub fn allow_raw_whitespace(&mut self, mask: &mut SimpleVob) -> Vec<(u32, u32)> {
        let (tokens, mut substitutes) = (self.tokens.clone(), Vec::new());
        let whitespace_tokens = if self.is_in_json_string() { &tokens.whitespace_tokens[..] } else { &[] };
        for (id, text) in whitespace_tokens {
            let escape = Some(&text[..2]).filter(|escape| escape[0] == b'\\');
            let substitute_id = escape.and_then(|escape| tokens.environment.tok_trie().token_id(escape));
            match substitute_id.filter(|&id| mask.is_allowed(id)) {
                _ if mask.is_allowed(*id) => {}
                Some(substitute_id) => substitutes.push((*id, substitute_id)),
                None => mask.set(*id as usize, self.accepts_text(text)),
            }
        }
        substitutes
    }

    /// Whether the text ends outside an escape, in a JSON string that can have whitespace.
    fn is_in_json_string(&mut self) -> bool {
        matches!(self.state, EscapeState::Outside)
            && RAW_WHITESPACE.into_iter().any(|(_, escape)| self.accepts_text(escape))
            && !self.accepts_text(INVALID_ESCAPE)
    }

    pub fn accept_token(&mut self, id: u32) -> Result<(), GrammarError> {
        let tokens = self.tokens.clone();
        let trie = tokens.environment.tok_trie();
        // llguidance stops where only a stop token can follow, and then refuses even that token.
        if self.matcher.is_stopped() && !self.matcher.is_error() && trie.eos_tokens().contains(&id) {
            return Ok(());
        }
        if let Some(text) = escape_whitespace(trie.token(id))
            && !self.accepts_text(trie.token(id))
            && self.is_in_json_string()
        {
            return self.accept_verbatim_text(&text);
        }
        let build_error = || convert_error(format!("token {id} cannot follow"));
        let (text, state) = self.decode_token(trie.token(id)).ok_or_else(build_error)?;
        let ids = match self.is_unchanged(&text, trie.token(id)) {
            true => vec![id],
            false => {
                Some(self.list_byte_tokens(&text)).filter(|ids| ids.len() == text.len()).ok_or_else(build_error)?
            }
        };
        (self.state, self.position) = (state, self.position.advance_past(&text));
        self.matcher.consume_tokens(&ids).map_err(convert_error)
    }

    pub fn accept_text(&mut self, text: &[u8]) -> Result<(), GrammarError> {
        let ids = self.tokens.environment.tok_trie().greedy_tokenize(text);
        ids.into_iter().try_for_each(|id| self.accept_token(id))
    }

    /// Removes the last `token_count` tokens of the matcher, which have no escape.
    pub fn remove_tokens(&mut self, token_count: usize) -> Result<(), GrammarError> {
        self.position = Position::Other;
        self.matcher.rollback(token_count).map_err(convert_error)
    }

    /// Gives the matcher `text` without decoding it.
    pub fn accept_verbatim_text(&mut self, text: &[u8]) -> Result<(), GrammarError> {
        self.matcher.consume_tokens(&self.list_byte_tokens(text)).map_err(convert_error)
    }

    /// Whether the output can end after `text`, or continue with a byte that ends a number.
    pub fn accepts_number_end(&mut self, text: &[u8]) -> bool {
        let (ids, stop_token) = (self.list_byte_tokens(text), self.tokens.environment.tok_trie().eos_token());
        let accepts_end = |end_id| {
            self.matcher.validate_tokens(&[&ids[..], &[end_id]].concat()).is_ok_and(|count| count > text.len())
        };
        let end_ids = NUMBER_ENDS.iter().filter_map(|&byte| self.tokens.byte_tokens[usize::from(byte)]);
        end_ids.chain([stop_token]).any(accepts_end)
    }

    /// Whether the text can end here.
    pub fn is_complete(&mut self) -> bool {
        self.matcher.is_accepting().unwrap_or(false)
    }

    fn is_unchanged(&self, text: &[u8], token: &[u8]) -> bool {
        text == token && !matches!(self.state, EscapeState::Incomplete(_))
    }

    /// The text for the matcher, and the state after `token`. `None` if no character that can follow has such an escape.
    fn decode_token(&mut self, token: &[u8]) -> Option<(Vec<u8>, EscapeState)> {
        if token.is_empty() && matches!(self.state, EscapeState::Incomplete(_)) {
            return None;
        }
        let (mut text, mut state) = (Vec::new(), self.state.clone());
        for &byte in token {
            state = match state {
                EscapeState::Outside if byte == b'\\' && self.can_start_escape(&text) => {
                    EscapeState::Incomplete(vec![byte])
                }
                EscapeState::Incomplete(mut escape) => {
                    escape.push(byte);
                    append_escape(escape, &mut text)?
                }
                EscapeState::Outside if byte == b'\\' => {
                    text.push(byte);
                    EscapeState::Verbatim
                }
                EscapeState::Outside | EscapeState::Verbatim => {
                    text.push(byte);
                    EscapeState::Outside
                }
            };
        }
        if let EscapeState::Incomplete(escape) = &state {
            list_code_points(escape).into_iter().find(|range| self.accepts_any_character(&text, range.clone()))?;
        }
        Some((text, state))
    }

    /// Whether `text` ends in a JSON string in which llguidance would allow `\u00`, or a character that models escape.
    fn can_start_escape(&mut self, text: &[u8]) -> bool {
        let is_in_string = self.position.advance_past(text) == Position::InString;
        let mut accepts_suffix = |suffix: &[u8]| self.accepts_text(&[text, suffix].concat());
        if accepts_suffix(INVALID_ESCAPE) {
            return false;
        }
        accepts_suffix(br"\u00")
            && PROBE_ESCAPES.into_iter().any(|spellings| spellings.into_iter().all(&mut accepts_suffix))
            || is_in_string && ESCAPED_RANGES.into_iter().any(|range| self.accepts_any_character(text, range))
    }

    fn accepts_any_character(&mut self, text: &[u8], code_points: RangeInclusive<u32>) -> bool {
        let mut code_point = *code_points.start();
        while let Some(character) = char::from_u32(code_point).filter(|_| code_point <= *code_points.end()) {
            let extended_text = [text, &encode_character(character)].concat();
            let refused_count = extended_text.len() - self.count_accepted_bytes(&extended_text);
            if refused_count == 0 {
                return true;
            }
            // Skips the characters that share the refused UTF-8 prefix. Each later byte holds six bits.
            code_point = (code_point | ((1 << (6 * (refused_count.min(character.len_utf8()) - 1))) - 1)) + 1;
        }
        false
    }

    pub fn accepts_text(&mut self, text: &[u8]) -> bool {
        self.count_accepted_bytes(text) == text.len()
    }

    /// The matcher keeps an error, and reports it with the next mask or token.
    fn count_accepted_bytes(&mut self, text: &[u8]) -> usize {
        let ids = self.list_byte_tokens(text);
        self.matcher.validate_tokens(&ids).unwrap_or(0)
    }

    /// Ends before the first byte that is no token.
    fn list_byte_tokens(&self, text: &[u8]) -> Vec<u32> {
        text.iter().map_while(|&byte| self.tokens.byte_tokens[usize::from(byte)]).collect()
    }
}

/// Appends llguidance's spelling of `escape` to `text` if it is complete. `None` if it is invalid.
fn append_escape(escape: Vec<u8>, text: &mut Vec<u8>) -> Option<EscapeState> {
    match escape[1] {
        b'/' => text.push(b'/'),
        b'"' | b'\\' | b'b' | b'f' | b'n' | b'r' | b't' => text.extend(escape),
        b'u' => match list_code_points(&escape).first()? {
            range if range.start() == range.end() => text.extend(encode_character(char::from_u32(*range.start())?)),
            _ => return Some(EscapeState::Incomplete(escape)),
        },
        _ => return None,
    }
    Some(EscapeState::Outside)
}

fn encode_character(character: char) -> Vec<u8> {
    match character {
        '"' | '\\' => vec![b'\\', character as u8],
        _ if character.is_ascii_control() => format!(r"\u{:04x}", u32::from(character)).into_bytes(),
        _ => character.to_string().into_bytes(),
    }
}

/// The characters whose `\uXXXX` escape or surrogate pair starts with `escape`.
fn list_code_points(escape: &[u8]) -> Vec<RangeInclusive<u32>> {
    let (first, second) = escape.split_at(escape.len().min(UNICODE_ESCAPE_BYTES));
    let (Some(first), Some(second)) = (parse_code_units(first), parse_code_units(second)) else { return Vec::new() };
    let intersect = |units: &RangeInclusive<u32>, start: u32, end: u32| {
        Some(start.max(*units.start())..=end.min(*units.end())).filter(|range| !range.is_empty())
    };
    let combine = |high: &u32, low: &u32| 0x10000 + ((high - 0xD800) << 10) + (low - 0xDC00);
    let pairs = intersect(&first, 0xD800, 0xDBFF).zip(intersect(&second, 0xDC00, 0xDFFF));
    let pairs = pairs.map(|(high, low)| combine(high.start(), low.start())..=combine(high.end(), low.end()));
    [intersect(&first, 0, 0xD7FF), intersect(&first, 0xE000, 0xFFFF), pairs].into_iter().flatten().collect()
}

/// The UTF-16 code units whose escape starts with `escape`.
fn parse_code_units(escape: &[u8]) -> Option<RangeInclusive<u32>> {
    let (marker, digits) = escape.split_at(escape.len().min(2));
    let prefix = digits.iter().try_fold(0, |value, &digit| Some(value << 4 | char::from(digit).to_digit(16)?))?;
    let missing_bits = 4 * (4 - digits.len());
    br"\u".starts_with(marker).then(|| prefix << missing_bits..=((prefix + 1) << missing_bits) - 1)
}
