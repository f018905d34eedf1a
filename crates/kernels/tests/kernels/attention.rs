use std::ops::Range;

use layerpool_kernels::samples::SampleGenerator;
use layerpool_kernels::*;
use proptest::prelude::*;

use crate::{assert_close, compute_dot, create_config, get_bits};

/// A sequence whose last `row_count` positions have queries.
struct Sequence {
    shape: KvShape,
    keys: Vec<Vec<f32>>,
    values: Vec<Vec<f32>>,
    queries: Vec<f32>,
    row_count: usize,
    head_count: usize,
    window_positions: usize,
    sinks: Vec<f32>,
}

struct Cache {
    shape: KvShape,
    memory: Vec<u8>,
    page_table: Vec<u32>,
}

impl Cache {
    fn get_pages(&self) -> KvPages<'_> {
        let Cache { shape, memory, page_table } = self;
        KvPages::new(*shape, KvMemory::new(memory), page_table)
    }
}

impl Sequence {
    fn generate_random(widths: (usize, usize), position_count: usize, row_count: usize, head_count: usize) -> Sequence {
        let mut generator = SampleGenerator::new(position_count as u64);
        let mut generate_rows = |width| (0..position_count).map(|_| generator.generate_values(width, 1.0)).collect();
        let (keys, mut values): (Vec<Vec<f32>>, _) = (generate_rows(widths.0), generate_rows(widths.1));
        let queries = generator.generate_values(row_count * head_count * widths.0, 10.0);
        // A key that exceeds its value by 64 dimensions stands for a latent one.
        let shape = if widths.0 == widths.1 + 64 {
            values = keys.iter().map(|key| key[..widths.1].to_vec()).collect();
            KvShape::with_latent_keys(widths.1, 64)
        } else {
            KvShape::new(widths.0, widths.1)
        };
        Sequence {
            shape: shape.unwrap(),
            keys,
            values,
            queries,
            row_count,
            head_count,
            window_positions: usize::MAX,
            sinks: Vec::new(),
        }
    }

    /// Stores `position_count` positions in pages of reverse order, whose other bytes are `stale_byte`.
    fn store_positions(&self, isa: Isa, position_count: usize, stale_byte: u8) -> Cache {
        let pool_size = self.shape.get_pool_size();
        let (page_count, page_bytes) =
            ((position_count * pool_size).div_ceil(PAGE_POSITIONS), self.shape.get_page_bytes());
        let page_table: Vec<u32> = (0..page_count as u32).rev().collect();
        let mut memory = vec![stale_byte; page_count * page_bytes];
        for position in 0..position_count {
            let pool_end = (position + 1) * pool_size - 1;
            let index = page_table[pool_end / PAGE_POSITIONS] as usize * PAGE_POSITIONS + pool_end % PAGE_POSITIONS;
            store_position(isa, self.shape, &mut memory, index, &self.keys[position], &self.values[position]);
        }
        Cache { shape: self.shape, memory, page_table }
    }

    fn get_scale(&self) -> f32 {
        1.0 / (self.shape.get_key_width() as f32).sqrt()
    }

