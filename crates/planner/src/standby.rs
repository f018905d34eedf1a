//! Standby chains: which ones a plan lists, and which one replaces a chain. `journal/standby-chains.md` has the options.

use crate::{
    ChainLayout, CurrentChain, Inputs, MemoryCheck, PolicyState, Pool,
    context::{Context, Host, list_nodes, list_slot_counts},
    forced::check_budgets,
    list_hops,
    objective::Horizon,
    repair::{FailureOutcome, RepairGoal, assess_failure, repair_chain},
    spare_use::{PrefetchLimit, SpareUses},
    takeover::{choose_takeover, compute_load_discount},
};
use layerpool_types::{Chain, NodeId, Stage};
use std::{cell::LazyCell, cmp::Reverse, collections::BTreeSet, slice::from_ref};

/// A standby of one of several chains is first searched on this many spares, in the order of `SpareUses::rank_spares`.
const SHORTLIST_SPARE_COUNT: usize = 6;
/// A standby that saves streams may transfer for this much longer than the best repair.
pub const MAX_EXTRA_TRANSFER_SECONDS: f64 = 60.0;
/// One that saves none must have this fraction of the best repair's expected tokens.
const MIN_TOKEN_FRACTION: f64 = 0.95;

/// The nodes that a standby chain must do without.
pub(crate) struct Loss<'a> {
    members: BTreeSet<NodeId>,
    spares: Option<&'a BTreeSet<NodeId>>,
    chain: &'a Chain,
}

impl Loss<'_> {
    fn contains_node(&self, node: &NodeId) -> bool {
        self.members.contains(node) || self.spares.is_some_and(|spares| spares.contains(node))
    }

    /// The first of `standbys` with the most slots, and then the fewest changes to groups, among those that cover this loss.
    pub fn find_standby<'a>(&self, standbys: &'a [ChainLayout]) -> Option<&'a ChainLayout> {
        let covering = standbys.iter().filter(|layout| !list_nodes(from_ref(layout)).any(|id| self.contains_node(&id)));
        covering.min_by_key(|layout| self.rank_standby(layout))
    }

    /// Lower is better. It also counts the surviving members of groups that `standby` gives other layers or shares.
    fn rank_standby(&self, standby: &ChainLayout) -> (Reverse<u32>, usize) {
        let get_part = |stage: &Stage| (stage.node, stage.get_layers(), stage.share);
        let members =
            self.chain.stages.iter().filter(|stage| !stage.share.is_whole() && !self.contains_node(&stage.node));
        let changed = members.filter(|member| standby.stages.iter().all(|stage| get_part(stage) != get_part(member)));
        (Reverse(standby.slot_count), changed.count())
    }
}

/// The losses that `chain` needs standbys for: each member together with the wireless spares, which leave at night; all
/// wireless nodes; and each member alone.
pub(crate) fn list_losses<'a>(pool: &Pool, chain: &'a Chain, wireless_spares: &'a BTreeSet<NodeId>) -> Vec<Loss<'a>> {
    let members = BTreeSet::from_iter(chain.stages.iter().map(|stage| stage.node));
    let list_single_losses =
        |spares| members.iter().map(move |&member| Loss { members: [member].into(), spares, chain });
    let wireless_members = BTreeSet::from_iter(members.iter().copied().filter(|id| is_wireless(pool, id)));
    let wireless_loss = Some(Loss { members: wireless_members, spares: Some(wireless_spares), chain });
    list_single_losses(Some(wireless_spares))
        .chain(wireless_loss.filter(|loss| !loss.members.is_empty()))
        .chain(list_single_losses(None).filter(|_| !wireless_spares.is_empty()))
        .collect()
}

pub(crate) fn list_wireless_spares(inputs: Inputs) -> BTreeSet<NodeId> {
    let members = inputs.list_members();
    inputs.pool.nodes.keys().copied().filter(|id| !members.contains(id) && is_wireless(inputs.pool, id)).collect()
}

