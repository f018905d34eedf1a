//! Which rows enter the chain next. There is one rule: a session's issued rows catch up with its known tokens, and then
//! with its drafts.
//!
//! A prompt's rows go in pipelined chunks, and so do long runs of certain drafts. Other rows go in decode steps, which
//! overtake chunks on every link and stage.

use super::{
    Output, Scheduler,
    batch_sizing::count_max_batch_rows,
    chunking::choose_chunk_rows,
    drafting::{Draft, DraftCosts},
    prefix_cache::PAGE_LENGTH,
    session::{Session, WorkInFlight},
};
use crate::ring::frame::{BatchPolicy, PredictionRequest, SessionSetup, Timing, Work, WorkId, WorkKind};
use layerpool_types::{ChainLoad, DrafterKind, MAX_TENTATIVE_ROWS, get_token_id};
use std::time::{Duration, Instant};

/// With the known token, the drafts of a decode step fill one pass over the output head.
pub const MAX_DRAFT_ROWS: u32 = 11;
/// Fewer certain drafts are left to decode steps.
const MIN_CHUNK_DRAFT_ROWS: usize = 8;
/// The last stage samples every row of a chunk of drafts in one step, for which other sessions' decode rows wait.
const MAX_CHUNK_DRAFT_ROWS: u32 = 96;
/// This many prompts run in the stages' idle time. For the size of batches, each further one counts as a decoding session.
const IDLE_TIME_PROMPT_COUNT: u32 = 2;

/// The next rows of a session: `known_row_count` of its known tokens, and then `drafts`.
struct WorkPlan {
    kind: WorkKind,
    known_row_count: u32,
    drafts: Vec<Draft>,
}

impl Scheduler {
    /// Decode steps go first, and drafts may directly follow a prompt's last chunk.
    /// Prompts follow in the order of `select_prompt`, until the window has no room for the next.
    pub(super) fn issue_rows(&mut self, now: Instant) {
        let (policy, costs) = self.select_batch_policy();
        for slot in self.sort_decode_slots() {
            while self.slots[slot].as_ref().is_some_and(|session| {
                self.can_issue(session) && session.has_issued_prompt() && session.may_have_next_row(costs)
            }) && let Some(plan) = self.plan_work(slot)
                && !(policy.row_limit == 1 && self.hold_step(slot, now))
                && !self.wait_for_draft(slot, &plan, now)
            {
                self.issue_work(slot, plan, now);
            }
        }
        self.open_tiles();
        while let Some(slot) = self.select_prompt()
            && let Some(plan) = self.plan_work(slot)
        {
            self.record_prompt_rows(slot, plan.known_row_count);
            self.issue_work(slot, plan, now);
        }
        self.open_tiles();
    }

    /// Returns whether the work of `plan` waits for a further row.
    fn wait_for_draft(&mut self, slot: usize, plan: &WorkPlan, now: Instant) -> bool {
        let Some(session) = self.slots[slot].as_ref().filter(|_| self.has_draft_model()) else { return false };
        let later_drafts = &plan.drafts[usize::from(plan.known_row_count == 0)..];
        let can_grow = matches!(plan.kind, WorkKind::Decode { .. })
            && later_drafts.len() < MAX_DRAFT_ROWS as usize
            && self.list_drafts(session).nth(plan.drafts.len()).is_none();
        let confidence =
            if can_grow { session.stream.drafts.get_mean_acceptance(DrafterKind::DraftModel) } else { 0.0 };
        let trip_count = self.select_batch_policy().1.estimate_saving(later_drafts, confidence);
        let max_duration = Duration::from_secs_f32(trip_count * self.ring_times.get_solo_trip());
        self.slots[slot].as_mut().is_some_and(|session| session.draft_wait.continue_wait(max_duration, now))
    }

    pub(super) fn can_issue(&self, session: &Session) -> bool {
        session.is_running()
            && session.count_encoded_rows() > 0
            && session.request.prompt.len() <= session.reserved_page_count as usize * PAGE_LENGTH
            && session.in_flight.len() < self.config.session_chunk_count
    }

    fn plan_work(&self, slot: usize) -> Option<WorkPlan> {
        let session = self.slots[slot].as_ref()?;
        let plan = if !session.has_issued_prompt() {
            self.plan_prompt_chunk(session)
        } else if session.stream.drafts.has_certain_drafts(&session.request.prompt, MIN_CHUNK_DRAFT_ROWS) {
            self.plan_draft_chunk(session).filter(|_| session.is_generating())
        } else {
            self.plan_decode_step(session)
        };
        plan.filter(|plan| {
            let row_count = plan.known_row_count as usize + plan.drafts.len();
            row_count > 0 && !self.awaits_free_snapshot(session, row_count)
        })
    }

