//! The length of a prompt's next chunk.

/// A shorter prompt would lose more by its extra chunks than it gains.
const MIN_TAPERED_CHUNK_COUNT: u32 = 8;

/// With this many chunks, filling and draining the chain takes a small part of a prompt's time.
const MIN_LONG_CHUNK_COUNT: u32 = 32;

/// Still longer chunks save no more reads of the weights, and their inputs no longer fit a core's cache.
const MAX_GROWTH_FACTOR: u32 = 4;

#[derive(Clone, Copy, Debug)]
pub struct ChunkLengths {
    pub usual_rows: u32,
    /// At least `usual_rows`.
    pub max_rows: u32,
    /// Whether decode rows can run in the middle of a chunk's layer, so that a long chunk hardly delays them.
    pub runs_in_steps: bool,
}

impl ChunkLengths {
    /// Splits the `remaining_rows` after `issued_rows` into chunks of equal size. A very long prompt gets longer chunks,
    /// which read the weights less often.
    ///
    /// Most stages idle while the first chunk enters an empty chain and while the last one leaves it. A long prompt that
    /// `is_alone` in its chain therefore starts and ends with a quarter and a half of a chunk.
    pub fn choose_chunk_rows(self, issued_rows: u32, remaining_rows: u32, is_alone: bool) -> u32 {
        let growth_factor = if is_alone || self.runs_in_steps { MAX_GROWTH_FACTOR } else { 1 };
        let max_rows = self.max_rows.min(growth_factor * self.usual_rows);
        let chunk_rows = ((issued_rows + remaining_rows) / MIN_LONG_CHUNK_COUNT).clamp(self.usual_rows, max_rows);
        let split_evenly = |row_count: u32| row_count.div_ceil(row_count.div_ceil(chunk_rows));
        if !is_alone || issued_rows + remaining_rows < MIN_TAPERED_CHUNK_COUNT * chunk_rows {
            return split_evenly(remaining_rows);
        }
        let quarter_rows = chunk_rows.div_ceil(4);
        let tail_rows = [3 * quarter_rows, quarter_rows].into_iter().find(|&row_count| row_count < remaining_rows);
        split_evenly(remaining_rows - tail_rows.unwrap_or(0)).min(issued_rows + quarter_rows)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LENGTHS: ChunkLengths = ChunkLengths { usual_rows: 40, max_rows: 200, runs_in_steps: false };

    fn list_chunks(lengths: ChunkLengths, row_count: u32, is_alone: bool) -> Vec<u32> {
        let mut chunks = Vec::new();
        while let issued_rows = chunks.iter().sum()
            && issued_rows < row_count
        {
            chunks.push(lengths.choose_chunk_rows(issued_rows, row_count - issued_rows, is_alone));
        }
        chunks
    }

    #[test]
    fn only_a_long_prompt_in_an_empty_chain_is_tapered() {
        assert_eq!(list_chunks(LENGTHS, 340, true), [10, 20, 40, 40, 40, 40, 40, 40, 40, 20, 10]);
        assert_eq!(list_chunks(LENGTHS, 340, false), [38, 38, 38, 38, 38, 38, 38, 37, 37]);
        assert_eq!(list_chunks(LENGTHS, 81, true), [27, 27, 27]);
    }

    #[test]
    fn chunks_grow_with_the_prompt_unless_they_would_delay_decode_rows() {
        let find_longest = |lengths, row_count, is_alone| list_chunks(lengths, row_count, is_alone).into_iter().max();
        assert_eq!(
            [1280, 3200, 32_000].map(|row_count| find_longest(LENGTHS, row_count, true)),
            [40, 98, 160].map(Some)
        );
        assert_eq!(find_longest(LENGTHS, 32_000, false), Some(40));
        assert_eq!(
            find_longest(ChunkLengths { max_rows: 100, runs_in_steps: true, ..LENGTHS }, 32_000, false),
            Some(100)
        );
    }
}