/// What remains of a single chain if all wireless nodes leave. `None` if it has none, or if there are several chains.
pub fn assess_wireless_loss(inputs: Inputs) -> Option<FailureOutcome> {
    let [current] = inputs.chains else { return None };
    let member = current.chain.stages.iter().map(|stage| stage.node).find(|id| is_wireless(inputs.pool, id))?;
    let mut pool = inputs.pool.clone();
    pool.nodes.iter_mut().for_each(|(id, node)| node.is_present &= !is_wireless(inputs.pool, id));
    Some(assess_failure(Inputs { pool: &pool, ..inputs }, member))
}

fn is_wireless(pool: &Pool, id: &NodeId) -> bool {
    pool.nodes.get(id).is_some_and(|node| !node.get_uplink().is_wired())
}

/// For each of the chains at `indexes`, the standbys that cover a loss with more slots than its own usable ones do.
/// The absence of `awaited_nodes` makes none of those unusable. A chain of another workload gets none.
pub fn plan_standbys(inputs: Inputs, indexes: &[usize], awaited_nodes: &BTreeSet<NodeId>) -> Vec<Vec<ChainLayout>> {
    if inputs.workload.forced_placement.is_some() || inputs.workload.profile.layers.is_empty() {
        return vec![Vec::new(); indexes.len()];
    }
    // By the time of a loss, pending chains have fetched their shards.
    let (state, pool) = (PolicyState::default(), inputs.pool.include_chain_shards(inputs.chains));
    let mut context = Context::new(&state, 0, Inputs { pool: &pool, ..inputs }).with_hypothetical_failure();
    let (members, wireless_spares) = (inputs.list_members(), list_wireless_spares(inputs));
    let mut spares = context.list_hosts(|id| !members.contains(&id));
    let (mut uses, has_replicas) = (SpareUses::new(&context, inputs), inputs.chains.len() > 1);

    let plan_chain = |&index: &usize| {
        let (current, layout) = (&inputs.chains[index], ChainLayout::from(&inputs.chains[index].chain));
        if !inputs.workload.owns_chain(&current.chain) {
            return Vec::new();
        }
        let usable = list_usable_standbys(&context, current, |id| !members.contains(&id), awaited_nodes);
        // One whose shards do not fit the disks is replaced once a spare has room.
        let is_stored = |layout: &ChainLayout| !has_replicas || uses.fits_disks(&context, &layout.stages);
        let (mut standbys, unstored): (Vec<_>, Vec<_>) = usable.into_iter().map(ChainLayout::from).partition(is_stored);
        let listed_count = standbys.len();
        for loss in list_losses(inputs.pool, &current.chain, &wireless_spares) {
            let covered_rank = loss.find_standby(&standbys).map(|standby| loss.rank_standby(standby));
            let (Reverse(covered_count), changed_count) = covered_rank.unwrap_or_default();
            // A spare that has arrived since could take a member's share alone.
            let may_use_spare = changed_count > 0 && spares.iter().any(|host| host.can_join_group());
            // Where every standby needs wireless spares, the last slots may add the slowest of them. That choice depends
            // on noisy links, so it is made once.
            let wired_loss = Loss { members: loss.members.clone(), spares: Some(&wireless_spares), ..loss };
            let needs_wireless_spares = loss.spares.is_none() && wired_loss.find_standby(&standbys).is_none();
            if covered_count >= if needs_wireless_spares { 1 } else { layout.slot_count } && !may_use_spare {
                continue;
            }
            context.lost_nodes.clone_from(&loss.members);
            spares.sort_by_cached_key(|host| uses.count_standbys(host.id));
            let hosts = Vec::from_iter(spares.iter().filter(|host| !loss.contains_node(&host.id)).cloned());
            let mut resident = None;
            let mut standby = if has_replicas {
                let is_uncovered = covered_rank.is_none() && loss.find_standby(&unstored).is_none();
                search_replica_standby(&context, (&hosts, &uses), (&loss, is_uncovered), needs_wireless_spares)
            } else {
                let min_slot_count = layout.slot_count.min(covered_count + 1);
                resident = search_standby(&context, &layout, &hosts, min_slot_count, needs_wireless_spares);
                let goal = RepairGoal::PrepareCopies { min_slot_count };
                choose_takeover(&context, (&layout, &standbys), (&hosts, goal), resident.clone())
            };
            standby.take_if(|standby| covered_rank.is_some_and(|rank| loss.rank_standby(standby) >= rank));
            standby.iter().for_each(|standby| uses.add_standby(&context, &standby.stages));
            // A shared takeover only loads sooner. Streams can move to the chain in memory once that has loaded, as when a
            // machine is slow. It comes second, so no copies are kept for it.
            let resident = resident.filter(|resident| {
                resident.slot_count == layout.slot_count
                    && standby.as_ref().is_some_and(|shared| {
                        shared != resident && loss.rank_standby(shared) <= loss.rank_standby(resident)
                    })
            });
            standbys.extend(standby.into_iter().chain(resident));
        }
        standbys.split_off(listed_count)
    };
    indexes.iter().map(plan_chain).collect()
}

