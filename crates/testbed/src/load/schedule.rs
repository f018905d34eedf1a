//! The order and the lengths of the turns in chat traffic of real size, as a function of a seed.
//!
//! Lengths are in bytes, which are tokens for the synthetic models and an upper bound for real ones.

use super::TurnKind;
use super::traffic::{MESSAGE_OVERHEAD_TOKENS, compute_log_logistic_quantile};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::VecDeque;

/// Lengths are stated for this context, and shrink in proportion for a smaller one.
const FULL_LENGTH_CONTEXT_TOKENS: f64 = 32_768.0;

/// Log-logistic distributions: (median, tail exponent, maximum).
const ANSWER_LENGTH: (f64, f64, f64) = (230.0, 0.28, 900.0);
const MESSAGE_LENGTH: (f64, f64, f64) = (90.0, 0.55, 1500.0);
const SYSTEM_PROMPT_LENGTH: (f64, f64, f64) = (700.0, 0.6, 4000.0);
const DOCUMENT_LENGTH: (f64, f64, f64) = (2200.0, 0.8, 24_000.0);

/// Every six consecutive turns have these kinds, in random order.
const TURN_KINDS: [TurnKind; 6] = {
    use TurnKind::{Document, FirstTurn, FollowUp};
    [FirstTurn, Document, FollowUp, FollowUp, FollowUp, FollowUp]
};
/// The longest history is this many times the shortest, and the others lie between them in equal ratios.
const HISTORY_SPREAD: f64 = 24.0;
/// Open conversations beyond the requests in flight, so that a turn rarely waits for its predecessor.
const SPARE_CONVERSATION_COUNT: usize = 2;
/// A short run's mix depends on a few draws, so the closest of this many schedules is used.
const CANDIDATE_COUNT: usize = 512;
const MEAN_ANSWER_TOKENS: f64 = 260.0;

#[derive(Clone, Debug, clap::Args)]
pub struct ScheduleOptions {
    /// The timed requests of the real-chat scenario
    #[arg(long = "requests", value_name = "N", default_value_t = 12, value_parser = clap::value_parser!(u16).range(1..))]
    pub request_count: u16,
    /// Its new prompt tokens per output token. Long runs stay near the default
    #[arg(long, value_name = "RATIO", default_value_t = 4.0)]
    pub prompt_ratio: f64,
    /// Its longest conversation when the timing starts, at a context of 32768
    #[arg(long, value_name = "TOKENS", default_value_t = 24_000, value_parser = clap::value_parser!(u32).range(..=28_000))]
    pub history_tokens: u32,
    /// Changes the text of its timed turns and nothing else, so that a second run finds only the histories cached
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub text_seed: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Turn {
    pub conversation_index: usize,
    pub kind: TurnKind,
    /// Zero unless the turn starts its conversation.
    pub system_tokens: usize,
    pub message_tokens: usize,
    pub answer_tokens: usize,
}

/// An endless sequence of turns. Open conversations take turns in rotation.
#[derive(Clone)]
pub struct TurnSchedule {
    /// One untimed turn for each conversation that is open at the start, whose message stands for its history.
    pub history_turns: Vec<Turn>,
    random: ChaCha8Rng,
    pub context_tokens: usize,
    remaining_kinds: Vec<TurnKind>,
    /// (conversation index, an upper bound on its tokens), least recently used first.
    open_conversations: VecDeque<(usize, usize)>,
    conversation_count: usize,
}

impl Turn {
    /// The prompt tokens that no earlier request contained, without those of the template.
    pub fn count_new_tokens(&self) -> usize {
        self.system_tokens + self.message_tokens
    }

    /// An upper bound on what the turn adds to its conversation.
    fn count_added_tokens(&self) -> usize {
        self.count_new_tokens() + self.answer_tokens + 2 * MESSAGE_OVERHEAD_TOKENS
    }
}

impl TurnSchedule {
    /// Draws a schedule whose first `options.request_count` turns have the requested mix.
    pub fn draw_schedule(
        random: &mut impl Rng,
        options: &ScheduleOptions,
        user_count: usize,
        context_tokens: u32,
    ) -> Self {
        let create_candidate = |_| {
            let schedule = Self::new(random.random(), options.history_tokens, user_count, context_tokens);
            (schedule.compute_mix_error(options), schedule)
        };
        let best = (0..CANDIDATE_COUNT).map(create_candidate).min_by(|left, right| left.0.total_cmp(&right.0));
        best.expect("CANDIDATE_COUNT is positive").1
    }

    fn new(seed: u64, history_tokens: u32, user_count: usize, context_tokens: u32) -> Self {
        let mut schedule = Self {
            history_turns: Vec::new(),
            random: ChaCha8Rng::seed_from_u64(seed),
            context_tokens: context_tokens as usize,
            remaining_kinds: Vec::new(),
            open_conversations: VecDeque::new(),
            conversation_count: user_count,
        };
        for conversation_index in 0..user_count {
            let divisor = HISTORY_SPREAD.powf(conversation_index as f64 / (user_count - 1).max(1) as f64);
            let length = f64::from(history_tokens) / divisor;
            let system_length = SYSTEM_PROMPT_LENGTH.0.min(length / 2.0);
            let [system_tokens, message_tokens] =
                [system_length, length - system_length].map(|length| schedule.scale_length(length));
            let turn =
                Turn { conversation_index, kind: TurnKind::FirstTurn, system_tokens, message_tokens, answer_tokens: 2 };
            schedule.open_conversations.push_back((conversation_index, turn.count_added_tokens()));
            schedule.history_turns.push(turn);
        }
        schedule.open_conversations.make_contiguous().shuffle(&mut schedule.random);
        schedule
    }

