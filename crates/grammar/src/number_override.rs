//! Lets a model that insists on a masked spelling of a JSON number write it, such as `25e3`, `09`, or `3e-4` under a
//! `maximum` of 1. The mask would end that number early or replace its digits, and so change its value.
//!
//! The matcher gets a wildcard byte in place of such a number, and the reply is validated when it is complete.

use super::escape_decoder::EscapeDecoder;
use super::{GrammarError, convert_error};
use llguidance::toktrie::{SimpleVob, TokTrie};
use std::sync::Arc;

/// No text has these bytes. Every number's lexeme accepts the first, and the second if it accepts a range of fractions.
/// Each has a token after those of the vocabulary.
pub const WILDCARD_BYTES: [u8; 2] = [0xFE, 0xFD];
/// Of the integer and of the fraction, so that a model cannot loop.
const MAX_DIGIT_COUNT: usize = 20;
const MAX_EXPONENT_DIGIT_COUNT: usize = 3;

/// The tokens that consist of an optional space and the characters of a number.
pub fn list_number_tokens(trie: &TokTrie) -> Arc<[u32]> {
    let is_number_token = |&id: &u32| matches!(split_token(trie.token(id)), (b"" | b" ", [_, ..]));
    (0..trie.vocab_size() as u32).filter(is_number_token).collect()
}

/// Splits `bytes` before its last run of the characters of a number.
fn split_token(bytes: &[u8]) -> (&[u8], &[u8]) {
    let is_other = |byte: &u8| !byte.is_ascii_digit() && !b"+-.eE".contains(byte);
    bytes.split_at(bytes.iter().rposition(is_other).map_or(0, |index| index + 1))
}

/// Whether `spelling` starts a number, which may have leading zeros, and if so whether it can override the mask.
/// Only `is_range` makes a mantissa of one digit and a fraction such a start, since other numbers never have that form.
fn classify_prefix(spelling: &[u8], is_range: bool) -> Option<bool> {
    let text = str::from_utf8(spelling).ok()?;
    let mut parts = text.strip_prefix('-').unwrap_or(text).splitn(2, ['e', 'E']);
    let (mantissa, exponent) = (parts.next()?, parts.next());
    let (integer, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let is_digits = |text: &str, max_count| text.len() <= max_count && text.bytes().all(|byte| byte.is_ascii_digit());
    let is_valid_exponent = |exponent: &str| {
        is_digits(exponent.strip_prefix(['+', '-']).unwrap_or(exponent), MAX_EXPONENT_DIGIT_COUNT)
            && !mantissa.ends_with('.')
            && !text.parse().is_ok_and(f64::is_infinite)
    };
    let is_prefix = !integer.is_empty()
        && [integer, fraction].into_iter().all(|digits| is_digits(digits, MAX_DIGIT_COUNT))
        && exponent.is_none_or(is_valid_exponent);
    let is_unusual = if integer.starts_with('0') { integer.len() > 1 } else { is_range && integer.len() == 1 };
    is_prefix.then_some(is_unusual || exponent.is_some())
}

/// The JSON number with which the text ends.
#[derive(Clone)]
struct Number {
    /// What precedes it in its first token.
    head: Vec<u8>,
    spelling: Vec<u8>,
    is_range: bool,
    /// Of its tokens that the matcher has accepted. `None` once the matcher has the wildcard instead.
    token_count: Option<usize>,
}

impl Number {
    /// `None` unless a number can follow the text and `head`.
    fn new(decoder: &mut EscapeDecoder, head: &[u8]) -> Option<Self> {
        let mut accepts_wildcard = |byte| decoder.accepts_text(&[head, &[byte]].concat());
        let is_range = accepts_wildcard(WILDCARD_BYTES[0]).then(|| accepts_wildcard(WILDCARD_BYTES[1]))?;
        Some(Self { head: head.to_vec(), spelling: Vec::new(), is_range, token_count: Some(0) })
    }

    fn classify_suffix(&self, suffix: &[u8]) -> Option<bool> {
        classify_prefix(&[&self.spelling, suffix].concat(), self.is_range)
    }

    fn is_complete(&self) -> bool {
        self.spelling.last().is_some_and(u8::is_ascii_digit)
    }
}

pub struct NumberOverride {
    number_tokens: Arc<[u32]>,
    number: Option<Number>,
}

impl NumberOverride {
    pub fn new(number_tokens: Arc<[u32]>) -> Self {
        Self { number_tokens, number: None }
    }

    /// Adapts the matcher's `mask` to a number that has overridden it. Returns the masked tokens that can override it.
    pub fn update_mask(&self, decoder: &mut EscapeDecoder, trie: &TokTrie, mask: &mut SimpleVob) -> Vec<u32> {
        let numbers = match &self.number {
            Some(number) => [Some(number.clone()), None],
            None => [&b""[..], b" "].map(|head| Number::new(decoder, head)),
        };
        let classify_token = |id: u32| {
            let (head, suffix) = split_token(trie.token(id));
            numbers[head.len()].as_ref()?.classify_suffix(suffix)
        };
        let ids = self.number_tokens.iter().copied();
        match &self.number {
            Some(number @ Number { token_count: None, .. }) => {
                if !number.is_complete() {
                    mask.set_all(false);
                }
                ids.filter(|&id| classify_token(id).is_some()).for_each(|id| mask.allow_token(id));
                Vec::new()
            }
            _ => ids.filter(|&id| !mask.is_allowed(id) && classify_token(id) == Some(true)).collect(),
        }
    }

    /// Passes the token `id`, which has `bytes`, on to `decoder`, unless it belongs to an overriding number.
    pub fn accept_token(&mut self, decoder: &mut EscapeDecoder, id: u32, bytes: &[u8]) -> Result<(), GrammarError> {
        let (head, suffix) = split_token(bytes);
        if self.number.is_none() || !head.is_empty() || suffix.is_empty() {
            if self.number.as_ref().is_some_and(|number| number.token_count.is_none() && !number.is_complete()) {
                return Err(convert_error(format!("token {id} cannot end the number")));
            }
            let is_start = matches!(suffix, [b'-' | b'0'..=b'9', ..]) && !head.contains(&b'\\');
            self.number = is_start.then(|| Number::new(decoder, head)).flatten();
        }
        let Some(number) = &mut self.number else { return decoder.accept_token(id) };
        let can_override = number.classify_suffix(suffix);
        number.spelling.extend(suffix);
        match number.token_count {
            None => can_override.map(drop).ok_or_else(|| convert_error(format!("token {id} cannot follow"))),
            Some(token_count) if can_override == Some(true) && !decoder.accepts_text(bytes) => {
                number.token_count = None;
                decoder.replace_tokens(token_count, &[&number.head[..], &WILDCARD_BYTES[..1]].concat())
            }
            Some(token_count) => {
                number.token_count = Some(token_count + 1);
                decoder.accept_token(id)
            }
        }
    }
}
