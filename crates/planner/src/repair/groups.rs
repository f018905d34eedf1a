//! The candidate repairs of a chain with groups. Undamaged groups keep their members and shares, so that they fetch
//! nothing unless they take further layers. `journal/group-faults.md` compares the strategies.

use crate::{
    ChainLayout,
    capacity::Capacity,
    context::{Context, Host},
    list_hops, sum_assigned_bytes,
};
use layerpool_types::{NodeId, Share, Stage, list_groups};
use std::collections::{BTreeMap, BTreeSet};

/// The spares that may take whole layers from a group that has become too small.
const MAX_ADDED_STAGE_COUNT: usize = 3;

/// What happens to the share of a member that leaves its group.
#[derive(Clone, Copy, PartialEq)]
enum Strategy {
    /// The spare that lacks the fewest of its bytes takes it. This moves the least.
    NearestSpare,
    FastestSpare,
    /// This many of the nearest members divide it and their own shares by speed. The others fetch nothing.
    Neighbors(usize),
    /// All remaining members get new shares.
    DivideByMemory,
    /// The remaining members become single stages, which need no links to each other but those of the ring.
    Dissolve,
}

/// What happens to the bytes that exceed a member's memory.
#[derive(Clone, Copy)]
pub(crate) enum Fit {
    ShiftLayers,
    PageExperts,
}

/// A stage without a group is the only member of its own.
#[derive(Clone, PartialEq)]
struct Group {
    members: Vec<(NodeId, Share)>,
    /// Zero for a spare that may take layers.
    layer_count: u32,
}

impl Group {
    fn from_node(node: NodeId, layer_count: u32) -> Self {
        Self { members: vec![(node, Share::WHOLE)], layer_count }
    }
}

struct GroupRepair<'a, 'b> {
    capacity: &'b Capacity<'a, 'b>,
    /// The survivors and the spares.
    hosts: BTreeMap<NodeId, Host<'a>>,
    spares: &'b [Host<'a>],
}

/// The layouts that fit the budgets and hops, lazily and in the order of `Strategy`. `kept` are the stages of `broken`
/// whose nodes can still hold layers. A chain without groups gets none.
pub(crate) fn list_group_repairs<'a, 'b>(
    capacity: &'b Capacity<'a, 'b>,
    (broken, kept): (&'b ChainLayout, &[&Stage]),
    spares: &'b [Host<'a>],
    fit: Fit,
) -> impl Iterator<Item = ChainLayout> + use<'a, 'b> {
    use Strategy::*;
    let survivors = kept.iter().filter_map(|stage| capacity.context.build_host(stage.node));
    let layouts = broken.has_groups().then(|| {
        let hosts = survivors.chain(spares.iter().cloned()).map(|host| (host.id, host)).collect();
        let (repair, context) = (GroupRepair { capacity, hosts, spares }, capacity.context);
        let (removals, full_nodes) = repair.list_removals(&broken.stages);
        let neighbors = [1, 2, 4, usize::MAX].map(Neighbors);
        let strategies = [&[NearestSpare, FastestSpare], &neighbors[..], &[DivideByMemory, Dissolve]].concat();
        let attempts = strategies
            .into_iter()
            .flat_map(move |strategy| removals.clone().into_iter().map(move |removed| (strategy, removed)));
        let mut tried = Vec::new();
        attempts.filter_map(move |(strategy, removed)| {
            let groups = repair.apply_strategy(&broken.stages, strategy, (&removed, &full_nodes))?;
            (!tried.contains(&groups)).then(|| tried.push(groups.clone()))?;
            let layout = match fit {
                Fit::ShiftLayers => repair.shift_layers(groups)?,
                Fit::PageExperts => context.complete_paged_layout(&repair.build_layout(&groups))?,
            };
            let has_hops = list_hops(&layout.stages).all(|hop| context.get_usable_hop(hop).is_some());
            has_hops.then_some(layout)
        })
    });
    layouts.into_iter().flatten()
}

