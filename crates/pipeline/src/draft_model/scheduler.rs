//! Which rows the draft model computes next. Performs no I/O and reads no clock.
//!
//! Each stream's computed rows catch up with its tokens, and the last row yields a further draft. The draft that is most
//! likely to be accepted goes first.

use super::{DraftCommand, DraftStream};
use crate::scheduler::{
    Draft, DraftDemand, DraftRun, RequestId,
    batch_sizing::DecodeCost,
    prefix_cache::{PAGE_LENGTH, PageTable, PrefixCache},
};
use layerpool_page_store::PageFormat;
use layerpool_types::ModelProfile;
use std::{cmp::Reverse, collections::BTreeMap, ops::Range};

/// A stage on the same node waits for at most one layer of this many rows.
const MAX_PASS_ROWS: usize = 64;
/// A stream that lacks more rows than this computes a prompt.
const MAX_DECODE_ROWS: usize = 4;
/// Prompts take the time of drafts that are less probable than this.
const PROMPT_PRIORITY: f32 = 0.4;
/// A stream starts only if it can grow by this many tokens.
const HEADROOM_TOKENS: usize = 128;

/// A link's number, and a request of its first stage.
pub type DraftStreamId = (u64, RequestId);

/// One layer for the rows of several streams.
pub struct DraftStep {
    pub layer: u32,
    pub segments: Vec<(DraftStreamId, Range<usize>)>,
    /// The probability that its result is used.
    pub priority: f32,
}

/// Rows from `Stream::computed_count` on, which have passed some layers.
#[derive(Clone, Copy)]
struct Pass {
    end_position: usize,
    next_layer: u32,
}

struct Stream {
    /// The sampled tokens, and then those of `drafts`.
    tokens: Vec<u32>,
    drafts: Vec<Draft>,
    end_position: usize,
    stop_tokens: Vec<u32>,
    demand: DraftDemand,
    table: PageTable,
    /// Limits the prefix that `table` takes from the cache.
    max_cached_count: usize,
    /// Otherwise it waits for pages, and gets no drafts.
    has_pages: bool,
    /// Below the length of `tokens`.
    computed_count: usize,
    pass: Option<Pass>,
}

impl Stream {
    fn count_known_tokens(&self) -> usize {
        self.tokens.len() - self.drafts.len()
    }

    fn is_decoding(&self) -> bool {
        self.tokens.len() - self.computed_count <= MAX_DECODE_ROWS
    }

    /// `None` if it needs no further draft. The first is always needed, since it keeps the calibration current.
    fn compute_priority(&self) -> Option<f32> {
        let probability = self.demand.compute_probability(&self.drafts)?;
        let has_stopped = self.drafts.last().is_some_and(|draft| self.stop_tokens.contains(&draft.token));
        (self.has_pages && !has_stopped && self.tokens.len() < self.end_position).then_some(if self.is_decoding() {
            probability
        } else {
            PROMPT_PRIORITY
        })
    }

    fn get_next_pass(&self, max_rows: usize) -> Pass {
        self.pass.unwrap_or(Pass { end_position: self.tokens.len().min(self.computed_count + max_rows), next_layer: 0 })
    }

    fn accept_token(&mut self, token: u32) {
        let position = self.count_known_tokens();
        if self.tokens.get(position) == Some(&token) {
            self.drafts.remove(0);
        } else {
            self.drafts.clear();
            self.tokens.splice(position.., [token]);
            self.computed_count = self.computed_count.min(position);
            self.pass.take_if(|pass| pass.end_position > position);
        }
    }

    /// Lets later streams reuse the computed rows of known tokens.
    fn confirm_tokens(&mut self, cache: &mut PrefixCache) {
        let token_count = self.computed_count.min(self.count_known_tokens());
        cache.confirm_tokens(&mut self.table, &self.tokens[..token_count], 0);
    }
}

/// Call `select_step`, run the step, and call `finish_step` and `record_draft` before the next command.
pub struct DraftScheduler {
    page_format: PageFormat,
    page_count: usize,
    layer_count: u32,
    max_rows: usize,
    /// The time that a further row adds to a batch, as a fraction of that of one row.
    marginal_cost: f32,
    cache: PrefixCache,
    streams: BTreeMap<DraftStreamId, Stream>,
}