    fn select_queries(&self, rows: Range<usize>, heads: Range<usize>) -> AttentionQueries<'_> {
        let row_stride = self.head_count * self.shape.get_key_width();
        AttentionQueries {
            values: &self.queries[rows.start * row_stride + heads.start * self.shape.get_key_width()..],
            row_stride,
            row_count: rows.len(),
            head_count: heads.len(),
            first_position: self.keys.len() - self.row_count + rows.start,
            scale: self.get_scale(),
            sinks: self.sinks.get(heads).unwrap_or_default(),
        }
    }

    fn attend_all(&self, isa: Isa) -> Vec<f32> {
        let row_stride = self.head_count * self.shape.get_value_width();
        let mut results = vec![f32::NAN; self.row_count * row_stride];
        let (cache, queries) =
            (self.store_positions(isa, self.keys.len(), 0), self.select_queries(0..self.row_count, 0..self.head_count));
        compute_attention(
            isa,
            &cache.get_pages().limit_to_window(self.window_positions),
            &queries,
            OutputRows::new(&mut results, row_stride),
        );
        results
    }

    /// Checks each result within `tolerance`, and returns the root mean square error relative to the results.
    fn assert_accurate(&self, tolerance: f64) -> f64 {
        let results = self.attend_all(Isa::detect_best());
        let (mut error_squares, mut result_squares) = (0.0, 0.0);
        let queries = self.queries.chunks(self.shape.get_key_width());
        for (index, (query, results)) in queries.zip(results.chunks(self.shape.get_value_width())).enumerate() {
            let keys = &self.keys[..=self.keys.len() - self.row_count + index / self.head_count];
            let mut scores: Vec<f64> =
                keys.iter().map(|key| compute_dot(query, key) * f64::from(self.get_scale())).collect();
            scores[..keys.len().saturating_sub(self.window_positions)].fill(f64::NEG_INFINITY);
            let maximum = scores.iter().copied().fold(f64::MIN, f64::max);
            let weights: Vec<f64> = scores.iter().map(|score| libm::exp(score - maximum)).collect();
            let sink_weight =
                self.sinks.get(index % self.head_count).map_or(0.0, |&sink| libm::exp(f64::from(sink) - maximum));
            let weight_sum = weights.iter().sum::<f64>() + sink_weight;
            for (column, &result) in results.iter().enumerate() {
                let terms = weights.iter().zip(&self.values).map(|(weight, value)| weight * f64::from(value[column]));
                let expected = terms.sum::<f64>() / weight_sum;
                assert_close(result, expected, tolerance);
                error_squares += (f64::from(result) - expected) * (f64::from(result) - expected);
                result_squares += expected * expected;
            }
        }
        (error_squares / result_squares).sqrt()
    }
}

#[test]
fn attention_matches_double_precision() {
    for (widths, position_count, max_error) in [
        ((64, 64), 5, 1e-3),
        ((80, 80), 258, 1e-3),
        ((576, 512), 500, 1e-3),
        ((128, 128), 3000, 1e-3),
        ((576, 512), 900, 1e-3),
        ((128, 128), 30_000, 1e-3),
    ] {
        let sequence = Sequence::generate_random(widths, position_count, 4, 3);
        let relative_error = sequence.assert_accurate(3.0 * max_error);
        assert!(relative_error < max_error, "widths {widths:?} have relative error {relative_error}");
    }
}

#[test]
fn attention_is_as_accurate_beyond_position_512_as_before_it() {
    let [short_error, long_error] = [500, 900]
        .map(|position_count| Sequence::generate_random((576, 512), position_count, 4, 3).assert_accurate(0.12));
    assert!(long_error < 2.0 * short_error, "relative error {long_error}, against {short_error}");
}

#[test]
fn large_key_biases_stay_accurate_in_distant_chunks() {
    let mut sequence = Sequence::generate_random((128, 128), 3000, 2, 4);
    sequence.keys.iter_mut().for_each(|key| key[3] += 300.0);
    assert!(sequence.assert_accurate(1e-2) < 2e-2);
}

#[test]
fn heads_in_several_blocks_match_double_precision() {
    assert!(Sequence::generate_random((64, 64), CHUNK_POSITIONS + 1, 2, 130).assert_accurate(3e-3) < 1e-3);
}

#[test]
fn outlier_channels_and_a_dominant_position_stay_accurate() {
    let mut sequence = Sequence::generate_random((128, 128), 700, 2, 4);
    sequence.keys.iter_mut().for_each(|key| key[3] += 50.0);
    sequence.queries.chunks_mut(128).for_each(|query| query[3] = 10.0);
    sequence.keys[0][3] += 12.0;
    sequence.values[0].iter_mut().for_each(|value| *value *= 0.01);
    let relative_error = sequence.assert_accurate(1e-2);
    assert!(relative_error < 5e-3, "relative error {relative_error}");
}

#[test]
fn extreme_codes_do_not_overflow() {
    for fill_value in [1.0, -1.0, 0.0] {
        let mut sequence = Sequence::generate_random((1024, 16), 2 * CHUNK_POSITIONS, 1, 1);
        sequence.keys.iter_mut().chain(&mut sequence.values).for_each(|row| row.fill(fill_value));
        sequence.queries.fill(fill_value);
        sequence.assert_accurate(1e-3);
    }
}

