//! Runs the draft model on this node, or keeps its backup, for as long as the committed state assigns that.

use super::{
    chain_worker::{is_corrupt_shard, run_at_lowest_priority},
    ledger::{Reservation, ShardPart, StageBytes},
    stall::wait_for_stall_state,
    worker::Worker,
};
use anyhow::Context;
use layerpool_control::ControlView;
use layerpool_engine::{StageModel, build_profile};
use layerpool_model::ModelHeader;
use layerpool_pipeline::StageResources;
use layerpool_planner::{compute_drafter_memory, get_shard_resident_bytes, get_usable_bytes};
use layerpool_store::Priority;
use layerpool_types::{
    ChainPhase, ContentHash, DraftModel, DrafterOutcome, ModelProfile, NodeId, ShardKey, ShardSet, Share,
};
use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

/// A failure keeps the draft model off this node for this long.
const FAILURE_PERIOD: Duration = Duration::from_secs(120);
const STALL_TIMEOUT_SECONDS: u32 = 20;

/// The draft model that `node` should have, and its page count.
pub fn find_assignment(view: &ControlView, node: NodeId) -> Option<(DraftModel, u32)> {
    let assignment = view.drafters.get(&node).filter(|_| view.is_confirmed)?;
    Some((view.model.as_ref()?.get_current().draft.as_ref()?.model.clone(), assignment.page_count))
}

/// Gossips an outcome until it is dropped.
struct PublishedOutcome<'a>(&'a Worker);

impl Drop for PublishedOutcome<'_> {
    fn drop(&mut self) {
        self.0.context.membership.update_facts(|facts| facts.drafter_outcome = None);
    }
}

impl Worker {
    pub async fn reconcile_drafter(self: Arc<Self>) -> anyhow::Result<()> {
        let (mut views, id) = (self.context.control.watch_view(), self.context.get_id());
        loop {
            let assignment = find_assignment(&*views.wait_for(|view| find_assignment(view, id).is_some()).await?, id);
            let (draft, page_count) = assignment.clone().context("the view has an assignment")?;
            let error = tokio::select! {
                Err(error) = self.run_assignment(&draft, page_count) => error,
                _ = views.wait_for(|view| find_assignment(view, id) != assignment) => continue,
                () = wait_for_stall_state(true, || self.host.is_stalled()) => anyhow::anyhow!("its computation has made no progress for 60 s"),
            };
            tracing::warn!("cannot run the draft model: {error:#}");
            if !is_corrupt_shard(&error) {
                let _outcome = self.publish_outcome(draft.hash, DrafterOutcome::Failed(format!("{error:#}")));
                let has_other_model =
                    |view: &Arc<_>| find_assignment(view, id).is_some_and(|(other, _)| other.hash != draft.hash);
                _ = tokio::time::timeout(FAILURE_PERIOD, views.wait_for(has_other_model)).await.is_ok();
            }
        }
    }