impl DraftScheduler {
    pub fn new(profile: &ModelProfile, page_format: PageFormat, page_count: u32) -> Self {
        let cost = DecodeCost::from_profile(profile);
        Self {
            page_format,
            page_count: page_count as usize,
            layer_count: profile.layers.len() as u32,
            max_rows: MAX_PASS_ROWS.min(profile.max_batch_rows as usize),
            marginal_cost: cost.per_row / (cost.per_batch + cost.per_row),
            cache: PrefixCache::new(page_count, 0),
            streams: BTreeMap::new(),
        }
    }

    /// Returns an empty run for the first stage, if the stream waits for pages.
    pub fn handle_command(&mut self, id: DraftStreamId, command: DraftCommand) -> Option<DraftRun> {
        match command {
            DraftCommand::Open(stream) if !stream.tokens.is_empty() => {
                let DraftStream { scopes, max_cached_count, tokens, end_position, stop_tokens, demand, .. } = *stream;
                self.remove_stream(id);
                let stream = Stream {
                    tokens,
                    drafts: Vec::new(),
                    end_position,
                    stop_tokens,
                    demand,
                    table: PageTable::new(self.page_format.derive_request_root(scopes)),
                    max_cached_count: max_cached_count.unwrap_or(usize::MAX),
                    has_pages: false,
                    computed_count: 0,
                    pass: None,
                };
                self.streams.insert(id, stream);
            }
            DraftCommand::Advance(tokens, demand) => {
                let stream = self.streams.get_mut(&id)?;
                stream.demand = demand;
                tokens.into_iter().for_each(|token| stream.accept_token(token));
                stream.confirm_tokens(&mut self.cache);
            }
            DraftCommand::Open(_) | DraftCommand::Close => self.remove_stream(id),
        }
        self.assign_pages();
        self.streams.get(&id).filter(|stream| !stream.has_pages).map(|_| DraftRun::default())
    }

    pub fn clear_cache(&mut self) {
        self.cache.evict_idle_pages();
    }

    /// Other decode rows at the same layer join the first, where they repay their share of the time.
    pub fn select_step(&self) -> Option<DraftStep> {
        let streams = self.streams.iter().filter_map(|(&id, stream)| Some((id, stream, stream.compute_priority()?)));
        let mut candidates = Vec::from_iter(streams);
        // The bits of non-negative floats order like the floats.
        candidates.sort_by_key(|&(_, stream, priority)| {
            let next_layer = stream.get_next_pass(self.max_rows).next_layer;
            (Reverse(priority.to_bits()), stream.tokens.len() - stream.computed_count, Reverse(next_layer))
        });
        let &(first_id, first, priority) = candidates.first()?;
        let (layer, mut free_rows) = (first.get_next_pass(self.max_rows).next_layer, self.max_rows);
        let segments = candidates.iter().filter_map(|&(id, stream, own_priority)| {
            let pass = stream.get_next_pass(self.max_rows);
            let joins_batch =
                first.is_decoding() && stream.is_decoding() && own_priority >= priority * self.marginal_cost;
            let is_selected = id == first_id || joins_batch && pass.next_layer == layer;
            free_rows = free_rows.checked_sub(pass.end_position - stream.computed_count).filter(|_| is_selected)?;
            Some((id, stream.computed_count..pass.end_position))
        });
        Some(DraftStep { layer, segments: segments.collect(), priority })
    }

    /// Returns the streams whose last row is complete. Each needs a `record_draft`.
    pub fn finish_step(&mut self, step: &DraftStep) -> Vec<DraftStreamId> {
        let finish_segment = |(id, positions): &(DraftStreamId, Range<usize>)| {
            let stream = self.streams.get_mut(id)?;
            let pass = Pass { end_position: positions.end, next_layer: step.layer + 1 };
            stream.pass = Some(pass).filter(|pass| pass.next_layer < self.layer_count);
            if stream.pass.is_none() {
                stream.computed_count = positions.end;
                stream.confirm_tokens(&mut self.cache);
            }
            (stream.computed_count == stream.tokens.len()).then_some(*id)
        };
        step.segments.iter().filter_map(finish_segment).collect()
    }