    pub fn draw_turn(&mut self) -> Turn {
        if self.remaining_kinds.is_empty() {
            self.remaining_kinds.extend(TURN_KINDS);
            self.remaining_kinds.shuffle(&mut self.random);
        }
        let kind = self.remaining_kinds.pop().expect("TURN_KINDS is not empty");
        let message_tokens =
            self.draw_length(if kind == TurnKind::Document { DOCUMENT_LENGTH } else { MESSAGE_LENGTH });
        let answer_tokens = self.draw_length(ANSWER_LENGTH);
        let mut turn = Turn { conversation_index: 0, kind, system_tokens: 0, message_tokens, answer_tokens };
        let continued = if kind == TurnKind::FirstTurn { None } else { self.open_conversations.pop_front() };
        // A conversation ends when its next turn would exceed the context.
        let continued = continued.filter(|(_, tokens)| tokens + turn.count_added_tokens() <= self.context_tokens);
        let (conversation_index, tokens) = continued.unwrap_or_else(|| {
            (turn.kind, turn.system_tokens) = (TurnKind::FirstTurn, self.draw_length(SYSTEM_PROMPT_LENGTH));
            (self.start_conversation(), 0)
        });
        self.open_conversations.push_back((conversation_index, tokens + turn.count_added_tokens()));
        Turn { conversation_index, ..turn }
    }

    pub fn get_max_answer_tokens(&self) -> usize {
        self.scale_length(ANSWER_LENGTH.2)
    }

    /// Returns the new conversation's index. It replaces the shorter of two others, so most conversations are short and
    /// a few last until they fill the context.
    fn start_conversation(&mut self) -> usize {
        let open_count = self.open_conversations.len();
        if open_count >= self.history_turns.len() + SPARE_CONVERSATION_COUNT {
            let [first, second] = [(); 2].map(|()| self.random.random_range(0..open_count));
            let shorter = std::cmp::min_by_key(first, second, |&index| self.open_conversations[index].1);
            self.open_conversations.remove(shorter);
        }
        self.conversation_count += 1;
        self.conversation_count - 1
    }

    /// The sum of the relative errors in the timed turns' prompt ratio and mean answer length.
    fn compute_mix_error(&self, options: &ScheduleOptions) -> f64 {
        let (mut schedule, mut new_tokens, mut answer_tokens) = (self.clone(), 0.0, 0.0);
        for turn in (0..options.request_count).map(|_| schedule.draw_turn()) {
            new_tokens += turn.count_new_tokens() as f64;
            answer_tokens += turn.answer_tokens as f64;
        }
        let expected_tokens = f64::from(options.request_count) * self.scale_length(MEAN_ANSWER_TOKENS) as f64;
        (new_tokens / answer_tokens / options.prompt_ratio - 1.0).abs() + (answer_tokens / expected_tokens - 1.0).abs()
    }

    fn draw_length(&mut self, distribution: (f64, f64, f64)) -> usize {
        let quantile = self.random.random();
        self.scale_length(compute_log_logistic_quantile(distribution, quantile))
    }

    fn scale_length(&self, length: f64) -> usize {
        ((length * (self.context_tokens as f64 / FULL_LENGTH_CONTEXT_TOKENS).min(1.0)) as usize).max(2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeMap;

    /// The timed turns, each with the tokens of its conversation at its end.
    fn list_timed_turns(seed: u64, request_count: u16, prompt_ratio: f64) -> Vec<(Turn, usize)> {
        let options = ScheduleOptions { request_count, prompt_ratio, history_tokens: 24_000, text_seed: 0 };
        let mut schedule = TurnSchedule::draw_schedule(&mut ChaCha8Rng::seed_from_u64(seed), &options, 6, 32_768);
        let mut lengths = BTreeMap::<usize, usize>::new();
        let turns = schedule.history_turns.clone().into_iter().chain((0..request_count).map(|_| schedule.draw_turn()));
        let add_turn = |turn: Turn| {
            let length = lengths.entry(turn.conversation_index).or_default();
            assert_eq!(*length == 0, turn.system_tokens > 0);
            *length += turn.count_added_tokens();
            (turn, *length)
        };
        turns.map(add_turn).collect::<Vec<_>>().split_off(6)
    }

    #[test]
    fn short_and_long_runs_have_the_requested_mix() {
        for (seed, (request_count, expected_ratio)) in
            (0..12).zip([(12, 2.0), (12, 6.0), (12, 4.0), (240, 4.0)].into_iter().cycle())
        {
            let turns = list_timed_turns(seed, request_count, expected_ratio);
            let answer_tokens: usize = turns.iter().map(|(turn, _)| turn.answer_tokens).sum();
            let new_tokens: usize = turns.iter().map(|(turn, _)| turn.count_new_tokens()).sum();
            let ratio = new_tokens as f64 / answer_tokens as f64;
            assert!((ratio / expected_ratio - 1.0).abs() < 0.1, "seed {seed}: ratio {ratio}");
            assert!((230..290).contains(&(answer_tokens / turns.len())), "seed {seed}: {answer_tokens} answer tokens");
            let mean_context = turns.iter().map(|(_, length)| length).sum::<usize>() / turns.len();
            assert!((5000..14_000).contains(&mean_context), "seed {seed}: mean context {mean_context}");
        }
    }

    #[test]
    fn long_run_has_the_longest_documents_and_fills_the_context() {
        let turns = list_timed_turns(1, 1200, 4.0);
        assert_eq!(turns.iter().map(|(turn, _)| turn.message_tokens).max(), Some(24_000));
        let longest = turns.iter().map(|(_, length)| *length).max().unwrap();
        assert!((32_000..=32_768).contains(&longest), "{longest}");
    }
}
