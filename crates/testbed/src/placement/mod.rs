//! Measurements of placement on running clusters: prediction, traps, memory limits and replans.

mod memory;
mod probes;
mod quality;
mod replans;
mod setup;
mod transfer;

use anyhow::Result;
pub use setup::PlacementOptions;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum PlacementCase {
    /// Predicted against measured speed for one and six sessions: two machines at 10 Gbit/s
    PredictPair,
    /// Four equal machines at 1 Gbit/s
    PredictUniform,
    /// Two large and four small machines
    PredictMixed,
    /// Three machines at 100 Mbit/s
    PredictSlowLinks,
    /// A chain that needs a machine on Wi-Fi
    PredictWifi,
    /// A fleet of eight cores that --seed draws
    PredictRandom,
    /// The p99 gap between tokens with and without link probes, on cables
    ProbesWired,
    /// The same on a chain that needs Wi-Fi
    ProbesWifi,
    /// The planner's split of the studio against a memory-proportional one
    WorthProportional,
    /// The same against three hand-made ones
    WorthHandMade,
    /// A slow machine, a thin uplink, an asymmetric link, a slow port and a host with two links
    Traps,
    /// Shard transfer against the link's rate, and loading from the local disk
    Transfer,
    /// Full contexts under kernel-enforced limits, through a replan (for synthetic:micro)
    Memory,
    /// Full contexts under kernel-enforced limits on two nodes that are 25% short (for a mixture of experts)
    PagedMemory,
    /// The owner's program fills a node's memory
    Pressure,
    /// 15 minutes on Wi-Fi whose rate swings tenfold
    Noise,
    /// A link of the chain collapses
    CollapsedLink,
    /// The owner of a chain member keeps its cores busy
    BusyOwner,
    /// The same from the node's own session, which leaves its threads about 1% of the cores
    BusySession,
    /// A much better machine joins
    BetterMachine,
    /// The best machine is down one minute in five
    Unreliable,
    /// The same when the last slots need that machine, whose first return adds a restoration and a repair
    UnreliableNeeded,
    /// The bytes that a repair moves
    Movement,
    /// The studio's machines start over five minutes
    Formation,
}

impl PlacementCase {
    /// Prints the measurements, and fails if they miss the case's target.
    pub async fn run_case(self, options: &PlacementOptions) -> Result<()> {
        match self {
            Self::PredictPair => quality::check_prediction(options, &quality::PAIR).await,
            Self::PredictUniform => quality::check_prediction(options, &quality::UNIFORM).await,
            Self::PredictMixed => quality::check_prediction(options, &quality::MIXED).await,
            Self::PredictSlowLinks => quality::check_prediction(options, &quality::SLOW_LINKS).await,
            Self::PredictWifi => quality::check_prediction(options, &quality::WIFI_MEMBER).await,
            Self::PredictRandom => {
                quality::check_prediction(options, &quality::draw_groups(options.testbed.seed)).await
            }
            Self::ProbesWired => probes::check_probe_effect(options, &quality::MIXED).await,
            Self::ProbesWifi => probes::check_probe_effect(options, &quality::WIFI_MEMBER).await,
            Self::WorthProportional => quality::check_proportional_split(options).await,
            Self::WorthHandMade => quality::check_hand_made_splits(options).await,
            Self::Traps => quality::check_traps(options).await,
            Self::Transfer => transfer::check_transfer(options).await,
            Self::Memory => memory::check_memory_limits(options).await,
            Self::PagedMemory => memory::check_paged_memory(options).await,
            Self::Pressure => memory::check_memory_pressure(options).await,
            Self::Noise => replans::check_noise(options).await,
            Self::CollapsedLink => replans::check_collapsed_link(options).await,
            Self::BusyOwner => replans::check_busy_owner(options, "setsid").await,
            Self::BusySession => replans::check_busy_owner(options, "env").await,
            Self::BetterMachine => replans::check_better_machine(options).await,
            Self::Unreliable => replans::check_unreliable_machine(options, &replans::WITH_BETTER_MACHINE, 2).await,
            Self::UnreliableNeeded => {
                replans::check_unreliable_machine(options, &replans::WITH_NEEDED_MACHINE, 3).await
            }
            Self::Movement => replans::check_movement(options).await,
            Self::Formation => replans::check_formation(options).await,
        }
    }
}
