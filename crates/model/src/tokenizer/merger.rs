//! Byte-pair merging in O(n log n) for a word of n symbols.

use super::vocabulary::Merge;
use rustc_hash::FxHashMap;
use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// Marks the ends of the list of symbols.
const NO_INDEX: usize = usize::MAX;

/// The rank and the result of each pair.
pub struct MergeTable(FxHashMap<(u32, u32), (u32, u32)>);

impl MergeTable {
    /// Of repeated pairs, the first counts.
    pub(super) fn new(merges: &[Merge]) -> Self {
        Self(merges.iter().rev().map(|merge| (merge.pair, (merge.rank, merge.result))).collect())
    }
}

struct Symbol {
    id: u32,
    previous: usize,
    /// `NO_INDEX` also once the symbol has been merged into its predecessor.
    next: usize,
}

/// Buffers that are reused from word to word.
#[derive(Default)]
pub struct Merger {
    symbols: Vec<Symbol>,
    /// The rank of a merge and the index of its left symbol.
    candidates: BinaryHeap<Reverse<(u32, usize)>>,
}

impl Merger {
    /// Merges `tokens[start..]` in place.
    pub fn merge_tail(&mut self, table: &MergeTable, tokens: &mut Vec<u32>, start: usize) {
        let count = tokens.len() - start;
        if count < 2 {
            return;
        }
        self.symbols.clear();
        self.symbols.extend(tokens.drain(start..).enumerate().map(|(index, id)| Symbol {
            id,
            previous: index.checked_sub(1).unwrap_or(NO_INDEX),
            next: if index + 1 < count { index + 1 } else { NO_INDEX },
        }));
        (0..count).for_each(|index| self.add_candidate(table, index));
        while let Some(Reverse((rank, index))) = self.candidates.pop() {
            // An earlier merge may have changed either symbol.
            let Some((_, result)) = self.find_merge(table, index).filter(|merge| merge.0 == rank) else { continue };
            let right = self.symbols[index].next;
            let next = std::mem::replace(&mut self.symbols[right].next, NO_INDEX);
            (self.symbols[index].id, self.symbols[index].next) = (result, next);
            if let Some(symbol) = self.symbols.get_mut(next) {
                symbol.previous = index;
            }
            self.add_candidate(table, self.symbols[index].previous);
            self.add_candidate(table, index);
        }
        tokens.extend(
            std::iter::successors(self.symbols.first(), |symbol| self.symbols.get(symbol.next)).map(|symbol| symbol.id),
        );
    }

    fn find_merge(&self, table: &MergeTable, index: usize) -> Option<(u32, u32)> {
        let left = self.symbols.get(index)?;
        table.0.get(&(left.id, self.symbols.get(left.next)?.id)).copied()
    }

    fn add_candidate(&mut self, table: &MergeTable, index: usize) {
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
                table.0.get(&(tokens[index - 1], tokens[index])).map(|&(rank, result)| (rank, index, result))
            };
            let Some((_, index, result)) = (1..tokens.len()).filter_map(find_merge).min() else { return tokens };
            tokens.splice(index - 1..=index, [result]);
        }
    }

    proptest! {
        #[test]
        fn heap_merging_equals_the_definition(rules in vec((0..5u32, 0..5u32, 0..5u32, 0..6u32), 0..20), word in vec(0..5u32, 0..30)) {
            let merges: Vec<Merge> = rules.into_iter().map(|(left, right, result, rank)| Merge { pair: (left, right), result, rank }).collect();
            let table = MergeTable::new(&merges);
            let mut tokens = word.clone();
            Merger::default().merge_tail(&table, &mut tokens, 0);
            prop_assert_eq!(tokens, merge_naively(&table, word));
        }
    }
}
