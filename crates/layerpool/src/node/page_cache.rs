//! This node's stored KV pages: where they are copied from, and the commands that show and clear them.

use super::{context::NodeContext, names::DisplayNames};
use futures::StreamExt;
use layerpool_api::MemberCache;
use layerpool_control::ControlView;
use layerpool_membership::{MemberMap, MemberState};
use layerpool_page_store::{ChainLocation, CopyPurpose, MissingBytes, PageService, PageSources, PageStore};
use layerpool_pipeline::{Router, StageHost, get_page_format};
use layerpool_store::DiskCache;
use layerpool_types::{Chain, ChainId, ChainPhase, ContentHash, NodeId, ShardKey, ShardProfile, Share, Stage};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    iter::repeat,
    sync::Arc,
    time::Duration,
};
use tokio::time::{Instant, sleep, timeout};

/// Gossip about who holds a layer is read at this interval.
const REFRESH_INTERVAL: Duration = Duration::from_secs(10);
/// For one layer: from earlier plans, and again from the holders of its weights.
const MAX_SOURCE_COUNT: usize = 3;
/// The disk holds this many full contexts for each session, and at least `MIN_CONTEXT_COUNT`.
const CONTEXTS_PER_SESSION: u64 = 16;
const MIN_CONTEXT_COUNT: u64 = 96;
/// Those that a long prompt or a long conversation leaves on disk.
const SNAPSHOTS_PER_CONTEXT: u64 = 32;
const MAX_CONCURRENT_QUERY_COUNT: usize = 32;
/// `cache clear` waits this long for the running members. A later one still follows the commit. This exceeds the silence
/// that breaks a ring, after which a first stage drops its pages even if it has not learned of the command.
const GENERATION_TIMEOUT: Duration = Duration::from_millis(5500);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// How long a paused node, whose drain awaits no plan, waits for the leader to assign its layers to others.
const SUCCESSOR_TIMEOUT: Duration = Duration::from_secs(10);

pub struct PageDisk(pub Arc<PageStore>);

impl DiskCache for PageDisk {
    fn get_used_bytes(&self) -> u64 {
        self.0.get_status().stored_bytes
    }

    fn set_budget(&self, budget_bytes: u64) {
        self.0.set_budget(budget_bytes);
    }
}

pub struct PageCache {
    context: NodeContext,
    pub pages: Arc<PageService>,
    host: Arc<StageHost>,
    pub router: Router,
}

impl PageCache {
    pub fn start_service(
        context: NodeContext,
        pages: Arc<PageService>,
        host: Arc<StageHost>,
        router: Router,
    ) -> Arc<Self> {
        let (id, views) = (context.get_id(), context.control.watch_view());
        pages.set_chain_locator(Box::new(move |chain| locate_chain_pages(id, &views.borrow().clone(), chain)));
        let cache = Arc::new(Self { context, pages, host, router });
        tokio::spawn(cache.clone().follow_cache_generation());
        tokio::spawn(cache.clone().follow_page_sources());
        tokio::spawn(cache.clone().announce_missing_pages());
        cache
    }

    async fn follow_cache_generation(self: Arc<Self>) {
        let select_generation = |view: &ControlView| {
            let generation = view.access.cache_generation;
            (view.is_confirmed || generation > self.pages.get_store().get_generation()).then_some(generation)
        };
        self.context
            .follow_view(select_generation, async |generation| {
                // The store goes first, so that no request reads a page back into the cleared memory.
                if self.pages.get_store().begin_generation(generation) {
                    self.host.clear_cache();
                    self.router.clear_cache();
                    let pages = self.pages.clone();
                    tokio::spawn(async move { pages.run_blocking(PageStore::delete_cleared_pages).await });
                }
                Ok(())
            })
            .await;
    }

    async fn follow_page_sources(self: Arc<Self>) {
        let mut views = self.context.control.watch_view();
        loop {
            let view = views.borrow_and_update().clone();
            self.update_page_sources(&view);
            if let Ok(Err(_)) = timeout(REFRESH_INTERVAL, views.changed()).await {
                return;
            }
        }
    }

