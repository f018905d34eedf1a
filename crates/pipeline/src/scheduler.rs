//! The first stage's decisions for a whole chain: admission, KV pages and which rows run next. Performs no I/O.
//!
//! Inputs are the `handle_*` methods. After each, call `poll_output` until it returns `None`.

mod admission;
pub mod batch_sizing;
mod checkpoints;
mod chunking;
mod draft_balance;
mod draft_link;
mod draft_wait;
mod drafting;
pub mod fair_queue;
mod issue;
mod outage;
mod overload;
mod overtaking;
mod preemption;
pub mod prefix_cache;
mod progress;
mod prompt_order;
pub mod prompt_priority;
mod ranking;
mod replay;
mod reuse;
mod session;
mod session_limit;
mod snapshot_cache;
mod snapshot_reuse;
mod snapshots;
mod stage_speeds;
mod storage;
mod tiles;
mod verdicts;
mod window;

pub use drafting::{AcceptanceRates, Draft, DraftCosts, DraftDemand, DraftRun};
pub use progress::PromptCost;
pub use session::{EarlierOutput, find_finish_reason};
pub use tiles::TileId;

use crate::{
    draft_model::DraftCommand,
    ring::frame::{Audit, PageMessage, Verdict, Work},
    scheduler::{
        batch_sizing::{DecodeCost, RingTimes},
        fair_queue::FairQueue,
        prefix_cache::PrefixCache,
    },
    stage::statistics::{DecodeStep, TokenOutcome},
};
use chunking::ChunkCost;
use draft_balance::DraftBalance;
use draft_link::DraftLink;
use drafting::{Calibration, DrafterFactory, NgramDrafter, RemoteDrafter};
use layerpool_page_store::{PageFormat, PageKey};
use layerpool_types::{
    CacheHits, Chain, ChainId, DrafterKind, GenerationEvent, ModelProfile, PageScopes, StateCapacity,
    count_active_chunks, count_max_sessions, count_pages, count_session_chunks, count_window_rows, list_groups,
};
use progress::PrefillRate;
use reuse::RecentConversations;
use serde::{Deserialize, Serialize};
use session::{Session, WaitingRequest};
use session_limit::SessionLimit;
use snapshot_cache::SnapshotCache;
use std::{collections::VecDeque, time::Instant};

/// The requests that a chain holds beyond its most sessions.
const QUEUE_CAPACITY: usize = 128;

pub type RequestId = u64;

#[derive(Clone, Copy, Debug)]
pub struct SchedulerConfig {
    pub epoch: u64,
    pub page_format: PageFormat,
    /// Random, so that no page version of an earlier scheduler recurs.
    pub first_page_version: u64,
    /// The sessions of a full context that the pages hold.
    pub slot_count: u32,
    pub max_session_count: u32,
    /// Zero for a model without state.
    pub snapshot_count: u32,
    /// The owner has set `SchedulerOptions::extra_session_count`.
    pub has_session_limit: bool,
    pub context_tokens: u32,
    pub vocabulary_size: u32,
    /// The most prompt rows in one work.
    pub chunk_rows: u32,
    pub chunk_cost: ChunkCost,
    /// The most prompt and draft rows in flight.
    pub window_rows: u32,
    /// The most of them that one stage holds. With one decode row for each session, they fill its buffers.
    pub buffer_rows: u32,
    /// Further rows in the window and in the buffers, which only the drafts of decode steps may use.
    pub reserved_draft_rows: u32,
    /// The depth of the pipeline.
    pub group_count: usize,
    /// The most works of one session in flight.
    pub session_chunk_count: usize,
    pub decode_cost: DecodeCost,
    pub prompt_cost: PromptCost,
    pub has_prediction_layer: bool,
    pub has_experts_on_disk: bool,
    pub is_speculation_enabled: bool,
}

