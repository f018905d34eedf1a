use super::*;
use bytemuck::Zeroable;
use layerpool_kernels::samples::SampleGenerator;
use layerpool_kernels::{DeltaRow, apply_delta_rule, compute_delta_outputs};

fn generate_rows(seed: u64, key_size: usize, row_count: usize) -> Vec<DeltaRow> {
    let (mut generator, mut rows) = (SampleGenerator::new(seed), vec![DeltaRow::zeroed(); row_count]);
    let mut generate_head = |magnitude| -> [f32; 128] { generator.generate_values(128, magnitude).try_into().unwrap() };
    for row in &mut rows {
        [row.query, row.key, row.values] = [1.0, (key_size as f32).sqrt().recip(), 1.0].map(&mut generate_head);
        row.decays = generate_head(0.2).map(|value| 0.8 + value);
        row.update_rate = 0.5 + generate_head(0.5)[0];
    }
    rows
}

proptest! {
    #![proptest_config(create_config(24))]

    #[test]
    fn outputs_follow_the_recurrence_and_depend_on_no_split_or_instruction_set(
        seed: u64, key_size in 1..=128usize, tile_count in 1..=4usize, row_count in 1..40usize, call_rows in 1..9usize,
    ) {
        let (inputs, value_size) = (generate_rows(seed, key_size, row_count), 32 * tile_count);
        let mut expected_rows = inputs.clone();
        compute_delta_outputs(Isa::Scalar, key_size, &vec![0.0; key_size * value_size], &mut expected_rows);
        for column in 0..value_size {
            let mut state = vec![0.0f32; key_size];
            for (row, actual) in inputs.iter().zip(&expected_rows) {
                state.iter_mut().zip(row.decays).for_each(|(element, decay)| *element *= decay);
                let update = (row.values[column] - compute_dot(&state, &row.key) as f32) * row.update_rate;
                state.iter_mut().zip(row.key).for_each(|(element, key)| *element += key * update);
                assert_close(actual.values[column], compute_dot(&state, &row.query), 1e-5);
            }
        }
        for isa in Isa::list_supported() {
            let (mut state, mut rows) = (vec![0.0; key_size * value_size], inputs.clone());
            rows.chunks_mut(call_rows).for_each(|rows| apply_delta_rule(isa, key_size, &mut state, rows));
            for (actual, expected) in rows.iter().zip(&expected_rows) {
                prop_assert_eq!(get_bits(&actual.values), get_bits(&expected.values));
            }
        }
    }
}
