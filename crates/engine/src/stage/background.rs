//! Layers that run in the background of a stage's other batches.

use super::StageModel;
use crate::kv_cache::LayerCache;
use crate::workspace::{LayerPass, Workspace};
use crate::{Block, ComputePool, EngineError, Segment, TermSums};
use parking_lot::Mutex;
use std::sync::Arc;

/// A [`Segment`] that a background layer owns while it runs.
pub struct OwnedSegment {
    pub activations: Vec<f32>,
    pub start_position: u32,
    pub page_table: Vec<u32>,
    pub state: layerpool_types::StateAccess,
    /// Written by `start_background_terms`.
    pub sums: TermSums,
}

impl OwnedSegment {
    pub fn borrow_parts(&mut self) -> (Segment<'_>, &mut TermSums) {
        let Self { activations, start_position, page_table, state, sums } = self;
        (Segment { activations, start_position: *start_position, page_table, state: state.clone() }, sums)
    }
}

type LayerResult = Result<Vec<OwnedSegment>, EngineError>;

/// Filled when the layer has ended.
pub(super) type BackgroundLayer = Arc<Mutex<Option<(Workspace, LayerResult)>>>;

impl StageModel {
    /// The most rows that `start_background_layer` accepts now.
    pub fn get_max_background_rows(&self, pool: &ComputePool) -> usize {
        // A new pass would suspend that of another stage.
        let is_pool_available = pool.count_background_passes() == self.background_layers.len();
        let workspaces = self.workspaces[1..].iter().filter(|_| is_pool_available);
        workspaces.map(|workspace| workspace.max_row_count).max().unwrap_or(0)
    }

    /// Starts `layer` in the background of `pool`, ahead of layers that were started earlier. Until it ends, no other
    /// batch may write a page or snapshot that `segments` use, or use their states.
    pub fn start_background_layer(
        &mut self,
        pool: &mut ComputePool,
        layer: u32,
        segments: Vec<OwnedSegment>,
    ) -> Result<(), EngineError> {
        self.start_background_pass(pool, layer, None, segments)
    }

    /// Like `start_background_layer`, for `compute_terms`. `poll_background_layer` returns the segments.
    pub fn start_background_terms(
        &mut self,
        pool: &mut ComputePool,
        layer: u32,
        block: Block,
        segments: Vec<OwnedSegment>,
    ) -> Result<(), EngineError> {
        self.start_background_pass(pool, layer, Some(block), segments)
    }

    fn start_background_pass(
        &mut self,
        pool: &mut ComputePool,
        layer: u32,
        block: Option<Block>,
        mut segments: Vec<OwnedSegment>,
    ) -> Result<(), EngineError> {
        self.check_layers(&(layer..layer.saturating_add(1)))?;
        self.reclaim_pages(pool, segments.iter().map(|segment| &segment.page_table[..]));
        let row_count = segments.iter().map(|segment| segment.activations.len()).sum::<usize>() / self.get_row_width();
        let index = (1..self.workspaces.len())
            .filter(|&index| self.workspaces[index].max_row_count >= row_count)
            .min_by_key(|&index| self.workspaces[index].max_row_count)
            .ok_or_else(|| EngineError::InvalidArgument(format!("no free workspace holds {row_count} rows")))?;
        let mut workspace = self.workspaces.swap_remove(index);
        let layer_index = (layer - self.layer_range.start) as usize;
        let (stage, cache, output) = (Arc::clone(&self.layers), Arc::clone(&self.cache), BackgroundLayer::default());
        let pass_output = Arc::clone(&output);
        // SAFETY: the pass holds `cache`, which keeps the memory alive. All pages are written while the caller's thread
        // does nothing else, and never those that another batch reads.
        let layer_cache = unsafe { std::mem::transmute::<LayerCache, LayerCache>(cache.lock().get_layer(layer_index)) };
        pool.start_background_pass(move |pool| {
            let _cache = cache;
            let (mut borrowed, mut sums): (Vec<_>, Vec<_>) =
                segments.iter_mut().map(OwnedSegment::borrow_parts).unzip();
            let pass = block.map_or(LayerPass::Whole, |block| LayerPass::Terms(block, &mut sums));
            let result = workspace.run_layer(pool, &stage, (layer_index, layer_cache), &mut borrowed, pass);
            *pass_output.lock() = Some((workspace, result.map(|()| segments)));
        })?;
        self.background_layers.push(output);
        Ok(())
    }

    /// Returns the segments of the newest background layer once it has ended.
    pub fn poll_background_layer(&mut self) -> Option<LayerResult> {
        let (workspace, result) = self.background_layers.last()?.lock().take()?;
        self.background_layers.pop();
        self.workspaces.push(workspace);
        Some(result)
    }

    /// Waits for the background layers, and drops their results.
    pub fn discard_background_layers(&mut self, pool: &mut ComputePool) {
        if !self.background_layers.is_empty() {
            pool.finish_background_passes();
        }
        while self.poll_background_layer().is_some() {}
    }
}
