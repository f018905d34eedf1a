//! `testbed measure`: the benchmark's scenarios against a server that runs elsewhere, such as on separate machines.

use super::RemoteOptions;
use anyhow::{Context, Result, ensure};
use layerpool_fleet::Fleet;
use layerpool_testbed::bench::{PooledRoofline, Scenario, ScenarioOptions, ScenarioTarget, read_model_profile};
use layerpool_testbed::load::{RequestRecord, write_json_lines};
use layerpool_testbed::{ClusterOptions, Reference, Testbed, TestbedOptions};
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
#[command(mut_arg("isolation", |argument| argument.default_value("loopback")))]
pub struct MeasureOptions {
    #[command(flatten)]
    remote: RemoteOptions,
    /// The server is not layerpool, so it has no stage counters and does not equal the reference
    #[arg(long = "peer")]
    is_peer: bool,
    /// The scenarios to run, separated by commas
    #[arg(long, value_enum, value_delimiter = ',', default_value = "chat")]
    scenarios: Vec<Scenario>,
    /// Write the timed requests to this file for `layerpool reference --check`, instead of checking them here
    #[arg(long = "record", value_name = "FILE")]
    record_path: Option<PathBuf>,
    /// Write the untimed requests of real-chat to this file, for `bench-model replay`
    #[arg(long = "record-untimed", value_name = "FILE")]
    untimed_record_path: Option<PathBuf>,
    /// Fail unless the timed requests, answers and log-probabilities equal those in this file of an earlier --record
    #[arg(long = "compare-with", value_name = "FILE")]
    expected_record_path: Option<PathBuf>,
    #[command(flatten)]
    cluster: ClusterOptions,
    #[command(flatten)]
    workload: ScenarioOptions,
    #[command(flatten)]
    testbed: TestbedOptions,
}

pub async fn run_measure(options: MeasureOptions) -> Result<()> {
    let target = ScenarioTarget {
        endpoints: &options.remote.resolve_endpoints()?,
        has_stage_counters: !options.is_peer,
        options: &options.workload,
        context_tokens: options.cluster.context_tokens,
        seed: options.testbed.seed,
    };
    let expected_records = options.expected_record_path.as_deref().map(read_records).transpose()?;
    target.wait_for_backups().await?;
    let mut all_records = Vec::new();
    for scenario in options.scenarios {
        // At the end, the chain may be loading a new plan.
        let has_roofline = scenario == Scenario::RealChat && !options.is_peer;
        let start_status = if has_roofline { Some(target.endpoints[0].fetch_status().await?) } else { None };
        let result = target.run_scenario(scenario).await?;
        result.values.into_iter().for_each(|(measure, value)| println!("  {}: {value:.4}", measure.get_label()));
        print!("{}", result.stage_description);
        all_records.extend_from_slice(&result.records);
        options.record_path.iter().try_for_each(|path| write_json_lines(path, &all_records))?;
        if let (Scenario::RealChat, Some(path)) = (scenario, &options.untimed_record_path) {
            write_json_lines(path, &result.untimed_records)?;
        }
        if let Some(status) = start_status {
            let profile = read_model_profile(&options.cluster)?;
            let stages = status.list_serving_chains().flat_map(|chain| &chain.stages);
            let names = Vec::from_iter(stages.map(|stage| &stage.node));
            let members = status.members.iter().filter(|member| names.contains(&&member.name));
            println!("    {}", PooledRoofline::new(&profile, members, &result.records, options.workload.user_count));
            println!("    {}", target.endpoints[0].fetch_status().await?.describe_state());
        }
    }
    if let Some(expected_records) = expected_records {
        compare_records(&all_records, &expected_records)?;
        println!("all {} requests equal the earlier record", all_records.len());
    } else if let Some(path) = &options.record_path {
        println!("to check: layerpool reference --model {} --check {}", options.cluster.model, path.display());
    } else if !options.is_peer {
        // The testbed only runs the reference.
        let testbed = Testbed::create_for_fleet(Fleet::load_studio(), &options.testbed)?;
        Reference::start_processes(&testbed, &options.cluster, 2).await?.verify_records(&all_records).await?;
        println!("all {} requests equal the reference", all_records.len());
    }
    Ok(())
}

fn read_records(path: &Path) -> Result<Vec<RequestRecord>> {
    let read_lines =
        || std::fs::read_to_string(path)?.lines().map(|line| Ok(serde_json::from_str(line)?)).collect::<Result<_>>();
    read_lines().with_context(|| format!("cannot read the records in {}", path.display()))
}

/// `expected_records` may have further requests, of other scenarios.
fn compare_records(records: &[RequestRecord], expected_records: &[RequestRecord]) -> Result<()> {
    for (index, record) in records.iter().enumerate() {
        let expected = expected_records.iter().find(|expected| expected.request == record.request);
        let expected = expected.with_context(|| format!("request {index} is not in the file of --compare-with"))?;
        ensure!(
            (&record.text, &record.logprobs) == (&expected.text, &expected.logprobs),
            "the answer to request {index} differs from that in the file of --compare-with"
        );
    }
    Ok(())
}
