//! Lets a model that insists on a masked spelling of a JSON number write it, such as `25e3`, `09`, or `3e-4` under a
//! `maximum` of 1. The mask would end that number early or replace its digits, and so change its value.
//!
//! The matcher gets a wildcard byte in place of such a number, and the reply is validated when it is complete.
//!
//! A valid number of a range can have an exponent whatever its logit. The mask then allows only the valid exponents.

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
/// Each value up to this exponent is checked against the matcher. A larger one needs an override.
const MAX_CHECKED_EXPONENT: i32 = 99;
const EXPONENT_STARTS: [&[u8]; 2] = [b"e", b"E"];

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
    // With tokens of one digit, a leading zero is a lone one at first.
    let is_unusual = if integer.starts_with('0') {
        integer.len() > 1 || !mantissa.contains('.')
    } else {
        is_range && integer.len() == 1
    };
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
    /// The exponents that keep the number valid, while its exponent starts one of them.
    valid_exponents: Vec<i32>,
}

impl Number {
    /// `None` unless a number can follow the text and `head`.
    fn new(decoder: &mut EscapeDecoder, head: &[u8]) -> Option<Self> {
        let mut accepts_wildcard = |byte| decoder.accepts_text(&[head, &[byte]].concat());
        let is_range = accepts_wildcard(WILDCARD_BYTES[0]).then(|| accepts_wildcard(WILDCARD_BYTES[1]))?;
        Some(Self {
            head: head.to_vec(),
            spelling: Vec::new(),
            is_range,
            token_count: Some(0),
            valid_exponents: Vec::new(),
        })
    }

    fn classify_suffix(&self, suffix: &[u8]) -> Option<bool> {
        classify_prefix(&[&self.spelling, suffix].concat(), self.is_range)
    }

    fn is_complete(&self) -> bool {
        self.spelling.last().is_some_and(u8::is_ascii_digit)
    }

    /// Whether the matcher has this number, and accepts it as a whole one without an exponent.
    fn is_valid_mantissa(&self, decoder: &mut EscapeDecoder) -> bool {
        self.is_range
            && self.token_count.is_some()
            && self.classify_suffix(b"e").is_some()
            && decoder.accepts_number_end(b"")
    }

    /// Whether `suffix` adds digits to this integer. A mask that ends the integer instead turns 150 into 15.
    fn is_extended_by(&self, suffix: &[u8]) -> bool {
        let digits = self.spelling.strip_prefix(b"-").unwrap_or(&self.spelling);
        self.is_complete() && digits.iter().chain(suffix).all(u8::is_ascii_digit)
    }

    /// `decoder` is before the number, and `spelling` ends with the letter of its exponent.
    fn list_valid_exponents(&self, decoder: &mut EscapeDecoder) -> Vec<i32> {
        let is_valid = |exponent: &i32| {
            let value = format!("{}{exponent}", String::from_utf8_lossy(&self.spelling)).parse::<f64>();
            value.is_ok_and(|value| decoder.accepts_number_end(&[&self.head, value.to_string().as_bytes()].concat()))
        };
        (-MAX_CHECKED_EXPONENT..=MAX_CHECKED_EXPONENT).filter(is_valid).collect()
    }

    /// Whether the exponent, followed by `suffix`, starts one of `valid_exponents`, or if `is_whole` is one of them.
    fn matches_valid_exponent(&self, suffix: &[u8], is_whole: bool) -> bool {
        let spelling = String::from_utf8_lossy(&[&self.spelling, suffix].concat()).into_owned();
        let text = spelling.split_once(['e', 'E']).map_or("", |(_, text)| text);
        let digits = text.trim_start_matches(['+', '-']);
        let max_width = if is_whole { digits.len() } else { MAX_EXPONENT_DIGIT_COUNT };
        self.valid_exponents.iter().any(|&exponent| {
            let starts_digits = |width| {
                let padded_digits = format!("{:0width$}", exponent.abs());
                padded_digits.len() == width && padded_digits.starts_with(digits)
            };
            text.is_empty() || (exponent < 0) == text.starts_with('-') && (1..=max_width).any(starts_digits)
        })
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
                let is_unchecked = number.valid_exponents.is_empty();
                if !number.is_complete() || !is_unchecked && !number.matches_valid_exponent(b"", true) {
                    mask.set_all(false);
                }
                let (allowed_ids, overrides): (Vec<u32>, _) = (ids.filter(|&id| classify_token(id).is_some()))
                    .partition(|&id| is_unchecked || number.matches_valid_exponent(trie.token(id), false));
                allowed_ids.into_iter().for_each(|id| mask.allow_token(id));
                overrides
            }
            number => {
                if number.as_ref().is_some_and(|number| number.is_valid_mantissa(decoder)) {
                    EXPONENT_STARTS
                        .into_iter()
                        .filter_map(|text| trie.token_id(text))
                        .for_each(|id| mask.allow_token(id));
                }
                let integer =
                    number.as_ref().filter(|number| number.is_extended_by(b"") && decoder.accepts_number_end(b""));
                let extends_integer = |id| integer.is_some_and(|integer| integer.is_extended_by(trie.token(id)));
                let can_override = |id| classify_token(id).is_some_and(|is_unusual| is_unusual || extends_integer(id));
                ids.filter(|&id| !mask.is_allowed(id) && can_override(id)).collect()
            }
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
        let can_override = (number.classify_suffix(suffix))
            .map(|is_unusual| is_unusual || number.is_extended_by(bytes) && decoder.accepts_number_end(b""));
        let follows_valid_mantissa = EXPONENT_STARTS.contains(&bytes) && number.is_valid_mantissa(decoder);
        number.spelling.extend(suffix);
        match number.token_count {
            None => {
                if !number.matches_valid_exponent(b"", false) {
                    number.valid_exponents.clear();
                }
                can_override.map(drop).ok_or_else(|| convert_error(format!("token {id} cannot follow")))
            }
            Some(token_count) if can_override == Some(true) && !decoder.accepts_text(bytes) => {
                number.token_count = None;
                decoder.remove_tokens(token_count)?;
                if follows_valid_mantissa {
                    number.valid_exponents = number.list_valid_exponents(decoder);
                }
                decoder.accept_verbatim_text(&[&number.head[..], &WILDCARD_BYTES[..1]].concat())
            }
            Some(token_count) => {
                number.token_count = Some(token_count + 1);
                decoder.accept_token(id)
            }
        }
    }
}
