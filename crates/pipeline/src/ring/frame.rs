//! What travels around a chain's ring: first stage, later stages, and back to the first.

use crate::{
    scheduler::{DraftCosts, DraftRun},
    stage::leases::Leases,
};
use bytes::Bytes;
use layerpool_page_store::PageKey;
use layerpool_types::{ChainId, SampledToken, SamplingParameters, SnapshotAllocation, StateAccess};
use serde::{Deserialize, Serialize};
use std::{ops::Range, time::Duration};

/// Ties a frame to one chain and to one uninterrupted period of its ring. A stage drops frames with any other fence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fence {
    pub chain: ChainId,
    pub incarnation: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Frame {
    /// Makes each stage forget its sessions and adopt the fence. The chain is linked when this frame returns.
    /// It collects the later stages' leases, for a first stage that has restarted.
    Begin(Fence, CacheIdentity, Leases),
    /// A link was reset or a stage lost its state. Travels on to the first stage.
    Broken {
        reason: String,
    },
    /// The link carries the activations beside the frame's encoding, to avoid copies.
    Work(Fence, Work, #[serde(skip)] Vec<f32>),
    Completion(Fence, Completion),
    Audit(Fence, Audit),
    Pages(Fence, PageMessage),
    /// Each stage passes this on at once, ahead of the works that it concerns.
    Verdict(Fence, Verdict),
    /// Follows the last verdict of a slot. Each stage holds it until no dropped work runs, so its return frees the pages.
    Flush(Fence, u32),
    /// All leases of the first stage, and whether it may grant further ones.
    Leases {
        fence: Fence,
        leases: Leases,
        may_grant: bool,
    },
    /// Asks the first stage, to which it travels, to refuse new requests for a few seconds.
    SuspendAdmission,
    /// From the last stage's prediction layer, for a slot.
    Drafts(Fence, u32, DraftRun),
}

impl Frame {
    /// Whether other frames may overtake this one.
    pub fn is_bulk(&self) -> bool {
        matches!(self, Self::Work(_, work, _) if !work.is_decode()) || matches!(self, Self::Audit(..) | Self::Flush(..))
    }

    pub fn get_fence(&self) -> Option<Fence> {
        match *self {
            Self::Begin(fence, ..)
            | Self::Pages(fence, _)
            | Self::Work(fence, ..)
            | Self::Completion(fence, _)
            | Self::Verdict(fence, _)
            | Self::Flush(fence, _)
            | Self::Drafts(fence, ..)
            | Self::Leases { fence, .. }
            | Self::Audit(fence, _) => Some(fence),
            Self::Broken { .. } | Self::SuspendAdmission => None,
        }
    }

    /// The slot and the id by which a stage orders this frame.
    pub fn get_work_id(&self) -> Option<(u32, WorkId)> {
        match self {
            Self::Work(_, work, _) => Some((work.slot, work.id)),
            Self::Completion(_, completion) => Some((completion.slot, completion.id)),
            _ => None,
        }
    }

    /// Such a frame may arrive twice, and before or after any other.
    pub fn may_use_datagrams(&self) -> bool {
        self.get_work_id().is_some() && !self.is_bulk()
    }

    pub fn get_activations(&self) -> &[f32] {
        match self {
            Self::Work(_, _, activations) => activations,
            _ => &[],
        }
    }
}

/// From one member of a group to another. Delivery is reliable, and ordered for each sender and value of `is_bulk`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(dead_code)]
pub struct MemberMessage {
    pub fence: Fence,
    /// Whether other messages may overtake this one.
    pub is_bulk: bool,
    /// A decode work from the group's first member, which reaches all others sooner this way than around the ring.
    pub work: Option<Box<Work>>,
    /// The activations of `work`, or else contributions, which only executors read. The link carries it beside the encoding of the message.
    #[serde(skip)]
    pub payload: Bytes,
}

impl MemberMessage {
    pub fn from_work(fence: Fence, work: &Work, activations: &[f32]) -> Self {
        let payload = Bytes::copy_from_slice(bytemuck::cast_slice(activations));
        Self { fence, is_bulk: false, work: Some(Box::new(work.clone())), payload }
    }

    /// Reverses `from_work`, for the receiver's protocol. `None` for contributions.
    pub fn take_work_frame(&mut self) -> Option<Frame> {
        let work = *self.work.take()?;
        let activations = self.payload.as_chunks().0.iter().map(|&value| f32::from_ne_bytes(value));
        Some(Frame::Work(self.fence, work, activations.collect()))
    }
}

/// Orders the works of one slot. Each work of a branch continues the previous one, which was in flight at its issue.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WorkId {
    /// Increases within an incarnation. The works of earlier branches are complete or dropped.
    pub branch: u64,
    /// From zero in each branch.
    pub sequence: u32,
}

/// The first stage's decision on the works of `slot`: `next_id` starts with a known token, and none before it is needed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Verdict {
    pub slot: u32,
    pub next_id: WorkId,
    /// That of the work `next_id`, which no longer counts for the later ones.
    pub surprisal: f32,
}

