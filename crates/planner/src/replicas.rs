//! The search for a whole plan: how many chains, and which nodes form each.

use crate::{
    ChainLayout, GroupPolicy,
    capacity::Capacity,
    context::{Context, Host, list_nodes},
    objective::LONE_TIME_FRACTION,
    search::{SearchOptions, search_chain, search_chain_with_groups, shortlist_hosts, shortlist_small_hosts},
};
use layerpool_types::NodeId;
use std::{
    collections::{BTreeSet, VecDeque},
    slice::from_ref,
};

/// Smaller replicas would fragment the prefix cache, and a follow-up turn would often find its chain full.
pub(crate) const MIN_REPLICA_SLOT_COUNT: u32 = 4;
/// The share of nodes that replicas leave as spares, unless the sessions fit in no other way.
pub(crate) const SPARE_PERCENT: usize = 15;
/// Several chains must be this much faster than one.
const MIN_REPLICA_GAIN: f64 = 1.05;
/// Of several chains, fewer must be this much faster than more, since each failure then stops more sessions.
const MIN_LONGER_CHAIN_GAIN: f64 = 1.06;
/// A chain with groups must be this much faster than one without, since its prediction has larger errors: with all
/// slots in use, and in the weighted geometric mean of that and a lone session.
const MIN_LOADED_GROUP_GAIN: f64 = 1.08;
const MIN_GROUP_GAIN: f64 = 1.25;
/// A chain with groups takes machines beyond the shortlist for this gain, up to this number of machines.
const MIN_WIDENING_GAIN: f64 = 1.1;
const MAX_GROUPED_HOST_COUNT: usize = 64;
/// The spares that are offered to one of several chains: at most, and if it may only exchange nodes for them.
const MAX_OFFERED_SPARE_COUNT: usize = 16;
const SUBSTITUTE_COUNT: usize = 6;
/// The least size of the sample that stands for a large pool and its workload.
const MIN_SAMPLE_HOST_COUNT: usize = 200;
const MIN_SAMPLE_SESSION_COUNT: u32 = 80;
/// A shorter transfer does not affect the choice of nodes.
const MIN_CONSIDERED_TRANSFER_SECONDS: f64 = 120.0;
/// The local search of a whole plan.
pub(crate) const STEP_BUDGET: usize = 60_000_000;
/// That of the chain which stands for all chains of one count.
const SAMPLE_STEP_BUDGET: usize = STEP_BUDGET / 32;

/// Places `session_count` slots on `hosts`, in one chain or several.
pub(crate) fn search_plan<'a>(
    context: &Context<'a>,
    hosts: &[Host<'a>],
    session_count: u32,
) -> Option<Vec<ChainLayout>> {
    context.search_with_prediction_layer(|context| {
        context.search_with_drafter(hosts, |hosts| search_chains(context, hosts, session_count))
    })
}

fn search_chains<'a>(context: &Context<'a>, hosts: &[Host<'a>], session_count: u32) -> Option<Vec<ChainLayout>> {
    let single = search_most_tokens(context, hosts, session_count, |hosts| {
        Some(vec![search_single_chain(context, hosts.to_vec(), session_count, STEP_BUDGET)?])
    });
    let replicas = extrapolate_replicas(context, hosts, session_count).or_else(|| {
        search_most_tokens(context, hosts, session_count, |hosts| search_replicas(context, hosts, session_count))
    });
    let is_better = |(tokens, layouts): &(f64, Vec<ChainLayout>)| {
        let is_faster = |(single_tokens, _): &(f64, _)| *tokens > MIN_REPLICA_GAIN * single_tokens;
        single.as_ref().is_none_or(|single| count_free_spares(hosts, layouts).is_some() && is_faster(single))
    };
    replicas.filter(is_better).or(single).map(|(_, layouts)| layouts)
}

