//! Which bytes of a layer may be on disk only, and how a node's caches of experts perform.

use crate::{ModelProfile, ShardKey, Share, Stage};
use serde::{Deserialize, Serialize};

/// A layer always has memory for this many experts of each size: one for each pass that can run at a time.
pub const MIN_EXPERT_SLOT_COUNT: usize = 3;

/// A layer releases two ranges of memory, each of which may start and end inside a page.
pub const EXPERT_PAGE_ROUNDING_BYTES: u64 = 4 * 4096;

impl ModelProfile {
    /// The most bytes of `share` of `layer` that need no memory. The rest of its `resident_bytes` is pinned.
    pub fn count_pageable_bytes(&self, layer: u32, share: Share) -> u64 {
        let expert_bytes = self.select_layer_share(layer, share).expert_bytes;
        let mean_bytes = expert_bytes.div_ceil(self.expert_count.max(1).into());
        let experts = self.layers[layer as usize].division.experts;
        let term_bytes = experts.read_bytes.div_ceil(experts.part_count.max(1).into());
        // A member's experts have two sizes, which differ by one term.
        let slot_bytes = if share.is_whole() { mean_bytes } else { 2 * mean_bytes + term_bytes };
        expert_bytes.saturating_sub(MIN_EXPERT_SLOT_COUNT as u64 * slot_bytes + EXPERT_PAGE_ROUNDING_BYTES)
    }
}

impl Stage {
    /// The upper limit of `ExpertPaging::on_disk_bytes`.
    pub fn count_pageable_bytes(&self, profile: &ModelProfile) -> u64 {
        self.get_layers().map(|layer| profile.count_pageable_bytes(layer, self.share)).sum()
    }

    /// The part of `ExpertPaging::on_disk_bytes` that belongs to the shard `key`. All layers give the same fraction of
    /// their pageable bytes, rounded up.
    pub fn count_on_disk_bytes(&self, profile: &ModelProfile, key: ShardKey) -> u64 {
        let (Some(paging), ShardKey::Layer(layer)) = (self.expert_paging, key) else { return 0 };
        let (layer_bytes, stage_bytes) =
            (profile.count_pageable_bytes(layer, self.share), self.count_pageable_bytes(profile));
        let product = u128::from(layer_bytes) * u128::from(paging.on_disk_bytes.min(stage_bytes));
        product.div_ceil(stage_bytes.max(1).into()) as u64
    }
}

/// The sum over the caches of some layers. Totals are since each layer was loaded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ExpertCacheStatus {
    pub layer_count: u32,
    /// Of all experts of these layers.
    pub total_bytes: u64,
    /// The part of `total_bytes` that has memory.
    pub capacity_bytes: u64,
    /// The part of `capacity_bytes` that is filled.
    pub resident_bytes: u64,
    /// The experts that a pass found in memory, and the others. An expert counts once in each pass.
    pub hit_count: u64,
    pub miss_count: u64,
    /// Includes the reads that fill the caches.
    pub read_bytes: u64,
    /// The time in which a pass had no expert to compute.
    pub wait_nanoseconds: u64,
    /// A token counts once in each layer.
    pub layer_row_count: u64,
}

impl ExpertCacheStatus {
    /// The seconds that these layers have waited for the disk, for each prompt or output token.
    pub fn compute_wait_per_token(&self) -> f64 {
        self.wait_nanoseconds as f64 / 1e9 * f64::from(self.layer_count) / self.layer_row_count.max(1) as f64
    }
}

impl std::iter::Sum for ExpertCacheStatus {
    fn sum<I: Iterator<Item = Self>>(statuses: I) -> Self {
        statuses.fold(Self::default(), |sum, status| Self {
            layer_count: sum.layer_count + status.layer_count,
            total_bytes: sum.total_bytes + status.total_bytes,
            capacity_bytes: sum.capacity_bytes + status.capacity_bytes,
            resident_bytes: sum.resident_bytes + status.resident_bytes,
            hit_count: sum.hit_count + status.hit_count,
            miss_count: sum.miss_count + status.miss_count,
            read_bytes: sum.read_bytes + status.read_bytes,
            wait_nanoseconds: sum.wait_nanoseconds + status.wait_nanoseconds,
            layer_row_count: sum.layer_row_count + status.layer_row_count,
        })
    }
}
