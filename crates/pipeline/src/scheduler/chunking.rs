//! The length of a prompt's next chunk.

use super::SchedulerConfig;

/// A shorter prompt would lose more by its extra chunks than it gains.
const MIN_TAPERED_CHUNK_COUNT: u32 = 8;

/// The longest chunk for a prompt of `prompt_rows`. Each chunk reads the weights anew, and each row of the first and the
/// last chunk leaves the other stages idle. The result minimizes the sum of both losses.
pub fn choose_chunk_limit(config: &SchedulerConfig, prompt_rows: u32, is_alone: bool) -> u32 {
    let weight = if is_alone { 0.5 } else { 1.0 };
    let idle_stage_count = config.session_chunk_count.saturating_sub(2).max(1) as f32;
    let row_count = (weight * prompt_rows as f32 * config.base_chunk_rows as f32 / idle_stage_count).sqrt();
    (row_count as u32).clamp(config.base_chunk_rows, config.chunk_rows)
}

/// Splits the `remaining_rows` after `issued_rows` into chunks of equal size, of at most `chunk_rows`.
///
/// Most stages idle while the first chunk enters an empty chain and while the last one leaves it. A long prompt that
/// `is_alone` in its chain therefore starts and ends with a quarter and a half of a chunk.
pub fn choose_chunk_rows(issued_rows: u32, remaining_rows: u32, chunk_rows: u32, is_alone: bool) -> u32 {
    let split_evenly = |row_count: u32| row_count.div_ceil(row_count.div_ceil(chunk_rows));
    if !is_alone || issued_rows + remaining_rows < MIN_TAPERED_CHUNK_COUNT * chunk_rows {
        return split_evenly(remaining_rows);
    }
    let quarter_rows = chunk_rows.div_ceil(4);
    let tail_rows = [3 * quarter_rows, quarter_rows].into_iter().find(|&row_count| row_count < remaining_rows);
    split_evenly(remaining_rows - tail_rows.unwrap_or(0)).min(issued_rows + quarter_rows)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_chunks(row_count: u32, is_alone: bool) -> Vec<u32> {
        let mut chunks = Vec::new();
        while let issued_rows = chunks.iter().sum()
            && issued_rows < row_count
        {
            chunks.push(choose_chunk_rows(issued_rows, row_count - issued_rows, 40, is_alone));
        }
        chunks
    }

    #[test]
    fn only_a_long_prompt_in_an_empty_chain_is_tapered() {
        assert_eq!(list_chunks(340, true), [10, 20, 40, 40, 40, 40, 40, 40, 40, 20, 10]);
        assert_eq!(list_chunks(340, false), [38, 38, 38, 38, 38, 38, 38, 37, 37]);
        assert_eq!(list_chunks(81, true), [27, 27, 27]);
    }
}
