//! `testbed chat`: real text on a widened real model, with two executables in turn. `scripts/benchmark-chat` runs it.

use super::FleetOptions;
use anyhow::{Context, Result, ensure};
use layerpool_fleet::Fleet;
use layerpool_testbed::bench::{
    Measure, PooledRoofline, Report, Scenario, ScenarioOptions, ScenarioTarget, compute_budget, count_real_layers,
    read_model_profile, scale_to_model,
};
use layerpool_testbed::load::write_json_lines;
use layerpool_testbed::status::ClusterStatus;
use layerpool_testbed::{
    Cluster, ClusterOptions, Reference, Testbed, check_recorded_answers, find_sibling_binary, run_to_completion,
};
use layerpool_types::ModelProfile;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

const START_TIMEOUT: Duration = Duration::from_secs(600);

#[derive(clap::Args)]
#[command(args_override_self = true, mut_arg("context_tokens", |argument| argument.default_value("8192")))]
pub struct ChatOptions {
    #[command(flatten)]
    fleet: FleetOptions,
    #[command(flatten)]
    cluster: ClusterOptions,
    #[command(flatten)]
    workload: ScenarioOptions,
    /// The small model that was widened to --model. Its reference checks every timed answer
    #[arg(long = "original", value_name = "FILE")]
    original_path: PathBuf,
    /// A strong and a weak drafter, whose acceptance on the timed answers is reported
    #[arg(long = "drafters", value_names = ["STRONG", "WEAK"], num_args = 2)]
    drafter_paths: Vec<PathBuf>,
    /// Pass this as --draft to --binary. The last wired host gets its memory, under both executables
    #[arg(long, value_name = "SOURCE")]
    draft: Option<String>,
    /// Another layerpool executable to compare with
    #[arg(long, value_name = "FILE")]
    baseline_binary: Option<PathBuf>,
    /// The workload
    #[arg(long, value_enum, default_value = "real-chat")]
    scenario: Scenario,
    /// Each round starts a new cluster of each executable, with the next seed
    #[arg(long = "rounds", value_name = "N", default_value_t = 3)]
    round_count: u64,
}

pub async fn run_chat(options: ChatOptions) -> Result<()> {
    let session_count = options.cluster.session_count.max(options.workload.user_count as u32);
    let mut servers = vec![("layerpool", ClusterOptions { session_count, ..options.cluster.clone() })];
    if let Some(binary) = options.baseline_binary.clone() {
        servers.push(("baseline", ClusterOptions { binary, ..servers[0].1.clone() }));
    }
    servers[0].1.creator_arguments.extend(options.draft.iter().map(|source| format!("--draft={source}")));
    let mut report = Report::default();
    for round in 0..options.round_count {
        for (name, cluster_options) in &servers {
            eprintln!("round {round}: {name}");
            for (measure, value) in options.measure_server(name, cluster_options, round).await? {
                report.add_sample(name, round, measure, value);
            }
        }
    }
    print!("{}", report.format_table(&Vec::from_iter(servers.iter().map(|(name, _)| name.to_string()))));
    Ok(())
}

