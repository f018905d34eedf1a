//! The command line of the testbed.

#[cfg(target_os = "linux")]
mod commands;

#[cfg(target_os = "linux")]
use clap::Parser;

/// Runs layerpool on emulated fleets: clusters, load, faults and benchmarks.
#[cfg(target_os = "linux")]
#[derive(Parser)]
#[command(name = "testbed")]
enum Command {
    /// Create the hosts of a fleet, with no node, and run a command on one of them
    Exec(commands::exec::ExecOptions),
    /// Start a node on each host of a fleet, and run a command on one of them
    Up(commands::up::UpOptions),
    /// Start a cluster, measure it under chat traffic and compare its output with the reference
    Load(commands::load::LoadCommandOptions),
    /// Measure layerpool and llama.cpp in turn, and compare them with the roofline
    Bench(Box<commands::bench::BenchOptions>),
    /// Measure chat with real text on a widened real model, with two executables in turn
    Chat(Box<commands::chat::ChatOptions>),
    /// Run the scenarios of `bench` against a server that is already running
    Measure(commands::measure::MeasureOptions),
    /// Measure speculative decoding on real text, off and on in turn
    Speculation(commands::speculation::SpeculationOptions),
    /// Kill a stage's node at peak load, and report what users see
    Failover(commands::failover::FailoverOptions),
    /// Measure what conversations and running answers lose to evictions, outages and replans
    Durability(commands::durability::DurabilityOptions),
    /// Send the next turn of a long conversation to a cluster that is already running, and time it
    FollowUp(commands::durability::FollowUpOptions),
    /// Time how streams of a cluster that is already running resume after a fault on this machine
    Outage(commands::durability::OutageOptions),
    /// Time how a cluster that is already running continues many chats after it has lost a machine
    Takeover(commands::takeover::TakeoverOptions),
    /// Inject random faults under load, and check the record against the promises
    Faults(commands::faults::FaultsOptions),
    /// Compare measured link rates with shaped ones, and count the probes of an idle cluster
    Links(commands::links::LinksOptions),
    /// Form a large cluster, and measure its costs and its recovery from failures
    Scale(commands::scale::ScaleOptions),
    /// Measure predictions, traps, memory limits and replans
    Placement(commands::placement::PlacementCommandOptions),
    /// Run scripted fault scenarios
    Cases(commands::faults::CasesOptions),
    /// Put load on a cluster that is already running, and check the record against the promises
    Record(commands::record::RecordOptions),
}

#[cfg(not(target_os = "linux"))]
fn main() -> anyhow::Result<()> {
    anyhow::bail!("the testbed needs Linux's namespaces and control groups")
}

#[cfg(target_os = "linux")]
#[tokio::main(worker_threads = 2)]
async fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Exec(options) => commands::exec::run_exec(options),
        Command::Up(options) => commands::up::run_up(options).await,
        Command::Load(options) => commands::load::run_load(options).await,
        Command::Bench(options) => commands::bench::run_bench(*options).await,
        Command::Chat(options) => commands::chat::run_chat(*options).await,
        Command::Measure(options) => commands::measure::run_measure(options).await,
        Command::Speculation(options) => commands::speculation::run_speculation(options).await,
        Command::Failover(options) => commands::failover::run_failover(options).await,
        Command::Durability(options) => commands::durability::run_durability(options).await,
        Command::FollowUp(options) => commands::durability::run_follow_up(options).await,
        Command::Outage(options) => commands::durability::run_outage(options).await,
        Command::Takeover(options) => commands::takeover::run_takeover(options).await,
        Command::Faults(options) => commands::faults::run_faults(options),
        Command::Links(options) => commands::links::run_links(options).await,
        Command::Scale(options) => commands::scale::run_scale(options).await,
        Command::Placement(options) => commands::placement::run_placement(options).await,
        Command::Cases(options) => commands::faults::run_cases(options),
        Command::Record(options) => commands::record::run_record(options).await,
    }
}
