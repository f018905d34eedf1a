//! What the experts on disk cost.

use layerpool_control::ControlView;
use layerpool_membership::{Member, MemberMap};
use layerpool_planner::{ChainLayout, Pool, PoolNode, assess_paging};
use layerpool_types::{ChainPhase, ContentHash, PagingCost, Stage};

pub fn assess_active_chains(view: &ControlView, members: &MemberMap) -> Option<PagingCost> {
    let workload = view.workload.as_ref()?;
    let active =
        view.chains.iter().filter(|each| each.phase == ChainPhase::Active && each.chain.model == workload.model);
    let layouts = active.map(|each| ChainLayout::from(&*each.chain));
    let layouts = Vec::from_iter(layouts.filter(|layout| layout.sum_on_disk_bytes() > 0));
    let build_node = |stage: &Stage| Some((stage.node, build_pool_node(members.get(&stage.node)?, workload.model)));
    let nodes = layouts.iter().flat_map(|layout| &layout.stages).filter_map(build_node);
    assess_paging(workload, &Pool::from_measurements(nodes.collect(), Default::default()), &layouts)
}

/// For a member that runs.
pub fn build_pool_node(member: &Member, model: ContentHash) -> PoolNode {
    PoolNode::from_facts(&member.facts, model, true, (member.link.uplink, member.link.downlink))
}
