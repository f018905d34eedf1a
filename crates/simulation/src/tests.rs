use super::*;
use layerpool_types::{GenerationEvent, GenerationRequest};

/// `stages` refers to the machines of `fleets/six-machines.toml`.
fn plan_studio(layer_count: u32, stages: &str) -> (Layout, ScheduleOptions) {
    let fleet = concat!("--fleet=", env!("CARGO_MANIFEST_DIR"), "/../../fleets/six-machines.toml");
    let model = format!("--model=synthetic:studio,layers={layer_count}");
    let options = Options::parse_from(["simulate-chain", fleet, &model, "--stages", stages]);
    (options.layout.plan_layout().unwrap(), options.schedule)
}

#[test]
fn a_lone_token_takes_the_sum_of_its_reads_and_hops() {
    let (layout, _) = plan_studio(3, "a=2,f=1");
    let run = simulate_burst(&layout, 1, (32, 200), 0).unwrap();
    let [first_rate, second_rate] = [0, 1].map(|index| layout.hosts[index].machine.get_bandwidth());
    let head_bytes = layout.profile.head.shared_read_bytes as f64;
    let (hop_seconds, wake_seconds) = (2.5e-3, 1e-3);
    let expected_seconds =
        2.0 * 418e6 / first_rate + (418e6 + head_bytes) / second_rate + 2.0 * (hop_seconds + wake_seconds);
    let seconds = LoadSummary::from_records(&run.records, 1).gap_seconds.p50;
    assert!((seconds / expected_seconds - 1.0).abs() < 0.03, "{seconds} s, expected {expected_seconds} s");
}

#[test]
fn chat_depends_on_the_seed_alone_and_keeps_the_slowest_stage_busy() {
    let (layout, schedule) = plan_studio(12, "a=4,b=1,c=1,d=1,e=1,f=4");
    let [first, repeated, other] = [1, 1, 2].map(|seed| simulate_chat(&layout, &schedule, seed).unwrap());
    assert_eq!(first.records.len(), 12);
    assert!(first.records == repeated.records && first.records != other.records);
    let busy_fraction = first.busy_fractions.iter().copied().fold(0.0, f64::max);
    assert!((0.85..=1.0).contains(&busy_fraction), "{:?}", first.busy_fractions);
}

#[test]
fn the_planner_predicts_chat_and_first_tokens_from_the_counted_traffic() {
    let (layout, schedule) = plan_studio(12, "a=4,b=1,c=1,d=1,e=1,f=4");
    let chat = simulate_chat(&layout, &ScheduleOptions { request_count: 36, ..schedule }, 1).unwrap();
    let chat_rate = LoadSummary::from_records(&chat.records, 1).tokens_per_session_second;
    let mut ratios = vec![layout.predict_tokens_per_second(chat.traffic) / chat_rate];
    for prompt_tokens in [50, 32_000] {
        let run = simulate_burst(&layout, 1, (prompt_tokens, 3), 0).unwrap();
        let counts = (run.traffic.request_count, run.traffic.prompt_tokens, run.traffic.output_tokens);
        assert_eq!(counts, (1, prompt_tokens as u64, 2));
        let seconds = LoadSummary::from_records(&run.records, 1).first_token_seconds.max;
        ratios.push(layout.predict_first_token_seconds(prompt_tokens) / seconds);
    }
    assert!(ratios.iter().all(|ratio| (ratio - 1.0).abs() <= 0.2), "predicted over simulated: {ratios:?}");
}

fn plan_twenty(arguments: &str) -> (Layout, ScheduleOptions) {
    plan_fleet("twenty-machines", arguments)
}