/// The standby of one of several chains for `loss`, on spares that can prefetch its shards. Without any, a single loss
/// that `is_uncovered` gets one that would fetch them afterwards.
fn search_replica_standby<'a>(
    context: &Context<'a>,
    (spares, uses): (&[Host<'a>], &SpareUses),
    (loss, is_uncovered): (&Loss, bool),
    may_drop_slots: bool,
) -> Option<ChainLayout> {
    let layout = ChainLayout::from(loss.chain);
    let lost_stages = layout.stages.iter().filter(|stage| loss.contains_node(&stage.node));
    let lost_parts = lost_stages.flat_map(|stage| stage.list_shard_shares(context.layer_count as u32)).collect();
    // Streams can continue on a replica, so a standby with fewer slots would only postpone the full repair.
    let search_hosts = |hosts: &[Host<'a>]| search_standby(context, &layout, hosts, layout.slot_count, may_drop_slots);
    let search_spares = |limit: Option<PrefetchLimit>| {
        let hosts = uses.rank_spares(context, spares, (&lost_parts, limit));
        let sharing = hosts.iter().filter(|host| uses.can_share_copy(context, host, &lost_parts));
        let sharing = Vec::from_iter(sharing.take(SHORTLIST_SPARE_COUNT).cloned());
        let shortlists = [Some(&sharing[..]).filter(|hosts| !hosts.is_empty()), hosts.get(..SHORTLIST_SPARE_COUNT)];
        let mut standbys = shortlists.into_iter().flatten().chain([&hosts[..]]).filter_map(search_hosts);
        standbys.find(|standby| limit.is_none() || uses.fits_disks(context, &standby.stages))
    };
    // The wireless spares cover what the wired ones would take long to copy.
    if loss.spares.is_some_and(|spares| !spares.is_empty()) {
        return search_spares(Some(PrefetchLimit::Time));
    }
    search_spares(Some(PrefetchLimit::Disk)).or_else(|| is_uncovered.then(|| search_spares(None))?)
}

/// The repair of `layout` with the most slots. With `may_drop_slots`, it has fewer for as long as that is faster.
fn search_standby<'a>(
    context: &Context<'a>,
    layout: &ChainLayout,
    spares: &[Host<'a>],
    min_slot_count: u32,
    may_drop_slots: bool,
) -> Option<ChainLayout> {
    let search_slots = |slot_count| {
        repair_chain(
            context,
            &ChainLayout { slot_count, stages: layout.stages.clone() },
            spares,
            RepairGoal::PrepareCopies { min_slot_count },
        )
    };
    let estimate_rate = |standby: &_| context.estimate_token_rate(from_ref(standby), layout.slot_count);
    let drop_slot = |standby: &ChainLayout| {
        let smaller = may_drop_slots.then(|| search_slots(list_slot_counts(standby.slot_count).nth(1)?))?;
        smaller.filter(|smaller| estimate_rate(smaller) > estimate_rate(standby))
    };
    std::iter::successors(search_slots(layout.slot_count), drop_slot).last()
}

/// The standbys of `current` that fit the budgets and hops of its own nodes and of those that are `is_spare`.
pub(crate) fn list_usable_standbys<'a>(
    context: &Context,
    current: &'a CurrentChain,
    is_spare: impl Fn(NodeId) -> bool,
    awaited_nodes: &BTreeSet<NodeId>,
) -> Vec<&'a Chain> {
    let is_own = |id| current.chain.stages.iter().any(|stage| stage.node == id) && !context.is_contested(id);
    let can_run = |stage: &Stage| {
        let allows_layers = |is_allowed: Vec<bool>| stage.get_layers().all(|layer| is_allowed[layer as usize]);
        context.build_host(stage.node).is_some_and(|host| host.allowed_layers.is_none_or(allows_layers))
            || awaited_nodes.contains(&stage.node) && context.pool.nodes.contains_key(&stage.node)
    };
    let is_usable = |chain: &&Chain| {
        context.workload.check_chain(chain, MemoryCheck::Sufficient).is_ok()
            && chain.stages.iter().all(|stage| (is_own(stage.node) || is_spare(stage.node)) && can_run(stage))
            && list_hops(&chain.stages).all(|hop| context.get_usable_hop(hop).is_some())
            && check_budgets(context, ChainLayout::from(*chain)).is_ok()
    };
    current.standbys.iter().filter(is_usable).collect()
}

