//! Pages that all scopes share, and the private pages after them.

use super::{durability::create_request, snapshots::STATE_CONFIG, *};
use layerpool_types::PublicPrefix;

const CONFIGS: [SchedulerConfig; 2] = [SchedulerConfig { context_tokens: 2048, ..SLOW_CONFIG }, STATE_CONFIG];
const OUTAGES: [Outage; 3] = [Outage::Link, Outage::LaterStage, Outage::FirstStage];
const PUBLIC_PAGE_COUNT: u32 = 5;
const PUBLIC_TOKEN_COUNT: usize = PUBLIC_PAGE_COUNT as usize * PAGE_LENGTH;

fn create_text(seed: u64, token_count: usize) -> Vec<u32> {
    create_request(&mut ChaCha8Rng::seed_from_u64(seed), &[], token_count, 1).prompt
}

/// A request of the scope `user_index` whose prompt is the public text and then `suffix`.
fn create_public_request(user_index: u8, suffix: &[u32], has_shared_scope: bool) -> GenerationRequest {
    let prompt = [&create_text(0, PUBLIC_TOKEN_COUNT), suffix].concat();
    GenerationRequest {
        user_key: user_index.into(),
        cache_scope: CacheScope([user_index; 32]),
        public_prefix: Some(PublicPrefix { scope: CacheScope([255; 32]), page_count: PUBLIC_PAGE_COUNT }),
        checkpoint_position: has_shared_scope.then_some(prompt.len() as u32),
        ..GenerationRequest::new(prompt, 20)
    }
}

fn set_public_page_count(request: GenerationRequest, page_count: u32) -> GenerationRequest {
    let public_prefix = request.public_prefix.map(|prefix| PublicPrefix { page_count, ..prefix });
    GenerationRequest { public_prefix, ..request }
}

/// Runs `request`, checks its output, and returns the prompt tokens that were not computed.
fn count_cached_tokens(chain: &mut MockChain, request: &GenerationRequest) -> usize {
    let id = chain.events.len() as u64;
    chain.run_request(id, request);
    find_cached_tokens(chain, id)
}

fn find_cached_tokens(chain: &MockChain, id: RequestId) -> usize {
    let get_count = |event: &GenerationEvent| match event {
        GenerationEvent::Started { cached_tokens, .. } => Some(*cached_tokens as usize),
        _ => None,
    };
    chain.events[&id].iter().find_map(get_count).expect("the request has started")
}

#[test]
fn other_scope_reuses_the_public_pages_and_none_of_an_equal_text_after_them() {
    let secret = create_text(1, 1100);
    for (config, outage) in CONFIGS.into_iter().flat_map(|config| OUTAGES.map(|outage| (config, outage))) {
        for (has_shared_scope, guess_length) in [(false, 30), (false, 1100), (true, 30), (true, 1100)] {
            let mut chain = MockChain::new(config);
            let original = GenerationRequest { conversation_key: 7, ..create_public_request(1, &secret, false) };
            assert_eq!(count_cached_tokens(&mut chain, &original), 0);
            chain.break_chain(outage);
            let guess = create_public_request(2, &secret[..guess_length], has_shared_scope);
            let estimate = chain.scheduler.build_estimate(guess.get_page_scopes(), &guess.prompt, 7);
            assert!(estimate.uncached_tokens as usize >= guess_length && !estimate.holds_conversation);
            assert_eq!(count_cached_tokens(&mut chain, &guess), PUBLIC_TOKEN_COUNT, "{outage:?}, {has_shared_scope}");
        }
    }
}

#[test]
fn follow_up_reuses_its_private_pages_after_public_pages_of_another_scope() {
    for (config, outage) in CONFIGS.into_iter().flat_map(|config| OUTAGES.map(|outage| (config, outage))) {
        for has_shared_scope in [false, true] {
            let mut chain = MockChain::new(config);
            count_cached_tokens(&mut chain, &create_public_request(1, &[0], false));
            let first = create_public_request(2, &create_text(1, 200), has_shared_scope);
            count_cached_tokens(&mut chain, &first);
            chain.break_chain(outage);
            let suffix = [&first.prompt[PUBLIC_TOKEN_COUNT..], &generate_expected(&first), &[0; 30]].concat();
            // The scope that computed the public pages must not own the later ones.
            assert_eq!(count_cached_tokens(&mut chain, &create_public_request(1, &suffix, false)), PUBLIC_TOKEN_COUNT);
            let cached_count = count_cached_tokens(&mut chain, &create_public_request(2, &suffix, has_shared_scope));
            assert_eq!(cached_count, if config.has_state() { 512 } else { 539 }, "{outage:?}, {has_shared_scope}");
        }
    }
}