/// Consecutive rows of one session.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Work {
    pub slot: u32,
    pub id: WorkId,
    pub start_position: u32,
    pub row_count: u32,
    pub kind: WorkKind,
    /// The tokens of the last rows, if those are predictions, which the last stage verifies. A retry's earlier output
    /// travels as prompt chunks with no remaining rows.
    pub draft_tokens: Vec<u32>,
    /// Present on the first work of a session, which replaces the slot's previous session.
    pub session_setup: Option<Box<SessionSetup>>,
    /// The entries of the slot's page table that stay. `new_pages` follow them.
    pub kept_page_count: u32,
    pub new_pages: Vec<u32>,
    /// Those of `new_pages` that no longer hold what they held before.
    pub allocations: Vec<PageAllocation>,
    /// Each stage stores this once it has computed the work.
    pub store_request: Option<Box<StoreRequest>>,
    /// Ignored by layers without state.
    pub state: StateAccess,
    /// Present if the last stage drafts with a prediction layer.
    pub prediction: Option<Box<PredictionRequest>>,
    /// The layer that these rows enter next. Only running a layer increments it, or skipping it in a replay.
    pub next_layer: u32,
    /// Present on a chunk that runs only in these layers, since the stages of all others have restored its KV.
    pub replayed_layers: Option<Range<u32>>,
    /// One for each row, under which the stages retain their output. Empty if they do not.
    pub row_keys: Vec<PageKey>,
    /// Only on the way from the scheduler to the first stage's executor.
    #[serde(skip)]
    pub images: Option<Box<layerpool_engine::ImageRows>>,
    /// Keeps a chunk charged to the stage that holds it.
    #[serde(skip)]
    pub buffer_permit: super::flow_control::BufferPermit,
    pub timing: Timing,
}

impl Work {
    pub fn is_decode(&self) -> bool {
        matches!(self.kind, WorkKind::Decode { .. })
    }

    pub fn skips_layers(&self, layers: &Range<u32>) -> bool {
        self.replayed_layers.as_ref().is_some_and(|replayed| !replayed.contains(&layers.start))
    }

    /// Whether its first row is a draft too, so that the completion of an earlier work decides on all of it.
    pub fn is_speculative(&self) -> bool {
        self.draft_tokens.len() == self.row_count as usize
    }

    /// Prompt rows that follow this work. The last stage samples when there are none.
    pub fn count_remaining_rows(&self) -> u32 {
        match self.kind {
            WorkKind::Prompt { remaining_rows } => remaining_rows,
            WorkKind::Decode { .. } => 0,
        }
    }

    pub fn get_end_position(&self) -> u32 {
        self.start_position.saturating_add(self.row_count)
    }

    /// The end of the rows that are not drafts.
    pub fn get_certain_end_position(&self) -> u32 {
        self.get_end_position().saturating_sub(self.draft_tokens.len() as u32)
    }

