//! English prompts of given lengths, for a real model that ends its own answers.
//!
//! No phrase occurs twice in a message, and long messages are excerpts of documents, since repeated text would favor
//! drafts from n-grams.

use super::{Turn, TurnKind};
use anyhow::{Context, Result, ensure};
use rand::Rng;
use rand::seq::IndexedRandom;
use serde::Deserialize;
use std::path::PathBuf;

/// Several times the longest context, so that two excerpts in a conversation rarely overlap.
const MIN_DOCUMENT_TOKENS: usize = 100_000;
const TOKENS_PER_SENTENCE: usize = 38;

#[derive(Deserialize)]
struct Phrases {
    roles: Vec<String>,
    rules: Vec<String>,
    topics: Vec<String>,
    questions: Vec<String>,
    follow_ups: Vec<String>,
    document_tasks: Vec<String>,
    remarks: Vec<String>,
}

pub struct Prose {
    phrases: Phrases,
    document_lines: Vec<String>,
}

impl Prose {
    pub fn read_documents(paths: &[PathBuf]) -> Result<Self> {
        let read_text =
            |path: &PathBuf| std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()));
        Self::from_text(&paths.iter().map(read_text).collect::<Result<Vec<_>>>()?.join("\n"))
    }

    fn from_text(text: &str) -> Result<Self> {
        let token_count = estimate_tokens(text);
        ensure!(
            token_count >= MIN_DOCUMENT_TOKENS,
            "--documents has about {token_count} tokens; expected at least {MIN_DOCUMENT_TOKENS}"
        );
        let phrases = toml::from_str(include_str!("prompts.toml"))?;
        Ok(Self { phrases, document_lines: text.split_inclusive('\n').map(String::from).collect() })
    }

    pub fn compose_system_prompt(&self, random: &mut impl Rng, token_count: usize) -> String {
        let role = choose_phrase(&self.phrases.roles, random);
        let rule_tokens = token_count.saturating_sub(estimate_tokens(role));
        format!("{role} {}", self.compose_padding(random, &self.phrases.rules, rule_tokens).trim_end())
    }

    /// A message that stands for the earlier turns of a conversation.
    pub fn compose_history(&self, random: &mut impl Rng, token_count: usize) -> String {
        format!("Keep these notes for later.\n\n{}", self.select_excerpt(random, token_count))
    }

    /// The user's message, which asks for an answer of about `turn.answer_tokens`.
    pub fn compose_message(&self, random: &mut impl Rng, turn: &Turn, follows_answer: bool) -> String {
        let Phrases { topics, questions, follow_ups, document_tasks, remarks, .. } = &self.phrases;
        let question = match turn.kind {
            TurnKind::Document => choose_phrase(document_tasks, random).to_owned(),
            _ if follows_answer && random.random() => choose_phrase(follow_ups, random).to_owned(),
            _ => choose_phrase(questions, random).replace("{}", choose_phrase(topics, random)),
        };
        let question = match (turn.answer_tokens + TOKENS_PER_SENTENCE / 2) / TOKENS_PER_SENTENCE {
            0 | 1 => format!("{question} Answer in one short sentence."),
            sentence_count => format!("{question} Answer in {sentence_count} short sentences."),
        };
        let padding_tokens = turn.message_tokens.saturating_sub(estimate_tokens(&question));
        let sentences = if turn.kind == TurnKind::Document { &[][..] } else { remarks };
        self.compose_padding(random, sentences, padding_tokens) + &question
    }

    /// Distinct `sentences`, and then an excerpt if all of them are shorter than `token_count`.
    fn compose_padding(&self, random: &mut impl Rng, sentences: &[String], token_count: usize) -> String {
        let shuffled = sentences.choose_multiple(random, sentences.len());
        let (selected, missing_tokens) = take_tokens(shuffled, token_count);
        let text: String = selected.iter().flat_map(|sentence| [sentence, " "]).collect();
        if selected.len() < sentences.len() {
            return text;
        }
        format!("{text}Here is a text that I work with.\n\n{}\n", self.select_excerpt(random, missing_tokens))
    }

    fn select_excerpt(&self, random: &mut impl Rng, token_count: usize) -> String {
        let (earlier, later) = self.document_lines.split_at(random.random_range(0..self.document_lines.len()));
        take_tokens(later.iter().chain(earlier), token_count).0.concat()
    }
}

fn choose_phrase<'a>(phrases: &'a [String], random: &mut impl Rng) -> &'a str {
    phrases.choose(random).expect("no list of prompts.toml is empty")
}

/// The first of `texts` that come closest to `token_count` together, and the tokens that they lack.
fn take_tokens<'a>(texts: impl Iterator<Item = &'a String>, mut token_count: usize) -> (Vec<&'a str>, usize) {
    let take_text = |text: &'a String| {
        let length = estimate_tokens(text);
        (length < 2 * token_count).then(|| {
            token_count = token_count.saturating_sub(length);
            text.as_str()
        })
    };
    (texts.map_while(take_text).collect(), token_count)
}

/// The length of `text` in Granite's vocabulary. Bytes are a poor measure, since each digit of a table is a token.
pub fn estimate_tokens(text: &str) -> usize {
    let estimate_percent = |character: char| match character {
        ' ' => 0,
        _ if character.is_ascii_alphabetic() => 25,
        _ => 100,
    };
    (text.chars().map(estimate_percent).sum::<usize>() + 50) / 100
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;
    use std::collections::BTreeSet;

    #[test]
    fn messages_have_the_scheduled_length_and_repeat_no_sentence() {
        let prose = Prose::from_text(&String::from_iter((0..20_000).map(|index| format!("Line {index}.\n")))).unwrap();
        let mut texts = BTreeSet::new();
        for (seed, token_count) in (0..60).zip([100, 700, 6000].into_iter().cycle()) {
            let kind = if seed % 2 == 0 { TurnKind::Document } else { TurnKind::FollowUp };
            let turn =
                Turn { conversation_index: 0, kind, system_tokens: 0, message_tokens: token_count, answer_tokens: 60 };
            let random = &mut ChaCha8Rng::seed_from_u64(seed);
            for text in [prose.compose_message(random, &turn, true), prose.compose_system_prompt(random, token_count)] {
                assert!(estimate_tokens(&text).abs_diff(token_count) <= 25, "expected {token_count} tokens: {text}");
                let sentences = Vec::from_iter(text.split('.').map(str::trim));
                assert_eq!(BTreeSet::from_iter(&sentences).len(), sentences.len(), "{text}");
                assert!(texts.insert(text));
            }
        }
    }
}