/// A longer `period` concentrates the norm in fewer dimensions.
#[test]
fn parallel_keys_and_queries_do_not_overflow_in_distant_chunks() {
    for (period, sign) in [128, 64, 32, 16, 8, 2].into_iter().flat_map(|period| [(period, 1.0), (period, -1.0)]) {
        let mut sequence = Sequence::generate_random((128, 128), 3 * CHUNK_POSITIONS, 1, 1);
        let create_row = |value| (0..128).map(|index| if index % period == 0 { value } else { 0.0 }).collect();
        sequence.queries = create_row(0.2);
        for (position, (key, value)) in sequence.keys.iter_mut().zip(&mut sequence.values).enumerate() {
            let sign = if (position / PAGE_POSITIONS).is_multiple_of(2) { sign } else { -sign };
            (*key, *value) = (create_row(sign), vec![sign; 128]);
        }
        sequence.assert_accurate(1e-2);
        for isa in Isa::list_supported() {
            assert_eq!(get_bits(&sequence.attend_all(isa)), get_bits(&sequence.attend_all(Isa::Scalar)), "{isa}");
        }
    }
}

#[test]
fn equal_weights_do_not_overflow_a_sum_of_latent_outliers() {
    let mut sequence = Sequence::generate_random((576, 512), 3 * CHUNK_POSITIONS, 1, 2);
    sequence.keys.iter_mut().chain(&mut sequence.values).for_each(|row| row[7] = -100.0);
    sequence.queries.fill(0.0);
    assert!(sequence.assert_accurate(0.1) < 1e-3);
}

#[test]
fn windows_and_sinks_match_double_precision_for_any_instruction_set_and_batch() {
    for window_positions in [1, 128, 300, 600] {
        let (row_count, sinks) = (300, vec![-200.0, 7.0, 200.0]);
        let sequence = Sequence { window_positions, sinks, ..Sequence::generate_random((64, 64), 900, row_count, 3) };
        assert!(sequence.assert_accurate(3e-3) < 1e-3);
        let expected = sequence.attend_all(Isa::Scalar);
        for isa in Isa::list_supported() {
            let (cache, mut results) = (sequence.store_positions(isa, 900, 0xFF), vec![f32::NAN; expected.len()]);
            let pages = cache.get_pages().limit_to_window(window_positions);
            for (row, results) in results.chunks_mut(3 * 64).enumerate() {
                compute_attention(
                    isa,
                    &pages,
                    &sequence.select_queries(row..row + 1, 0..3),
                    OutputRows::new(results, 0),
                );
            }
            assert!(get_bits(&results) == get_bits(&expected), "{isa}, window_positions {window_positions}");
            assert!(get_bits(&sequence.attend_all(isa)) == get_bits(&expected), "{isa}");
        }
    }
}

#[test]
fn selected_positions_give_the_bits_of_a_sequence_of_only_those() {
    let sequence = Sequence::generate_random((576, 512), 1500, 1, 64);
    let positions: Vec<u32> = (0..1500).filter(|position| position % 7 < 3 && position / 64 != 5).collect();
    let select_rows = |rows: &[Vec<f32>]| positions.iter().map(|&position| rows[position as usize].clone()).collect();
    let (keys, values) = (select_rows(&sequence.keys), select_rows(&sequence.values));
    let selected = Sequence { keys, values, queries: sequence.queries.clone(), sinks: Vec::new(), ..sequence };
    let expected = get_bits(&selected.attend_all(Isa::Scalar));
    for isa in Isa::list_supported() {
        let mut cache = sequence.store_positions(isa, 1500, 0xFF);
        // Reading this page would panic.
        cache.page_table[5] = u32::MAX;
        let (pages, mut results) = (cache.get_pages().select_positions(&positions), vec![f32::NAN; expected.len()]);
        compute_attention(isa, &pages, &selected.select_queries(0..1, 0..64), OutputRows::new(&mut results, 0));
        assert!(get_bits(&results) == expected, "{isa}");
    }
}

#[test]
fn pooled_keys_and_appended_records_give_the_bits_of_one_sequence() {
    let mut sequence = Sequence::generate_random((512, 512), 700, 1, 20);
    (sequence.shape, sequence.values) = (KvShape::with_pooled_keys(512, 1).unwrap(), sequence.keys.clone());
    assert!(sequence.assert_accurate(3e-3) < 1e-3);
    let (expected, record_bytes) = (get_bits(&sequence.attend_all(Isa::Scalar)), sequence.shape.get_record_bytes());
    for isa in Isa::list_supported() {
        for (pool_size, pooled_count) in [(4, 570), (128, 3), (128, 0)] {
            sequence.shape = KvShape::with_pooled_keys(512, pool_size).unwrap();
            let (cache, mut records) = (sequence.store_positions(isa, pooled_count, 0xFF), vec![0; 700 * record_bytes]);
            for (record, key) in records.chunks_mut(record_bytes).zip(&sequence.keys) {
                store_record(isa, sequence.shape, key, record);
            }
            let (first_run, last_run) = records[pooled_count * record_bytes..].split_at(5 * record_bytes);
            let (runs, mut results) = ([first_run, &[], last_run], vec![f32::NAN; expected.len()]);
            let pages = cache.get_pages().append_records(pooled_count, &runs);
            compute_attention(isa, &pages, &sequence.select_queries(0..1, 0..20), OutputRows::new(&mut results, 0));
            assert!(get_bits(&results) == expected, "{isa}, pool_size {pool_size}");
        }
    }
}