    async fn announce_missing_pages(self: Arc<Self>) {
        let mut missing_bytes = self.pages.watch_missing_bytes();
        missing_bytes.mark_changed();
        while missing_bytes.changed().await.is_ok() {
            let MissingBytes { lost_bytes, skipped_bytes } = *missing_bytes.borrow_and_update();
            self.context
                .membership
                .update_facts(|facts| (facts.lost_page_bytes, facts.skipped_page_bytes) = (lost_bytes, skipped_bytes));
        }
    }

    /// Waits for the nodes that take this node's layers. Returns whether they have stored all of its pages.
    pub async fn wait_until_copied(&self) -> bool {
        let start_time = Instant::now();
        while self.pages.get_status().stored_bytes > 0 {
            let view = self.context.get_view();
            if let Some(successors) = find_successors(self.context.get_id(), &view, &self.context.get_members()) {
                return self.pages.wait_until_copied(&successors).await;
            }
            if view.shortfall_bytes > 0 || !view.missing_voters.is_empty() || start_time.elapsed() > SUCCESSOR_TIMEOUT {
                return false;
            }
            sleep(POLL_INTERVAL).await;
        }
        true
    }

    pub async fn list_member_caches(&self) -> Vec<MemberCache> {
        let view = self.context.get_view();
        let names = &DisplayNames::new(&view, &self.context.get_members());
        let ids: Vec<_> = view.nodes.iter().filter(|(_, record)| !record.is_removed).map(|(&id, _)| id).collect();
        let fetch_cache = |id| async move {
            MemberCache { name: names.get_name(&id), cache: self.pages.fetch_status(id).await.ok() }
        };
        futures::stream::iter(ids).map(fetch_cache).buffer_unordered(MAX_CONCURRENT_QUERY_COUNT).collect().await
    }

    pub async fn clear_cache(&self) -> anyhow::Result<String> {
        self.context.control.clear_cache().await?;
        _ = timeout(GENERATION_TIMEOUT, self.wait_for_generation()).await;
        Ok("Cleared the cache. A machine that is off deletes its part when it returns.".into())
    }

    /// Waits until each running member has the committed generation. One with an earlier generation still finds
    /// cleared pages, and the stages store nothing of its new requests.
    async fn wait_for_generation(&self) {
        _ = self.context.control.synchronize_view().await;
        let (view, members) = (self.context.get_view(), self.context.get_members());
        while self.pages.get_store().get_generation() < view.access.cache_generation {
            sleep(POLL_INTERVAL).await;
        }
        let is_running = |id: &NodeId| members.get(id).is_some_and(|member| member.state != MemberState::Dead);
        let peers = view.nodes.iter().filter(|(id, record)| !record.is_removed && **id != self.context.get_id());
        let ids = Vec::from_iter(peers.map(|(&id, _)| id).filter(is_running));
        let wait_for_peer = |id| async move {
            while !self.pages.has_same_generation(id).await {
                sleep(POLL_INTERVAL).await;
            }
        };
        futures::stream::iter(ids).for_each_concurrent(MAX_CONCURRENT_QUERY_COUNT, wait_for_peer).await;
    }

