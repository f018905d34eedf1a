//! Prompts with images.

use super::*;
use layerpool_types::{GridSize, ImageTile};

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
