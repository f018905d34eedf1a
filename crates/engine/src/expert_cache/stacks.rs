//! Where the routed experts of a layer lie in its shard and in memory.
//!
//! In memory, the gate, up and down matrices are three stacks of terms. A **slot** is the same range of terms in all
//! three, so a cache with a slot for every expert has the size and the shape of a shard that is loaded whole.

use crate::layout::{EXPERT_MATRICES, Matrix, ShardLayout, Storage};
use crate::shard::{PackedGroup, list_packed_groups};
use crate::slices::BlockSlices;
use std::ops::Range;

pub(super) struct ExpertStacks {
    slices: BlockSlices,
    /// Gate, up and down, each with its offset among the selected bytes of the shard.
    matrices: [(Matrix, u64); 3],
}

/// Consecutive bytes of the shard, and the groups that they become.
pub(super) struct ReadPart {
    pub source_offset: u64,
    pub groups: Vec<PackedGroup>,
}

impl ReadPart {
    pub fn get_source_range(&self) -> Range<u64> {
        self.source_offset..self.source_offset + self.groups.iter().map(|group| group.source_bytes as u64).sum::<u64>()
    }
}

impl ExpertStacks {
    /// `None` if the layout has no term of any expert.
    pub fn new(layout: &ShardLayout) -> Option<Self> {
        let find_matrix = |name| {
            layout.list_tensor_ranges().find_map(|((info, storage), range)| match storage {
                Storage::Matrix(matrix) if info.name == name => Some((*matrix, range.start)),
                _ => None,
            })
        };
        let [gate, up, down] = EXPERT_MATRICES.map(find_matrix);
        Some(Self { slices: layout.slices.experts.clone(), matrices: [gate?, up?, down?] })
    }

    pub fn list_term_counts(&self) -> impl Iterator<Item = usize> {
        (0..self.slices.matrix_count).map(|expert| self.slices.get_stack_range(expert).len())
    }

    /// The memory of one term in all three stacks.
    pub fn count_term_bytes(&self) -> usize {
        self.matrices.iter().map(|(matrix, _)| matrix.shape.get_packed_bytes()).sum()
    }

    /// The memory of all terms from `first_term` on: that of the alternating gate and up groups, and that of down.
    pub fn locate_tails(&self, first_term: usize) -> [Range<usize>; 2] {
        [self.matrices[0].0, self.matrices[2].0].map(|matrix| {
            let locate_term = |term| matrix.get_group_offset(term * matrix.shape.get_group_count());
            locate_term(first_term)..locate_term(matrix.count)
        })
    }

    /// The parts that load consecutive `experts`, each into the slot that starts with the given term. A part ends with
    /// its matrix, or once it has `part_bytes`.
    pub fn list_parts(&self, experts: &[(usize, usize)], part_bytes: usize) -> Vec<ReadPart> {
        let mut parts: Vec<ReadPart> = Vec::new();
        for (index, (matrix, source_offset)) in self.matrices.iter().enumerate() {
            let term_bytes = matrix.shape.get_row_count() * matrix.shape.get_source_row_bytes();
            let mut offset = source_offset + (self.slices.get_stack_range(experts[0].0).start * term_bytes) as u64;
            let first_offset = offset;
            for &(expert, first_term) in experts {
                let terms = first_term..first_term + self.slices.get_stack_range(expert).len();
                for group in list_packed_groups(matrix, terms, index == 2) {
                    let has_room = |part: &&mut ReadPart| offset - part.source_offset < part_bytes as u64;
                    match parts.last_mut().filter(|part| offset > first_offset && has_room(part)) {
                        Some(part) => part.groups.push(group),
                        None => parts.push(ReadPart { source_offset: offset, groups: vec![group] }),
                    }
                    offset += group.source_bytes as u64;
                }
            }
        }
        parts
    }
}
