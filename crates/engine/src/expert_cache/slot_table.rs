//! Which expert of a layer is in which slot, and which one makes room. Performs no I/O.
//!
//! A pass **leases** an expert from the start of its read, or from the start of its wave, to the end of that wave. A
//! **wave** is the loaded experts that a pass computes at once. See `journal/expert-cache.md` for the policy.

use crate::layer::ExpertRun;
use layerpool_types::MIN_EXPERT_SLOT_COUNT;

/// All use counts are halved after this many passes.
const AGING_PASS_COUNT: u32 = 256;

/// A pass reads at most this many experts ahead, or a third of the slots. It evicts no more, however many it misses.
const MAX_READ_AHEAD_COUNT: usize = 12;

#[derive(Clone, Copy, Default)]
struct Expert {
    /// That of the latest slot.
    first_term: u32,
    use_count: u16,
    term_count: u16,
    state: ExpertState,
    lease_count: u8,
    /// The passes that have yet to compute it.
    demand_count: u8,
    has_been_read: bool,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum ExpertState {
    #[default]
    OnDisk,
    Loading,
    Resident,
}

struct Slot {
    first_term: usize,
    term_count: usize,
    expert: Option<usize>,
}

/// An expert whose slot now awaits `SlotTable::finish_read`.
#[derive(Clone, Copy)]
pub(super) struct StartedRead {
    pub expert: usize,
    pub first_term: usize,
    pub is_first_read: bool,
    /// The read is cancelled once `SlotTable::get_generation` differs.
    pub generation: u64,
}

/// The progress of one pass. Its runs are ordered: computed, the current wave, pending.
#[derive(Default)]
pub(super) struct PassState {
    pub wave: std::ops::Range<usize>,
    /// It may be suspended while other passes run, so it must leave them slots.
    pub is_background: bool,
}

#[derive(Default)]
pub(super) struct SlotTable {
    experts: Vec<Expert>,
    /// One for each expert with terms, in the order of their terms. The first `slot_count` have memory.
    slots: Vec<Slot>,
    slot_count: usize,
    min_slot_count: usize,
    resident_count: usize,
    pass_count: u32,
    generation: u64,
}

impl SlotTable {
    /// All slots have memory, and are empty.
    pub fn new(term_counts: impl Iterator<Item = usize>) -> Self {
        let create_expert = |term_count| Expert {
            term_count: term_count as u16,
            state: if term_count == 0 { ExpertState::Resident } else { ExpertState::OnDisk },
            ..Expert::default()
        };
        let experts = Vec::from_iter(term_counts.map(create_expert));
        let (mut sizes, mut further_sizes) = (Vec::new(), Vec::new());
        for size in experts.iter().map(|expert| usize::from(expert.term_count)).filter(|&size| size > 0) {
            let is_required = sizes.iter().filter(|&&other| other == size).count() < MIN_EXPERT_SLOT_COUNT;
            if is_required { &mut sizes } else { &mut further_sizes }.push(size);
        }
        let (min_slot_count, mut end) = (sizes.len(), 0);
        let slots = Vec::from_iter(sizes.into_iter().chain(further_sizes).map(|term_count| {
            end += term_count;
            Slot { first_term: end - term_count, term_count, expert: None }
        }));
        Self { experts, slot_count: slots.len(), slots, min_slot_count, ..Self::default() }
    }

    pub fn get_slot_count(&self) -> usize {
        self.slot_count
    }

    pub fn get_generation(&self) -> u64 {
        self.generation
    }

    /// The terms of the first `slot_count` slots, or of all.
    pub fn count_slot_terms(&self, slot_count: usize) -> usize {
        self.slots[..slot_count.min(self.slots.len())].last().map_or(0, |slot| slot.first_term + slot.term_count)
    }

    pub fn count_resident_terms(&self) -> usize {
        let residents = self.experts.iter().filter(|expert| expert.state == ExpertState::Resident);
        residents.map(|expert| usize::from(expert.term_count)).sum()
    }

    /// The most slots that leave at least `term_count` terms without memory, or else the fewest possible.
    pub fn choose_slot_count(&self, term_count: usize) -> usize {
        let max_term_count = self.count_slot_terms(usize::MAX).saturating_sub(term_count);
        self.slots.partition_point(|slot| slot.first_term + slot.term_count <= max_term_count).max(self.min_slot_count)
    }

    /// Whether every slot with memory has a loaded expert.
    pub fn is_full(&self) -> bool {
        self.resident_count == self.slot_count
    }

    /// Whether every expert is loaded.
    pub fn is_complete(&self) -> bool {
        self.resident_count == self.slots.len()
    }

