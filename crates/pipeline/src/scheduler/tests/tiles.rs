//! Prompts with images.

use super::*;
use layerpool_types::{GridSize, ImageTile};

const MANY_SLOT_CONFIG: SchedulerConfig = SchedulerConfig { slot_count: 5, ..CONFIG };

/// Two tiles of 36 rows follow four tokens of text, and `question_token` follows them.
fn create_image_request(question_token: u32) -> GenerationRequest {
    let mut request = GenerationRequest::new([vec![1; 76], vec![question_token; 5]].concat(), 3);
    request.images.tiles =
        [4, 40].map(|start_position| ImageTile { start_position, size: GridSize::from_edge(6) }).into();
    request
}

/// Returns the number of encoded tiles.
fn encode_all_tiles(chain: &mut MockChain) -> usize {
    let encode_tile = || {
        chain.run_until_idle();
        let (id, _) = chain.scheduler.list_awaited_tiles().next()?;
        chain.scheduler.handle_encoded_tile(id, Ok(vec![0.0; 36]), chain.clock);
        chain.collect_outputs();
        Some(())
    };
    std::iter::from_fn(encode_tile).count()
}

/// Returns the user of each tile in the order of their encoding, which is the order in which they were opened.
fn list_tile_turns(user_keys: &[u64]) -> Vec<u64> {
    let (mut chain, mut queue, mut turns) = (MockChain::new(MANY_SLOT_CONFIG), VecDeque::new(), Vec::new());
    for (id, &user_key) in (0..).zip(user_keys) {
        let mut request =
            GenerationRequest { user_key, ..GenerationRequest::new([id as u32 / 2, id as u32 % 2].repeat(20), 1) };
        let tiles = (1..9).map(|index| ImageTile { start_position: 4 * index, size: GridSize::from_edge(2) });
        request.images.tiles = tiles.collect();
        chain.submit_request(id, request);
    }
    loop {
        chain.run_until_idle();
        for (id, request) in chain.scheduler.list_awaited_tiles() {
            if !queue.contains(&(id, request.user_key)) {
                queue.push_back((id, request.user_key));
            }
        }
        let Some((id, user_key)) = queue.pop_front() else { return turns };
        turns.push(user_key);
        chain.scheduler.handle_encoded_tile(id, Ok(vec![0.0; 4]), chain.clock);
        chain.collect_outputs();
    }
}

#[test]
fn users_take_turns_at_the_open_tiles() {
    for user_keys in [[1, 1, 1, 1, 2], [1, 3, 4, 5, 2]] {
        let turns = list_tile_turns(&user_keys);
        assert_eq!(turns.len(), 8 * user_keys.len());
        assert!(turns[..3 * user_keys.len()].iter().filter(|&&user_key| user_key == 2).count() >= 2, "{turns:?}");
    }
}

#[test]
fn other_prompts_pass_one_that_awaits_a_tile() {
    let (mut chain, text_request) = (MockChain::new(CONFIG), GenerationRequest::new(vec![2; 100], 3));
    chain.submit_request(0, create_image_request(2));
    chain.submit_request(1, text_request.clone());
    chain.run_until_idle();
    assert_eq!((chain.list_tokens(0), chain.list_tokens(1)), (vec![], generate_expected(&text_request)));
    assert_eq!(encode_all_tiles(&mut chain), 2);
    assert_eq!(chain.list_tokens(0), generate_expected(&create_image_request(2)));
}

#[test]
fn prefix_that_ends_at_a_page_boundary_inside_the_last_tile_needs_no_encoding() {
    let mut chain = MockChain::new(CONFIG);
    chain.submit_request(0, create_image_request(2));
    encode_all_tiles(&mut chain);
    chain.break_chain(Outage::LaterStage);
    chain.submit_request(1, create_image_request(3));
    assert_eq!(encode_all_tiles(&mut chain), 0);
    assert_eq!(chain.hits.last().unwrap().disk_tokens, 64);
    assert_eq!(chain.list_tokens(1), generate_expected(&create_image_request(3)));
}