impl<'a> GroupRepair<'a, '_> {
    fn get_context(&self) -> &Context<'a> {
        self.capacity.context
    }

    /// The alternative sets of nodes to do without, and the nodes whose stages exceed their budgets. Every set has the
    /// lost nodes. Others add one end of each failed hop, or the nodes that are over their budgets.
    fn list_removals(&self, broken: &[Stage]) -> (Vec<BTreeSet<NodeId>>, BTreeSet<NodeId>) {
        let lost_nodes =
            BTreeSet::from_iter(broken.iter().map(|stage| stage.node).filter(|id| !self.hosts.contains_key(id)));
        let failed_hops =
            Vec::from_iter(list_hops(broken).filter(|&hop| self.get_context().get_usable_hop(hop).is_none()));
        let cover_hops = |prefers_last: bool| {
            let mut nodes = lost_nodes.clone();
            loop {
                let hops = failed_hops.iter().map(|&hop| <[NodeId; 2]>::from(hop));
                let mut ends = Vec::from_iter(hops.filter(|ends| !ends.iter().any(|id| nodes.contains(id))).flatten());
                ends.sort_by_key(|id| broken.iter().position(|stage| stage.node == *id));
                if !prefers_last {
                    ends.reverse();
                }
                match ends.chunk_by(NodeId::eq).max_by_key(|same_node| same_node.len()) {
                    Some(same_node) => nodes.insert(same_node[0]),
                    None => return nodes,
                };
            }
        };
        let layout = self.get_context().rebuild_layout(self.capacity.get_slot_count(), broken);
        let full_nodes = BTreeSet::from_iter(self.list_excess_bytes(&layout).map(|(id, _)| id));
        let mut removals =
            vec![lost_nodes.clone(), cover_hops(true), cover_hops(false), &cover_hops(true) | &full_nodes];
        removals.dedup();
        (removals, full_nodes)
    }

    fn apply_strategy(
        &self,
        broken: &[Stage],
        strategy: Strategy,
        (removed, full_nodes): (&BTreeSet<NodeId>, &BTreeSet<NodeId>),
    ) -> Option<Vec<Group>> {
        let mut stages = broken.to_vec();
        if matches!(strategy, Strategy::NearestSpare | Strategy::FastestSpare) {
            for index in (0..stages.len()).filter(|&index| removed.contains(&broken[index].node)) {
                stages[index].node = self.select_spare(&stages, index, (strategy, removed))?;
            }
        }
        let is_working = |members: &[Stage]| {
            members.iter().all(|member| !removed.contains(&member.node) && !full_nodes.contains(&member.node))
                && list_hops(members).all(|hop| self.get_context().get_usable_hop(hop).is_some())
        };
        let is_unused = |host: &&Host| stages.iter().all(|stage| stage.node != host.id);
        let mut spares = self.capacity.rank_hosts(self.spares.iter().filter(is_unused).cloned().collect());
        spares.truncate(MAX_ADDED_STAGE_COUNT);
        let mut groups = Vec::new();
        for (members, former_members) in list_groups(&stages).zip(list_groups(broken)) {
            let strategy = if is_working(members) { Strategy::Neighbors(0) } else { strategy };
            groups.extend(self.rebuild_group(members, strategy, (removed, full_nodes)));
            if !is_working(former_members) {
                groups.extend(spares.drain(..).map(|host| Group::from_node(host.id, 0)));
            }
        }
        // The layers of a group without members go to the next one, and `shift_layers` passes them on.
        while let Some(index) = groups.iter().position(|group| group.members.is_empty()) {
            let layer_count = groups.remove(index).layer_count;
            let successor_index = index.min(groups.len().checked_sub(1)?);
            groups[successor_index].layer_count += layer_count;
        }
        Some(groups)
    }

    /// The spare for the stage at `index` that has paths to the other stages.
    fn select_spare(
        &self,
        stages: &[Stage],
        index: usize,
        (strategy, removed): (Strategy, &BTreeSet<NodeId>),
    ) -> Option<NodeId> {
        let (context, stage) = (self.get_context(), &stages[index]);
        let peers = list_hops(stages)
            .filter_map(|(from, to)| (from == stage.node).then_some(to).or((to == stage.node).then_some(from)));
        let peers = BTreeSet::from_iter(peers.filter(|id| !removed.contains(id)));
        let is_usable = |host: &&Host| {
            let mut hops = peers.iter().flat_map(|&peer| [(peer, host.id), (host.id, peer)]);
            stages.iter().all(|stage| stage.node != host.id)
                && (stage.share.is_whole() || host.can_join_group())
                && hops.all(|hop| context.get_usable_hop(hop).is_some())
        };
        let compute_rank = |host: &&Host| {
            let is_excluded = |key, share| strategy == Strategy::FastestSpare || context.has_share(host.id, key, share);
            let (compute_seconds, hop_seconds) = self.capacity.estimate_layer_seconds(host);
            (
                stage.memory.get_total_bytes().saturating_sub(host.memory_bytes),
                context.sum_stage_disk_bytes(stage, is_excluded),
                // The bits of non-negative floats are ordered like their values.
                ((compute_seconds + hop_seconds) * (1.0 + host.penalty)).to_bits(),
            )
        };
        self.spares.iter().filter(is_usable).min_by_key(compute_rank).map(|host| host.id)
    }

    /// The groups that take the layers of `members` without the `removed` nodes.
    fn rebuild_group(
        &self,
        members: &[Stage],
        strategy: Strategy,
        (removed, full_nodes): (&BTreeSet<NodeId>, &BTreeSet<NodeId>),
    ) -> Vec<Group> {
        let is_damaged = |member: &Stage| removed.contains(&member.node) || full_nodes.contains(&member.node);
        let damaged = members.iter().position(is_damaged).zip(members.iter().rposition(is_damaged));
        let (layer_count, member_count) = (members[0].layer_count, members.len());
        let window = match (strategy, damaged) {
            (Strategy::DivideByMemory | Strategy::Dissolve, _) => 0..member_count,
            (Strategy::Neighbors(count), Some((first, last))) => {
                let length = member_count.min(count.saturating_add(last + 1 - first));
                let start = first.saturating_sub(count / 2).min(member_count - length);
                start..start + length
            }
            _ => 0..0,
        };
        let hosts = Vec::from_iter(
            members[window.clone()]
                .iter()
                .filter(|member| !removed.contains(&member.node))
                .map(|member| &self.hosts[&member.node]),
        );
        let get_weight = |host: &&Host| match strategy {
            Strategy::Neighbors(_) => 1.0 / self.capacity.estimate_layer_seconds(host).0,
            _ => host.memory_bytes.max(1) as f64,
        };
        let divided =
            hosts.iter().map(|host| host.id).zip(Share::divide_whole(&Vec::from_iter(hosts.iter().map(get_weight))));
        if strategy == Strategy::Dissolve && !hosts.is_empty() {
            let count_layers = |share: Share| share.select_range(layer_count as usize).len() as u32;
            return divided.map(|(node, share)| Group::from_node(node, count_layers(share))).collect();
        }
        let scale_share = |(node, share): (NodeId, Share)| {
            let (start, end) = (members[window.start].share.start, members[window.end - 1].share.end);
            let units = share.select_range(usize::from(end - start));
            (!units.is_empty())
                .then_some((node, Share { start: start + units.start as u16, end: start + units.end as u16 }))
        };
        let mut shares = Vec::from_iter(members.iter().map(|member| (member.node, member.share)));
        shares.splice(window.clone(), divided.filter_map(scale_share));
        vec![Group { members: shares, layer_count }]
    }

    /// Moves one layer at a time away from the groups that exceed a budget, to the nearest group with room. The cuts
    /// between the two shift.
    fn shift_layers(&self, mut groups: Vec<Group>) -> Option<ChainLayout> {
        loop {
            let layout = self.build_layout(&groups);
            let excess = BTreeMap::from_iter(self.list_excess_bytes(&layout));
            if excess.is_empty() {
                return Some(layout);
            }
            let is_full =
                |group: &Group| group.layer_count > 0 && group.members.iter().any(|(id, _)| excess.contains_key(id));
            let move_layer = |(from, to): (usize, usize)| {
                let mut moved = groups.clone();
                (moved[from].layer_count, moved[to].layer_count) =
                    (groups[from].layer_count - 1, groups[to].layer_count + 1);
                let layout = self.build_layout(&moved);
                let excess_bytes: u64 = self.list_excess_bytes(&layout).map(|(_, byte_count)| byte_count).sum();
                let cut_count =
                    groups[from.min(to) + 1..from.max(to)].iter().filter(|group| group.layer_count > 0).count();
                ((excess_bytes, cut_count, moved[to].layer_count), moved)
            };
            let sources = (0..groups.len()).filter(|&from| is_full(&groups[from]));
            let moves =
                sources.flat_map(|from| (0..groups.len()).map(move |to| (from, to))).filter(|(from, to)| from != to);
            let best = moves.map(move_layer).min_by_key(|(rank, _)| *rank);
            groups = best.filter(|((excess_bytes, ..), _)| *excess_bytes < excess.values().sum())?.1;
        }
    }

    fn build_layout(&self, groups: &[Group]) -> ChainLayout {
        let mut end = 0;
        let members = groups.iter().filter(|group| group.layer_count > 0).flat_map(|group| {
            end += group.layer_count;
            let layers = end - group.layer_count..end;
            group.members.iter().map(move |&(node, share)| (node, layers.clone(), share))
        });
        self.get_context().build_group_layout(self.capacity.get_slot_count(), members)
    }

    /// The hosts that exceed a budget in `layout`, with the sum of the excess. A layer that one may not hold counts whole.
    fn list_excess_bytes(&self, layout: &ChainLayout) -> impl Iterator<Item = (NodeId, u64)> {
        let nodes = BTreeSet::from_iter(layout.stages.iter().map(|stage| stage.node));
        nodes.into_iter().filter_map(|id| {
            let (context, host) = (self.get_context(), self.hosts.get(&id)?);
            let layers = layout.stages.iter().filter(|stage| stage.node == id).flat_map(Stage::get_layers);
            let is_forbidden =
                |&layer: &u32| host.allowed_layers.as_ref().is_some_and(|allowed| !allowed[layer as usize]);
            let count_bytes = |layer| context.sum_layer_disk_bytes(layer as usize, |_| false);
            let byte_count = sum_assigned_bytes(&layout.stages, id).saturating_sub(host.memory_bytes)
                + context.sum_added_disk_bytes(&layout.stages, id).saturating_sub(host.disk_bytes)
                + layers.filter(is_forbidden).map(count_bytes).sum::<u64>();
            (byte_count > 0).then_some((id, byte_count))
        })
    }
}