    /// Evicts the experts of the slots that lose their memory. If one is loading, all reads are cancelled. No pass may be
    /// running when slots are removed.
    pub fn resize_slots(&mut self, slot_count: usize) {
        let is_loading =
            |slot: &Slot| slot.expert.is_some_and(|index| self.experts[index].state == ExpertState::Loading);
        let loading_slots = Vec::from_iter((0..self.slots.len()).filter(|&slot| is_loading(&self.slots[slot])));
        if loading_slots.last().is_some_and(|&slot| slot >= slot_count) {
            self.generation += 1;
            loading_slots.into_iter().for_each(|slot| self.clear_slot(slot));
        }
        (slot_count..self.slots.len()).for_each(|slot| self.clear_slot(slot));
        self.slot_count = slot_count;
    }

    /// Returns the number of `runs` whose expert is not loaded.
    pub fn begin_pass(&mut self, runs: &mut [ExpertRun]) -> usize {
        self.pass_count = self.pass_count.wrapping_add(1);
        if self.pass_count.is_multiple_of(AGING_PASS_COUNT) {
            self.experts.iter_mut().for_each(|expert| expert.use_count /= 2);
        }
        let mut miss_count = 0;
        for run in runs {
            let expert = &mut self.experts[run.expert as usize];
            (expert.use_count, expert.demand_count) = (expert.use_count + 1, expert.demand_count + 1);
            miss_count += usize::from(expert.state != ExpertState::Resident);
            run.first_term = ExpertRun::NO_SLOT;
        }
        miss_count
    }

    /// Ends the current wave, selects the next, and starts reads. The next is empty if the pass has to wait for a read.
    pub fn advance_pass(&mut self, pass: &mut PassState, runs: &mut [ExpertRun], reads: &mut Vec<StartedRead>) {
        self.release_runs(&runs[pass.wave.clone()]);
        pass.wave.start = pass.wave.end;
        let pending = &mut runs[pass.wave.start..];
        if self.is_complete() {
            pending.iter_mut().for_each(|run| self.lease_expert(run));
            pending.sort_unstable_by_key(|run| run.expert);
            return pass.wave.end += pending.len();
        }
        // The least used go first, so that their slots take this pass's reads and the most used stay.
        pending.sort_unstable_by_key(|run| (self.experts[run.expert as usize].use_count, run.expert));
        let has_misses = pending.iter().any(|run| self.get_state(run) == ExpertState::OnDisk);
        for term_count in self.list_slot_sizes() {
            let slot_count = self.slots[..self.slot_count].iter().filter(|slot| slot.term_count == term_count).count();
            let is_evicting = self.slot_count < self.slots.len();
            let mut runs = Vec::from_iter(
                pending
                    .iter_mut()
                    .filter(|run| usize::from(self.experts[run.expert as usize].term_count) == term_count),
            );
            let (read_limit, lease_limit) = match is_evicting {
                false => (usize::MAX, usize::MAX),
                true => {
                    let read_limit = (slot_count / 3).clamp(1, MAX_READ_AHEAD_COUNT);
                    // Short waves let further reads start before the disk is idle.
                    let lease_limit = if has_misses { 3 * read_limit } else { usize::MAX };
                    let divisor = if pass.is_background { MIN_EXPERT_SLOT_COUNT } else { 1 };
                    (read_limit, lease_limit.min(slot_count / divisor).max(1))
                }
            };
            self.lease_runs(&mut runs, read_limit, lease_limit, reads);
        }
        for run in pending.iter_mut().filter(|run| self.experts[run.expert as usize].term_count == 0) {
            run.first_term = 0;
        }
        let is_ready = |run: &ExpertRun| run.has_slot() && self.get_state(run) == ExpertState::Resident;
        pending.sort_unstable_by_key(|run| (!is_ready(run), run.expert));
        pass.wave.end += pending.partition_point(is_ready);
    }

    /// Ends the leases of `runs` and the demand for them.
    pub fn release_runs(&mut self, runs: &[ExpertRun]) {
        for run in runs {
            let expert = &mut self.experts[run.expert as usize];
            expert.lease_count -= u8::from(run.has_slot() && expert.term_count > 0);
            expert.demand_count -= 1;
        }
    }

    /// Starts to read the most used expert that fits a free slot, and its successors, up to `max_term_count` terms.
    pub fn start_fill(&mut self, max_term_count: usize) -> Vec<StartedRead> {
        let free_sizes = self.list_slot_sizes().filter(|&size| self.find_free_slot(size).is_some());
        let free_sizes = Vec::from_iter(free_sizes.map(|size| size as u16));
        let candidates = (0..self.experts.len()).filter(|&index| {
            self.experts[index].state == ExpertState::OnDisk && free_sizes.contains(&self.experts[index].term_count)
        });
        let first = candidates.min_by_key(|&index| std::cmp::Reverse(self.experts[index].use_count));
        let (mut reads, mut total_count) = (Vec::new(), 0);
        for index in first.unwrap_or(self.experts.len())..self.experts.len() {
            let (term_count, state) = (usize::from(self.experts[index].term_count), self.experts[index].state);
            match self.find_free_slot(term_count) {
                _ if term_count == 0 => {}
                Some(slot) if state == ExpertState::OnDisk && total_count < max_term_count => {
                    reads.push(self.start_read(index, slot));
                    total_count += term_count;
                }
                _ => break,
            }
        }
        reads
    }

