//! Lets a JSON number with a bound have an exponent, and any restricted number trailing zeros.
//!
//! llguidance allows neither, so a model that writes `1e-05` would be forced to end after `1`. The added spellings are
//! derived from the automaton of each compiled lexeme, so each has a value that the lexeme accepts as a plain decimal.
//!
//! A mantissa outside the range stays masked, or a model that means 8.5 under a `maximum` of 5 would be forced to add an
//! exponent. The numbers of the prompt are exempt, so that the model can copy `3e-4` under a `maximum` of 1.

use super::number_override::WILDCARD_BYTES;
use super::{GrammarError, convert_error};
use llguidance::derivre::raw::{DerivCache, ExprSet};
use llguidance::derivre::{ExprRef, RegexAst, RegexBuilder};
use llguidance::earley::lexerspec::{LexemeClass, LexemeSpec, LexerSpec};
use rustc_hash::{FxHashMap, FxHashSet};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;

/// Keeps every value a normal `f64`.
const MAX_EXPONENT: i32 = 307;
/// Bounds are below 2^63, so a range that has all numbers with this exponent has all larger ones.
const MAX_BOUNDED_EXPONENT: i32 = 20;
/// Of one lexeme, and of a grammar. Beyond them, a number gets no exponent.
const MAX_LEXEME_STATE_COUNT: usize = 2_000;
const MAX_GRAMMAR_STATE_COUNT: usize = 10_000;
/// Of `list_fraction_states`. A large divisor has more.
const MAX_SEARCHED_STATE_COUNT: usize = 200;
const DIGITS: RangeInclusive<u8> = b'0'..=b'9';
/// Starts the Lark comment that lists the prompt's numbers, as the first line of a grammar.
const NUMBER_LIST_PREFIX: &str = "// numbers: ";
const MAX_LISTED_NUMBER_COUNT: usize = 256;

/// Lets each JSON number of `grammar` have the last distinct spellings of `numbers`, with either sign, where their values
/// are valid.
pub fn allow_number_spellings(grammar: &mut String, numbers: Vec<&str>) {
    let mut distinct_numbers = FxHashSet::default();
    let numbers = numbers.into_iter().rev().filter(|&number| distinct_numbers.insert(number));
    let numbers = Vec::from_iter(numbers.take(MAX_LISTED_NUMBER_COUNT));
    if !numbers.is_empty() {
        grammar.insert_str(0, &format!("{NUMBER_LIST_PREFIX}{}\n", numbers.join(" ")));
    }
}

/// The spellings that `allow_number_spellings` has added to `grammar`, each with its plain decimal.
pub fn list_number_spellings(grammar: &str) -> Vec<(String, String)> {
    let list = grammar.strip_prefix(NUMBER_LIST_PREFIX).and_then(|rest| rest.lines().next()).unwrap_or_default();
    let spellings = list.split(' ').flat_map(|number| [number.to_owned(), format!("-{number}")]);
    let add_decimal = |spelling: String| {
        let decimal = spelling.parse::<f64>().ok().filter(|value| value.is_normal())?.to_string();
        Some((spelling, decimal))
    };
    spellings.filter_map(add_decimal).collect()
}

/// Extends the lexeme of each JSON number, also by its wildcards.
pub fn add_number_spellings(lexer: &mut LexerSpec, spellings: &[(String, String)]) -> Result<(), GrammarError> {
    let mut builder = SpellingBuilder::new(&mut lexer.regex_builder)?;
    let extended_regexes = lexer.lexemes.iter().map(|lexeme| builder.extend_lexeme(lexeme, spellings));
    let extended_regexes = extended_regexes.collect::<Result<Vec<_>, _>>()?;
    drop(builder);
    // Rules refer to a lexeme by its index, which only an insertion sets.
    let (lexemes, current_class) = (std::mem::take(&mut lexer.lexemes), lexer.current_class);
    for (index, (lexeme, regex)) in lexemes.into_iter().zip(extended_regexes).enumerate() {
        if let Some(regex) = regex {
            lexer.current_class = lexeme.class();
            lexer.add_greedy_lexeme(String::new(), regex, false, None, usize::MAX).map_err(convert_error)?;
        }
        // That inserts nothing if an earlier lexeme is equal.
        if lexer.lexemes.len() == index {
            lexer.lexemes.push(lexeme);
        }
    }
    lexer.current_class = current_class;
    Ok(())
}

/// Only its description exposes the regex of a lexeme. `None` for a literal.
fn parse_lexeme_regex(lexeme: &LexemeSpec) -> Option<ExprRef> {
    let description = lexeme.to_string(100, None);
    let id = description.strip_suffix(')')?.rsplit_once(" (ExprRef ")?.1;
    id.parse().ok().map(ExprRef::new)
}

