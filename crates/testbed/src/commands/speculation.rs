//! `testbed speculation`: tasks on real text, with speculative decoding off and on in turn.

use super::DeploymentOptions;
use anyhow::{Context, Result, ensure};
use futures::future::{join_all, try_join_all};
use layerpool_testbed::load::{
    ChatClient, Distribution, LoadSummary, Outcome, RequestRecord, create_chat_request, create_message,
};
use layerpool_testbed::status::ChainStatus;
use layerpool_testbed::{Cluster, Endpoint, Reference};
use rand::{Rng, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use serde_json::Value;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

const EXCERPT_BYTES: usize = 700;
const MAX_OUTPUT_TOKENS: usize = 160;
const EVENT_TIMEOUT: Duration = Duration::from_secs(600);
/// A single session sends this many requests in turn.
const SEQUENTIAL_REQUEST_COUNT: usize = 4;
const CHAT_TOPICS: [&str; 8] =
    ["tides", "sourdough", "the printing press", "jazz", "glaciers", "inflation", "beekeeping", "chess openings"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
enum Task {
    Quote,
    Rewrite,
    CodeEdit,
    FreeChat,
}

#[derive(clap::Args)]
pub struct SpeculationOptions {
    #[command(flatten)]
    deployment: DeploymentOptions,
    /// English text, from which the tasks take random excerpts
    #[arg(long = "prose", value_name = "FILE")]
    prose_path: PathBuf,
    /// Source code, from which the tasks take random excerpts
    #[arg(long = "code", value_name = "FILE")]
    code_path: PathBuf,
    /// The tasks to run, separated by commas
    #[arg(long, value_enum, value_delimiter = ',', default_value = "quote,rewrite,code-edit,free-chat")]
    tasks: Vec<Task>,
    /// Each round sends the same new requests with speculation off and on
    #[arg(long = "rounds", value_name = "N", default_value_t = 3)]
    round_count: u64,
}

struct Sample {
    /// After each request's first token.
    decode_rate: f64,
    /// Counting queueing and prefill.
    request_rate: f64,
    draft_count: u64,
    accepted_count: u64,
}

pub async fn run_speculation(options: SpeculationOptions) -> Result<()> {
    let (prose, code) = (read_text(&options.prose_path)?, read_text(&options.code_path)?);
    // Both clusters stay up, on the same cores and with the same placement, so that they can alternate within seconds.
    let mut plain = start_cluster(&options.deployment, "off", None).await?;
    let status = plain.nodes[0].endpoint.fetch_status().await?;
    ensure!(status.chains.len() == 1, "expected one chain: {}", status.describe_state());
    let mut speculative = start_cluster(&options.deployment, "on", status.chains.first()).await?;
    let mut random = ChaCha8Rng::seed_from_u64(plain.testbed.seed);
    let mut samples: BTreeMap<(Task, usize), [Vec<Sample>; 2]> = BTreeMap::new();
    let mut all_records = Vec::new();
    for _ in 0..options.round_count {
        for &task in &options.tasks {
            for (user_count, turn_count) in [(1, SEQUENTIAL_REQUEST_COUNT), (plain.options.session_count as usize, 1)] {
                let mut create_request = |_| task.create_request(&prose, &code, &mut random);
                let users: Vec<_> =
                    (0..user_count).map(|_| (0..turn_count).map(&mut create_request).collect()).collect();
                let [off, on] = samples.entry((task, user_count)).or_default();
                off.push(measure_users(&plain.list_endpoints(), users.clone()).await?.0);
                let (sample, records) = measure_users(&speculative.list_endpoints(), users).await?;
                on.push(sample);
                all_records.extend(records);
            }
        }
    }
    plain.check_processes().and(speculative.check_processes())?;
    print_table(&samples);
    Reference::start_processes(&plain.testbed, &plain.options, 2).await?.verify_records(&all_records).await?;
    println!("all {} requests with speculation equal the reference", all_records.len());
    Ok(())
}

/// Starts a cluster on hosts of its own, with `--speculation setting` and the placement of `chain`.
async fn start_cluster(deployment: &DeploymentOptions, setting: &str, chain: Option<&ChainStatus>) -> Result<Cluster> {
    let testbed = deployment.create_testbed()?;
    let mut options = deployment.cluster.clone();
    options.node_arguments.push(format!("--speculation={setting}"));
    if let Some(chain) = chain {
        let stages = chain.stages.iter().map(|stage| (&stage.node, stage.layer_count));
        options.creator_arguments.push(testbed.write_placement(stages)?);
    }
    let mut cluster = Cluster::start_on_all_hosts(&testbed, &options).await?;
    deployment.wait_until_serving(&mut cluster).await?;
    Ok(cluster)
}

impl Task {
    fn create_request(self, prose: &str, code: &str, random: &mut ChaCha8Rng) -> Value {
        let content = match self {
            Self::Quote => format!("Repeat this text word for word.\n\n{}", select_excerpt(prose, random)),
            Self::Rewrite => format!("Rewrite this text in simpler English.\n\n{}", select_excerpt(prose, random)),
            Self::CodeEdit => format!(
                "Give the variables in this code better names, and print the whole code again.\n\n```\n{}\n```",
                select_excerpt(code, random)
            ),
            Self::FreeChat => format!("Tell me about {}.", CHAT_TOPICS.choose(random).expect("there are topics")),
        };
        let mut request =
            create_chat_request(&[create_message("user", &content)], MAX_OUTPUT_TOKENS, random.random::<u32>() >> 1);
        // A model that continues after its end of turn tends to repeat itself, which would favor speculation.
        request["ignore_eos"] = false.into();
        request
    }
}

fn read_text(path: &Path) -> Result<String> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(text.len() > EXCERPT_BYTES, "{} must have more than {EXCERPT_BYTES} bytes", path.display());
    Ok(text)
}

/// Whole lines around `EXCERPT_BYTES` bytes at a random offset.
fn select_excerpt<'a>(text: &'a str, random: &mut ChaCha8Rng) -> &'a str {
    let find_line_start = |offset: usize| text.as_bytes()[..offset].iter().rposition(|&byte| byte == b'\n');
    let start = find_line_start(random.random_range(0..text.len() - EXCERPT_BYTES)).map_or(0, |index| index + 1);
    let mut lines = text[start..].match_indices('\n').map(|(length, _)| start + length);
    &text[start..lines.find(|&end| end >= start + EXCERPT_BYTES).unwrap_or(text.len())]
}