/// The result of `search` with the most expected tokens: on all `hosts`, without the slowest links, or without the hosts
/// that are expected to leave.
fn search_most_tokens<'a>(
    context: &Context<'a>,
    hosts: &[Host<'a>],
    slot_count: u32,
    search: impl Fn(&[Host<'a>]) -> Option<Vec<ChainLayout>>,
) -> Option<(f64, Vec<ChainLayout>)> {
    let get_rate = |id| get_download_rate(context, id);
    let search_hosts = |is_included: &dyn Fn(NodeId) -> bool| {
        search(&Vec::from_iter(hosts.iter().filter(|host| is_included(host.id)).cloned()))
    };
    let search_faster_links = |layouts: &Vec<ChainLayout>| {
        let is_slow = context.estimate_transfer_seconds(layouts) > MIN_CONSIDERED_TRANSFER_SECONDS;
        let slowest_rate = list_nodes(layouts).map(get_rate).min().filter(|_| is_slow)?;
        search_hosts(&|id| get_rate(id) / 2 > slowest_rate)
    };
    let mut candidates = Vec::from_iter(std::iter::successors(search(hosts), search_faster_links));
    if list_nodes(candidates.last()?).any(|id| context.is_expected_to_leave(id)) {
        candidates.extend(search_hosts(&|id| !context.is_expected_to_leave(id)));
    }
    let attach_tokens = |layouts: Vec<_>| (context.estimate_tokens(&layouts, slot_count, context.horizon), layouts);
    candidates.into_iter().map(attach_tokens).max_by(|a, b| a.0.total_cmp(&b.0))
}

/// Chooses the links to use and the slots of a chain on an even sample of a large pool, and builds only that plan on all
/// of it. `None` for a small pool, and if the choice does not carry over.
fn extrapolate_replicas<'a>(
    context: &Context<'a>,
    hosts: &[Host<'a>],
    session_count: u32,
) -> Option<(f64, Vec<ChainLayout>)> {
    let stride = (hosts.len() / MIN_SAMPLE_HOST_COUNT).min((session_count / MIN_SAMPLE_SESSION_COUNT) as usize);
    let sample_session_count = (stride > 1).then(|| session_count.div_ceil(stride as u32))?;
    let mut hosts = Capacity::new(context, MIN_REPLICA_SLOT_COUNT).rank_hosts(hosts.to_vec());
    let sample = Vec::from_iter(hosts.iter().skip(stride / 2).step_by(stride).cloned());
    let search_sample = |hosts: &[Host<'a>]| search_replicas(context, hosts, sample_session_count);
    let (_, sample_layouts) = search_most_tokens(context, &sample, sample_session_count, search_sample)?;

    let min_rate = list_nodes(&sample_layouts).map(|id| get_download_rate(context, id)).min()?;
    let has_leaving_node = list_nodes(&sample_layouts).any(|id| context.is_expected_to_leave(id));
    let max_used_count = count_free_spares(&hosts, &[])?;
    hosts.retain(|host| {
        get_download_rate(context, host.id) >= min_rate / 2
            && (has_leaving_node || !context.is_expected_to_leave(host.id))
    });
    // With one more slot in each chain, fewer nodes suffice.
    let slot_count = sample_layouts[0].slot_count;
    let chain_counts = [slot_count, slot_count + 1]
        .map(|count| session_count.div_ceil(count).min(session_count / MIN_REPLICA_SLOT_COUNT));
    let pack_chains = |count| {
        pack_replicas(context, &hosts, session_count, count)
            .filter(|layouts| list_nodes(layouts).count() <= max_used_count)
    };
    let mut layouts = chain_counts.into_iter().find_map(pack_chains)?;
    let indexes = Vec::from_iter(0..layouts.len());
    refine_replicas(context, &hosts, &mut layouts, &indexes);
    Some((context.estimate_tokens(&layouts, session_count, context.horizon), layouts))
}

fn get_download_rate(context: &Context, id: NodeId) -> u64 {
    context.pool.nodes[&id].get_downlink().bits_per_second
}

/// The hosts that `layouts` may still take. `None` if they leave too few spares.
fn count_free_spares(hosts: &[Host], layouts: &[ChainLayout]) -> Option<usize> {
    (hosts.len() - hosts.len() * SPARE_PERCENT / 100).checked_sub(list_nodes(layouts).count())
}

/// The fastest plan with several chains. Each chain count is judged by its shortest chains, and by what the middle one
/// of those gains from its part of the spares and from groups.
fn search_replicas<'a>(context: &Context<'a>, hosts: &[Host<'a>], session_count: u32) -> Option<Vec<ChainLayout>> {
    let mut best: Option<((bool, f64), Vec<ChainLayout>)> = None;
    for chain_count in Vec::from_iter(list_chain_counts(session_count).skip(1)).into_iter().rev() {
        let Some(layouts) = pack_replicas(context, hosts, session_count, chain_count) else { continue };
        let (free_count, sample) = (count_free_spares(hosts, &layouts), &layouts[layouts.len() / 2]);
        let offered_count = (free_count.unwrap_or(0) / layouts.len()).min(MAX_OFFERED_SPARE_COUNT);
        let spares = rank_spares(context, hosts, &layouts).into_iter().step_by(layouts.len()).take(offered_count);
        let nodes = Vec::from_iter(list_nodes(from_ref(sample)).chain(spares));
        let gain = refine_chain(context, sample, &nodes, SAMPLE_STEP_BUDGET)
            .map_or(1.0, |refined| context.sum_throughput(&[refined]) / context.sum_throughput(from_ref(sample)));
        let value = (free_count.is_some(), gain * context.sum_throughput(&layouts));
        if best.as_ref().is_none_or(|(best_value, _)| (value.0, value.1 / MIN_LONGER_CHAIN_GAIN) > *best_value) {
            best = Some((value, layouts));
        }
    }
    let (_, mut layouts) = best?;
    let indexes = Vec::from_iter(0..layouts.len());
    refine_replicas(context, hosts, &mut layouts, &indexes);
    Some(layouts)
}

pub(crate) fn search_single_chain<'a>(
    context: &Context<'a>,
    hosts: Vec<Host<'a>>,
    slot_count: u32,
    step_budget: usize,
) -> Option<ChainLayout> {
    let capacity = Capacity::new(context, slot_count);
    let small_hosts = shortlist_small_hosts(&capacity, &hosts);
    let ranked = capacity.rank_hosts(hosts);
    let further_hosts =
        ranked.iter().filter(|host| host.can_join_group()).take(MAX_GROUPED_HOST_COUNT).cloned().collect();
    let mut hosts = shortlist_hosts(&capacity, ranked);
    let options =
        SearchOptions { movement_surcharge: context.movement_surcharge, download_surcharge: 0.0, step_budget };
    let plain = search_chain(&capacity, &hosts, options);
    hosts.extend(small_hosts);
    let grouped = search_faster_groups(&capacity, &hosts, options, plain.as_ref());
    grouped.map(|layout| widen_groups(&capacity, (hosts, further_hosts), options, layout)).or(plain)
}

/// Groups can use more machines than a shortlist has. Offers twice as many while `layout` takes most of them and gains.
fn widen_groups<'a>(
    capacity: &Capacity<'a, '_>,
    (mut hosts, mut further_hosts): (Vec<Host<'a>>, VecDeque<Host<'a>>),
    options: SearchOptions,
    mut layout: ChainLayout,
) -> ChainLayout {
    further_hosts.retain(|further| hosts.iter().all(|host| host.id != further.id));
    let predict_throughput = |layout: &ChainLayout| capacity.context.sum_throughput(from_ref(layout));
    loop {
        let added_count = hosts.len().min(MAX_GROUPED_HOST_COUNT.saturating_sub(hosts.len())).min(further_hosts.len());
        if added_count == 0 || 4 * layout.stages.len() < 3 * hosts.len() {
            return layout;
        }
        hosts.extend(further_hosts.drain(..added_count));
        match search_chain_with_groups(capacity, &hosts, options, &layout) {
            Some(wider) if predict_throughput(&wider) >= MIN_WIDENING_GAIN * predict_throughput(&layout) => {
                layout = wider
            }
            _ => return layout,
        }
    }
}

/// A chain with groups that is clearly faster than `plain`, the best one without. Shares fill the memory more closely than
/// layers do, so groups may fit where no plain chain does. They must then beat one that has a little more memory.
fn search_faster_groups<'a>(
    capacity: &Capacity<'a, '_>,
    hosts: &[Host<'a>],
    options: SearchOptions,
    plain: Option<&ChainLayout>,
) -> Option<ChainLayout> {
    let context = Some(capacity.context).filter(|context| context.pool.group_policy != GroupPolicy::Never)?;
    let search_larger_hosts = || {
        let total_bytes = hosts.iter().map(|host| host.memory_bytes).fold(0, u64::saturating_add);
        let layer_bytes = (0..context.layer_count).map(|layer| capacity.get_stage_bytes(layer..layer + 1)).max()?;
        let add_memory = |host: &Host<'a>| {
            let added_bytes = if host.can_join_group() { layer_bytes } else { 0 };
            Host { memory_bytes: host.memory_bytes.saturating_add(added_bytes), ..host.clone() }
        };
        let hosts =
            (total_bytes >= capacity.get_stage_bytes(0..context.layer_count)).then(|| hosts.iter().map(add_memory))?;
        search_chain(capacity, &Vec::from_iter(hosts), SearchOptions { step_budget: 0, ..options })
    };
    let is_replica = plain.is_some_and(|layout| layout.slot_count < context.workload.session_count);
    let plain = plain.cloned().or_else(search_larger_hosts)?;
    let grouped = search_chain_with_groups(capacity, hosts, options, &plain)?;
    // Replicas share whole shards but not slices, so with groups the source would send one copy for each.
    if is_replica && context.estimate_transfer_seconds(from_ref(&grouped)) > MIN_CONSIDERED_TRANSFER_SECONDS {
        return None;
    }
    let [full_gain, lone_gain] = [plain.slot_count, 1].map(|session_count| {
        context.predict_throughput(session_count, &grouped.stages)
            / context.predict_throughput(session_count, &plain.stages)
    });
    let mean_gain = full_gain * (lone_gain / full_gain).powf(LONE_TIME_FRACTION);
    (full_gain >= MIN_LOADED_GROUP_GAIN && mean_gain >= MIN_GROUP_GAIN).then_some(grouped)
}

