use super::*;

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