impl SchedulerConfig {
    /// Speculation is disabled.
    pub fn new(chain: &Chain, profile: &ModelProfile, vocabulary_size: u32) -> Self {
        let states = profile.has_state().then(|| StateCapacity::from_slot_count(chain.slot_count));
        // Each session has a decode row in the stages' buffers. Further ones take at most a third of those.
        let buffered_count = count_max_sessions(chain.slot_count).max(count_window_rows(profile.max_batch_rows, 1) / 3);
        let max_session_count =
            chain.get_max_session_count().min(buffered_count).min(states.map_or(u32::MAX, |states| states.state_count));
        let chunk_rows = profile.get_max_prompt_rows(chain.slot_count);
        let group_count = list_groups(&chain.stages).count();
        let chunk_count = count_active_chunks(&chain.stages);
        let reserved_draft_rows = profile.max_batch_rows / window::DRAFT_RESERVE_DIVISOR;
        let count_prompt_rows = |chunk_count| {
            let decode_rows = max_session_count + reserved_draft_rows;
            count_window_rows(profile.max_batch_rows, chunk_count).saturating_sub(decode_rows).max(chunk_rows)
        };
        Self {
            epoch: chain.epoch,
            page_format: crate::get_page_format(chain.model),
            first_page_version: rand::random(),
            slot_count: chain.slot_count,
            max_session_count,
            snapshot_count: states.map_or(0, |states| states.snapshot_count),
            has_session_limit: false,
            context_tokens: chain.context_tokens,
            vocabulary_size,
            chunk_rows,
            chunk_cost: ChunkCost::from_profile(profile),
            window_rows: count_prompt_rows(chunk_count),
            buffer_rows: count_prompt_rows(1),
            reserved_draft_rows,
            group_count,
            session_chunk_count: count_session_chunks(chunk_count),
            decode_cost: DecodeCost::from_profile(profile),
            prompt_cost: PromptCost::from_profile(profile),
            has_prediction_layer: chain.has_prediction_layer(),
            has_experts_on_disk: chain.stages.iter().any(|stage| stage.get_on_disk_bytes() > 0),
            is_speculation_enabled: false,
        }
    }

    pub fn apply_options(self, options: SchedulerOptions) -> Self {
        let session_count = options.extra_session_count.map_or(u32::MAX, |count| count.saturating_add(self.slot_count));
        Self {
            is_speculation_enabled: options.is_speculation_enabled,
            max_session_count: self.max_session_count.min(session_count),
            has_session_limit: options.extra_session_count.is_some(),
            ..self
        }
    }

    fn has_state(&self) -> bool {
        self.snapshot_count > 0
    }

    /// A state cannot skip rows, and a single group has no other stages.
    fn can_replay(&self) -> bool {
        !self.has_state() && self.group_count > 1
    }

    fn count_pages(&self) -> u32 {
        count_pages(self.slot_count, self.context_tokens)
    }

    /// A session with a grammar has a thread and a process on the last stage, which take turns if memory is short.
    fn get_max_grammar_count(&self) -> usize {
        (self.slot_count + self.slot_count.div_ceil(2)) as usize
    }
}

/// A node's settings for the chains that begin on it.
#[derive(Clone, Copy, Debug)]
pub struct SchedulerOptions {
    pub is_speculation_enabled: bool,
    /// Limits the sessions beyond a chain's slots.
    pub extra_session_count: Option<u32>,
}

#[derive(Debug)]
pub enum Output {
    /// Enters layer 0 with these tokens.
    Work(Work, Vec<u32>),
    Event(RequestId, GenerationEvent),
    /// For every stage.
    Verdict(Verdict),
    /// Asks when no stage runs a dropped work of `slot` any more.
    Flush {
        slot: u32,
    },
    /// Asks how many of `tokens`, which follow the page of `parent`, are stored.
    FindPages {
        slot: u32,
        parent: PageKey,
        tokens: Vec<u32>,
        page_chains: Vec<ChainId>,
    },
    /// As `FindPages`, but for the tokens up to the last stored checkpoint.
    FindCheckpoint {
        slot: u32,
        parent: PageKey,
        tokens: Vec<u32>,
        page_chains: Vec<ChainId>,
    },
    /// For the first stage's disk.
    StoreCheckpoint {
        key: PageKey,
        cache_generation: u64,
    },
    /// Asks which of `keys` are stored.
    FindSnapshots {
        slot: u32,
        keys: Vec<PageKey>,
        page_chains: Vec<ChainId>,
    },
    /// For every stage.
    Pages(PageMessage),
    /// For the draft model.
    Drafter(RequestId, DraftCommand),
    DecodeStep(DecodeStep),
    TokenOutcome(TokenOutcome),
    CacheHits(CacheHits),
}