/// Searches each of the chains at `indexes` again, on its own nodes and its part of the `hosts` that no chain uses.
pub(crate) fn refine_replicas<'a>(
    context: &Context<'a>,
    hosts: &[Host<'a>],
    layouts: &mut [ChainLayout],
    indexes: &[usize],
) {
    let mut spares = rank_spares(context, hosts, layouts);
    let mut free_count = count_free_spares(hosts, layouts).unwrap_or(0);
    for (position, &index) in indexes.iter().enumerate() {
        let layout = &mut layouts[index];
        let is_usable = context.predict_throughput(layout.slot_count, &layout.stages) > 0.0;
        let offered_count = match free_count.div_ceil(indexes.len() - position) {
            count if count > 0 && is_usable => count.min(MAX_OFFERED_SPARE_COUNT),
            _ => SUBSTITUTE_COUNT,
        };
        let offered = spares.drain(..offered_count.min(spares.len()));
        let mut nodes = Vec::from_iter(list_nodes(from_ref(layout)).chain(offered));
        if let Some(refined) = refine_chain(context, layout, &nodes, STEP_BUDGET / indexes.len()) {
            let remaining_count = (free_count + layout.stages.len()).checked_sub(refined.stages.len());
            if remaining_count.is_some() || !is_usable {
                (*layout, free_count) = (refined, remaining_count.unwrap_or(0));
            }
        }
        nodes.retain(|&id| layout.stages.iter().all(|stage| stage.node != id));
        spares.extend(nodes);
    }
}

