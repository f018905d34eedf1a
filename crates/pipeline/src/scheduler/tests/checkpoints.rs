//! Scopes that several people share.

use super::{durability::create_request, snapshots::STATE_CONFIG, *};

const LARGE_CONFIG: SchedulerConfig = SchedulerConfig { context_tokens: 2048, ..SLOW_CONFIG };
const OUTAGES: [Outage; 3] = [Outage::Link, Outage::LaterStage, Outage::FirstStage];
/// Those that a template adds after the last message.
const SUFFIX_TOKENS: [u32; 3] = [3, 3, 3];

fn create_text(seed: u64, token_count: usize) -> Vec<u32> {
    create_request(&mut ChaCha8Rng::seed_from_u64(seed), &[], token_count, 1).prompt
}

fn create_shared_request(text: &[u32], max_tokens: u32) -> GenerationRequest {
    let request = GenerationRequest::new([text, &SUFFIX_TOKENS].concat(), max_tokens);
    GenerationRequest { checkpoint_position: Some(text.len() as u32), ..request }
}

/// Equals `history` in exactly its first `shared_count` tokens.
fn create_guess(history: &[u32], shared_count: usize) -> GenerationRequest {
    create_shared_request(&[&history[..shared_count], &[history[shared_count] ^ 1]].concat(), 1)
}

impl MockChain {
    /// Returns the prompt and the answer.
    fn run_shared_turn(&mut self, text: &[u32]) -> Vec<u32> {
        let request = create_shared_request(text, 100);
        self.run_request(self.events.len() as u64, &request);
        [&request.prompt[..], &generate_expected(&request)].concat()
    }

    fn count_reused_tokens(&mut self, request: &GenerationRequest) -> usize {
        request.prompt.len() - self.run_request(self.events.len() as u64, request) as usize
    }
}

#[test]
fn partly_correct_guess_reuses_only_whole_prompts_and_answers() {
    for (config, outage) in
        [LARGE_CONFIG, STATE_CONFIG].into_iter().flat_map(|config| OUTAGES.map(|each| (config, each)))
    {
        // The first message is guessable. Its answer ends at 173, and the second message at 1,273.
        for (shared_count, checkpoint) in [(69, 0), (80, 70), (171, 70), (180, 172), (1100, 172), (1272, 172)] {
            let mut chain = MockChain::new(config);
            let first_turn = chain.run_shared_turn(&create_text(0, 70));
            let history = chain.run_shared_turn(&[first_turn, create_text(1, 1100)].concat());
            chain.break_chain(outage);
            let guess = create_guess(&history, shared_count);
            let estimate = chain.scheduler.build_estimate(guess.cache_scope, &guess.prompt, guess.conversation_key);
            assert!(guess.prompt.len() - estimate.uncached_tokens as usize <= checkpoint);
            let max_repeated_count = if config.has_state() { checkpoint } else { 0 };
            let expected_counts = checkpoint - max_repeated_count..=checkpoint;
            let reused_count = chain.count_reused_tokens(&guess);
            assert!(expected_counts.contains(&reused_count), "{outage:?}: {reused_count} of {shared_count} tokens");
        }
    }
}

#[test]
fn follow_up_of_a_shared_scope_computes_only_its_new_tokens() {
    // The message or the answer ends at a page boundary, or near one.
    for (outage, length) in OUTAGES.into_iter().flat_map(|outage| [90, 127, 128, 129].map(|length| (outage, length))) {
        let text = create_text(0, length);
        for keeps_answer in [true, false] {
            let mut chain = MockChain::new(LARGE_CONFIG);
            let history = chain.run_shared_turn(&text);
            chain.break_chain(outage);
            let (prefix, expected) = if keeps_answer { (&history, history.len() - 1) } else { (&text, length) };
            let follow_up = create_shared_request(&[prefix, &[0; 30][..]].concat(), 1);
            assert_eq!(chain.count_reused_tokens(&follow_up), expected, "{outage:?}, {length} tokens");
        }
    }
}

#[test]
fn follow_up_of_a_shared_scope_that_omits_a_stop_string_is_cached() {
    let mut chain = MockChain::new(LARGE_CONFIG);
    let history = chain.run_shared_turn(&create_text(0, 100));
    chain.scheduler.store_prefix(CacheScope::default(), 0, &history[..150]);
    chain.break_chain(Outage::FirstStage);
    assert_eq!(chain.count_reused_tokens(&create_guess(&history, 150)), 150);
}

#[test]
fn concurrent_request_of_a_shared_scope_waits_only_for_a_whole_prompt() {
    let text = create_text(0, 300);
    let follow_up = create_shared_request(&[&text[..], &[0; 30]].concat(), 1);
    for (request, expected) in [(create_guess(&text, 299), 0), (follow_up, 300), (create_shared_request(&text, 1), 302)]
    {
        let mut chain = MockChain::new(LARGE_CONFIG);
        chain.submit_request(0, create_shared_request(&text, 1));
        chain.submit_request(1, request.clone());
        let is_waiting = |session: &Session| matches!(session.state, session::SessionState::AwaitingPrefix { .. });
        assert_eq!(chain.scheduler.slots.iter().flatten().any(is_waiting), expected > 0);
        chain.run_until_idle();
        chain.check_output(1, &request);
        assert_eq!(chain.row_count as usize, 303 + request.prompt.len() - expected);
    }
}

#[test]
fn retry_of_a_cancelled_guess_reuses_only_its_own_rows() {
    let (mut chain, mut random) = (MockChain::new(LARGE_CONFIG), ChaCha8Rng::seed_from_u64(0));
    let guess = create_guess(&chain.run_shared_turn(&create_text(0, 600)), 599);
    chain.row_count = 0;
    chain.submit_request(1, guess.clone());
    while chain.row_count < 100 {
        assert!(chain.run_step(&mut random), "the guess has reused rows of the other prompt");
    }
    let confirmed_count = chain.row_count as usize;
    chain.scheduler.handle_cancellation(1, chain.clock);
    chain.run_until_idle();
    assert_eq!(chain.count_reused_tokens(&guess), confirmed_count);
}

#[test]
fn retry_of_a_cancelled_guess_uses_no_snapshot_of_another_prompt() {
    let mut random = ChaCha8Rng::seed_from_u64(0);
    let mut chain = MockChain::new(STATE_CONFIG);
    // The other prompt has a snapshot at 256, and the guess equals it up to 290.
    let history = chain.run_shared_turn(&create_text(0, 300));
    let guess = create_shared_request(&[&history[..290], &[history[290] ^ 1], &create_text(1, 600)].concat(), 1);
    chain.row_count = 0;
    chain.submit_request(1, guess.clone());
    while chain.row_count < 400 {
        assert!(chain.run_step(&mut random), "the guess has reused rows of the other prompt");
    }
    chain.scheduler.handle_cancellation(1, chain.clock);
    chain.run_until_idle();
    assert_eq!(chain.count_reused_tokens(&guess), 0);
}

#[test]
fn follow_up_of_a_shared_scope_continues_from_the_snapshot_of_its_answer() {
    for outage in OUTAGES {
        let mut chain = MockChain::new(STATE_CONFIG);
        let history = chain.run_shared_turn(&create_text(0, 1200));
        chain.break_chain(outage);
        let follow_up = create_shared_request(&[history, vec![0; 30]].concat(), 1);
        assert_eq!(chain.count_reused_tokens(&follow_up), 1280, "{outage:?}");
    }
}