/// What a chain can do for one prompt.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ChainEstimate {
    pub uncached_tokens: u32,
    /// The cached prefix is an earlier turn of this conversation, not merely a system prompt that many share.
    pub holds_conversation: bool,
    pub slot_count: u32,
    /// Running plus queued, without the flex tier.
    pub request_count: u32,
    pub flex_request_count: u32,
    /// The request would start at once.
    pub has_room: bool,
    /// The observed time of a decode step. Zero if unknown.
    pub token_seconds: f32,
    /// The mean time of one of this prompt's tokens.
    pub prompt_token_seconds: f32,
}

pub struct Scheduler {
    config: SchedulerConfig,
    cache: PrefixCache,
    snapshot_cache: SnapshotCache,
    is_linked: bool,
    cache_digest: u64,
    recent_conversations: RecentConversations,
    /// Those that have left `queue` and do not run: they were interrupted or preempted, or wait for pages.
    suspended_requests: Vec<WaitingRequest>,
    queue: FairQueue<WaitingRequest>,
    turn_count: u64,
    prefill_rate: PrefillRate,
    /// As many as the session limit has ever been.
    slots: Vec<Option<Session>>,
    session_limit: SessionLimit,
    overload: overload::Overload,
    /// `count_shared_pages` of all sessions, or less.
    shared_page_count: u32,
    /// Prompt and draft rows in flight.
    window_row_count: u32,
    /// At least the prompt rows that the first stage holds.
    buffered_row_count: u32,
    /// Rows that short prompts have issued since the latest chunk of a long one.
    overtaking_row_count: u32,
    branch_count: u64,
    ring_times: RingTimes,
    stage_speeds: Option<stage_speeds::StageSpeeds>,
    drafter_factories: Vec<DrafterFactory>,
    calibration: Calibration,
    tile_ends: tiles::TileEnds,
    /// The users whose sessions have tiles left. The one whose last turn is the oldest comes first.
    tile_users: Vec<u64>,
    draft_link: Option<DraftLink>,
    draft_balance: DraftBalance,
    outputs: VecDeque<Output>,
}

impl Scheduler {
    pub fn new(config: SchedulerConfig) -> Self {
        let session_limit =
            SessionLimit::new(count_max_sessions(config.slot_count) as usize, config.max_session_count as usize);
        let mut scheduler = Self {
            config,
            cache: PrefixCache::new(config.count_pages(), config.first_page_version)
                .limit_idle_pages(config.has_experts_on_disk),
            snapshot_cache: SnapshotCache::new(config.snapshot_count, config.first_page_version),
            is_linked: false,
            cache_digest: 0,
            recent_conversations: RecentConversations::default(),
            suspended_requests: Vec::new(),
            prefill_rate: PrefillRate::new(config.prompt_cost),
            queue: FairQueue::default(),
            turn_count: 0,
            slots: (0..session_limit.get_session_count()).map(|_| None).collect(),
            session_limit,
            overload: Default::default(),
            shared_page_count: 0,
            window_row_count: 0,
            buffered_row_count: 0,
            overtaking_row_count: 0,
            branch_count: 0,
            ring_times: RingTimes::default(),
            stage_speeds: None,
            drafter_factories: Vec::new(),
            calibration: Calibration::default(),
            tile_ends: VecDeque::new(),
            tile_users: Vec::new(),
            draft_link: None,
            draft_balance: DraftBalance::default(),
            outputs: VecDeque::new(),
        };
        if config.is_speculation_enabled {
            scheduler.add_drafter(Box::new(|_| Box::<NgramDrafter>::default()));
            for kind in [DrafterKind::PredictionLayer, DrafterKind::DraftModel] {
                scheduler.add_drafter(Box::new(move |_| Box::new(RemoteDrafter::new(kind))));
            }
        }
        scheduler
    }