/// The `hosts` that `layouts` do not use, best first.
fn rank_spares<'a>(context: &Context<'a>, hosts: &[Host<'a>], layouts: &[ChainLayout]) -> VecDeque<NodeId> {
    let used = BTreeSet::from_iter(list_nodes(layouts));
    let spares = hosts.iter().filter(|host| !used.contains(&host.id)).cloned().collect();
    let capacity = Capacity::new(context, layouts.first().map_or(1, |layout| layout.slot_count));
    capacity.rank_hosts(spares).iter().map(|host| host.id).collect()
}

/// A chain on `nodes` that is faster than `layout`.
fn refine_chain(context: &Context, layout: &ChainLayout, nodes: &[NodeId], step_budget: usize) -> Option<ChainLayout> {
    let hosts = nodes.iter().filter_map(|&id| context.build_host(id)).collect();
    let refined = search_single_chain(context, hosts, layout.slot_count, step_budget)?;
    (context.sum_throughput(from_ref(&refined)) > context.sum_throughput(from_ref(layout))).then_some(refined)
}

/// The chain counts worth trying, ascending from one.
pub(crate) fn list_chain_counts(session_count: u32) -> impl Iterator<Item = u32> {
    let max_count = (session_count / MIN_REPLICA_SLOT_COUNT).max(1);
    std::iter::successors(Some(1), move |&count| {
        // Rounds up to the fewest chains with a whole slot less, since memory is set by the largest slot count.
        let slot_count = session_count.div_ceil(count + count / 4).saturating_sub(1).max(1);
        (count < max_count).then(|| session_count.div_ceil(slot_count).min(max_count))
    })
}