#[test]
fn index_scores_of_several_rows_equal_those_of_each_row() {
    let (position_count, row_count) = (300, MAX_INDEX_ROWS + 3);
    for (width, head_count, pool_size) in [(128, 32, 1), (32, 5, 4), (MAX_POOLED_INDEX_WIDTH, 50, 4)] {
        let mut sequence = Sequence::generate_random((width, width), position_count, row_count, head_count);
        (sequence.shape, sequence.values) = match pool_size {
            1 => (KvShape::without_values(width).unwrap(), vec![Vec::new(); position_count]),
            _ => (KvShape::with_pooled_keys(width, pool_size).unwrap(), sequence.keys.clone()),
        };
        let (isa, weights) = (Isa::detect_best(), SampleGenerator::new(1).generate_values(row_count * head_count, 1.0));
        let cache = sequence.store_positions(isa, position_count, 0xFF);
        let compute_scores = |rows: std::ops::Range<usize>| {
            let mut scores = vec![Vec::<f32>::new(); rows.len()];
            let weights = &weights[rows.start * head_count..rows.end * head_count];
            let queries =
                AttentionQueries { first_position: position_count - 1, ..sequence.select_queries(rows, 0..head_count) };
            let receive_scores = &mut |row: usize, _, chunk_scores: &[f32]| scores[row].extend(chunk_scores);
            compute_index_scores(isa, &cache.get_pages(), &queries, weights, 0..2, receive_scores);
            scores
        };
        let expected = Vec::from_iter((0..row_count).flat_map(|row| compute_scores(row..row + 1)));
        assert!(compute_scores(0..row_count) == expected && expected[0].len() == position_count);
    }
}

#[test]
fn index_scores_match_double_precision_for_any_instruction_set_and_split() {
    for (width, head_count, position_count, pool_size) in [
        (128, 32, 1100, 1),
        (16, 1, 300, 1),
        (80, 13, 512, 1),
        (1024, MAX_INDEX_HEADS, 260, 1),
        (32, 5, 601, 4),
        (MAX_POOLED_INDEX_WIDTH, MAX_INDEX_HEADS, 260, 16),
    ] {
        let mut sequence = Sequence::generate_random((width, width), position_count, 1, head_count);
        sequence.shape = KvShape::without_values(width).unwrap();
        sequence.values.iter_mut().for_each(Vec::clear);
        if pool_size > 1 {
            (sequence.shape, sequence.values) =
                (KvShape::with_pooled_keys(width, pool_size).unwrap(), sequence.keys.clone());
        }
        let weights = SampleGenerator::new(1).generate_values(head_count, 1.0);
        let compute_scores = |isa, first_chunk_count: usize| {
            let (cache, mut scores) = (sequence.store_positions(isa, position_count, 0xFF), Vec::new());
            for chunks in [0..first_chunk_count, first_chunk_count..position_count.div_ceil(CHUNK_POSITIONS)] {
                let queries = sequence.select_queries(0..1, 0..head_count);
                compute_index_scores(
                    isa,
                    &cache.get_pages(),
                    &queries,
                    &weights,
                    chunks,
                    &mut |_, start, chunk_scores| {
                        assert_eq!(start, scores.len());
                        scores.extend(chunk_scores);
                    },
                );
            }
            scores
        };
        let scores = compute_scores(Isa::Scalar, 0);
        assert_eq!(scores.len(), position_count);
        for (&score, key) in scores.iter().zip(&sequence.keys) {
            let terms = sequence.queries.chunks(width).zip(&weights);
            let sum: f64 = terms.map(|(query, &weight)| f64::from(weight) * compute_dot(query, key).max(0.0)).sum();
            assert_close(score, sum * f64::from(sequence.get_scale()), 2e-3 * (head_count as f64).sqrt());
        }
        for isa in Isa::list_supported() {
            assert!(get_bits(&compute_scores(isa, 1)) == get_bits(&scores), "{isa}");
        }
    }
}