#[test]
fn longer_public_prefix_reuses_no_private_page_with_the_same_tokens() {
    for outage in OUTAGES {
        let mut chain = MockChain::new(CONFIGS[0]);
        let request = create_public_request(1, &create_text(1, 200), false);
        count_cached_tokens(&mut chain, &request);
        chain.break_chain(outage);
        let other = GenerationRequest { cache_scope: CacheScope([2; 32]), ..request };
        let longer = set_public_page_count(other, PUBLIC_PAGE_COUNT + 2);
        assert_eq!(count_cached_tokens(&mut chain, &longer), PUBLIC_TOKEN_COUNT, "{outage:?}");
    }
}

#[test]
fn simultaneous_first_requests_compute_the_public_pages_once() {
    for (config, has_shared_scope) in CONFIGS.into_iter().flat_map(|config| [(config, false), (config, true)]) {
        let mut chain = MockChain::new(config);
        let requests = Vec::from_iter((1..25).map(|index| create_public_request(index, &[1; 200], has_shared_scope)));
        requests.iter().zip(0..).for_each(|(request, id)| chain.submit_request(id, request.clone()));
        chain.run_until_idle();
        requests.iter().zip(0..).for_each(|(request, id)| chain.check_output(id, request));
        let mut cached_counts = Vec::from_iter((0..24).map(|id| find_cached_tokens(&chain, id)));
        cached_counts.sort_unstable();
        assert_eq!(cached_counts, [&[0][..], &[PUBLIC_TOKEN_COUNT; 23]].concat());
    }
}

#[test]
fn ordinary_request_continues_the_public_pages_of_a_flex_request() {
    let (mut chain, mut random) = (MockChain::new(CONFIGS[0]), ChaCha8Rng::seed_from_u64(0));
    let flex_request = GenerationRequest { is_flex: true, max_tokens: 1, ..create_public_request(1, &[0], false) };
    chain.submit_request(0, flex_request.clone());
    while chain.row_count < 100 {
        assert!(chain.run_step(&mut random));
    }
    let request = GenerationRequest { max_tokens: 1, ..create_public_request(2, &[1; 10], false) };
    chain.submit_request(1, request.clone());
    chain.run_until_idle();
    chain.check_output(0, &flex_request);
    chain.check_output(1, &request);
    assert!(find_cached_tokens(&chain, 1) >= 100);
    assert_eq!(find_cached_tokens(&chain, 0), PUBLIC_TOKEN_COUNT);
}

/// Every suffix is a prefix of one text, so a page that crossed scopes would be reused.
#[test]
fn random_requests_and_outages_reuse_no_private_page_of_another_scope() {
    let text = create_text(1, 400);
    for (config, seed) in CONFIGS.into_iter().flat_map(|config| (0..20).map(move |seed| (config, seed))) {
        let (mut chain, mut random) = (MockChain::new(config), ChaCha8Rng::seed_from_u64(seed));
        for round in 0..8 {
            let requests = Vec::from_iter((round * 6..round * 6 + 6).map(|user_index| {
                let suffix = &text[..random.random_range(1..text.len())];
                let request = create_public_request(user_index, suffix, random.random_bool(0.3));
                let request = GenerationRequest { is_flex: random.random_bool(0.2), ..request };
                set_public_page_count(request, random.random_range(1..=PUBLIC_PAGE_COUNT))
            }));
            for request in &requests {
                chain.submit_request(request.user_key, request.clone());
                (0..random.random_range(0..10)).for_each(|_| _ = chain.run_step(&mut random));
            }
            while chain.run_step(&mut random) {}
            for request in requests.iter().filter(|request| {
                // A preempted request also reuses its own pages.
                !request.is_flex
            }) {
                let public_count = request.get_page_scopes().count_public_tokens();
                assert!(find_cached_tokens(&chain, request.user_key) <= public_count, "seed {seed}");
            }
            requests.iter().for_each(|request| chain.check_output(request.user_key, request));
            chain.break_chain(OUTAGES[random.random_range(0..OUTAGES.len())]);
        }
    }
}