    async fn run_assignment(self: &Arc<Self>, draft: &DraftModel, page_count: u32) -> anyhow::Result<Infallible> {
        let (fetched_bytes, mut previous_bytes) = (AtomicU64::new(0), 0);
        let fetch_model = async {
            let header = Arc::new(self.shards.fetch_metadata(draft.hash).await?.header.clone());
            layerpool_platform::release_free_heap();
            let (profile, keys) = (build_profile(&header)?, list_draft_shards(&draft.profile));
            let priority = if page_count == 0 { Priority::Background } else { Priority::Foreground };
            let record_progress = |byte_count, _| fetched_bytes.store(byte_count, Ordering::Relaxed);
            self.shards.exchange.fetch_shards(draft.hash, &keys, priority, record_progress).await?;
            anyhow::Ok((header, profile, keys))
        };
        let has_progress = || {
            let byte_count = fetched_bytes.load(Ordering::Relaxed);
            std::mem::replace(&mut previous_bytes, byte_count) != byte_count
        };
        let (header, profile, keys) = tokio::select! {
            result = fetch_model => result?,
            () = self.wait_for_stall(has_progress) => {
                anyhow::bail!("its download has stalled for {STALL_TIMEOUT_SECONDS} s: run `layerpool doctor`")
            }
        };
        if page_count == 0 {
            return std::future::pending().await;
        }
        let (model, memory) = ((draft.hash, &profile), compute_drafter_memory(&profile, page_count));
        let stage_bytes = StageBytes { total_bytes: memory.cache_bytes + memory.scratch_bytes, vocabulary_bytes: 0 };
        let build_part =
            |&key| ShardPart { key, share: Share::WHOLE, resident_bytes: get_shard_resident_bytes(&profile, key) };
        let parts = Vec::from_iter(keys.iter().map(build_part));
        let (mut limits, mut charged_bytes) = (self.limits.clone(), self.ledger.watch_charged_bytes());
        let get_budget = |limits: &super::owner::Limits| match limits.availability.has_freed_memory() {
            true => 0,
            false => limits.budget_bytes,
        };
        loop {
            let budget_bytes = get_budget(&limits.borrow_and_update());
            match self.ledger.try_reserve_revocable(budget_bytes, draft.hash, &parts, stage_bytes).await {
                Some((reservation, mut revocations)) => tokio::select! {
                    result = self.run_drafter(model, &header, page_count, reservation) => return result,
                    result = revocations.changed() => result?,
                    _ = limits.wait_for(|limits| *charged_bytes.borrow() > get_usable_bytes(get_budget(limits))) => {}
                },
                None => tokio::select! {
                    result = charged_bytes.changed() => result?,
                    result = limits.changed() => result?,
                },
            }
        }
    }

    async fn run_drafter(
        self: &Arc<Self>,
        (model, profile): (ContentHash, &ModelProfile),
        header: &Arc<ModelHeader>,
        page_count: u32,
        reservation: Reservation,
    ) -> anyhow::Result<Infallible> {
        let (header, reservation) = (header.clone(), Arc::new(reservation));
        let shards = self.load_shards(model, &header, &reservation, |_| {}).await?;
        let resources = run_at_lowest_priority(move || {
            let model =
                StageModel::new(&header, 0..header.config.layer_count as u32, Share::WHOLE, shards, page_count)?;
            Ok(StageResources { model, reservation })
        });
        let drafter = self.host.drafts.start_drafter((model, profile), page_count, resources.await?);
        let _outcome = self.publish_outcome(model, DrafterOutcome::Loaded);
        self.wait_for_stall(|| drafter.has_link()).await;
        anyhow::bail!("no chain has reached it for {STALL_TIMEOUT_SECONDS} s: run `layerpool doctor`")
    }

    /// Returns once `has_progress` has been false for `STALL_TIMEOUT_SECONDS` in which a chain expected drafts.
    async fn wait_for_stall(&self, mut has_progress: impl FnMut() -> bool) {
        let mut stalled_seconds = 0;
        while stalled_seconds < STALL_TIMEOUT_SECONDS {
            self.context.transport.get_clock().sleep_until_tick(Duration::from_secs(1)).await;
            stalled_seconds = if !has_progress() && self.expects_drafter_link() { stalled_seconds + 1 } else { 0 };
        }
    }

    /// Whether this node drafts for a serving chain, and a leader, reachable from here or not, could assign that to another.
    fn expects_drafter_link(&self) -> bool {
        let view = self.context.get_view();
        let mut chains = view.chains.iter().filter(|chain| chain.phase == ChainPhase::Active && !chain.is_broken);
        let assignment = view.drafters.get(&self.context.get_id()).filter(|_| view.missing_voters.is_empty());
        assignment.is_some_and(|assignment| chains.any(|chain| assignment.chains.contains(&chain.id)))
    }

    fn publish_outcome(&self, model: ContentHash, outcome: DrafterOutcome) -> PublishedOutcome<'_> {
        self.context.membership.update_facts(|facts| facts.drafter_outcome = Some((model, outcome)));
        PublishedOutcome(self)
    }
}

pub fn list_draft_shards(profile: &ModelProfile) -> ShardSet {
    (0..profile.layers.len() as u32).map(ShardKey::Layer).chain([ShardKey::Embedding, ShardKey::Head]).collect()
}
