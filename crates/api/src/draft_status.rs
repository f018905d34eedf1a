//! The draft model in `/cluster/status`.

use layerpool_types::{StageMemory, format_size};
use serde::{Deserialize, Serialize};
use std::fmt;

const MAX_LISTED_DRAFTER_COUNT: usize = 8;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DraftStatus {
    pub name: String,
    pub weight_bytes: u64,
    pub drafters: Vec<DrafterStatus>,
    /// Why no drafter serves, and the remedy.
    pub problem: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DrafterStatus {
    pub node: String,
    pub state: DrafterState,
    pub memory: StageMemory,
    /// The sum of `memory`.
    pub memory_bytes: u64,
    /// For all of its conversations together.
    pub cache_tokens: u32,
    /// The ids of the chains for which it drafts.
    pub chains: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DrafterState {
    Loading,
    Serving,
    /// The node keeps the model on its disk.
    Backup,
    Dead,
}

impl fmt::Display for DraftStatus {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}, {}", self.name, format_size(self.weight_bytes))?;
        for DrafterStatus { node, state, memory_bytes, .. } in self.drafters.iter().take(MAX_LISTED_DRAFTER_COUNT) {
            match state {
                DrafterState::Loading => write!(formatter, "; loading on {node}"),
                DrafterState::Serving => write!(formatter, "; serving on {node} in {}", format_size(*memory_bytes)),
                DrafterState::Backup => write!(formatter, "; backup on {node}"),
                DrafterState::Dead => write!(formatter, "; {node} is absent"),
            }?;
        }
        if let Some(count @ 1..) = self.drafters.len().checked_sub(MAX_LISTED_DRAFTER_COUNT) {
            write!(formatter, "; and on {count} more machines")?;
        }
        self.problem.iter().try_for_each(|problem| write!(formatter, "; {problem}"))
    }
}