/// The slots of each chain: equal, with the remainder on the first ones.
pub(crate) fn divide_slots(session_count: u32, chain_count: u32) -> impl Iterator<Item = u32> {
    (0..chain_count).map(move |index| session_count / chain_count + u32::from(index < session_count % chain_count))
}

/// Gives each chain in turn the shortest run of the best remaining hosts that holds it.
pub(crate) fn pack_replicas<'a>(
    context: &Context<'a>,
    hosts: &[Host<'a>],
    session_count: u32,
    chain_count: u32,
) -> Option<Vec<ChainLayout>> {
    let mut capacity = Capacity::new(context, session_count / chain_count);
    let mut remaining: VecDeque<Host> = capacity.rank_hosts(hosts.to_vec()).into();
    let options =
        SearchOptions { movement_surcharge: context.movement_surcharge, download_surcharge: 0.0, step_budget: 0 };
    let mut layouts = Vec::new();
    for slot_count in divide_slots(session_count, chain_count) {
        if slot_count != capacity.get_slot_count() {
            capacity = Capacity::new(context, slot_count);
        }
        let (mut run, mut layer) = (Vec::new(), 0);
        let mut unfit = Vec::new();
        let layout = loop {
            let host = remaining.pop_front()?;
            match capacity.list_range_ends(&host).get(layer) {
                Some(&end) if end == layer => unfit.push(host),
                end => {
                    layer = end.copied().unwrap_or(layer);
                    run.push(host);
                }
            }
            // Only an unusable hop fails the search here, and then one more host offers a way around it.
            if layer == context.layer_count
                && let Some(layout) = search_chain(&capacity, &run, options)
            {
                break layout;
            }
            if run.len() > context.layer_count + SUBSTITUTE_COUNT {
                return None;
            }
        };
        run.retain(|host| layout.stages.iter().all(|stage| stage.node != host.id));
        run.into_iter().rev().for_each(|host| remaining.push_front(host));
        remaining.extend(unfit);
        layouts.push(layout);
    }
    Some(layouts)
}