    /// Each later request gets a drafter from `create_drafter`.
    fn add_drafter(&mut self, create_drafter: DrafterFactory) {
        self.drafter_factories.push(create_drafter);
    }

    /// `run` replaces the drafts of `kind` from its start on. It may precede or follow the completion of its previous
    /// token, and is ignored if it is outdated.
    pub fn handle_drafts(&mut self, slot: u32, kind: DrafterKind, mut run: DraftRun, now: Instant) {
        let Some(session) = self.slots.get_mut(slot as usize).and_then(Option::as_mut) else { return };
        let is_valid = |draft: &&Draft| draft.token < self.config.vocabulary_size && draft.confidence >= 0.0;
        run.drafts.truncate(run.drafts.iter().take_while(is_valid).count());
        // Only a retry's drafts are certain.
        run.drafts.iter_mut().for_each(|draft| draft.confidence = draft.confidence.min(1.0_f32.next_down()));
        tracing::trace!(
            slot,
            run.start_position,
            confidence = run.drafts.last().map(|draft| draft.confidence),
            "drafts"
        );
        session.draft_wait.end_wait(now);
        session.stream.drafts.receive_drafts(kind, &session.request.prompt, run);
        self.issue_rows(now);
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    pub fn is_linked(&self) -> bool {
        self.is_linked
    }

    pub fn count_running(&self) -> usize {
        self.slots.iter().flatten().count()
    }

    pub fn count_queued(&self) -> usize {
        self.suspended_requests.len() + self.queue.count_items()
    }

    /// The work that has been in flight longest: when it was issued, and an audit that looks for it.
    pub fn find_oldest_work(&self) -> Option<(Instant, Audit)> {
        let fronts =
            self.slots.iter().zip(0..).filter_map(|(session, slot)| Some((session.as_ref()?.in_flight.front()?, slot)));
        let (work, slot) = fronts.min_by_key(|(work, _)| work.issued_at)?;
        Some((work.issued_at, Audit { slot, end_position: work.end_position as u32, is_found: false }))
    }

    pub fn build_estimate(
        &self,
        scopes: impl Into<PageScopes>,
        prompt: &[u32],
        conversation_key: u64,
    ) -> ChainEstimate {
        let scopes = scopes.into();
        let root_key = self.config.page_format.derive_request_root(scopes);
        let (cached_tokens, cached_conversation) =
            self.cache.find_prefix(root_key, prompt, Some(checkpoints::hash_prompt(prompt)));
        let stored_tokens = self.recent_conversations.find_length(scopes.private_scope, conversation_key, prompt);
        let load = self.get_load();
        let request_count = load.running_count + load.queued_count;
        ChainEstimate {
            uncached_tokens: (prompt.len() - cached_tokens.max(stored_tokens.unwrap_or(0))) as u32,
            holds_conversation: cached_conversation == Some(conversation_key) || stored_tokens.is_some(),
            slot_count: self.config.slot_count,
            request_count,
            flex_request_count: (self.count_running() + self.count_queued()) as u32 - request_count,
            has_room: self.has_room_for(prompt.len()),
            token_seconds: self.ring_times.round_trip,
            prompt_token_seconds: self.prefill_rate.estimate_duration(0..prompt.len()).as_secs_f32()
                / prompt.len() as f32,
        }
    }

    /// With their slots.
    fn list_sessions(&self) -> impl Iterator<Item = (usize, &Session)> + Clone {
        self.slots.iter().enumerate().filter_map(|(slot, session)| Some((slot, session.as_ref()?)))
    }

    fn emit_event(&mut self, id: RequestId, event: GenerationEvent) {
        self.outputs.push_back(Output::Event(id, event));
    }

    fn advance_sessions(&mut self, now: Instant) {
        let earlier_shared_count = self.shared_page_count;
        self.extend_reservations();
        let has_room = self.update_session_limit(now) || self.shared_page_count > earlier_shared_count;
        if has_room && self.count_queued() > 0 {
            self.admit_requests(now);
        }
        while self.release_sessions(now) {
            self.admit_requests(now);
        }
        self.wake_prefix_waiters(now);
        self.update_draft_link();
        self.issue_rows(now);
    }
}

#[cfg(test)]
pub(crate) mod tests;