fn plan_fleet(name: &str, arguments: &str) -> (Layout, ScheduleOptions) {
    let fleet = format!("--fleet={}/../../fleets/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    let options = Options::parse_from(["simulate-chain", &fleet].into_iter().chain(arguments.split(' ')));
    (options.layout.plan_layout().unwrap(), options.schedule)
}

/// With a draft model of `acceptance` percent and without one: the ratio of the rates, and the predicted over the first.
fn compare_drafts(arguments: &str, draft: &str, acceptance: u8) -> (f64, f64) {
    let [(rate, predicted_rate), (plain_rate, _)] =
        [format!("{arguments} --draft={draft} --draft-acceptance={acceptance}"), arguments.into()].map(|arguments| {
            let (layout, schedule) = plan_twenty(&arguments);
            let run = simulate_chat(&layout, &schedule, 1).unwrap();
            let rate = LoadSummary::from_records(&run.records, 1).tokens_per_session_second;
            (rate, layout.predict_tokens_per_second(run.traffic))
        });
    (rate / plain_rate, predicted_rate / rate)
}

#[test]
fn draft_model_speeds_up_a_long_chain_as_predicted_and_a_useless_one_costs_nothing() {
    let arguments = "--model=synthetic:studio --sessions=1 --requests=4 --context=8192";
    let (gain, predicted_ratio) = compare_drafts(arguments, "synthetic:dense,layers=2", 75);
    assert!(gain > 2.3 && (predicted_ratio - 1.0).abs() <= 0.2, "{gain}, {predicted_ratio}");
    assert!(compare_drafts(arguments, "synthetic:dense,layers=2", 1).0 > 0.99);
}

#[test]
fn only_stage_of_a_dense_model_waits_for_its_drafter_unless_that_is_slow_or_useless() {
    let arguments = "--model=synthetic:dense,layers=48 --stages=slow-0=48 --sessions=1 --context=8192 --prompt-ratio=1";
    let gains = [(1, 75), (96, 75), (1, 1)].map(|(layer_count, acceptance)| {
        compare_drafts(arguments, &format!("synthetic:dense,layers={layer_count}"), acceptance).0
    });
    assert!(gains[0] > 1.2 && gains[1] > 0.85 && gains[2] > 0.97, "{gains:?}");
}

#[test]
fn dropped_works_of_an_ended_answer_do_not_delay_the_next_first_token() {
    let (layout, _) = plan_twenty("--model=synthetic:studio --draft=synthetic:micro,layers=1 --draft-acceptance=99");
    let mut ring = ring::Ring::new(&layout, 0);
    let [first_seconds, second_seconds] = [1, 2].map(|id| {
        let (start_seconds, mut token_seconds) = (ring.get_elapsed_seconds(), None);
        let stop_tokens = vec![drafter::sample_token(0, 60)];
        ring.submit_request(id, GenerationRequest { stop_tokens, ..GenerationRequest::new(vec![id as u32; 28], 100) });
        loop {
            match ring.run_until_event().unwrap().1 {
                GenerationEvent::Token(_) => _ = token_seconds.get_or_insert(ring.get_elapsed_seconds()),
                GenerationEvent::Finished(_) => break token_seconds.unwrap() - start_seconds,
                _ => {}
            }
        }
    });
    assert!(second_seconds < 1.1 * first_seconds, "{second_seconds} s after {first_seconds} s");
}

#[test]
fn stream_that_exceeds_the_cache_of_the_drafter_does_not_wait_for_it() {
    let mut layout =
        plan_twenty("--model=synthetic:dense,layers=48 --stages=slow-0=48 --context=8192 --draft=synthetic:micro").0;
    layout.draft.as_mut().unwrap().page_count = 1;
    let measure_seconds =
        |layout: &Layout| simulate_burst(layout, 1, (4000, 100), 0).unwrap().records[0].list_gaps().sum::<f64>();
    let seconds = measure_seconds(&layout);
    layout.draft = None;
    let plain_seconds = measure_seconds(&layout);
    assert!(seconds < 1.03 * plain_seconds, "{seconds} s, against {plain_seconds} s");
}

#[test]
fn long_prompts_keep_a_long_chain_busy_and_no_stage_exceeds_its_buffer() {
    let (mut layout, _) =
        plan_twenty("--model=synthetic:studio --thread-gb-per-second=6.5 --thread-gop-per-second=125");
    let run = simulate_burst(&layout, 6, (16_000, 1), 0).unwrap();
    let busy_fraction = run.busy_fractions.iter().copied().fold(0.0, f64::max);
    assert!(busy_fraction > 0.9, "{:?}", run.busy_fractions);

    layout.hosts[17].machine.speed.matrix_operations_per_second /= 5;
    let buffer_rows = u64::from(layerpool_types::WINDOW_BATCH_COUNT * layout.profile.max_batch_rows);
    let peak_rows = simulate_burst(&layout, 6, (4000, 1), 0).unwrap().peak_buffered_rows;
    assert!((buffer_rows / 2..=buffer_rows).contains(&peak_rows), "{peak_rows}");
}

#[test]
fn group_divides_the_reads_of_a_lone_token_and_adds_two_exchanges_for_each_layer() {
    let (layout, _) = plan_twenty("--model=synthetic:studio,layers=4 --stages=fast-0+fast-1+fast-2+fast-3=4");
    let run = simulate_burst(&layout, 1, (32, 200), 0).unwrap();
    let read_seconds = (4.0 * 418e6 + layout.profile.head.shared_read_bytes as f64) / (4.0 * 95e9);
    // A work reaches the last member after one hop. Eight exchanges, the logits and the token take one each.
    let expected_seconds = read_seconds + 11.0 * 2.5e-3 + 9.0 * layerpool_types::EXCHANGE_OVERHEAD_SECONDS;
    let seconds = LoadSummary::from_records(&run.records, 1).gap_seconds.p50;
    assert!((1.0..1.2).contains(&(seconds / expected_seconds)), "{seconds} s, expected {expected_seconds} s");
}

#[test]
fn goodput_survives_an_overload_and_a_crowd_that_waits_is_not_refused() {
    let (layout, _) = plan_twenty("--model=synthetic:moe,layers=24 --stages=fast-0=12,fast-1=12");
    let overload = simulate_overload(&layout, 3.0, 7.0, 1).unwrap();
    assert!(overload.goodput > 0.8 && overload.abandoned < overload.refused, "{overload:?}");
    assert_eq!(simulate_crowd(&layout, 250, 0, 1).unwrap().refusal_count, 0);
}

#[test]
fn planner_predicts_first_tokens_in_groups() {
    let stages = "fast-0+fast-1+fast-2+fast-3=4,medium-0+medium-1+medium-2+slow-0=4";
    let (layout, _) = plan_twenty(&format!("--model=synthetic:studio,layers=8 --stages={stages}"));
    for prompt_tokens in [1000, 8000] {
        let run = simulate_burst(&layout, 1, (prompt_tokens, 1), 0).unwrap();
        let ratio = layout.predict_first_token_seconds(prompt_tokens) / run.seconds;
        assert!((ratio - 1.0).abs() <= 0.25, "{prompt_tokens} tokens, predicted over simulated: {ratio}");
    }
}

const FULL_SIZE_ARGUMENTS: &str = "--model=synthetic:studio --thread-gb-per-second=10 --requests=6";

#[test]
fn short_contexts_do_not_queue_behind_a_long_one() {
    let (layout, schedule) = plan_fleet("full-size", FULL_SIZE_ARGUMENTS);
    let run = simulate_chat(&layout, &schedule, 7).unwrap();
    assert!(run.step_times.queue < 0.06 * run.step_times.round_trip, "{:?}", run.step_times);
    let compute_mean_gap = |record: &RequestRecord| record.list_gaps().sum::<f64>() / record.list_gaps().count() as f64;
    let mut gaps = Vec::from_iter(run.records.iter().map(compute_mean_gap));
    gaps.sort_by(f64::total_cmp);
    assert!(gaps[0] < 0.8 * gaps[5], "{gaps:?}");
}

#[test]
fn drift_slows_a_lone_token_by_the_factors_of_its_machines() {
    let [planned, drifting, slow] = ["", " --drift=0", " --drift=100"].map(|drift| {
        let (layout, _) = plan_fleet("full-size", &format!("{FULL_SIZE_ARGUMENTS}{drift}"));
        simulate_burst(&layout, 1, (32, 100), 1).unwrap().step_times.compute
    });
    assert!((1.1..1.35).contains(&(drifting / planned)), "{drifting} s against {planned} s");
    assert!((2.5..3.5).contains(&(slow / planned)), "{slow} s against {planned} s");
}

#[test]
fn chat_keeps_its_drafts_beside_a_prompt_that_fills_the_window() {
    let [drafted_rate, plain_rate] = [" --draft=synthetic:micro,layers=1", ""].map(|draft| {
        let (layout, _) = plan_twenty(&format!("--model=synthetic:studio{draft}"));
        let (mut ring, mut token_count) = (ring::Ring::new(&layout, 0), 0.0);
        ring.submit_request(1, GenerationRequest::new(vec![1; 28], 2000));
        ring.submit_request(2, GenerationRequest { user_key: 2, ..GenerationRequest::new(vec![2; 30_000], 1) });
        loop {
            match ring.run_until_event().unwrap() {
                (1, GenerationEvent::Token(_)) => token_count += 1.0,
                (2, GenerationEvent::Token(_)) => break token_count / ring.get_elapsed_seconds(),
                _ => {}
            }
        }
    });
    assert!(drafted_rate > 1.5 * plain_rate, "{drafted_rate} tokens/s, against {plain_rate}");
}
