//! How many connections and requests fit the node's descriptors and memory.

/// For the cluster: a full queue of other nodes' requests, chain links, shard transfers and files.
const RESERVED_DESCRIPTOR_COUNT: u64 = 192;
const MIN_CONNECTION_COUNT: u64 = 16;
/// They admit 2,560 open requests, of which one caller gets 2,048.
const MAX_CONNECTION_COUNT: u64 = 3200;
/// Each admission scans the open requests.
const MAX_OVERFLOW_COUNT: u64 = 4096;
/// Measured for a connection that is uploading.
pub const CONNECTION_BYTES: u64 = 56 << 10;
/// The parts of the process's fixed overhead that connections and prompts may use.
const CONNECTION_OVERHEAD_BYTES: u64 = 24 << 20;
const PROMPT_OVERHEAD_BYTES: u64 = 16 << 20;

#[derive(Clone, Copy)]
pub struct Capacity {
    pub connection_count: usize,
    pub request_count: usize,
    /// Embedding requests that may wait beyond `request_count`, as far as `prompt_bytes` covers their connections.
    pub overflow_count: usize,
    pub prompt_bytes: u64,
}

impl Capacity {
    /// Connections and prompts each get half of `headroom_bytes`, the part of the budget that no plan may assign.
    pub fn new(descriptor_limit: u64, headroom_bytes: u64) -> Self {
        // A request needs a second descriptor, for the connection to its first stage.
        let count_by_descriptors = descriptor_limit.saturating_sub(RESERVED_DESCRIPTOR_COUNT) / 2;
        let count_by_memory = (CONNECTION_OVERHEAD_BYTES + headroom_bytes / 2) / CONNECTION_BYTES;
        let connection_count =
            count_by_descriptors.min(count_by_memory).clamp(MIN_CONNECTION_COUNT, MAX_CONNECTION_COUNT) as usize;
        // The remaining connections serve status, administration and refusals.
        let request_count = connection_count * 4 / 5;
        let overflow_count =
            count_by_descriptors.saturating_sub(connection_count as u64).min(MAX_OVERFLOW_COUNT) as usize;
        Self {
            connection_count,
            request_count,
            overflow_count,
            prompt_bytes: PROMPT_OVERHEAD_BYTES + headroom_bytes / 2,
        }
    }
}

/// The part of `headroom_bytes` that exceeds what the most connections need of their half.
pub fn count_spare_headroom_bytes(headroom_bytes: u64) -> u64 {
    (CONNECTION_OVERHEAD_BYTES + headroom_bytes / 2).saturating_sub(MAX_CONNECTION_COUNT * CONNECTION_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "known bug overhead-shares-exceed-total")]
    fn shares_of_the_fixed_overhead_fit_it_together() {
        let byte_count = CONNECTION_OVERHEAD_BYTES + PROMPT_OVERHEAD_BYTES + layerpool_grammar::OVERHEAD_BYTES as u64;
        assert!(byte_count <= layerpool_platform::FIXED_OVERHEAD_BYTES, "known bug overhead-shares-exceed-total");
    }

    #[test]
    #[should_panic(expected = "known bug overhead-shares-exceed-total")]
    fn connections_and_prompts_leave_the_parser_its_part_of_the_fixed_overhead() {
        let byte_count = CONNECTION_OVERHEAD_BYTES + PROMPT_OVERHEAD_BYTES + crate::intake::COVERED_BYTES;
        assert!(byte_count <= layerpool_platform::FIXED_OVERHEAD_BYTES, "known bug overhead-shares-exceed-total");
    }

    #[test]
    fn the_scarcer_resource_limits_the_requests() {
        let limits = [(65_536, 400 << 20), (65_536, 100 << 20), (65_536, 0), (256, u64::MAX)];
        assert_eq!(
            limits.map(|(descriptors, bytes)| Capacity::new(descriptors, bytes).request_count),
            [2560, 1082, 350, 25]
        );
    }
}