    fn update_page_sources(&self, view: &ControlView) {
        let Some(workload) = view.workload.as_ref().filter(|_| view.is_confirmed) else { return };
        let (model, members) = (workload.model, self.context.get_members());
        let chains = view.chains.iter().filter(|chain| chain.chain.model == model);
        let own_stages = chains.clone().flat_map(|chain| self.context.list_own_stages(&chain.chain));
        let own_stages = Vec::from_iter(own_stages.map(|(_, stage)| stage));
        let has_replicas = chains.clone().filter(|chain| chain.phase == ChainPhase::Active).count() > 1;
        let covered_chains = Vec::from_iter(chains.clone().filter(|_| !view.backup_shards.is_empty()).map(|chain| {
            let stages = view.list_standbys(chain.id).flat_map(|standby| standby.stages);
            let own_stages = stages.filter(|stage| stage.node == self.context.get_id());
            (&chain.chain, BTreeSet::from_iter(own_stages.flat_map(|stage| stage.get_layers())))
        }));
        let (mut sources, mut context_bytes, mut own_context_bytes) = (PageSources::new(), 0, 0);
        // A stored page or snapshot pads each of its sections to the largest.
        let profile = &workload.profile;
        let count_head_bytes =
            |layer: &ShardProfile| layer.kv_bytes_per_token / u64::from(layer.division.count_kv_heads());
        let token_bytes = profile.layers.iter().map(count_head_bytes).max().unwrap_or(0);
        let snapshot_bytes = profile.layers.iter().map(|layer| layer.snapshot_bytes).max().unwrap_or(0);
        for layer in 0..profile.layers.len() as u32 {
            // Each section, with its bytes for one context.
            let list_sections = |share: Share| {
                let mut page_sections = profile.list_page_sections(layer..layer + 1, share);
                if share.is_last() && layer as usize + 1 == profile.layers.len() {
                    page_sections.extend(profile.locate_prediction_sections());
                }
                let pages = page_sections.into_iter().zip(repeat(token_bytes * u64::from(workload.context_tokens)));
                let snapshot_sections = profile.list_snapshot_sections(layer..layer + 1, share);
                pages.chain(snapshot_sections.into_iter().zip(repeat(snapshot_bytes * SNAPSHOTS_PER_CONTEXT)))
            };
            let mut add_sources = |purpose, nodes: BTreeSet<NodeId>, sections: &BTreeMap<u32, u64>| {
                context_bytes += sections.values().sum::<u64>();
                nodes.into_iter().for_each(|node| sources.entry((node, purpose)).or_default().extend(sections.keys()));
            };
            let stages = own_stages.iter().filter(|stage| stage.get_layers().contains(&layer));
            let own_sections = BTreeMap::from_iter(stages.clone().flat_map(|stage| list_sections(stage.share)));
            if stages.clone().next().is_some() {
                let nodes = list_earlier_holders(self.context.get_id(), view, &members, model, layer);
                add_sources(CopyPurpose::Serving, nodes, &own_sections);
                own_context_bytes += own_sections.values().sum::<u64>();
            }
            if view.backup_shards.contains(&ShardKey::Layer(layer))
                && stages.clone().all(|stage| !stage.share.is_whole())
            {
                let covered = covered_chains.iter().filter(|(_, layers)| !has_replicas || layers.contains(&layer));
                let nodes = covered.flat_map(|(chain, _)| list_layer_nodes(chain, layer));
                let sections = list_sections(Share::WHOLE).filter(|(section, _)| !own_sections.contains_key(section));
                add_sources(
                    CopyPurpose::Backup,
                    nodes.filter(|&node| node != self.context.get_id()).collect(),
                    &sections.collect(),
                );
            }
        }
        // The budget is zero until the shards are counted.
        let own_facts =
            members.get(&self.context.get_id()).map(|member| &member.facts).filter(|facts| !facts.has_unloaded_stage);
        let lacks_page_room = !self.pages.get_store().has_budget(own_context_bytes);
        if own_facts.is_some_and(|facts| facts.lacks_page_room != lacks_page_room) {
            self.context.membership.update_facts(|facts| facts.lacks_page_room = lacks_page_room);
        }
        let has_pending_chain = chains.clone().any(|chain| chain.phase == ChainPhase::Pending);
        // A chain without requests stops in the same commit in which its successor activates.
        let draining_chains = chains.clone().filter(|chain| {
            chain.phase == ChainPhase::Draining || has_pending_chain && chain.phase != ChainPhase::Pending
        });
        self.pages.set_draining_nodes(
            &draining_chains.flat_map(|chain| &chain.chain.stages).map(|stage| stage.node).collect(),
        );
        let slot_count = chains.map(|chain| chain.chain.slot_count).max().unwrap_or(0);
        let context_count = (CONTEXTS_PER_SESSION * u64::from(slot_count)).max(MIN_CONTEXT_COUNT);
        self.pages.get_store().set_capacity(context_count * context_bytes + self.sum_added_capacity(view));
        self.pages.set_sources(get_page_format(model), sources);
    }

