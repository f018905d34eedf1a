//! Every duration that the coordinator uses.
//!
//! Those marked "cluster clock" count from a committed time, so a new leader continues them. The others start again.

use crate::reporter::REPORT_INTERVAL;
use std::{
    ops::{Add, Mul},
    time::Duration,
};

macro_rules! define_timers {
    ($($(#[$doc:meta])+ $name:ident = $milliseconds:expr,)*) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub(super) enum Timer {
            $($(#[$doc])+ $name,)*
        }

        impl Timer {
            pub const fn get_duration(self) -> Duration {
                Duration::from_millis(match self {
                    $(Self::$name => $milliseconds,)*
                })
            }
        }
    };
}

define_timers! {
    // Steps and commands, in milliseconds like all values.
    /// A step takes time linear in the cluster's size, so events that arrive together share one.
    MinStepInterval = 20,
    /// Between steps while a ping or a budget check is unanswered.
    BusyStepInterval = 100,
    /// Between steps otherwise.
    IdleStepInterval = 500,
    /// Every node receives, checks and stores every entry, so the pause after one grows with the cluster up to this.
    MaxEntryInterval = 1_000,
    /// A crowd of new members is admitted in batches at this interval.
    AdmissionInterval = 1_000,
    /// A lower `ChainStatus::min_stream_epoch` stays true, so its increases share one entry in this time for each step
    /// of the timeout factor.
    StreamEpochInterval = 5_000,
    /// A removal is forgotten this long after its sender stops repeating it.
    RemovalTimeout = 2_000,

    // Observation.
    /// A node that works reports more often than this.
    MaxReportAge = 2 * REPORT_INTERVAL.as_millis() as u64,
    /// The accepted age of a report from a node of an interrupted chain.
    InterruptedReportAge = 1_500,
    /// The same for a loaded node that its predecessor cannot reach.
    UnreachableReportAge = 200,
    /// Between pings.
    PingInterval = 80,
    /// A node that leaves pings unanswered for this long is silent.
    PingTimeout = 500,
    /// The same for a node of a pending chain, whose link a shard transfer may fill.
    PendingPingTimeout = 3_000,
    /// Between pings to a silent node.
    SilentPingInterval = 1_000,

    // Faults of nodes.
    /// A chain that is not serving has stalled once no stage's report changes for at least this long.
    MinStallTimeout = 120_000,
    /// The stall timeout of a loaded node that cannot connect to itself. It exceeds `StreamGrace`.
    OwnHopTimeout = 40_000,
    /// A node that refused or stalled for a reason that its declared budgets do not show gets no layers for this long.
    RefusalExclusion = 30_000,
    /// The same for a node whose last plan stalled, when a later one stalls elsewhere. It is shorter, so that without
    /// other nodes they take turns.
    EarlierStallExclusion = 15_000,
    /// The delay of a plan that names a node on which the last two have failed.
    MinBackoff = 1_000,
    /// Further failures double that delay up to this.
    MaxBackoff = 255_000,
    /// Status names a node that has been slow for this long.
    SlowdownNotice = 9_000,
    /// Plans use its observed speed after this long. Shorter bursts of an owner's work move no layers.
    SlowdownConfirmation = 42_000,
    /// Cluster clock. They keep using it for this long after the last observation, since a node without work shows no speed.
    MinSlowdownLifetime = 15 * 60_000,
    /// Each further slowdown of the node doubles that, up to this.
    MaxSlowdownLifetime = 4 * 3_600_000,

    // Faults of hops and paths.
    /// How long a link to a running, loaded node may take to open.
    HopTimeout = 3_000,
    /// The same while that node fetches or loads, since a shard transfer fills its link.
    LoadingHopTimeout = 10_000,
    /// Gossip suspects a stopped node within this time. One that it does not suspect is reached by other members.
    GossipSuspicionDelay = 6_000,
    /// A stage counts its hop's breaks for this long, so a suspension of either end explains them until then.
    SuspensionPeriod = 20_000,
    /// A hop's fault that returns within this time is the same fault.
    FaultRecurrencePeriod = 5_000,
    /// Failed paths, and the hops of a pending chain, are checked at this interval.
    PathCheckInterval = 8_000,
    /// All paths of a suspect node are checked at most this often.
    SuspectCheckInterval = 60_000,
    /// How long a plan waits for those checks.
    SuspectCheckTimeout = 4_000,
    /// A node behind a saturated link is declared dead again and again. For this long after a death or a return, its
    /// paths stay failed.
    FlappingPeriod = 30_000,

    // Waits for a faulty chain.
    /// Cluster clock. The longest wait for a silent stage before a ready standby takes over. Detection precedes it.
    SilenceGrace = 2_000,
    /// Cluster clock. The wait for an exited stage whose standby has fewer slots. The service restarts it after 5 s.
    RestartGrace = 6_000,
    /// Cluster clock. The least wait before a repair of an idle chain that transfers shards or loses slots.
    CostlyGrace = 10_000,
    /// Cluster clock. The least wait before streams are given up. It covers a freeze or a restart of 30 s.
    StreamGrace = 35_000,
    /// The streams of a lost chain have reached a linked chain of their plan within this time.
    StreamMoveTimeout = 5_000,
    /// Cluster clock. Bounds the wait before a long transfer, or before old streams are given up.
    MaxGrace = 60_000,
    /// The least wait for a fault that begins at least this long after the outage.
    LateFaultGrace = 5_000,
    /// A hop that fails between two responsive nodes is rarely transient, so no cost justifies a longer wait.
    MaxHopGrace = 10_000,
    /// After a cold start, a repair that transfers shards, loses slots or pages experts waits this long for a node that has not appeared.
    ColdGrace = 120_000,
    /// The same for any other repair.
    ColdTakeoverGrace = 20_000,

    // Drains.
    /// A superseded chain with streams keeps its place for this long after a fault, so that a standby can be planned.
    StandbyDecisionTimeout = 2_000,
    /// It keeps its place for this long if a node has refused it. A draining standby awaits the commit of a repair as long.
    StandbyCommitTimeout = 10_000,
    /// The standby of a replaced model waits this long for a plan that frees its memory.
    ReclamationTimeout = 20_000,
    /// Bounds its whole wait, which may include a repair of the served model.
    MaxReclamationDuration = 180_000,
    /// Cluster clock. A drain ends with its last request, or after this long if the chain has no stream.
    DrainTimeout = 2 * 3_600_000,
    /// Cluster clock. Bounds a drain that keeps new requests waiting. On a 420 GB model, a prompt of 32,768 tokens and
    /// its stream take up to this long.
    BlockingDrainTimeout = 30 * 60_000,
    /// Cluster clock. After keeping new requests waiting for this long, a draining chain becomes outgoing.
    ReactivationDelay = 60_000,
    /// It becomes active once no pending chain has had all its shards for this long, as when a fault has changed the plan.
    FetchReactivationDelay = 10_000,
    /// An owner waits this long for streams that cannot move to the planned chain, before a standby of theirs replaces it.
    OutgoingTimeout = 60_000,

    // Planning.
    /// The planner runs at this interval even if nothing but link estimates and holdings has changed.
    DecisionInterval = 1_000,
    /// Between pool reports while their inputs change, times the timeout factor. One can change every node's record.
    MinPoolReportInterval = 2_000,
    /// Between pool reports otherwise.
    MaxPoolReportInterval = 60_000,
    /// Any change but a repair waits until no node has arrived for this long, so machines that start together give one plan.
    SettlePeriod = 2_000,
    /// It waits this much longer for a new node's measurements.
    MeasurementPeriod = 6_000,
    /// Bounds the delay of a change by arrivals.
    SettleTimeout = 15_000,
    /// Bounds its delay by unmeasured hops.
    HopMeasurementTimeout = 6_000,
    /// A standby chain gets a substitute once one of its nodes has been absent, or a stage's path failed, for this long.
    StandbyAbsenceTimeout = 30_000,
    /// Between repetitions of a budget check.
    BudgetRetryInterval = 80,
    /// A node that leaves a budget check unanswered for this long has refused it.
    BudgetReplyTimeout = 1_000,
    /// A node that refuses a budget check gets no layers for this long.
    BudgetExclusion = 5_000,
    /// Chains are added once requests have queued for most of this time.
    DemandPeriod = 20_000,
    /// They are released once they have not been needed for this long.
    ReleaseDelay = 30 * 60_000,

    // Voters.
    /// A voter or learner that has not synced the committed state for this long is dead, cut off or out of disk space.
    VoterLagTimeout = 5_000,
    /// The same for a voter while another runs another release, since it may be rebooting into that release.
    VoterRebootTimeout = 90_000,
    /// A learner that lagged is no candidate for this long.
    VoterLagPenalty = 20_000,
    /// A new voter set is proposed only if all its members answered this recently.
    PromotionFreshness = 500,
    /// How long a choice that adds voters or replaces a failed one must last before it is made.
    VoterRepairDelay = 500,
    /// The same for one that replaces a working voter.
    VoterUpgradeDelay = 5_000,
    /// The same for one with fewer voters, unless it survives more losses.
    VoterShrinkDelay = 30_000,
}

impl Add<Timer> for Duration {
    type Output = Duration;

    fn add(self, timer: Timer) -> Duration {
        self + timer.get_duration()
    }
}

impl Mul<u32> for Timer {
    type Output = Duration;

    fn mul(self, factor: u32) -> Duration {
        self.get_duration() * factor
    }
}