/// A state is a derivative of a lexeme's regex, in `states`. The results are in `regexes`.
struct SpellingBuilder<'a> {
    regexes: &'a mut RegexBuilder,
    states: ExprSet,
    derivatives: DerivCache,
    /// By the arguments of `build_digits`.
    digit_regexes: FxHashMap<(ExprRef, i32), ExprRef>,
    /// The size of `digit_regexes` at which the current lexeme gets no exponent.
    max_state_count: usize,
    /// By the arguments of `build_mantissa`.
    mantissa_regexes: FxHashMap<(ExprRef, i32), ExprRef>,
    /// By pattern.
    parsed_regexes: FxHashMap<String, ExprRef>,
    any_digits: ExprRef,
}

impl<'a> SpellingBuilder<'a> {
    fn new(regexes: &'a mut RegexBuilder) -> Result<Self, GrammarError> {
        Ok(Self {
            any_digits: regexes.mk_regex("[0-9]*").map_err(convert_error)?,
            states: regexes.exprset().clone(),
            regexes,
            derivatives: DerivCache::new(),
            digit_regexes: FxHashMap::default(),
            max_state_count: 0,
            mantissa_regexes: FxHashMap::default(),
            parsed_regexes: FxHashMap::default(),
        })
    }

    fn extend_lexeme(
        &mut self,
        lexeme: &LexemeSpec,
        spellings: &[(String, String)],
    ) -> Result<Option<RegexAst>, GrammarError> {
        let Some(start) = parse_lexeme_regex(lexeme).filter(|_| lexeme.class() != LexemeClass::ROOT) else {
            return Ok(None);
        };
        let spellings = spellings.iter().filter(|(spelling, decimal)| {
            self.accepts_text(start, decimal.as_bytes()) && !self.accepts_text(start, spelling.as_bytes())
        });
        let mut alternatives = Vec::from_iter(spellings.map(|(spelling, _)| RegexAst::Literal(spelling.clone())));
        if DIGITS.chain(*b"-").all(|byte| self.advance_state(start, &[byte]) == ExprRef::NO_MATCH) {
            return Ok(None);
        }
        let fraction_states = self.list_fraction_states(start);
        let has_range = fraction_states.iter().any(|&state| self.accepts_all_fractions(state));
        alternatives.extend(WILDCARD_BYTES.into_iter().take(1 + usize::from(has_range)).map(RegexAst::Byte));
        // Many clients would not read another spelling of an integer as an integer.
        let is_extended = !fraction_states.is_empty() && !self.accepts_text(start, b"1e1");
        let regex = is_extended.then(|| self.add_derived_spellings(start, has_range)).transpose()?;
        alternatives.push(regex.unwrap_or(RegexAst::ExprRef(start)));
        Ok(Some(RegexAst::Or(alternatives)))
    }

    /// The repetitions are bounded, so that a model cannot loop where the number cannot end.
    fn add_derived_spellings(&mut self, start: ExprRef, has_range: bool) -> Result<RegexAst, GrammarError> {
        let mut alternatives = vec![RegexAst::ExprRef(start)];
        for (form, zeros) in [(r"-?[0-9]+", r"\.0{1,17}"), (r"-?[0-9]+\.[0-9]+", "0{1,17}")] {
            let numbers = RegexAst::And(vec![RegexAst::ExprRef(start), self.parse_regex(form)?]);
            alternatives.push(RegexAst::Concat(vec![numbers, self.parse_regex(zeros)?]));
        }
        // With an exponent, a `multipleOf` of 0.01 would not end `3.14159` at `3.14`, but force `3.14159e3`.
        if !has_range || self.digit_regexes.len() >= MAX_GRAMMAR_STATE_COUNT {
            return Ok(RegexAst::Or(alternatives));
        }
        self.max_state_count = MAX_GRAMMAR_STATE_COUNT.min(self.digit_regexes.len() + MAX_LEXEME_STATE_COUNT);
        let numbers = RegexAst::Or(vec![self.build_scientific(start, "")?, self.build_scientific(start, "-")?]);
        if self.digit_regexes.len() < self.max_state_count {
            let mantissas = self.build_allowed_mantissas(start, RegexAst::Or(alternatives.clone()))?;
            let form = RegexAst::Concat(vec![mantissas, self.parse_regex("[eE][+-]?[0-9]+")?]);
            alternatives.push(RegexAst::And(vec![numbers, form]));
        }
        Ok(RegexAst::Or(alternatives))
    }