    /// The bytes for the pages of the added models' stages on this node.
    fn sum_added_capacity(&self, view: &ControlView) -> u64 {
        let chains =
            view.added_models.iter().flat_map(|model| model.chains.iter().map(|chain| (&model.workload, chain)));
        let capacities = chains.map(|(workload, chain)| {
            let layers = self.context.list_own_stages(&chain.chain).flat_map(|(_, stage)| stage.get_layers());
            let context_bytes = layers.filter_map(|layer| workload.profile.layers.get(layer as usize)).map(|layer| {
                layer.kv_bytes_per_token * u64::from(workload.context_tokens)
                    + layer.snapshot_bytes * SNAPSHOTS_PER_CONTEXT
            });
            CONTEXTS_PER_SESSION * u64::from(workload.session_count) * context_bytes.sum::<u64>()
        });
        capacities.sum()
    }
}

/// The nodes from which `node` reads the pages of the chain `id`: the stages of that chain, and those of its standbys,
/// which have the copies. `None` for the predecessor of one of its own chains, whose pages it follows anyway.
fn locate_chain_pages(node: NodeId, view: &ControlView, id: ChainId) -> Option<ChainLocation> {
    let chains = view.deployments.iter().flat_map(|deployment| &deployment.chains);
    let mut successors = chains.clone().filter(|other| other.predecessor == Some(id));
    if successors.any(|other| other.chain.stages.iter().any(|stage| stage.node == node)) {
        return None;
    }
    let sets = view.deployments.iter().flat_map(|deployment| &deployment.standby_sets);
    let mut listed = Vec::from_iter(chains.filter(|other| other.id == id).map(|other| Chain::clone(&other.chain)));
    listed.extend(sets.filter(|set| set.chain_id == id).flat_map(|set| set.list_chains()));
    let model = listed.first()?.model;
    let mut workloads = view.deployments.iter().filter_map(|deployment| deployment.workload.as_ref());
    let profile = &workloads.find(|workload| workload.model == model)?.profile;
    let (mut seen, mut nodes) = (BTreeSet::new(), Vec::<(NodeId, BTreeSet<u32>)>::new());
    let mut stages = Vec::from_iter(listed.iter().flat_map(|chain| &chain.stages));
    stages.retain(|stage| {
        let has_failed_path =
            [(node, stage.node), (stage.node, node)].iter().any(|hop| view.failed_paths.contains(hop));
        stage.node != node
            && !has_failed_path
            && seen.insert((stage.node, stage.first_layer, stage.layer_count, stage.share))
    });
    stages.sort_by_key(|stage| stage.first_layer);
    for stage in stages {
        let mut sections = BTreeSet::from_iter(profile.list_page_sections(stage.get_layers(), stage.share));
        sections.extend(profile.list_snapshot_sections(stage.get_layers(), stage.share));
        sections.extend(profile.locate_prediction_sections().filter(|_| stage.has_prediction_layer));
        match nodes.iter_mut().find(|(other, _)| *other == stage.node) {
            Some((_, known_sections)) => known_sections.extend(sections),
            None => nodes.push((stage.node, sections)),
        }
    }
    Some((get_page_format(model), nodes))
}

