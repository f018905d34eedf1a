//! The session states of a stage's layers, and their snapshots. Each kind of layer defines its own bytes.

use crate::EngineError;
use crate::arena::{ALIGNMENT_BYTES, reserve_buffer};
use crate::batch::{Batch, Span};
use crate::error::ensure_argument;
use crate::kv_cache::KvGeometry;
use crate::layer::{compressed, delta_net, indexer, window};
use arrayvec::ArrayVec;
use layerpool_model::{CacheKind, ModelConfig};
use layerpool_platform::HugePageBuffer;
use layerpool_types::{MAX_SNAPSHOT_TARGETS, MAX_TENTATIVE_ROWS, PAGE_TOKENS, StateAccess, StateCapacity};
use std::ops::Range;

/// The memory of one layer for one sequence. Both sizes are zero in a layer without state.
#[derive(Clone, Copy, Default)]
pub(crate) struct StateSize {
    pub state_bytes: usize,
    pub snapshot_bytes: usize,
}

/// Both sizes are multiples of `ALIGNMENT_BYTES`, and a state begins with that many for its `ValidStarts`.
pub(crate) fn measure_state(config: &ModelConfig, layer: usize) -> StateSize {
    let geometry = &KvGeometry::from_config(config).expect("the caller has checked the shape of the heads");
    let size = match (config.get_delta_net(layer), &config.compressed_attention, config.get_cache_kind(layer)) {
        (Some(delta_net), ..) => delta_net::measure_state(delta_net),
        (_, Some(attention), _) => compressed::measure_state(attention, geometry, layer),
        (.., CacheKind::Windowed { position_count }) => window::measure_state(geometry, position_count),
        (.., CacheKind::Indexed) => match config.indexer.as_ref().and_then(indexer::measure_state) {
            Some(size) => size,
            None => return StateSize::default(),
        },
        _ => return StateSize::default(),
    };
    StateSize {
        state_bytes: ALIGNMENT_BYTES + size.state_bytes.next_multiple_of(ALIGNMENT_BYTES),
        snapshot_bytes: size.snapshot_bytes.next_multiple_of(ALIGNMENT_BYTES),
    }
}

/// Where the next rows of a state's sequence may start. Zeros are valid.
#[derive(Clone, Copy)]
struct ValidStarts {
    first: usize,
    last: usize,
}

/// The state of one segment in one layer.
pub(crate) struct SpanState<'a> {
    pub span: Span<'a>,
    /// Left over from another sequence if the span starts at position 0 or has a `source`.
    pub bytes: &'a mut [u8],
    /// A snapshot at the start of the span.
    pub source: Option<&'a [u8]>,
    /// The start of the tentative rows before this span ran, and afterwards.
    pub settled_positions: Range<usize>,
    /// Each is filled entirely, from the positions before its own. Those are in ascending order.
    pub snapshots: ArrayVec<(usize, &'a mut [u8]), MAX_SNAPSHOT_TARGETS>,
}

/// Equal buffers. A background layer uses some of them on other threads, so no reference may cover more than one.
#[derive(Clone, Copy, Default)]
struct Buffers {
    start: *mut u8,
    count: u32,
    buffer_bytes: usize,
}

// SAFETY: each access to the memory requires that its buffer has no conflicting access.
unsafe impl Send for Buffers {}
// SAFETY: as for `Send`.
unsafe impl Sync for Buffers {}

impl Buffers {
    fn locate_buffer(&self, index: u32) -> *mut [u8] {
        assert!(index < self.count, "buffer {index} is not below count {}", self.count);
        let start = self.start.wrapping_add(index as usize * self.buffer_bytes);
        std::ptr::slice_from_raw_parts_mut(start, self.buffer_bytes)
    }
}

/// Outside this module, a value exists only inside a `LayerCache`, which keeps its memory allocated.
#[derive(Clone, Default)]
pub(crate) struct LayerStates {
    states: Buffers,
    snapshots: Buffers,
}

impl LayerStates {
    fn locate_starts(&self, access: &StateAccess) -> *mut ValidStarts {
        self.states.locate_buffer(access.state_index).cast()
    }