impl ChatOptions {
    async fn measure_server(&self, name: &str, options: &ClusterOptions, round: u64) -> Result<Vec<(Measure, f64)>> {
        let (real_fleet, profile) = (self.fleet.read_fleet()?, read_model_profile(options)?);
        let mut testbed_options = self.fleet.testbed.clone();
        testbed_options.seed = testbed_options.seed.wrapping_add(round);
        let testbed = Testbed::create_for_fleet(self.scale_fleet(&real_fleet, &profile, options)?, &testbed_options)?;

        let start = Instant::now();
        let mut cluster = Cluster::prepare_nodes(&testbed, options, 0..real_fleet.machines.len())?;
        start_with_copies(&mut cluster).await?;
        let first_status = cluster.wait_until_serving(START_TIMEOUT).await?;
        let mut values = vec![(Measure::StartTime, start.elapsed().as_secs_f64())];
        let target = ScenarioTarget {
            endpoints: &cluster.list_endpoints(),
            has_stage_counters: true,
            options: &self.workload,
            context_tokens: options.context_tokens,
            seed: testbed.seed,
        };
        let mut result = target.run_scenario(self.scenario).await?;
        let status = target.endpoints[0].fetch_status().await?;
        cluster.check_processes()?;
        drop(cluster);

        check_layer_counts(&real_fleet, &status, self.draft.is_some())?;
        eprintln!("    from epoch {} to {}", first_status.epoch, status.describe_state());
        eprint!("{}", result.stage_description);
        values.extend(result.values);
        let roofline = PooledRoofline::new(&profile, status.members.iter(), &result.records, self.workload.user_count);
        eprintln!("    {roofline}");
        values.push((Measure::RooflineShare, roofline.compute_percent()));

        let record_path = testbed.get_log_path(&format!("{name}-{}", testbed.seed)).with_extension("jsonl");
        write_json_lines(&record_path, &result.records)?;
        if result.records.iter().all(|record| record.request["logprobs"] == true) {
            check_recorded_answers(&options.binary, &self.original_path, options.context_tokens, &record_path)?;
        } else {
            // Text alone does not determine a real model's tokens, so these answers are generated again.
            let original = ClusterOptions { model: self.original_path.display().to_string(), ..options.clone() };
            Reference::start_processes(&testbed, &original, 1).await?.verify_records(&result.records).await?;
        }
        eprintln!("    all {} answers equal the reference", result.records.len());
        result.records.retain(|record| !record.has_missed_stop_token());
        let record_path = testbed.get_directory().join("stopped-answers.jsonl");
        write_json_lines(&record_path, &result.records)?;
        values.extend(self.measure_acceptance(&record_path)?);
        Ok(values)
    }

    fn scale_fleet(&self, real_fleet: &Fleet, profile: &ModelProfile, options: &ClusterOptions) -> Result<Fleet> {
        let ClusterOptions { session_count, context_tokens, .. } = *options;
        let mut fleet = real_fleet.clone();
        scale_to_model(&mut fleet, profile, session_count, context_tokens);
        if let Some(model) = self.draft.clone() {
            let draft_profile = read_model_profile(&ClusterOptions { model, ..self.cluster.clone() })?;
            let host_index = find_draft_host(&fleet).context("--draft needs a fleet with a wired machine")?;
            fleet.machines[host_index].budget_bytes +=
                compute_budget(&draft_profile, u32::MAX, session_count, context_tokens);
        }
        Ok(fleet)
    }

    fn measure_acceptance(&self, record_path: &Path) -> Result<Vec<(Measure, f64)>> {
        if self.drafter_paths.is_empty() {
            return Ok(Vec::new());
        }
        let mut command = Command::new(find_sibling_binary().with_file_name("bench-model"));
        command.arg("acceptance").arg(record_path).arg(&self.original_path).args(&self.drafter_paths);
        let output = run_to_completion(&mut command)?;
        let lines = [Measure::StrongAcceptance, Measure::WeakAcceptance].into_iter().zip(output.lines());
        lines.map(|(measure, line)| Ok((measure, line.parse()?))).collect()
    }
}

fn find_draft_host(fleet: &Fleet) -> Option<usize> {
    (0..fleet.machines.len()).rfind(|&index| fleet.is_wired(index))
}

/// Every node reads its layers from the model's file, as in a cluster whose transfers have long ended.
async fn start_with_copies(cluster: &mut Cluster) -> Result<()> {
    cluster.start_creator().await?;
    // A node that joins earlier would hash its copy too.
    cluster.wait_for_status("the model is hashed", START_TIMEOUT, |status| status.model.is_some()).await?;
    for node in &mut cluster.nodes[1..] {
        node.role_arguments.push(format!("--model={}", cluster.options.model));
        node.start_process()?;
        // Nodes that measure their speed together would each see a part of the memory bus.
        node.wait_for_api(START_TIMEOUT).await?;
    }
    Ok(())
}

/// Fails if a scaled budget has let a machine take more layers than it holds of the real model.
fn check_layer_counts(real_fleet: &Fleet, status: &ClusterStatus, has_drafter: bool) -> Result<()> {
    for (index, machine) in real_fleet.machines.iter().enumerate() {
        let stages = status.list_serving_chains().flat_map(|chain| &chain.stages);
        let layer_count: u32 = stages.filter(|stage| stage.node == machine.name).map(|stage| stage.layer_count).sum();
        let real_count = count_real_layers(machine);
        ensure!(
            layer_count <= real_count || has_drafter && find_draft_host(real_fleet) == Some(index),
            "{} has {layer_count} layers, but holds only {real_count} of the real model",
            machine.name
        );
    }
    Ok(())
}
