//! The members that a node pings and gossips to.
//!
//! SWIM picks targets from the whole cluster. On a LAN each new target costs an ARP broadcast, and here a key agreement
//! too, so a node keeps to a symmetric set of logarithmic size on the ring of live ids.

use layerpool_types::NodeId;
use rand::{Rng, seq::SliceRandom};

/// Up to this size, every member is a neighbor.
pub(super) const FULL_MESH_SIZE: usize = 16;

/// The ring distances 1, 3, 9, ... in both directions.
fn list_offsets(ring_size: usize) -> Vec<usize> {
    if ring_size <= FULL_MESH_SIZE {
        return (1..ring_size).collect();
    }
    let distances = std::iter::successors(Some(1), |distance| Some(distance * 3));
    distances
        .take_while(|distance| distance * 2 < ring_size)
        .flat_map(|distance| [distance, ring_size - distance])
        .collect()
}

#[derive(Default)]
pub(super) struct Neighbors {
    nodes: Vec<NodeId>,
    probe_index: usize,
    gossip_index: usize,
}

impl Neighbors {
    /// `ring` is sorted and contains `local`. Neighbors that stay keep their order, and so their turn.
    pub fn rebuild_from_ring(&mut self, ring: &[NodeId], local: NodeId, rng: &mut impl Rng) {
        let local_index = ring.partition_point(|node| *node < local);
        let mut added: Vec<_> =
            list_offsets(ring.len()).iter().map(|offset| ring[(local_index + offset) % ring.len()]).collect();
        self.nodes.retain(|node| added.contains(node));
        added.retain(|node| !self.nodes.contains(node));
        added.shuffle(rng);
        self.nodes.extend(added);
    }

    pub fn list_nodes(&self) -> &[NodeId] {
        &self.nodes
    }

    pub fn select_probe_target(&mut self) -> Option<NodeId> {
        select_next(&self.nodes, &mut self.probe_index)
    }

    pub fn select_gossip_target(&mut self) -> Option<NodeId> {
        select_next(&self.nodes, &mut self.gossip_index)
    }
}

fn select_next(nodes: &[NodeId], index: &mut usize) -> Option<NodeId> {
    *index = (*index + 1).checked_rem(nodes.len())?;
    Some(nodes[*index])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn offsets_are_distinct_symmetric_and_few() {
        for ring_size in 1..=10_000 {
            let offsets: std::collections::BTreeSet<_> = list_offsets(ring_size).into_iter().collect();
            assert_eq!(offsets.len(), list_offsets(ring_size).len());
            assert!(offsets.len() <= 16 && offsets.iter().all(|offset| offsets.contains(&(ring_size - offset))));
        }
    }
}
