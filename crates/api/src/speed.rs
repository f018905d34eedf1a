//! Where the time of the default model's recent tokens has gone: the `speed` of `/cluster/requests`.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SpeedReport {
    /// The busiest of the chains that have written tokens in the last five minutes.
    pub chains: Vec<ChainSpeed>,
    /// Of the latest requests through each node, without those of the flex tier.
    pub first_tokens: Option<FirstTokenTimes>,
    /// The change to the machines that the planner expects to help most.
    pub advice: Option<String>,
}

/// Means over the chain's last minute of work.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ChainSpeed {
    /// As `ChainStatus::id`.
    pub id: String,
    /// One trip around the chain. With drafts, tokens come more often.
    pub token_seconds: f32,
    /// Of all sessions together, while any was writing.
    pub tokens_per_second: f32,
    /// The same if all of the chain's machines read and multiplied for these sessions without a pause.
    pub max_tokens_per_second: Option<f32>,
    /// The members of a group work at the same time.
    pub stages: Vec<StageSpeed>,
}

/// The parts of one token's time.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StageSpeed {
    pub node: String,
    pub compute_seconds: f32,
    /// Behind other tokens and prompts.
    pub queue_seconds: f32,
    /// Waiting for the other members of a group, and the hop to the next stage. The hops' sum is measured, and divided in
    /// proportion to their estimates.
    pub link_seconds: f32,
    /// Waiting for experts. It has the share of the computation that it has of all the node's work.
    pub disk_seconds: f32,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FirstTokenTimes {
    pub request_count: usize,
    pub median_seconds: f32,
    pub max_seconds: f32,
}

impl ChainSpeed {
    pub fn compute_limit_percent(&self) -> Option<f32> {
        Some(100.0 * (self.tokens_per_second / self.max_tokens_per_second?).min(1.0))
    }
}

impl FirstTokenTimes {
    pub fn from_samples(mut seconds: Vec<f32>) -> Option<Self> {
        seconds.sort_by(f32::total_cmp);
        let max_seconds = *seconds.last()?;
        Some(Self { request_count: seconds.len(), median_seconds: seconds[seconds.len() / 2], max_seconds })
    }
}