    /// The last stage needs the logits of this many rows, which are the last ones.
    pub fn count_sampled_rows(&self) -> usize {
        if self.count_remaining_rows() == 0 { usize::from(!self.is_speculative()) + self.draft_tokens.len() } else { 0 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum WorkKind {
    Prompt {
        remaining_rows: u32,
    },
    Decode {
        policy: BatchPolicy,
        /// The negative logarithm of the probability that all drafts of its branch up to its first row are accepted.
        surprisal: f32,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PredictionRequest {
    /// One for each row.
    pub tokens: Vec<u32>,
    /// Tells which drafts the first stage would issue.
    pub costs: DraftCosts,
}

/// How stages batch a decode row with others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BatchPolicy {
    /// Draft rows do not count.
    pub row_limit: u32,
    /// The time that each further row adds, as a fraction of one row's time alone.
    pub marginal_cost: f32,
    /// The mean time of one row alone in a group of the chain. Zero if unknown.
    pub stage_seconds: f32,
}

impl BatchPolicy {
    /// The time of a batch of `row_count` rows, as a multiple of one row's.
    pub fn get_time_factor(&self, row_count: u32) -> f32 {
        1.0 + self.marginal_cost * (row_count - 1) as f32
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SessionSetup {
    pub sampling: SamplingParameters,
    /// The output before an interruption of the request, which the sampler replays.
    pub generated_tokens: Vec<u32>,
    pub page_copy: Option<PageCopy>,
}

/// Duplicates a cached page of which the session shares only the beginning.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageCopy {
    pub source: u32,
    pub destination: u32,
}

/// Tells the first stage whether all stages still hold the pages that it has confirmed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CacheIdentity {
    /// Random for each start of the first stage.
    pub scheduler_id: u64,
    /// The sum of a random number from each stage, which it replaces whenever its pages may have changed.
    pub digest: u64,
}

/// One use of a page of KV memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PageAllocation {
    pub page: u32,
    pub version: u64,
}

pub type KeyedPage = (PageAllocation, PageKey);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PageMessage {
    Store(StoreRequest),
    /// Each stage passes this on at once, so that all read in parallel.
    Restore(RestoreRequest),
    StoreSnapshot(SnapshotStoreRequest),
    /// Like `Restore`, with the snapshot as its one page.
    RestoreSnapshot(SnapshotRestoreRequest),
    /// Follows `Restore`. Each stage holds it until its own reading has ended.
    Restored(RestoreResult),
    /// Ends the reading for this slot, whose `Restored` then reports no page.
    CancelRestore(u32),
}

/// A confirmed snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotStoreRequest {
    pub allocation: SnapshotAllocation,
    pub key: PageKey,
    /// Otherwise the session found it in a cache, and its files are only renewed if they exist.
    pub is_computed: bool,
    /// A snapshot that is deleted once this one is stored.
    pub obsolete_key: Option<PageKey>,
    /// See `GenerationRequest::cache_generation`.
    pub cache_generation: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotRestoreRequest {
    pub slot: u32,
    pub allocation: SnapshotAllocation,
    pub key: PageKey,
    pub timeout: Duration,
    /// See `EarlierOutput::page_chains`.
    pub page_chains: Vec<ChainId>,
}

/// Consecutive pages of one session.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreRequest {
    pub pages: Vec<KeyedPage>,
    /// These rows of the page after `pages`.
    pub segment: Option<(KeyedPage, Range<u32>)>,
    pub obsolete_segments: Vec<PageKey>,
    /// The index of `pages[0]` in the session's page table.
    pub first_index: u32,
    /// The session found earlier pages in a cache.
    pub first_computed_index: u32,
    /// The pages count as used at the session's start.
    pub session_age: Duration,
    /// See `GenerationRequest::cache_generation`.
    pub cache_generation: u64,
}

impl StoreRequest {
    pub fn has_effect(&self) -> bool {
        !self.pages.is_empty() || self.segment.is_some() || !self.obsolete_segments.is_empty()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreRequest {
    pub slot: u32,
    pub pages: Vec<KeyedPage>,
    /// Indexes in `pages`, each with the keys of the segments that end after 1, 2, 3 and more rows of that page.
    pub segment_keys: Vec<(u32, Vec<PageKey>)>,
    /// The longest time for reading one page.
    pub page_timeout: Duration,
    /// Of the last rows of `pages`. The stages keep those that they have retained, for a replay.
    pub row_keys: RowKeys,
    /// See `EarlierOutput::page_chains`.
    pub page_chains: Vec<ChainId>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowKeys {
    pub start_position: u32,
    pub keys: Vec<PageKey>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoreResult {
    pub slot: u32,
    /// The leading pages that every stage has in memory.
    pub page_count: u32,
    /// The rows of the next page that every stage has read from segments.
    pub segment_row_count: u32,
    /// The most pages that a stage has read from other nodes.
    pub remote_page_count: u32,
    pub stages: Vec<RestoredStage>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RestoredStage {
    pub layers: Range<u32>,
    /// The leading rows of the request that it has in memory.
    pub row_count: u32,
    /// The rows whose output it can supply.
    pub retained_positions: Range<u32>,
}

impl RestoreResult {
    pub fn combine_with(mut self, mut other: Self) -> Self {
        let mut stages = std::mem::take(&mut other.stages);
        stages.append(&mut self.stages);
        let remote_page_count = self.remote_page_count.max(other.remote_page_count);
        let shorter = std::cmp::min_by_key(self, other, |result| (result.page_count, result.segment_row_count));
        Self { remote_page_count, stages, ..shorter }
    }
}

/// Confirms that every layer holds the slot's KV up to `end_position`. That of rejected draft rows is overwritten later.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Completion {
    pub slot: u32,
    pub id: WorkId,
    pub end_position: u32,
    /// Empty while prompt rows remain. Otherwise one token for the last known row, and one for each accepted draft row.
    pub tokens: Vec<SampledToken>,
    /// Those drafts of the prediction layer that are meant to share a work with the last of `tokens`.
    pub drafts: Option<DraftRun>,
    pub timing: Timing,
}

/// Follows overdue work around the ring, to tell slow work from lost work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Audit {
    pub slot: u32,
    pub end_position: u32,
    /// Some stage holds that work.
    pub is_found: bool,
}

/// Where one work's time went, summed over the stages that it has passed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timing {
    /// In batches that it was part of.
    pub compute_nanoseconds: u64,
    /// Between the end of a block on a group's last member and the arrival of the other members' sums.
    pub exchange_nanoseconds: u64,
    /// Behind other batches.
    pub queue_nanoseconds: u64,
    /// Between its arrival at an idle stage and the start of the compute thread.
    pub wake_nanoseconds: u64,
    /// What a decode row would have taken in batches of its own.
    pub solo_nanoseconds: u64,
    /// The largest share of one stage in `solo_nanoseconds`.
    pub slowest_solo_nanoseconds: u64,
}