    /// Before and after `span`.
    fn get_valid_starts(&self, span: &Span, access: &StateAccess) -> [ValidStarts; 2] {
        let previous = if span.start_position == 0 || access.source_snapshot.is_some() {
            ValidStarts { first: span.start_position, last: span.start_position }
        } else {
            // SAFETY: a state begins with this aligned value, and no other batch uses the state.
            unsafe { self.locate_starts(access).read() }
        };
        let last = span.start_position + span.row_count;
        [
            previous,
            ValidStarts { first: last.saturating_sub(access.tentative_count as usize).max(previous.first), last },
        ]
    }

    /// Empty in a layer without state.
    fn list_accesses<'a>(&self, batch: &Batch<'a>) -> impl Iterator<Item = (Span<'a>, &'a StateAccess)> + Clone {
        let span_count = if self.states.buffer_bytes > 0 { usize::MAX } else { 0 };
        batch.list_spans().take(span_count).map(|span| (span, batch.get_state_access(span.first_row)))
    }

    /// Requires that each segment continues its own state, and writes only snapshots that no other one uses.
    pub fn check_batch(&self, batch: &Batch) -> Result<(), EngineError> {
        let (accesses, state_count) = (self.list_accesses(batch), self.states.count);
        let all_snapshots = accesses.clone().flat_map(|(_, access)| {
            access.snapshot_targets.iter().map(|target| target.allocation.index).chain(access.source_snapshot)
        });
        all_snapshots.clone().try_for_each(|index| self.check_snapshot(index))?;
        for (span, access) in accesses.clone() {
            let &StateAccess { state_index, tentative_count, ref snapshot_targets, .. } = access;
            let use_count = accesses.clone().filter(|(_, other)| other.state_index == state_index).count();
            ensure_argument!(
                state_index < state_count && use_count == 1,
                "{use_count} segments have state_index {state_index}; expected one, below state_count {state_count}"
            );
            ensure_argument!(
                tentative_count <= MAX_TENTATIVE_ROWS,
                "tentative_count {tentative_count} exceeds {MAX_TENTATIVE_ROWS}"
            );
            let ([ValidStarts { first, last }, next], start) =
                (self.get_valid_starts(&span, access), span.start_position);
            ensure_argument!(
                (first..=last).contains(&start),
                "state {state_index} cannot continue at position {start}; expected {first} to {last}"
            );
            let mut positions = start + 1..=next.last;
            for (index, target) in snapshot_targets.iter().enumerate() {
                ensure_argument!(
                    index < MAX_SNAPSHOT_TARGETS
                        && positions.contains(&(target.position as usize))
                        && target.position.is_multiple_of(PAGE_TOKENS)
                        && all_snapshots.clone().filter(|&other| other == target.allocation.index).count() == 1,
                    "snapshot target {index} is {target:?}; expected an unused snapshot and a page boundary in {positions:?}"
                );
                positions = target.position as usize + 1..=next.last;
            }
        }
        Ok(())
    }

    fn check_snapshot(&self, index: u32) -> Result<(), EngineError> {
        let snapshot_count = self.snapshots.count;
        ensure_argument!(index < snapshot_count, "snapshot {index} is not below snapshot_count {snapshot_count}");
        Ok(())
    }

    /// `batch` has passed `check_batch`.
    pub fn list_span_states<'a>(&'a mut self, batch: &'a Batch) -> impl Iterator<Item = SpanState<'a>> {
        self.list_accesses(batch).map(|(span, access)| {
            let ([previous, next], snapshots) = (self.get_valid_starts(&span, access), &self.snapshots);
            let targets = access.snapshot_targets.iter();
            // SAFETY: by `check_batch`, each buffer that is written occurs once in this batch. No other batch uses one.
            unsafe {
                SpanState {
                    span,
                    bytes: &mut (&mut *self.states.locate_buffer(access.state_index))[ALIGNMENT_BYTES..],
                    source: access.source_snapshot.map(|index| &*snapshots.locate_buffer(index)),
                    settled_positions: previous.first..next.first,
                    snapshots: targets
                        .map(|target| {
                            (target.position as usize, &mut *snapshots.locate_buffer(target.allocation.index))
                        })
                        .collect(),
                }
            }
        })
    }

    /// Call this after the layer has run `batch`.
    pub fn record_batch(&mut self, batch: &Batch) {
        for (span, access) in self.list_accesses(batch) {
            // SAFETY: as in `get_valid_starts`.
            unsafe { self.locate_starts(access).write(self.get_valid_starts(&span, access)[1]) };
        }
    }
}

