//! A leader reduced to its loop of deciding, measuring, transferring and committing, in steps of one second.

use layerpool_fleet::Fleet;
use layerpool_hub::{ModelCache, read_header};
use layerpool_planner::*;
use layerpool_types::*;
use std::collections::BTreeSet;

/// How often a node's access link estimate is replaced with one sample of the link.
const ACCESS_SAMPLE_SECONDS: u64 = 30;

pub fn build_workload(preset: &str, session_count: u32, context_tokens: u32) -> Workload {
    let header = read_header(&format!("synthetic:{preset}").parse().unwrap(), &ModelCache::new("unused")).unwrap();
    let profile = layerpool_engine::build_profile(&header).unwrap().into();
    Workload {
        model: ContentHash::hash_bytes(preset.as_bytes()),
        profile,
        session_count,
        context_tokens,
        forced_placement: None,
    }
}

pub struct Simulation {
    pub fleet: Fleet,
    pub workload: Workload,
    pub pool: Pool,
    pub chains: Vec<CurrentChain>,
    pub now_seconds: u64,
    /// With the second of its commit.
    pub history: Vec<(u64, Change)>,
    pub transferred_bytes: f64,
    pub probe_count: usize,
    /// When set, access links are measured against this machine instead of being known.
    pub probe_peer_index: Option<usize>,
    pub error: Option<PlacementError>,
    pub state: PolicyState,
    planner: Planner,
    downloads: Vec<(NodeId, (ShardKey, Share))>,
    /// The bytes that have arrived for the last of `downloads`.
    download_credit: f64,
}

impl Simulation {
    /// The first machine has the model's file. No disk is measured until `set_disk_rate`.
    pub fn new(fleet: Fleet, workload: Workload) -> Self {
        let mut pool = Pool::from_fleet(&fleet);
        pool.set_source(build_node_id(0), &workload);
        pool.nodes.values_mut().for_each(|node| node.disk_read_bytes_per_second = None);
        Self {
            fleet,
            workload,
            pool,
            chains: Vec::new(),
            now_seconds: 0,
            history: Vec::new(),
            transferred_bytes: 0.0,
            probe_count: 0,
            probe_peer_index: None,
            error: None,
            state: PolicyState::default(),
            planner: Planner::default(),
            downloads: Vec::new(),
            download_credit: 0.0,
        }
    }

    /// The studio at 1/100 of its size.
    pub fn with_studio(preset: &str) -> Self {
        Self::with_scaled_fleet(Fleet::load_studio(), build_workload(preset, 6, 4096))
    }

    pub fn with_scaled_fleet(mut fleet: Fleet, workload: Workload) -> Self {
        scale_fleet(&mut fleet, &workload.profile);
        Self::new(fleet, workload)
    }