    /// The fractions of `plain_numbers` from 1 to 10, and the first digits that `start` accepts. Any other mantissa could
    /// be completed only by an exponent: a `maximum` of 5 would not mask `8.5`, but force `8.5e-05`.
    fn build_allowed_mantissas(&mut self, start: ExprRef, plain_numbers: RegexAst) -> Result<RegexAst, GrammarError> {
        let fractions = RegexAst::And(vec![plain_numbers, self.parse_regex(r"-?[1-9]\.[0-9]{1,17}")?]);
        let digits = (1..=9).flat_map(|digit| [format!("{digit}"), format!("-{digit}")]);
        let digits = digits.filter(|digit| self.advance_state(start, digit.as_bytes()) != ExprRef::NO_MATCH);
        Ok(RegexAst::Or(digits.map(RegexAst::Literal).chain([fractions]).collect()))
    }

    /// The numbers with `sign` that `start` accepts, each as a mantissa from 1 to 10 and an exponent.
    fn build_scientific(&mut self, start: ExprRef, sign: &str) -> Result<RegexAst, GrammarError> {
        let start = self.advance_state(start, sign.as_bytes());
        let mut exponents: BTreeMap<u32, Vec<i32>> = BTreeMap::new();
        let mut state = self.advance_state(start, b"0.");
        for exponent in (-MAX_EXPONENT..0).rev() {
            exponents.entry(self.build_mantissa(state, 0)?.as_u32()).or_default().push(exponent);
            state = self.advance_state(state, b"0");
        }
        for exponent in 0..=MAX_BOUNDED_EXPONENT {
            let mantissa = self.build_mantissa(start, exponent + 1)?;
            let is_unbounded = exponent == MAX_BOUNDED_EXPONENT
                && (b'1'..=b'9').all(|digit| {
                    let state = self.advance_state(start, &[digit]);
                    self.digit_regexes.get(&(state, exponent)) == Some(&self.any_digits)
                });
            let last_exponent = if is_unbounded { MAX_EXPONENT } else { exponent };
            exponents.entry(mantissa.as_u32()).or_default().extend(exponent..=last_exponent);
        }
        exponents.remove(&ExprRef::NO_MATCH.as_u32());
        let mut alternatives = Vec::new();
        for (mantissa, exponents) in exponents {
            let (negative, positive): (Vec<i32>, _) = exponents.into_iter().partition(|&exponent| exponent < 0);
            for (sign, exponents) in [("-", negative), (r"\+?", positive)] {
                let digits: Vec<String> = exponents.iter().map(|exponent| exponent.abs().to_string()).collect();
                if !digits.is_empty() {
                    let exponent = self.parse_regex(&format!("[eE]{sign}0{{0,2}}({})", digits.join("|")))?;
                    alternatives.push(RegexAst::Concat(vec![RegexAst::ExprRef(ExprRef::new(mantissa)), exponent]));
                }
            }
        }
        Ok(RegexAst::Concat(vec![RegexAst::Literal(sign.to_owned()), RegexAst::Or(alternatives)]))
    }

    /// As `build_digits`, but the first digit is not 0, and a decimal point may follow it.
    fn build_mantissa(&mut self, state: ExprRef, integer_digit_count: i32) -> Result<ExprRef, GrammarError> {
        if let Some(&regex) = self.mantissa_regexes.get(&(state, integer_digit_count)) {
            return Ok(regex);
        }
        let (point, mut alternatives) = (self.parse_regex(r"\.?")?, Vec::new());
        for digit in b'1'..=b'9' {
            let tail = RegexAst::ExprRef(self.build_digits_after(state, integer_digit_count, digit)?);
            alternatives.push(RegexAst::Concat(vec![RegexAst::Byte(digit), point.clone(), tail]));
        }
        let regex = self.regexes.mk(&RegexAst::Or(alternatives)).map_err(convert_error)?;
        self.mantissa_regexes.insert((state, integer_digit_count), regex);
        Ok(regex)
    }

    /// The digits that complete a number from `state`, if a decimal point follows the first `integer_digit_count` of them.
    /// With 0, `state` is within the fraction. Trailing zeros are optional.
    fn build_digits(&mut self, state: ExprRef, integer_digit_count: i32) -> Result<ExprRef, GrammarError> {
        let key = (state, integer_digit_count);
        if let Some(&regex) = self.digit_regexes.get(&key) {
            return Ok(regex);
        }
        if state == ExprRef::NO_MATCH || self.digit_regexes.len() >= self.max_state_count {
            return Ok(ExprRef::NO_MATCH);
        }
        // Ends a cycle of zeros.
        self.digit_regexes.insert(key, ExprRef::NO_MATCH);
        let can_end = self.accepts_text(state, &b"0".repeat(integer_digit_count as usize));
        let regex = if integer_digit_count == 0 && self.accepts_all_fractions(state) {
            self.parse_regex(if can_end { "[0-9]*" } else { "0*[1-9][0-9]*" })?
        } else {
            let tails = DIGITS.map(|digit| self.build_digits_after(state, integer_digit_count, digit));
            let tails = tails.collect::<Result<Vec<_>, _>>()?;
            self.join_digits(tails, can_end)?
        };
        let regex = self.regexes.mk(&regex).map_err(convert_error)?;
        self.digit_regexes.insert(key, regex);
        Ok(regex)
    }

