//! Traffic of real proportions on a small cluster, checked by `layerpool reference --check`.

use anyhow::Result;
use layerpool_testbed::load::{ConversationLoad, RequestRecord, ScheduleOptions, TurnSchedule, write_json_lines};
use layerpool_testbed::{Cluster, ClusterOptions, Isolation, Testbed};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde_json::json;
use std::{process::Command, time::Duration};

const TIMEOUT: Duration = Duration::from_secs(120);
const MODEL: &str = "synthetic:sparse,layers=4";
const CONTEXT_TOKENS: u32 = 8192;

async fn run_traffic(cluster: &Cluster, text_seed: u64) -> Result<Vec<RequestRecord>> {
    let options = ScheduleOptions { request_count: 12, prompt_ratio: 4.0, history_tokens: 8000, text_seed };
    let random = &mut ChaCha8Rng::seed_from_u64(1);
    let schedule = TurnSchedule::draw_schedule(random, &options, 6, CONTEXT_TOKENS);
    let mut load = ConversationLoad::new(random, schedule, &options, &cluster.list_endpoints(), TIMEOUT);
    load.send_histories().await?;
    Ok(load.run_timed_turns().await?.0)
}

/// Returns whether the check passed, and its standard output and error.
fn check_records(records: &[RequestRecord], part: &str) -> Result<(bool, String)> {
    let file = tempfile::NamedTempFile::new()?;
    write_json_lines(file.path(), records)?;
    let mut command = Command::new(env!("CARGO_BIN_EXE_layerpool"));
    command.args(["reference", "--threads=2", "--model", MODEL, "--part", part, "--check"]);
    let output = command.arg(file.path()).output()?;
    Ok((output.status.success(), String::from_utf8([output.stdout, output.stderr].concat())?))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn recorded_traffic_passes_the_check_and_each_change_fails_it() -> Result<()> {
    let testbed = Testbed::create_uniform(2, "50 MB", Isolation::Loopback)?;
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), MODEL, 6, CONTEXT_TOKENS);
    let mut cluster = Cluster::start_on_all_hosts(&testbed, &options).await?;
    cluster.wait_until_serving(TIMEOUT).await?;
    let mut records = run_traffic(&cluster, 0).await?;

    let error = run_traffic(&cluster, 0).await.unwrap_err().to_string();
    assert!(error.contains("pass another --text-seed"), "{error}");
    for (first, second) in records.iter().zip(run_traffic(&cluster, 1).await?) {
        let [first_lengths, second_lengths] =
            [first, &second].map(|record| (record.usage.unwrap().prompt_tokens, record.text.len()));
        assert_eq!(first_lengths, second_lengths);
        assert_ne!(first.text, second.text);
    }

    let mut checked_counts = Vec::new();
    for part in ["1/2", "2/2"] {
        let (has_passed, output) = check_records(&records, part)?;
        assert!(has_passed, "{output}");
        checked_counts.push(output.split(' ').nth(1).unwrap().parse::<usize>()?);
    }
    assert!(checked_counts.iter().sum::<usize>() == 12 && !checked_counts.contains(&0), "{checked_counts:?}");

    records[0].logprobs[3]["bytes"] = json!([b'\t']);
    let logprob = &mut records[1].logprobs[2]["logprob"];
    *logprob = json!((logprob.as_f64().unwrap() as f32).next_up());
    records[2].text.replace_range(..1, "\t");
    records[3].text.truncate(4);
    records[3].logprobs.truncate(4);
    records[4].finish_reason = Some("stop".into());
    for record in &mut records[5..7] {
        (record.request["logprobs"], record.logprobs) = (false.into(), Vec::new());
    }
    records[5].text.replace_range(1..2, "\t");
    let (has_passed, output) = check_records(&records, "1/1")?;
    assert!(!has_passed, "{output}");
    for expected in [
        ":1: token 3 is",
        ":2: log-probability 2 is",
        ":3: text is",
        ":4: the reference does not end",
        ":5: finish_reason is",
        ":6: token 1 is",
        "6 of 12 answers differ",
    ] {
        assert!(output.contains(expected), "{expected:?} is not in {output}");
    }
    Ok(())
}
