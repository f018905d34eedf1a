//! What the standbys of several chains ask of each spare: shards on its disk, and pages to follow.

use crate::{
    CurrentChain, Inputs,
    context::{Context, Host},
    get_share_disk_bytes,
};
use layerpool_types::{NodeId, ShareSet, Stage};
use std::collections::{BTreeMap, BTreeSet};

/// A spare follows the pages of every stage that it covers, and a repair that takes it invalidates all its standbys.
/// So several chains list it in at most this many.
const MAX_STANDBYS_PER_SPARE: usize = 24;
/// While other spares exist, one gets the shards of further stages only up to this time at its link's full rate.
const MAX_PREFETCH_SECONDS: f64 = 30.0;
/// Stages with equal layers share one spare if its copy takes longer than this. Otherwise they use different ones.
const MIN_SHARED_COPY_SECONDS: f64 = 2.0;

#[derive(Default)]
struct SpareUse {
    standby_count: usize,
    parts: ShareSet,
}

/// Whether a spare that already prefetches for `MAX_PREFETCH_SECONDS` takes further shards.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum PrefetchLimit {
    Time,
    Disk,
}

pub(crate) struct SpareUses {
    uses: BTreeMap<NodeId, SpareUse>,
    members: BTreeSet<NodeId>,
}

impl SpareUses {
    /// Omits the standbys that have lost a spare to another chain.
    pub fn new(context: &Context, inputs: Inputs) -> Self {
        let mut uses = Self { uses: BTreeMap::new(), members: inputs.list_members() };
        for CurrentChain { chain, standbys, .. } in inputs.chains {
            let is_own = |stage: &Stage| chain.stages.iter().any(|own| own.node == stage.node);
            for standby in standbys {
                if standby.stages.iter().all(|stage| is_own(stage) || !uses.members.contains(&stage.node)) {
                    uses.add_standby(context, &standby.stages);
                }
            }
        }
        uses
    }

    /// Its shards count only if all of them fit, as in `assign_backups`.
    pub fn add_standby(&mut self, context: &Context, stages: &[Stage]) {
        let fits_disks = self.fits_disks(context, stages);
        for stage in stages.iter().filter(|stage| !self.members.contains(&stage.node)) {
            let spare = self.uses.entry(stage.node).or_default();
            spare.standby_count += 1;
            spare.parts.extend(stage.list_shard_shares(context.layer_count as u32).filter(|_| fits_disks));
        }
    }

    pub fn count_standbys(&self, id: NodeId) -> usize {
        self.uses.get(&id).map_or(0, |spare| spare.standby_count)
    }

    /// Whether the spares among `stages` can store their shards beside those of other standbys.
    pub fn fits_disks(&self, context: &Context, stages: &[Stage]) -> bool {
        let is_spare = |id: &NodeId| !self.members.contains(id) && context.pool.nodes.contains_key(id);
        stages.iter().map(|stage| stage.node).filter(is_spare).all(|id| {
            let own_stages = stages.iter().filter(|stage| stage.node == id);
            let parts = own_stages.flat_map(|stage| stage.list_shard_shares(context.layer_count as u32)).collect();
            sum_part_bytes(context, &parts) + self.sum_other_bytes(context, id, &parts)
                <= context.get_free_disk_bytes(id)
        })
    }

    /// The `spares` that may cover `lost_parts`, with the disk space that other standbys leave. Those that lack the
    /// fewest of these shards come first.
    pub fn rank_spares<'a>(
        &self,
        context: &Context,
        spares: &[Host<'a>],
        (lost_parts, limit): (&ShareSet, Option<PrefetchLimit>),
    ) -> Vec<Host<'a>> {
        let lost_bytes = sum_part_bytes(context, lost_parts);
        let limit_host = |host: &Host<'a>| {
            let other_bytes = limit.map_or(0, |_| self.sum_other_bytes(context, host.id, lost_parts));
            let is_busy = limit == Some(PrefetchLimit::Time)
                && other_bytes > 0
                && !self.has_parts(host.id, lost_parts)
                && estimate_copy_seconds(host, other_bytes + lost_bytes) > MAX_PREFETCH_SECONDS;
            (!is_busy && self.count_standbys(host.id) < MAX_STANDBYS_PER_SPARE)
                .then(|| Host { disk_bytes: host.disk_bytes.saturating_sub(other_bytes), ..host.clone() })
        };
        let mut hosts = Vec::from_iter(spares.iter().filter_map(limit_host));
        hosts.sort_by_cached_key(|host| {
            lost_parts.iter().filter(|&&(key, share)| !host.node.has_share(key, share)).count()
        });
        hosts
    }

    /// Whether `host` prefetches `lost_parts` for another standby, and a further copy of them would be slow.
    pub fn can_share_copy(&self, context: &Context, host: &Host, lost_parts: &ShareSet) -> bool {
        self.has_parts(host.id, lost_parts)
            && estimate_copy_seconds(host, sum_part_bytes(context, lost_parts)) > MIN_SHARED_COPY_SECONDS
    }

    fn has_parts(&self, id: NodeId, parts: &ShareSet) -> bool {
        self.uses.get(&id).is_some_and(|spare| spare.parts.is_superset(parts))
    }

    /// The bytes that the spare `id` stores for standbys, apart from `parts`.
    fn sum_other_bytes(&self, context: &Context, id: NodeId, parts: &ShareSet) -> u64 {
        self.uses.get(&id).map_or(0, |spare| sum_part_bytes(context, &(&spare.parts - parts)))
    }
}

fn sum_part_bytes(context: &Context, parts: &ShareSet) -> u64 {
    parts.iter().map(|&(key, share)| get_share_disk_bytes(&context.workload.profile, key, share)).sum()
}

fn estimate_copy_seconds(host: &Host, byte_count: u64) -> f64 {
    8.0 * byte_count as f64 / host.node.estimate_download_rate()
}
