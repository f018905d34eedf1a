//! How many chunks are in flight, and whose they are.

use super::*;
use layerpool_types::{ShardProfile, Share, Stage};

const LONG_CONFIG: SchedulerConfig =
    SchedulerConfig { context_tokens: 2048, slot_count: 7, max_session_count: 24, session_chunk_count: 30, ..CONFIG };

fn submit_prompt(chain: &mut MockChain, id: RequestId, length: usize) {
    let prompt = (0..length).map(|index| (id >> (2 * (index % 8))) as u32 % 4).collect();
    chain.submit_request(id, GenerationRequest { user_key: id, ..GenerationRequest::new(prompt, 1) });
}

#[test]
fn first_stage_gets_further_chunks_only_as_it_passes_earlier_ones_on() {
    let mut chain = MockChain::new(SchedulerConfig { window_rows: 400, ..LONG_CONFIG });
    submit_prompt(&mut chain, 0, 2000);
    chain.scheduler.handle_found_pages(0, 0, chain.clock);
    let row_counts = [None, Some(80), Some(0), Some(0), Some(0)].map(|buffered_rows| {
        buffered_rows.inspect(|&row_count| chain.scheduler.handle_buffered_rows(row_count, chain.clock));
        chain.collect_outputs();
        chain.pending[&0].iter().map(|(work, _)| work.row_count).sum::<u32>()
    });
    // One chunk of the buffer and of the window is left to other prompts.
    assert_eq!(row_counts, [120, 160, 280, 360, 360]);
}

#[test]
fn window_and_chunks_in_flight_follow_the_groups_and_the_buffer_does_not() {
    let profile = ModelProfile { layers: vec![ShardProfile::default(); 20], max_batch_rows: 100, ..Default::default() };
    let build_config = |member_count: u32| {
        let shares = Share::divide_whole(&vec![1.0; member_count as usize]);
        let create_stage = |index: u32| Stage {
            share: shares[(index % member_count) as usize],
            ..Stage::new(
                layerpool_types::NodeId([0; 32]),
                index - index % member_count,
                member_count,
                Default::default(),
            )
        };
        let (model, stages) = (CONFIG.page_format.model, (0..20).map(create_stage).collect());
        let config =
            SchedulerConfig::new(&Chain { epoch: 1, model, slot_count: 1, context_tokens: 64, stages }, &profile, 4);
        (config.window_rows.div_ceil(100), config.buffer_rows.div_ceil(100), config.session_chunk_count)
    };
    assert_eq!([1, 4, 20].map(build_config), [(27, 6, 26), (14, 6, 13), (6, 6, 3)]);
}

#[test]
fn long_prompts_end_one_after_another_beside_an_endless_stream_of_short_ones() {
    let mut chain = MockChain::new(SchedulerConfig { window_rows: CONFIG.chunk_rows, ..LONG_CONFIG });
    (0..6).for_each(|id| submit_prompt(&mut chain, id, 400));
    let (mut random, mut ids, mut end_rows) = (ChaCha8Rng::seed_from_u64(0), 6.., BTreeMap::new());
    while end_rows.len() < 6 {
        while chain.scheduler.count_running() < 12 {
            submit_prompt(&mut chain, ids.next().unwrap() * 37, 40);
        }
        assert!(chain.run_step(&mut random));
        chain.collect_outputs();
        for id in (0..6).filter(|&id| !chain.list_tokens(id).is_empty()) {
            end_rows.entry(id).or_insert(chain.row_count);
        }
    }
    let mut end_rows = Vec::from_iter(end_rows.into_values());
    end_rows.sort();
    // Each has about a third of the rows during its turn.
    assert!(end_rows.iter().zip(1..).all(|(&row_count, rank)| row_count <= 1500 * rank), "{end_rows:?}");
}
