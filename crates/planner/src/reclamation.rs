//! A standby takes its machines back from later chains, when the streams of a broken chain have no other way to continue.
//! The streams of those later chains may use the standby too, since it is older.

use crate::{
    ChainLayout, ChangeKind, Inputs,
    context::Context,
    policy::{Health, Proposal, describe_repair_cause, sum_slots},
    standby::list_usable_standbys,
};
use layerpool_types::Chain;
use std::collections::BTreeSet;

/// For the broken chain at `index`, unless another chain or a standby on spares can continue its streams.
pub(crate) fn propose_reclamation(
    context: &Context,
    inputs: Inputs,
    healths: &[Health],
    index: usize,
) -> Option<Proposal> {
    let (chains, stream_epoch) = (inputs.chains, inputs.chains[index].stream_epoch?);
    let takes_streams =
        |other: usize| other != index && healths[other] != Health::Broken && chains[other].chain.epoch <= stream_epoch;
    if chains.len() == 1 || healths[index] != Health::Broken || (0..chains.len()).any(takes_streams) {
        return None;
    }
    let (mut replaced, layout) = select_standby(context, inputs, index).filter(|(others, _)| !others.is_empty())?;
    replaced.insert(0, index);
    let cause = describe_repair_cause(context, &chains[index].chain);
    let reason = format!("{cause}; its standby takes the machines of a later chain");
    Some(Proposal { kind: ChangeKind::Repair, replaced, added: vec![layout], reason })
}

/// The standby for the streams of the chain at `index` that displaces the fewest slots, and the chains that have those.
fn select_standby(context: &Context, inputs: Inputs, index: usize) -> Option<(Vec<usize>, ChainLayout)> {
    let (chains, stream_epoch) = (inputs.chains, inputs.chains[index].stream_epoch?);
    let attach_overlapping_chains = |standby: &Chain| {
        let nodes = BTreeSet::from_iter(standby.stages.iter().map(|stage| stage.node));
        let overlaps = |&other: &usize| {
            other != index && chains[other].chain.stages.iter().any(|stage| nodes.contains(&stage.node))
        };
        (Vec::from_iter((0..chains.len()).filter(overlaps)), ChainLayout::from(standby))
    };
    let standbys = list_usable_standbys(context, &chains[index], |_| true, &BTreeSet::new());
    let listed = standbys.into_iter().filter(|standby| standby.epoch <= stream_epoch);
    listed
        .map(attach_overlapping_chains)
        .min_by_key(|(others, _)| sum_slots(others.iter().map(|&other| &chains[other])))
}