#[derive(Default)]
pub(crate) struct StateCache {
    /// Accessed only through `layers`.
    _memory: Option<HugePageBuffer>,
    layers: Vec<LayerStates>,
}

impl StateCache {
    /// `layers` has the index of each layer of the stage, or `None` if another member has its state.
    pub fn new(
        config: &ModelConfig,
        layers: impl Iterator<Item = Option<u32>> + Clone,
        capacity: StateCapacity,
    ) -> Result<Self, EngineError> {
        let sizes = layers
            .map(|layer| layer.map(|layer| measure_state(config, layer as usize)).unwrap_or_default())
            .map(|size| [(capacity.state_count, size.state_bytes), (capacity.snapshot_count, size.snapshot_bytes)]);
        let byte_count = sizes.clone().flatten().map(|(count, buffer_bytes)| count as usize * buffer_bytes).sum();
        if byte_count == 0 {
            return Ok(Self::default());
        }
        let mut memory = reserve_buffer(byte_count)?;
        let mut start = memory.as_mut_ptr();
        let mut take_buffers = |(count, buffer_bytes): (u32, usize)| {
            let buffers = Buffers { start, count, buffer_bytes };
            start = start.wrapping_add(count as usize * buffer_bytes);
            buffers
        };
        let layers = sizes.map(|size| size.map(&mut take_buffers));
        let layers = layers.map(|[states, snapshots]| LayerStates { states, snapshots }).collect();
        Ok(Self { _memory: Some(memory), layers })
    }

    /// `layer_index` counts from the stage's first layer.
    pub fn get_layer(&self, layer_index: usize) -> LayerStates {
        self.layers.get(layer_index).cloned().unwrap_or_default()
    }

    pub fn copy_state(&mut self, source_index: u32, destination_index: u32) {
        assert_ne!(source_index, destination_index);
        for LayerStates { states, .. } in &self.layers {
            // SAFETY: the two states differ, and the caller copies none that a background layer uses.
            unsafe {
                (&mut *states.locate_buffer(destination_index)).copy_from_slice(&*states.locate_buffer(source_index))
            };
        }
    }

    /// The snapshot `index` in one layer. `part` counts the stage's layers that have snapshots.
    fn locate_snapshot(&self, index: u32, part: usize, buffer_bytes: usize) -> Result<*mut [u8], EngineError> {
        let layer = self.layers.iter().filter(|layer| layer.snapshots.buffer_bytes > 0).nth(part);
        let layer = layer.filter(|layer| layer.snapshots.buffer_bytes <= buffer_bytes).ok_or_else(|| {
            EngineError::InvalidArgument(format!("a snapshot has no part {part} of at most {buffer_bytes} bytes"))
        })?;
        layer.check_snapshot(index).map(|()| layer.snapshots.locate_buffer(index))
    }

    pub fn export_snapshot(&self, index: u32, part: usize, bytes: &mut [u8]) -> Result<(), EngineError> {
        // SAFETY: the caller exports no snapshot that a background layer writes.
        let snapshot = unsafe { &*self.locate_snapshot(index, part, bytes.len())? };
        let (bytes, padding) = bytes.split_at_mut(snapshot.len());
        bytes.copy_from_slice(snapshot);
        padding.fill(0);
        Ok(())
    }

    pub fn import_snapshot(&mut self, index: u32, part: usize, bytes: &[u8]) -> Result<(), EngineError> {
        // SAFETY: the caller imports no snapshot that a background layer uses.
        let snapshot = unsafe { &mut *self.locate_snapshot(index, part, bytes.len())? };
        snapshot.copy_from_slice(&bytes[..snapshot.len()]);
        Ok(())
    }
}