/// Each user sends its requests in turn.
async fn measure_users(endpoints: &[Endpoint], users: Vec<Vec<Value>>) -> Result<(Sample, Vec<RequestRecord>)> {
    let run_user = async |(requests, endpoint): (Vec<Value>, &Endpoint)| {
        let mut records = Vec::new();
        for request in requests {
            records.push(ChatClient::new(endpoint, EVENT_TIMEOUT).record_request(request).await);
        }
        records
    };
    let (earlier_draft_count, earlier_accepted_count) = fetch_draft_counts(endpoints).await?;
    let records = join_all(users.into_iter().zip(endpoints.iter().cycle()).map(run_user)).await.concat();
    let (draft_count, accepted_count) = fetch_draft_counts(endpoints).await?;
    let failure = records.iter().map(|record| &record.outcome).find(|&outcome| *outcome != Outcome::Completed);
    ensure!(failure.is_none(), "a request ended with {failure:?}");
    let gaps = records.iter().flat_map(RequestRecord::list_gaps);
    let sample = Sample {
        decode_rate: gaps.clone().count() as f64 / gaps.sum::<f64>(),
        request_rate: LoadSummary::from_records(&records, 1).tokens_per_session_second,
        draft_count: draft_count - earlier_draft_count,
        accepted_count: accepted_count - earlier_accepted_count,
    };
    Ok((sample, records))
}

/// Returns the drafted and the accepted tokens of all nodes.
async fn fetch_draft_counts(endpoints: &[Endpoint]) -> Result<(u64, u64)> {
    let statuses = try_join_all(endpoints.iter().map(Endpoint::fetch_status)).await?;
    let counters = statuses.iter().map(|status| status.local.pipeline);
    Ok(counters.fold((0, 0), |sums, each| (sums.0 + each.draft_token_count, sums.1 + each.accepted_draft_token_count)))
}

fn print_table(samples: &BTreeMap<(Task, usize), [Vec<Sample>; 2]>) {
    println!("| Task | Sessions | Decode off, tokens/s | Decode on / off | With prefill, on / off | Drafts accepted |");
    println!("| --- | --- | --- | --- | --- | --- |");
    for ((task, user_count), [off, on]) in samples {
        let format_ratio = |get_rate: fn(&Sample) -> f64| {
            let Distribution { min, p50, max, .. } =
                on.iter().zip(off).map(|(on, off)| get_rate(on) / get_rate(off)).collect();
            format!("{p50:.2} ({min:.2} to {max:.2})")
        };
        println!(
            "| {task:?} | {user_count} | {:.1} | {} | {} | {} of {} |",
            off.iter().map(|sample| sample.decode_rate).collect::<Distribution>().p50,
            format_ratio(|sample| sample.decode_rate),
            format_ratio(|sample| sample.request_rate),
            on.iter().map(|sample| sample.accepted_count).sum::<u64>(),
            on.iter().map(|sample| sample.draft_count).sum::<u64>(),
        );
    }
}