    fn plan_prompt_chunk(&self, session: &Session) -> Option<WorkPlan> {
        let (positions, unissued_rows) = (session.cached_tokens..session.prompt_length, session.count_unissued_rows());
        let row_limit = self.choose_chunk_limit(session.issued_count, positions, self.measure_load(session));
        let replayed_rows = session.get_replay().map(|replay| (replay.end_position - session.issued_count) as u32);
        let known_row_count =
            choose_chunk_rows(replayed_rows.unwrap_or(unissued_rows).min(session.count_encoded_rows()), row_limit);
        let kind = WorkKind::Prompt { remaining_rows: unissued_rows - known_row_count };
        (known_row_count <= self.count_free_window_rows(session, unissued_rows)).then_some(WorkPlan {
            kind,
            known_row_count,
            drafts: Vec::new(),
        })
    }

    fn plan_draft_chunk(&self, session: &Session) -> Option<WorkPlan> {
        let known_row_count = session.count_unissued_rows();
        let end_position = session.issued_count + known_row_count as usize + self.list_drafts(session).count();
        let row_limit = self
            .choose_chunk_limit(
                session.issued_count,
                session.prompt_length - 1..end_position,
                self.measure_load(session),
            )
            .min(MAX_CHUNK_DRAFT_ROWS);
        let free_rows = self.count_free_window_rows(session, u32::MAX);
        if !session.in_flight.is_empty() && free_rows < row_limit {
            return None;
        }
        let draft_count = row_limit.min(free_rows).checked_sub(known_row_count)?;
        let drafts = self.list_drafts(session).take(draft_count as usize).collect();
        Some(WorkPlan { kind: WorkKind::Prompt { remaining_rows: 0 }, known_row_count, drafts })
    }

    /// A step without a known row is speculative: it follows the session's other works, in the stages' idle time.
    fn plan_decode_step(&self, session: &Session) -> Option<WorkPlan> {
        let known_row_count = session.count_unissued_rows();
        let mut later_drafts = self.list_drafts(session).take(self.count_free_draft_rows() as usize);
        let first_draft = if known_row_count == 0 { Some(later_drafts.next()?) } else { None };
        let (policy, costs) = self.select_batch_policy();
        let mut surprisal = 0.0;
        if let Some(Draft { confidence, .. }) = first_draft {
            if !costs.is_work_profitable(session.stream.drafts.compute_issued_probability() * confidence) {
                return None;
            }
            surprisal = session.surprisal - confidence.ln();
        }
        let drafts =
            first_draft.into_iter().chain(costs.select_drafts(later_drafts, MAX_DRAFT_ROWS as usize)).collect();
        Some(WorkPlan { kind: WorkKind::Decode { policy, surprisal }, known_row_count, drafts })
    }

    /// The drafts that the session may issue after its known tokens.
    fn list_drafts(&self, session: &Session) -> impl Iterator<Item = Draft> {
        let tokens = &session.request.prompt;
        let page_count = (session.reserved_page_count + self.count_free_pages()) as usize;
        // The last token needs no row.
        let mut end_position = (session.get_final_length() - 1).min(page_count * PAGE_LENGTH);
        if self.config.has_state() {
            end_position = end_position.min(tokens.len() + MAX_TENTATIVE_ROWS as usize);
        }
        session
            .stream
            .drafts
            .list_drafts(tokens)
            // A drafter can copy a token with an image's hash from the prompt.
            .take_while(|draft| get_token_id(draft.token) == draft.token)
            .take(end_position.saturating_sub(session.issued_count.max(tokens.len())))
    }