    fn build_digits_after(
        &mut self,
        state: ExprRef,
        integer_digit_count: i32,
        digit: u8,
    ) -> Result<ExprRef, GrammarError> {
        let state = self.advance_state(state, &[digit]);
        if integer_digit_count != 1 {
            return self.build_digits(state, (integer_digit_count - 1).max(0));
        }
        let fraction_state = self.advance_state(state, b".");
        let fraction = self.build_digits(fraction_state, 0)?;
        if !self.states.is_nullable(state) {
            return Ok(fraction);
        }
        let regex = match self.accepts_all_fractions(fraction_state) {
            true => RegexAst::ExprRef(self.any_digits),
            false => RegexAst::Or(vec![RegexAst::ExprRef(fraction), self.parse_regex("0*")?]),
        };
        self.regexes.mk(&regex).map_err(convert_error)
    }

    /// Each digit with its member of `tails`, or only zeros if `can_end`.
    fn join_digits(&mut self, tails: Vec<ExprRef>, can_end: bool) -> Result<RegexAst, GrammarError> {
        // The tail of 0 has no zeros where a number with a trailing zero is not accepted.
        let zero_tails = [RegexAst::ExprRef(self.any_digits), self.parse_regex("0*[1-9][0-9]*")?];
        let is_zero_tail_complete =
            zero_tails.iter().any(|tail| matches!(tail, RegexAst::ExprRef(tail) if *tail == tails[0]));
        if can_end && is_zero_tail_complete && tails[1..].iter().all(|&tail| tail == self.any_digits) {
            return Ok(RegexAst::ExprRef(self.any_digits));
        }
        let build_branch = |(digit, tail)| RegexAst::Concat(vec![RegexAst::Byte(digit), RegexAst::ExprRef(tail)]);
        let zeros = can_end.then(|| self.parse_regex("0*")).transpose()?;
        Ok(RegexAst::Or(DIGITS.zip(tails).map(build_branch).chain(zeros).collect()))
    }

    /// Whether `start` accepts all digits that do not end with 0.
    fn accepts_all_fractions(&mut self, start: ExprRef) -> bool {
        let (mut pending, mut visited) = (vec![start], FxHashSet::from_iter([start]));
        while let Some(state) = pending.pop() {
            for digit in DIGITS {
                let next_state = self.advance_state(state, &[digit]);
                if digit != b'0' && !self.states.is_nullable(next_state) {
                    return false;
                }
                pending.extend(visited.insert(next_state).then_some(next_state));
            }
        }
        true
    }

    /// The states after a decimal point, among those nearest to `start`.
    fn list_fraction_states(&mut self, start: ExprRef) -> Vec<ExprRef> {
        let (mut states, mut visited, mut index) = (vec![(start, false)], FxHashSet::default(), 0);
        while let Some(&(state, is_fraction)) = states.get(index).filter(|_| index < MAX_SEARCHED_STATE_COUNT) {
            let bytes = DIGITS.chain(*b"-.");
            let next_states = bytes.map(|byte| (self.advance_state(state, &[byte]), is_fraction || byte == b'.'));
            states.extend(next_states.filter(|&next| next.0 != ExprRef::NO_MATCH && visited.insert(next)));
            index += 1;
        }
        states.into_iter().filter_map(|(state, is_fraction)| is_fraction.then_some(state)).collect()
    }

    fn accepts_text(&mut self, state: ExprRef, text: &[u8]) -> bool {
        let state = self.advance_state(state, text);
        self.states.is_nullable(state)
    }

    fn advance_state(&mut self, state: ExprRef, text: &[u8]) -> ExprRef {
        text.iter().fold(state, |state, &byte| self.derivatives.derivative(&mut self.states, state, byte))
    }

    fn parse_regex(&mut self, pattern: &str) -> Result<RegexAst, GrammarError> {
        if !self.parsed_regexes.contains_key(pattern) {
            self.parsed_regexes.insert(pattern.to_owned(), self.regexes.mk_regex(pattern).map_err(convert_error)?);
        }
        Ok(RegexAst::ExprRef(self.parsed_regexes[pattern]))
    }
}