    pub fn get_inputs(&self) -> Inputs<'_> {
        Inputs { workload: &self.workload, pool: &self.pool, chains: &self.chains }
    }

    /// Adds the missing standbys of all chains, and returns their number.
    pub fn add_standbys(&mut self) -> usize {
        let standbys = plan_standbys(self.get_inputs(), &Vec::from_iter(0..self.chains.len()), &BTreeSet::new());
        let epoch = self.history.len() as u64;
        for (layouts, current) in standbys.iter().zip(&mut self.chains) {
            current.standbys.extend(layouts.iter().map(|layout| layout.clone().into_chain(epoch, &self.workload)));
        }
        standbys.iter().map(Vec::len).sum()
    }

    pub fn find_node(&self, name: &str) -> NodeId {
        build_node_id(self.fleet.find_machine(name).unwrap())
    }

    pub fn get_node_mut(&mut self, name: &str) -> &mut PoolNode {
        self.pool.nodes.get_mut(&self.find_node(name)).unwrap()
    }

    pub fn set_presence(&mut self, prefix: &str, is_present: bool) {
        self.pool
            .nodes
            .values_mut()
            .filter(|node| node.name.starts_with(prefix))
            .for_each(|node| node.is_present = is_present);
    }

    pub fn set_disk_rate(&mut self, bytes_per_second: u64) {
        self.pool.nodes.values_mut().for_each(|node| node.disk_read_bytes_per_second = Some(bytes_per_second));
    }

    pub fn fail_node(&mut self, name: &str) {
        self.get_node_mut(name).is_present = false;
        self.state.record_node_failure(self.find_node(name), self.now_seconds * 1000);
    }

    pub fn list_stages(&self) -> impl Iterator<Item = &Stage> {
        self.chains.iter().flat_map(|current| &current.chain.stages)
    }

    pub fn list_used_names(&self) -> Vec<&str> {
        self.list_stages().map(|stage| self.pool.nodes[&stage.node].name.as_str()).collect()
    }

    pub fn count_slots(&self) -> u32 {
        self.chains.iter().map(|current| current.chain.slot_count).sum()
    }

    pub fn count_changes(&self, kind: ChangeKind) -> usize {
        self.history.iter().filter(|(_, change)| change.kind == kind).count()
    }

    /// The predicted speed of the first chain on the true links.
    pub fn predict_speed(&self) -> f64 {
        let mut pool = self.pool.clone();
        let chain = &self.chains[0].chain;
        pool.hops.extend(list_hops(&chain.stages).map(|hop| (hop, self.measure_hop(hop))));
        predict_tokens_per_second(&self.workload, &pool, &chain.stages, chain.slot_count)
    }

    pub fn run_seconds(&mut self, second_count: u64) {
        (0..second_count).for_each(|_| self.run_second());
    }

    pub fn run_until_active(&mut self) {
        for _ in 0..10_000 {
            self.run_second();
            let is_present = |stage: &Stage| self.pool.nodes[&stage.node].is_present;
            if !self.chains.is_empty() && self.downloads.is_empty() && self.list_stages().all(is_present) {
                return;
            }
        }
        panic!("no plan activated: {:?}", self.error);
    }

    pub fn run_second(&mut self) {
        self.now_seconds += 1;
        for (&id, node) in &mut self.pool.nodes {
            if (self.now_seconds + get_node_index(id) as u64).is_multiple_of(ACCESS_SAMPLE_SECONDS) {
                let index = get_node_index(id);
                let (uplink, downlink) = match self.probe_peer_index {
                    Some(peer) if peer != index => {
                        (self.fleet.estimate_path(index, peer), self.fleet.estimate_path(peer, index))
                    }
                    _ => self.fleet.estimate_access_link(index),
                };
                (node.uplink, node.downlink) = (Some(uplink), Some(downlink));
            }
        }
        self.pool.correct_access_links();
        self.advance_downloads();
        let inputs = Inputs { workload: &self.workload, pool: &self.pool, chains: &self.chains };
        self.planner.paging.record_arrivals(self.now_seconds * 1000, inputs);
        let Decision { changes, stale_hops, error } =
            self.planner.decide_changes(&self.state, self.now_seconds * 1000, inputs);
        self.error = error;
        for &hop in stale_hops.iter().chain(changes.iter().flat_map(|change| &change.unmeasured_hops)) {
            self.pool.hops.insert(hop, self.measure_hop(hop));
            self.probe_count += 1;
        }
        self.commit_changes(changes.into_iter().filter(|change| change.unmeasured_hops.is_empty()).collect());
    }

    pub fn measure_hop(&self, (from, to): Hop) -> HopMeasurement {
        let link = self.fleet.estimate_path(get_node_index(from), get_node_index(to));
        HopMeasurement { link: Some(link), measured_at_ms: self.now_seconds * 1000 }
    }

    fn commit_changes(&mut self, changes: Vec<Change>) {
        if changes.is_empty() {
            return;
        }
        let was_serving =
            self.chains.iter().any(|current| current.phase == ChainPhase::Active || current.has_serving_predecessor);
        let replaced: BTreeSet<usize> = changes.iter().flat_map(|change| change.replaced.clone()).collect();
        replaced.into_iter().rev().for_each(|index| drop(self.chains.remove(index)));
        for change in changes {
            for layout in &change.added {
                let chain = layout.clone().into_chain(self.history.len() as u64 + 1, &self.workload);
                let has_serving_predecessor = was_serving && change.kind != ChangeKind::Repair;
                self.chains
                    .push(CurrentChain { has_serving_predecessor, ..CurrentChain::new(chain, ChainPhase::Pending) });
            }
            self.history.push((self.now_seconds, change));
        }
        self.check_invariants();
        let layer_count = self.workload.profile.layers.len() as u32;
        let parts =
            self.list_stages().flat_map(|stage| stage.list_shard_shares(layer_count).map(|part| (stage.node, part)));
        self.downloads = parts.filter(|(node, (key, share))| !self.pool.nodes[node].has_share(*key, *share)).collect();
        // Interleaves the nodes, which download at the same time.
        self.downloads.sort_by_key(|&(node, (key, _))| ContentHash::hash_value(&(node, key)));
        self.download_credit = 0.0;
    }

    /// Downloads proceed at the mean rate that the planner estimated for the last change.
    fn advance_downloads(&mut self) {
        let Some((_, change)) = self.history.last() else { return };
        self.download_credit +=
            if self.chains.len() > 1 { f64::INFINITY } else { change.transfer_bytes as f64 / change.transfer_seconds };
        while let Some(&(node, (key, share))) = self.downloads.last() {
            let byte_count = get_share_disk_bytes(&self.workload.profile, key, share) as f64;
            if self.download_credit < byte_count {
                return;
            }
            self.download_credit -= byte_count;
            self.transferred_bytes += byte_count;
            let node = self.pool.nodes.get_mut(&node).unwrap();
            _ = if share.is_whole() { node.shards.insert(key) } else { node.slices.insert((key, share)) };
            self.downloads.pop();
        }
        self.chains.iter_mut().for_each(|current| current.phase = ChainPhase::Active);
    }

    fn check_invariants(&self) {
        let Workload { profile, context_tokens, .. } = &self.workload;
        let mut used = BTreeSet::new();
        for CurrentChain { chain, .. } in &self.chains {
            assert!(
                list_groups(&chain.stages)
                    .flat_map(|members| members[0].get_layers())
                    .eq(0..profile.layers.len() as u32)
            );
            assert!(
                list_groups(&chain.stages)
                    .all(|members| Share::is_partition(members.iter().map(|member| member.share)))
            );
            for stage in &chain.stages {
                let mut expected =
                    compute_member_memory(profile, stage.get_layers(), stage.share, chain.slot_count, *context_tokens);
                if stage.has_prediction_layer {
                    let added = compute_prediction_memory(
                        profile,
                        (stage.first_layer, stage.share),
                        chain.slot_count,
                        *context_tokens,
                    )
                    .unwrap();
                    expected.weight_bytes += added.weight_bytes;
                    expected.cache_bytes += added.cache_bytes;
                }
                expected.weight_bytes -= stage.get_on_disk_bytes();
                assert_eq!(stage.memory, expected);
                assert!(stage.expert_paging.is_none_or(|paging| paging.pinned_bytes <= stage.memory.weight_bytes));
            }
            for node in chain.stages.iter().map(|stage| stage.node).collect::<BTreeSet<_>>() {
                assert!(
                    compute_node_bytes(profile, &[chain], node)
                        <= get_usable_bytes(self.pool.nodes[&node].budget_bytes)
                );
                assert!(used.insert(node), "{node:?} is in two chains");
            }
        }
    }
}