    /// Returns the message for the first stage.
    pub fn record_draft(&mut self, id: DraftStreamId, draft: Draft) -> DraftRun {
        let stream = self.streams.get_mut(&id).expect("`finish_step` has returned the stream");
        let (start_position, previous_token) = (stream.tokens.len() as u32, stream.tokens[stream.tokens.len() - 1]);
        stream.tokens.push(draft.token);
        stream.drafts.push(draft);
        self.assign_pages();
        DraftRun { start_position, previous_token, drafts: vec![draft] }
    }

    /// All tokens of a stream, and those at their end that are drafts.
    pub fn get_tokens(&self, id: DraftStreamId) -> (&[u32], &[u32]) {
        let stream = &self.streams[&id];
        (&stream.tokens, &stream.tokens[stream.count_known_tokens()..])
    }

    pub fn get_pages(&self, id: DraftStreamId) -> &[u32] {
        &self.streams[&id].table.pages
    }

    fn remove_stream(&mut self, id: DraftStreamId) {
        self.streams.remove(&id).into_iter().for_each(|mut stream| self.cache.release_table(&mut stream.table));
    }

    /// Gives each stream pages for all of its tokens, or none. Those that have pages keep them while they can grow.
    fn assign_pages(&mut self) {
        let mut free_count =
            self.page_count - self.streams.values().map(|stream| stream.table.pages.len()).sum::<usize>();
        for stream in self.streams.values_mut() {
            let headroom = if stream.has_pages { 0 } else { HEADROOM_TOKENS };
            let length = (stream.tokens.len() + headroom).min(stream.end_position).max(stream.tokens.len());
            free_count += stream.table.pages.len();
            if length.div_ceil(PAGE_LENGTH) > free_count {
                stream.max_cached_count = stream.max_cached_count.max(stream.table.confirmed_count);
                self.cache.release_table(&mut stream.table);
                (stream.has_pages, stream.computed_count, stream.pass) = (false, 0, None);
                continue;
            }
            if !std::mem::replace(&mut stream.has_pages, true) {
                let token_count = stream.max_cached_count.min(stream.count_known_tokens() - 1);
                self.cache.acquire_prefix(&mut stream.table, &stream.tokens[..token_count], false);
                stream.computed_count = stream.table.confirmed_count;
            }
            self.cache.extend_table(&mut stream.table, stream.tokens.len());
            free_count -= stream.table.pages.len();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use layerpool_model::SyntheticSpec;
    use layerpool_types::{CacheScope, ContentHash, PageScopes, PublicPrefix};

    #[test]
    fn other_scope_reuses_only_the_public_pages() {
        let model = SyntheticSpec::build_small("llama").open_model().unwrap();
        let profile = layerpool_engine::build_profile(&model.get_metadata().header).unwrap();
        let mut scheduler = DraftScheduler::new(&profile, crate::get_page_format(ContentHash([0; 32])), 16);
        let public_prefix = Some(PublicPrefix { scope: CacheScope([9; 32]), page_count: 2 });
        for (index, expected_position) in [(1, 0), (2, 2 * PAGE_LENGTH)] {
            let stream = DraftStream {
                scopes: PageScopes { public_prefix, private_scope: CacheScope([index; 32]) },
                max_cached_count: None,
                tokens: vec![1; 300],
                output_start: 300,
                end_position: 400,
                stop_tokens: Vec::new(),
                sampling: Default::default(),
                demand: DraftDemand::from_count(1),
            };
            scheduler.handle_command((0, index.into()), DraftCommand::Open(Box::new(stream)));
            assert_eq!(scheduler.select_step().unwrap().segments[0].1.start, expected_position);
            while scheduler.finish_step(&scheduler.select_step().unwrap()).is_empty() {}
            scheduler.handle_command((0, index.into()), DraftCommand::Close);
        }
    }
}