    /// After a failure, every pass with a lease on the expert must end before the next `advance_pass`.
    pub fn finish_read(&mut self, index: usize, is_loaded: bool) {
        let expert = &mut self.experts[index];
        (expert.state, expert.has_been_read) = (ExpertState::Resident, true);
        self.resident_count += 1;
        if !is_loaded {
            let slot = self.slots.iter().position(|slot| slot.expert == Some(index));
            self.clear_slot(slot.expect("a loading expert has a slot"));
        }
    }

    fn get_state(&self, run: &ExpertRun) -> ExpertState {
        self.experts[run.expert as usize].state
    }

    /// The experts of a share have at most two sizes.
    fn list_slot_sizes(&self) -> impl Iterator<Item = usize> + use<> {
        let sizes = self.slots[..self.min_slot_count].iter().map(|slot| slot.term_count);
        sizes.clone().min().unwrap_or(1)..=sizes.max().unwrap_or(0)
    }

    /// `runs` are those of one pass and one size. The limits include their present leases.
    fn lease_runs(
        &mut self,
        runs: &mut [&mut ExpertRun],
        read_limit: usize,
        lease_limit: usize,
        reads: &mut Vec<StartedRead>,
    ) {
        let mut lease_count = runs.iter().filter(|run| run.has_slot()).count();
        let has_residents = runs.iter().any(|run| self.get_state(run) == ExpertState::Resident);
        let mut missing_runs = Vec::from_iter(
            runs.iter_mut().filter(|run| !run.has_slot() && self.get_state(run) != ExpertState::Resident),
        );
        missing_runs.sort_unstable_by_key(|run| run.expert);
        for run in missing_runs.into_iter().take(read_limit.min(lease_limit).saturating_sub(lease_count)) {
            if self.get_state(run) == ExpertState::OnDisk {
                let is_blocked = lease_count == 0 && !has_residents;
                let Some(slot) = self.choose_slot(self.experts[run.expert as usize].term_count.into(), is_blocked)
                else {
                    continue;
                };
                reads.push(self.start_read(run.expert as usize, slot));
            }
            self.lease_expert(run);
            lease_count += 1;
        }
        for run in runs {
            if lease_count < lease_limit && !run.has_slot() && self.get_state(run) == ExpertState::Resident {
                self.lease_expert(run);
                lease_count += 1;
            }
        }
    }

    fn lease_expert(&mut self, run: &mut ExpertRun) {
        let expert = &mut self.experts[run.expert as usize];
        expert.lease_count += u8::from(!run.has_slot() && expert.term_count > 0);
        run.first_term = expert.first_term;
    }

    fn find_free_slot(&self, term_count: usize) -> Option<usize> {
        self.slots[..self.slot_count].iter().position(|slot| slot.term_count == term_count && slot.expert.is_none())
    }

    /// A free slot, or that of the least used expert. Only a pass that `is_blocked` evicts one that another awaits.
    fn choose_slot(&self, term_count: usize, is_blocked: bool) -> Option<usize> {
        let rank_slot = |(index, slot): (usize, &Slot)| {
            let expert = &self.experts[slot.expert.filter(|_| slot.term_count == term_count)?];
            let is_needed = expert.demand_count > 0;
            (expert.state == ExpertState::Resident && expert.lease_count == 0 && (is_blocked || !is_needed))
                .then_some((is_needed, expert.use_count, index))
        };
        let find_victim = || Some(self.slots[..self.slot_count].iter().enumerate().filter_map(rank_slot).min()?.2);
        self.find_free_slot(term_count).or_else(find_victim)
    }

    fn start_read(&mut self, index: usize, slot: usize) -> StartedRead {
        self.clear_slot(slot);
        let (slot, expert) = (&mut self.slots[slot], &mut self.experts[index]);
        (slot.expert, expert.state, expert.first_term) = (Some(index), ExpertState::Loading, slot.first_term as u32);
        StartedRead {
            expert: index,
            first_term: slot.first_term,
            is_first_read: !expert.has_been_read,
            generation: self.generation,
        }
    }

    fn clear_slot(&mut self, slot: usize) {
        if let Some(index) = self.slots[slot].expert.take() {
            let state = std::mem::take(&mut self.experts[index].state);
            self.resident_count -= usize::from(state == ExpertState::Resident);
        }
    }
}