/// The chain that replaces the one at `index`: a standby on which its streams can continue, or else the best repair.
pub(crate) fn choose_replacement<'a>(
    context: &Context<'a>,
    (inputs, index): (Inputs, usize),
    spares: &[Host<'a>],
    goal: RepairGoal,
) -> Option<ChainLayout> {
    let current = &inputs.chains[index];
    let max_slot_count =
        if inputs.chains.len() == 1 { inputs.workload.session_count } else { current.chain.slot_count };
    let repair = LazyCell::new(|| {
        let broken = ChainLayout::from(&current.chain);
        match repair_chain(context, &broken, spares, goal) {
            resident if inputs.chains.len() == 1 => choose_takeover(context, (&broken, &[]), (spares, goal), resident),
            resident => resident,
        }
    });
    let estimate_tokens = |layout: &_| context.estimate_tokens(from_ref(layout), max_slot_count, Horizon::REPAIR);
    let estimate_seconds = |layout: &_| context.estimate_transfer_seconds(from_ref(layout));
    let is_acceptable = |standby: &ChainLayout| match current.stream_epoch {
        Some(_) => {
            let seconds = estimate_seconds(standby) - MAX_EXTRA_TRANSFER_SECONDS;
            seconds <= 0.0 || repair.as_ref().is_none_or(|repair| seconds <= estimate_seconds(repair))
        }
        None => repair.as_ref().is_none_or(|repair| {
            standby.slot_count >= repair.slot_count
                && context.sum_missing_bytes(from_ref(standby)) <= context.sum_missing_bytes(from_ref(repair))
                // A restoration would replace a repair with fewer slots at once.
                && (standby.slot_count > repair.slot_count
                    || estimate_tokens(standby) >= estimate_tokens(repair) * MIN_TOKEN_FRACTION)
        }),
    };
    let is_spare = |id| spares.iter().any(|host| host.id == id);
    let mut standbys = list_usable_standbys(context, current, is_spare, &BTreeSet::new());
    standbys.retain(|chain| chain.slot_count <= max_slot_count);
    // An older standby is listed by more streams' plans. The bits of non-negative floats are ordered like their values.
    standbys.sort_by_cached_key(|&chain| {
        let (layout, may_share) = (ChainLayout::from(chain), inputs.chains.len() == 1 && context.can_page());
        let discount = if may_share { compute_load_discount(context, &layout, goal) } else { 1.0 };
        (chain.epoch.max(current.stream_epoch.unwrap_or(0)), Reverse((discount * estimate_tokens(&layout)).to_bits()))
    });
    standbys.into_iter().map(ChainLayout::from).find(is_acceptable).or_else(|| repair.clone())
}