/// The nodes that copy the pages of the layers that `node` has run. `None` until other nodes have all those layers.
fn find_successors(node: NodeId, view: &ControlView, members: &MemberMap) -> Option<BTreeSet<NodeId>> {
    let Some(model) = view.workload.as_ref().map(|workload| workload.model) else { return Some(BTreeSet::new()) };
    let recorded = view.plans.iter().flat_map(|plan| &plan.chains).chain(view.chains.iter().map(|each| &each.chain));
    let stages = recorded.filter(|chain| chain.model == model).flat_map(|chain| &chain.stages);
    let layers = BTreeSet::from_iter(stages.filter(|stage| stage.node == node).flat_map(Stage::get_layers));
    let chains = view.chains.iter().filter(|each| each.chain.model == model && !each.is_replaced);
    let is_live = |other: &NodeId| members.get(other).is_some_and(|member| member.state != MemberState::Dead);
    let mut successors = BTreeSet::new();
    for layer in layers {
        let nodes =
            Vec::from_iter(chains.clone().flat_map(|each| list_layer_nodes(&each.chain, layer)).filter(is_live));
        if nodes.is_empty() || nodes.contains(&node) {
            return None;
        }
        let is_successor = |other: &NodeId| list_earlier_holders(*other, view, members, model, layer).contains(&node);
        successors.extend(nodes.into_iter().filter(is_successor));
    }
    Some(successors)
}

/// The nodes from which `node` copies `layer`: those that ran it most recently, and those that may have its backup.
/// Replica chains serve different conversations, so they do not copy from each other.
fn list_earlier_holders(
    node: NodeId,
    view: &ControlView,
    members: &MemberMap,
    model: ContentHash,
    layer: u32,
) -> BTreeSet<NodeId> {
    let active_chains = view.chains.iter().filter(|chain| chain.phase == ChainPhase::Active);
    let has_replicas = active_chains.clone().count() > 1;
    let replicas: BTreeSet<_> =
        active_chains.filter(|_| has_replicas).flat_map(|chain| list_layer_nodes(&chain.chain, layer)).collect();
    let is_candidate = |holder: &NodeId| {
        // A path that drops large packets answers a lookup, and then stalls the read.
        *holder != node
            && ![(node, *holder), (*holder, node)].iter().any(|hop| view.failed_paths.contains(hop))
            && !replicas.contains(holder)
            && members.get(holder).is_some_and(|member| member.state != MemberState::Dead)
    };
    let own_chains =
        Vec::from_iter(view.chains.iter().filter(|own| own.chain.stages.iter().any(|stage| stage.node == node)));
    let is_related = |chain: &Chain| {
        let mut own_stages = own_chains.iter().flat_map(|own| &own.chain.stages);
        own_stages.any(|own| chain.stages.iter().any(|stage| stage.node == own.node))
    };
    let predecessors = view
        .standby_sets
        .iter()
        .filter(|listing| has_replicas && own_chains.iter().any(|own| own.predecessor == Some(listing.chain_id)));
    let recorded = view.plans.iter().rev().flat_map(|plan| &plan.chains);
    let chains = (predecessors.map(|listing| &listing.chain))
        .chain(recorded.filter(|chain| !has_replicas || is_related(chain)))
        .filter(|chain| chain.model == model);
    let mut holders = BTreeSet::new();
    for chain in chains {
        // Each member of a group has a part of every page, so `MAX_SOURCE_COUNT` never divides a group.
        holders.extend(list_layer_nodes(chain, layer).filter(is_candidate));
        if holders.len() >= MAX_SOURCE_COUNT {
            break;
        }
    }
    if !has_replicas {
        let mut backups: Vec<_> = members
            .iter()
            .filter(|(id, member)| member.facts.has_shard(model, ShardKey::Layer(layer)) && is_candidate(id))
            .collect();
        backups.sort_by_key(|(_, member)| Reverse(member.link.uplink.is_some_and(|link| link.is_wired())));
        holders.extend(backups.into_iter().map(|(&id, _)| id).take(MAX_SOURCE_COUNT));
    }
    holders
}

fn list_layer_nodes(chain: &Chain, layer: u32) -> impl Iterator<Item = NodeId> {
    chain.stages.iter().filter(move |stage| stage.get_layers().contains(&layer)).map(|stage| stage.node)
}
