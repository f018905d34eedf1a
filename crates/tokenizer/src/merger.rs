//! Byte-pair merging in O(n log n) for a word of n symbols.

use super::vocabulary::Merge;
use hashbrown::HashTable;
use rustc_hash::FxBuildHasher;
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::hash::BuildHasher;
use std::sync::Arc;

/// Marks the ends of the list of symbols.
const NO_INDEX: u32 = u32::MAX;

/// Finds a merge by its pair.
pub struct MergeTable {
    pub(super) merges: Arc<Vec<Merge>>,
    indexes: HashTable<u32>,
}

impl MergeTable {
    /// Of repeated pairs, the first counts.
    pub(super) fn new(merges: Arc<Vec<Merge>>) -> Self {
        let mut indexes = HashTable::with_capacity(merges.len());
        let hash_pair = |&index: &u32| FxBuildHasher.hash_one(merges[index as usize].pair);
        for (index, merge) in (0..).zip(merges.iter()) {
            let is_equal = |&other: &u32| merges[other as usize].pair == merge.pair;
            indexes.entry(hash_pair(&index), is_equal, hash_pair).or_insert(index);
        }
        Self { merges, indexes }
    }

    /// Returns the rank and the result.
    fn find_pair(&self, pair: (u32, u32)) -> Option<(u32, u32)> {
        let &index =
            self.indexes.find(FxBuildHasher.hash_one(pair), |&index| self.merges[index as usize].pair == pair)?;
        let Merge { rank, result, .. } = self.merges[index as usize];
        Some((rank, result))
    }

    pub(super) fn count_heap_bytes(&self) -> usize {
        size_of_val(&self.merges[..]) + self.indexes.allocation_size()
    }
}

struct Symbol {
    id: u32,
    previous: u32,
    /// `NO_INDEX` also once the symbol has been merged into its predecessor.
    next: u32,
}

/// Buffers that are reused from word to word.
#[derive(Default)]
pub struct Merger {
    symbols: Vec<Symbol>,
    /// The rank of a merge and the index of its left symbol.
    candidates: BinaryHeap<Reverse<(u32, u32)>>,
}

impl Merger {
    /// Merges `tokens[start..]` in place.
    pub fn merge_tail(&mut self, table: &MergeTable, tokens: &mut Vec<u32>, start: usize) {
        let count = u32::try_from(tokens.len() - start).expect("a word is shorter than 4 GiB");
        if count < 2 {
            return;
        }
        self.symbols.clear();
        self.symbols.extend((0..count).zip(tokens.drain(start..)).map(|(index, id)| Symbol {
            id,
            previous: index.checked_sub(1).unwrap_or(NO_INDEX),
            next: if index + 1 < count { index + 1 } else { NO_INDEX },
        }));
        (0..count).for_each(|index| self.add_candidate(table, index));
        while let Some(Reverse((rank, index))) = self.candidates.pop() {
            // An earlier merge may have changed either symbol.
            let Some((_, result)) = self.find_merge(table, index).filter(|merge| merge.0 == rank) else { continue };
            let right = self.symbols[index as usize].next;
            let next = std::mem::replace(&mut self.symbols[right as usize].next, NO_INDEX);
            let left = &mut self.symbols[index as usize];
            (left.id, left.next) = (result, next);
            if let Some(symbol) = self.symbols.get_mut(next as usize) {
                symbol.previous = index;
            }
            self.add_candidate(table, self.symbols[index as usize].previous);
            self.add_candidate(table, index);
        }
        tokens.extend(
            std::iter::successors(self.symbols.first(), |symbol| self.symbols.get(symbol.next as usize))
                .map(|symbol| symbol.id),
        );
    }

    fn find_merge(&self, table: &MergeTable, index: u32) -> Option<(u32, u32)> {
        let left = self.symbols.get(index as usize)?;
        table.find_pair((left.id, self.symbols.get(left.next as usize)?.id))
    }

    fn add_candidate(&mut self, table: &MergeTable, index: u32) {
        if let Some((rank, _)) = self.find_merge(table, index) {
            self.candidates.push(Reverse((rank, index)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::collection::vec;
    use proptest::prelude::*;

    fn merge_naively(table: &MergeTable, mut tokens: Vec<u32>) -> Vec<u32> {
        loop {
            let find_merge = |index: usize| {
                let merge = table.merges.iter().find(|merge| merge.pair == (tokens[index - 1], tokens[index]))?;
                Some((merge.rank, index, merge.result))
            };
            let Some((_, index, result)) = (1..tokens.len()).filter_map(find_merge).min() else { return tokens };
            tokens.splice(index - 1..=index, [result]);
        }
    }

    proptest! {
        #[test]
        fn heap_merging_equals_the_definition(rules in vec((0..5u32, 0..5u32, 0..5u32, 0..6u32), 0..20), word in vec(0..5u32, 0..30)) {
            let merges: Vec<Merge> = rules.into_iter().map(|(left, right, result, rank)| Merge { pair: (left, right), result, rank }).collect();
            let table = MergeTable::new(merges.into());
            let mut tokens = word.clone();
            Merger::default().merge_tail(&table, &mut tokens, 0);
            prop_assert_eq!(tokens, merge_naively(&table, word));
        }
    }
}