    fn issue_work(&mut self, slot: usize, WorkPlan { kind, known_row_count, drafts }: WorkPlan, now: Instant) {
        let is_predicted = self.config.has_prediction_layer && self.config.is_speculation_enabled;
        let draft_costs = is_predicted.then(|| self.select_batch_policy().1);
        let session = self.slots[slot].as_mut().expect("work is planned for occupied slots only");
        let (start_position, draft_tokens) =
            (session.issued_count, Vec::from_iter(drafts.iter().map(|draft| draft.token)));
        let known_tokens = session.request.prompt.iter().skip(start_position).take(known_row_count as usize);
        let tokens = Vec::from_iter(known_tokens.chain(&draft_tokens).copied().map(get_token_id));
        if session.in_flight.is_empty() {
            self.branch_count += 1;
            (session.next_work_id, session.surprisal) = (WorkId { branch: self.branch_count, sequence: 0 }, 0.0);
        }
        let replayed_layers = session.get_replay().map(|replay| replay.layers.clone());
        let known_positions = start_position..start_position + known_row_count as usize;
        let row_keys = self.config.can_replay().then(|| session.build_work_keys(known_positions, &draft_tokens));
        session.issued_count += tokens.len();
        session.surprisal -= drafts.iter().map(|draft| draft.confidence.ln()).sum::<f32>();
        session.stream.drafts.record_issued_drafts(&drafts);
        self.cache.extend_table(&mut session.table, session.issued_count);
        session.reserved_page_count = session.reserved_page_count.max(session.table.pages.len() as u32);
        let session_setup = (session.announced_page_count == 0).then(|| {
            Box::new(SessionSetup {
                sampling: session.restore_sampling(),
                generated_tokens: session.request.prompt[session.stream.output_start..].to_vec(),
                page_copy: session.table.page_copy,
            })
        });
        let store_request = (known_row_count > 0)
            .then(|| session.build_store_request(session.count_valid_rows(), &self.cache, &self.prefill_rate, now));
        let hold_time = session.step_hold.end_hold(now);
        let work = Work {
            slot: slot as u32,
            id: session.next_work_id,
            start_position: start_position as u32,
            row_count: tokens.len() as u32,
            kind,
            draft_tokens,
            session_setup,
            kept_page_count: session.announced_page_count as u32,
            new_pages: session.table.pages[session.announced_page_count..].to_vec(),
            allocations: std::mem::take(&mut session.table.allocations),
            store_request: store_request.flatten().map(Box::new),
            state: session.build_state_access(slot, start_position, &mut self.snapshot_cache),
            prediction: draft_costs.map(|costs| Box::new(PredictionRequest { tokens: tokens.clone(), costs })),
            next_layer: 0,
            replayed_layers,
            row_keys: row_keys.unwrap_or_default(),
            images: session.build_image_rows(),
            buffer_permit: Default::default(),
            timing: Timing { queue_nanoseconds: hold_time.as_nanos() as u64, ..Timing::default() },
        };
        session.announced_page_count = session.table.pages.len();
        session.draft_wait.end_wait(now);
        tracing::trace!(slot, id = ?work.id, start_position, known_row_count, work.row_count, ?kind, "work issued");
        let in_flight = WorkInFlight::new(&work, now - hold_time);
        self.window_row_count += in_flight.window_row_count;
        if !in_flight.is_decode {
            self.buffered_row_count = self.window_row_count.min(self.buffered_row_count + work.row_count);
        }
        session.next_work_id.sequence += 1;
        session.in_flight.push_back(in_flight);
        self.outputs.push_back(Output::Work(work, tokens));
    }

    /// A session that has ended may keep its slot for a trip, until its dropped works are flushed.
    fn measure_load(&self, session: &Session) -> ChainLoad {
        let others =
            self.slots.iter().flatten().filter(|&other| !std::ptr::eq(other, session) && other.exit_reason.is_none());
        let prompts = others.clone().filter(|other| !other.is_generating());
        ChainLoad { session_count: others.count(), prompt_count: prompts.count() }
    }

    /// Returns the batch policy, and the costs of drafts under it.
    pub(super) fn select_batch_policy(&self) -> (BatchPolicy, DraftCosts) {
        let decoding = self.slots.iter().flatten().filter(|session| session.is_generating());
        let (count, position_sum) =
            decoding.fold((0, 0), |(count, sum), session| (count + 1, sum + session.issued_count));
        let count = count.max(1);
        let prompt_load = (self.count_running() as u32).saturating_sub(count + IDLE_TIME_PROMPT_COUNT).min(count / 2);
        let mean_position = position_sum as f32 / count as f32;
        let policy = self.ring_times.select_policy(self.config.decode_cost, count + prompt_load, mean_position);
        let policy = BatchPolicy {
            row_limit: policy.row_limit.min(count_max_batch_rows(self.count_running(), self.config.group_count)),
            stage_seconds: self.ring_times.estimate_stage_seconds(self.config.group_count),
            ..policy
        };
        let costs = self.ring_times.estimate_draft_costs(policy, count, self.estimate_contention());
        let delays_other_sessions = count > 1 && (self.has_draft_model() || self.config.has_prediction_layer);
        (policy, DraftCosts { delays_other_sessions, ..costs })
    }
}
