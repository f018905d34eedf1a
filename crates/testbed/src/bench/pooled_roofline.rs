//! The time that recorded requests would take if all of a chain's machines read and multiplied without a pause.

use crate::load::{RequestRecord, Usage};
use crate::status::MemberStatus;
use layerpool_types::{ComputeSpeed, ModelProfile, ShardProfile};
use std::fmt;

/// The larger of the two times bounds a server that reads the weights once for each decode row.
pub struct PooledRoofline {
    /// The sums of the rates that the stages' nodes measured: bytes, matrix operations and attention operations.
    rates: [f64; 3],
    /// For reading every decode row's weights and KV, the head included.
    read_seconds: f64,
    /// For the arithmetic of all rows.
    arithmetic_seconds: f64,
    /// The requests' durations, divided by the number in flight.
    measured_seconds: f64,
}

impl PooledRoofline {
    /// `records` ran with `user_count` requests in flight, and `members` are the machines that count.
    pub fn new<'a>(
        profile: &ModelProfile,
        members: impl Iterator<Item = &'a MemberStatus> + Clone,
        records: &[RequestRecord],
        user_count: usize,
    ) -> Self {
        let sum_rates = |get_rate: fn(ComputeSpeed) -> u64| {
            members.clone().filter_map(|member| member.compute_speed).map(get_rate).sum::<u64>() as f64
        };
        let rates = [
            sum_rates(|speed| speed.read_bytes_per_second),
            sum_rates(|speed| speed.matrix_operations_per_second),
            sum_rates(|speed| speed.attention_operations_per_second),
        ];
        let work: Vec<_> = records.iter().filter_map(|record| Some(count_work(profile, record.usage?))).collect();
        let [read_seconds, matrix_seconds, attention_seconds] =
            std::array::from_fn(|index| work.iter().map(|amounts| amounts[index]).sum::<f64>() / rates[index]);
        let request_seconds: f64 = records.iter().map(|record| record.end_time - record.start_time).sum();
        Self {
            rates,
            read_seconds,
            arithmetic_seconds: matrix_seconds + attention_seconds,
            measured_seconds: request_seconds / user_count as f64,
        }
    }

    pub fn compute_percent(&self) -> f64 {
        100.0 * self.read_seconds.max(self.arithmetic_seconds) / self.measured_seconds
    }
}

/// The bytes read, the matrix operations and the attention operations of one request.
fn count_work(profile: &ModelProfile, usage: Usage) -> [f64; 3] {
    let sum_layers = |get_value: fn(&ShardProfile) -> u64| profile.layers.iter().map(get_value).sum::<u64>() as f64;
    let [cached_tokens, prompt_tokens, output_tokens] =
        [usage.cached_tokens, usage.prompt_tokens, usage.completion_tokens].map(|count| count as f64);
    // The last output token is never a row. The row at position `p` attends to `p + 1` positions.
    let end = prompt_tokens + output_tokens - 1.0;
    let sum_attention = |start: f64, count: fn(&ShardProfile, f64) -> f64| -> f64 {
        let position_counts = start as u64 + 1..=end as u64;
        position_counts.flat_map(|length| profile.layers.iter().map(move |layer| count(layer, length as f64))).sum()
    };
    let selected_share = f64::from(profile.active_expert_count) / f64::from(profile.expert_count.max(1));
    let row_bytes =
        sum_layers(|layer| layer.shared_read_bytes) + selected_share * sum_layers(|layer| layer.expert_bytes);
    [
        (end - prompt_tokens) * row_bytes
            + sum_attention(prompt_tokens, ShardProfile::count_attention_bytes)
            + output_tokens * profile.head.shared_read_bytes as f64,
        (end - cached_tokens) * sum_layers(|layer| layer.matrix_operations)
            + output_tokens * profile.head.matrix_operations as f64,
        sum_attention(cached_tokens, ShardProfile::count_attention_operations),
    ]
}

impl fmt::Display for PooledRoofline {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { rates, read_seconds, arithmetic_seconds, measured_seconds } = *self;
        let [read_rate, matrix_rate, attention_rate] = rates.map(|rate| rate / 1e9);
        write!(
            formatter,
            "{:.1}% of the pooled roofline: {measured_seconds:.1} s, against reading for {read_seconds:.1} s at \
             {read_rate:.0} GB/s and arithmetic for {arithmetic_seconds:.1} s at {matrix_rate:.0} GOP/s in matrices and \
             {attention_rate:.0} in attention",
            self.compute_percent()
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_decode_rows_read_and_only_uncached_rows_multiply() {
        let layer = ShardProfile {
            shared_read_bytes: 100,
            expert_bytes: 800,
            kv_bytes_per_token: 2,
            matrix_operations: 1000,
            attention_operations: 3,
            ..Default::default()
        };
        let head = ShardProfile { shared_read_bytes: 50, matrix_operations: 70, ..Default::default() };
        let profile = ModelProfile {
            layers: vec![layer; 2],
            head,
            expert_count: 8,
            active_expert_count: 2,
            ..Default::default()
        };
        // Prompt rows attend to 9 and 10 positions, and decode rows to 11 and 12.
        let usage = Usage { prompt_tokens: 10, cached_tokens: 8, completion_tokens: 3 };
        let expected = [2 * (2 * 300 + 23 * 2) + 3 * 50, 2 * 4 * 1000 + 3 * 70, 2 * 42 * 3];
        assert_eq!(count_work(&profile, usage), expected.map(f64::from));
    }
}
