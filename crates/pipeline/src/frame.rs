//! What travels around a chain's ring: first stage, later stages, and back to the first.

use layerpool_types::{ChainId, SampledToken, SamplingParameters};
use serde::{Deserialize, Serialize};

/// Ties a frame to one chain and to one lifetime of its KV cache. A stage drops frames with any other fence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fence {
    pub chain: ChainId,
    pub incarnation: u64,
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Frame {
    /// Makes each stage forget its sessions and adopt the fence. The chain is linked when this frame returns.
    Begin(Fence),
    /// A link was reset or a stage lost its state. Travels on to the first stage.
    Broken {
        reason: String,
    },
    /// The link carries the activations beside the frame's encoding, to avoid copies.
    Work(Fence, Work, #[serde(skip)] Vec<f32>),
    Completion(Fence, Completion),
}

impl Frame {
    /// Whether other frames may overtake this one. A slot never has both kinds in flight, so its order holds.
    pub fn is_bulk(&self) -> bool {
        matches!(self, Self::Work(_, work, _) if !work.is_decode())
    }

    pub fn take_activations(&mut self) -> Vec<f32> {
        match self {
            Self::Work(_, _, activations) => std::mem::take(activations),
            _ => Vec::new(),
        }
    }
}

/// Consecutive rows of one session.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Work {
    pub slot: u32,
    pub start_position: u32,
    pub row_count: u32,
    pub kind: WorkKind,
    /// Present on the first work of a session, which replaces the slot's previous session.
    pub opening: Option<Box<Opening>>,
    /// Appended to the slot's page table.
    pub new_pages: Vec<u32>,
    /// The layer that these rows enter next. Only running a layer increments it.
    pub next_layer: u32,
    pub timing: Timing,
}

impl Work {
    pub fn is_decode(&self) -> bool {
        self.kind == WorkKind::Decode
    }

    /// Prompt rows that follow this work. The last stage samples when there are none.
    pub fn count_remaining_rows(&self) -> u32 {
        match self.kind {
            WorkKind::Prompt { remaining_rows } => remaining_rows,
            WorkKind::Decode => 0,
        }
    }

    pub fn get_end_position(&self) -> u32 {
        self.start_position.saturating_add(self.row_count)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum WorkKind {
    Prompt { remaining_rows: u32 },
    Decode,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Opening {
    pub sampling: SamplingParameters,
    pub page_copy: Option<PageCopy>,
}

/// Duplicates a cached page of which the session shares only the beginning.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageCopy {
    pub source: u32,
    pub destination: u32,
}

/// Confirms that every layer holds the slot's KV up to `end_position`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Completion {
    pub slot: u32,
    pub end_position: u32,
    pub token: Option<SampledToken>,
    pub timing: Timing,
}

/// Where one work's time went, summed over the stages that it has passed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timing {
    /// In batches that it was part of.
    pub compute_nanoseconds: u64,
    /// Behind other batches.
    pub queue_nanoseconds: u64,
    /// Between its arrival at an idle stage and the start of the compute thread.
    pub wake_nanoseconds: u64,
}
