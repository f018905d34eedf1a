//! Splits text into words with a model's regular expressions, without backtracking.

use crate::error::{Result, VocabularyError};
use regex_automata::meta::Regex;
use regex_automata::{Anchored, Input};

/// The only lookahead in the supported patterns: a run of whitespace leaves its last character to the next word.
/// It is compiled as a second pattern, `\s+`, whose matches are shortened.
pub const WHITESPACE_SUFFIX: &str = r"|\s+(?!\S)|\s+";
const MAX_PATTERN_COUNT: usize = 16;

pub struct Splitter(Vec<Regex>);

impl Splitter {
    pub fn new(patterns: &[String]) -> Result<Self> {
        if patterns.len() > MAX_PATTERN_COUNT {
            return Err(VocabularyError::Unsupported {
                feature: "pre-tokenizer",
                name: format!("{} patterns", patterns.len()),
            });
        }
        let compile = |pattern: &String| {
            let alternatives =
                pattern.strip_suffix(WHITESPACE_SUFFIX).map_or(vec![pattern.as_str()], |head| vec![head, r"\s+"]);
            Regex::new_many(&alternatives)
                .map_err(|_| VocabularyError::Unsupported { feature: "pre-tokenizer pattern", name: pattern.clone() })
        };
        patterns.iter().map(compile).collect::<Result<_>>().map(Self)
    }

    /// The words are not empty, and their concatenation is `text`.
    pub fn visit_words(&self, text: &str, visit: &mut impl FnMut(&str)) {
        split_text(&self.0, text, visit);
    }
}

fn split_text(regexes: &[Regex], text: &str, visit: &mut impl FnMut(&str)) {
    if text.is_empty() {
        return;
    }
    let Some((regex, later_regexes)) = regexes.split_first() else { return visit(text) };
    let mut position = 0;
    while position < text.len() {
        let input = Input::new(text).range(position..);
        // Most words start where the last one ended, and an anchored search needs no reverse scan.
        let found = regex.search(&input.clone().anchored(Anchored::Yes)).or_else(|| regex.search(&input));
        let Some(found) = found.filter(|found| !found.is_empty()) else { break };
        let mut end = found.end();
        if found.pattern().as_usize() == 1 && end < text.len() {
            let last_start = text.floor_char_boundary(end - 1);
            end = if last_start > found.start() { last_start } else { end };
        }
        split_text(later_regexes, &text[position..found.start()], visit);
        split_text(later_regexes, &text[found.start()..end], visit);
        position = end;
    }
    split_text(later_regexes, &text[position..], visit);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{GPT2_PATTERN, KIMI_K2_PATTERN, O200K_PATTERN};
    use proptest::prelude::*;
    use std::sync::LazyLock;

    static ENGINES: LazyLock<[(Splitter, fancy_regex::Regex); 3]> = LazyLock::new(|| {
        [GPT2_PATTERN, KIMI_K2_PATTERN, O200K_PATTERN]
            .map(|pattern| (Splitter::new(&[pattern.to_owned()]).unwrap(), fancy_regex::Regex::new(pattern).unwrap()))
    });

    proptest! {
        #[test]
        fn words_equal_those_of_a_backtracking_engine(text in "[ \n\t\u{a0}\u{3000}asA'1é!/😀漢\u{301}]{0,24}") {
            for (splitter, backtracking) in &*ENGINES {
                let mut words = Vec::new();
                splitter.visit_words(&text, &mut |word| words.push(word.to_owned()));
                let expected: Vec<&str> = backtracking.find_iter(&text).map(|found| found.unwrap().as_str()).collect();
                prop_assert_eq!(words, expected);
            }
        }
    }
}