#[test]
fn a_latent_vector_is_stored_once() {
    assert_eq!(KvShape::with_latent_keys(512, 64).unwrap().get_page_bytes(), PAGE_POSITIONS * (2 * 576 + 4));
}

#[test]
fn invalid_widths_are_refused() {
    for width in [0, 100, 1040] {
        assert_eq!(KvShape::new(width, 64), Err(ShapeError::HeadWidth { width }));
        assert_eq!(KvShape::new(64, width), Err(ShapeError::HeadWidth { width }));
    }
}

proptest! {
    #![proptest_config(create_config(32))]

    #[test]
    fn bits_do_not_depend_on_instruction_set_batch_split_or_stale_bytes(
        widths in prop::sample::select(vec![(16, 16), (64, 64), (48, 80), (128, 128), (576, 32), (96, 32), (144, 80)]),
        first_position in prop_oneof![0usize..800, 240usize..260, 1500usize..1600],
        // The second case has more heads than a tile or a block has queries.
        (row_count, head_count) in prop_oneof![3 => (1usize..24, 1usize..14), 1 => (1usize..3, 40usize..160)],
        stale_byte in prop::sample::select(vec![0x7F, 0x80, 0xFF]),
    ) {
        let mut sequence = Sequence::generate_random(widths, first_position + row_count, row_count, head_count);
        // These queries have a dominant position, beside others that have none.
        sequence.queries.chunks_mut(widths.0).step_by(5).flatten().for_each(|value| *value *= 8.0);
        if first_position % 2 == 1 {
            sequence.sinks = SampleGenerator::new(1).generate_values(head_count, 12.0);
        }
        let expected = sequence.attend_all(Isa::Scalar);
        for isa in Isa::list_supported() {
            prop_assert_eq!(get_bits(&sequence.attend_all(isa)), get_bits(&expected), "{}", isa);

            // Some rows and heads, before the later positions are stored, with each chunk computed apart.
            let (row, heads) = (row_count / 2, head_count / 3..head_count);
            let chunk_end = (first_position + row + 1).next_multiple_of(CHUNK_POSITIONS) - first_position;
            let rows = row..chunk_end.min(row + 1 + usize::from(stale_byte != 0x80) * row_count / 3).min(row_count);
            let cache = sequence.store_positions(isa, first_position + rows.end, stale_byte);
            let queries = sequence.select_queries(rows.clone(), heads.clone());
            let partial_length = sequence.shape.get_partial_length(rows.len() * heads.len());
            let mut partials = vec![f32::NAN; (queries.first_position / CHUNK_POSITIONS + 1) * partial_length];
            let (first_partial, other_partials) = partials.split_at_mut(partial_length);
            let other_chunks = 1..1 + other_partials.len() / partial_length;
            compute_attention_chunks(isa, &cache.get_pages(), &queries, other_chunks, other_partials);
            compute_attention_chunks(isa, &cache.get_pages(), &queries, 0..1, first_partial);
            let row_width = heads.len() * widths.1;
            let merge_partials = |partials: &[&[f32]]| {
                let mut merged = vec![f32::NAN; rows.len() * row_width];
                merge_attention_chunks(isa, sequence.shape, &queries, partials, OutputRows::new(&mut merged, row_width));
                get_bits(&merged)
            };
            let get_expected_bits = |row| get_bits(&expected[(row * head_count + heads.start) * widths.1..][..row_width]);
            let expected = Vec::from_iter(rows.clone().flat_map(get_expected_bits));
            prop_assert_eq!(&merge_partials(&[&partials]), &expected, "{}", isa);

            // Each prefix of the chunks, accumulated in runs of up to two.
            let (chunk_count, mut prefix) = (partials.len() / partial_length, vec![f32::NAN; partial_length]);
            for start in (0..chunk_count).step_by(2) {
                let end = chunk_count.min(start + 2);
                accumulate_attention_chunks(isa, &cache.get_pages(), &queries, start..end, &mut prefix);
                prop_assert_eq!(&merge_partials(&[&prefix, &partials[end * partial_length..]]), &expected, "{}", isa);
            }
        }
    }
}
