//! Tells the chain's draft model which streams run, and which tokens they have.

use super::{DraftRun, Output, RequestId, Scheduler, issue::MAX_DRAFT_ROWS};
use crate::draft_model::{DraftCommand, DraftStream};
use layerpool_types::{DrafterKind, SamplingParameters};
use std::{collections::BTreeMap, time::Instant};

/// How many tokens of each open stream the draft model has been sent.
pub(super) type DraftLink = BTreeMap<RequestId, usize>;

impl Scheduler {
    /// The connection to the draft model has ended, or a new one has begun.
    pub fn handle_drafter_link(&mut self, is_connected: bool, now: Instant) {
        self.draft_link = (is_connected && self.config.is_speculation_enabled).then(DraftLink::new);
        self.draft_balance = Default::default();
        self.advance_sessions(now);
    }

    pub(super) fn has_draft_model(&self) -> bool {
        self.draft_link.is_some() && self.draft_balance.is_active()
    }

    /// An empty `run` says that the drafter has no room for the stream, which then does not wait for drafts.
    pub fn handle_model_drafts(&mut self, id: RequestId, run: DraftRun, now: Instant) {
        let slot = self.list_sessions().find_map(|(slot, session)| (session.stream.id == id).then_some(slot));
        if let Some(slot) = slot {
            if let Some(session) = self.slots[slot].as_mut().filter(|_| run.drafts.is_empty()) {
                session.draft_wait = Default::default();
            }
            self.handle_drafts(slot as u32, DrafterKind::DraftModel, run, now);
        }
    }

    pub(super) fn update_draft_link(&mut self) {
        let Some(mut closed_streams) = self.draft_link.take() else { return };
        let ((_, costs), mut link) = (self.select_batch_policy(), DraftLink::new());
        let is_active = self.draft_balance.is_active();
        for session in self.slots.iter().flatten().filter(|session| is_active && session.exit_reason.is_none()) {
            let (id, tokens) = (session.stream.id, &session.request.prompt);
            let max_count = self.config.group_count + 1 + MAX_DRAFT_ROWS as usize;
            let demand = session.stream.drafts.build_demand(DrafterKind::DraftModel, costs, max_count);
            link.insert(id, tokens.len());
            let command = match closed_streams.remove(&id) {
                Some(sent_count) if sent_count == tokens.len() => continue,
                Some(sent_count) => DraftCommand::Advance(tokens[sent_count..].to_vec(), demand),
                None => DraftCommand::Open(Box::new(DraftStream {
                    scopes: session.request.get_page_scopes(),
                    max_cached_count: (session.request.checkpoint_position)
                        .map(|_| session.count_reusable_tokens(&self.cache)),
                    tokens: tokens.clone(),
                    output_start: session.stream.output_start,
                    end_position: session.get_final_length() - 1,
                    stop_tokens: session.request.stop_tokens.clone(),
                    sampling: SamplingParameters { grammar: None, ..session.restore_sampling() },
                    demand,
                })),
            };
            self.outputs.push_back(Output::Drafter(id, command));
        }
        self.outputs.extend(closed_streams.into_keys().map(|id| Output::Drafter(id, DraftCommand::Close)));
        self.draft_link = Some(link);
    }
}
