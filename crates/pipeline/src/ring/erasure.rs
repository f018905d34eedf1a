//! Splits a message into datagram-sized pieces with Reed-Solomon redundancy, and restores it from any sufficient subset.
//!
//! The library's other engines allocate a table of 8 MB, which a node's fixed overhead cannot hold.

use reed_solomon_simd::engine::Naive;
use reed_solomon_simd::rate::{DefaultRateDecoder, DefaultRateEncoder, RateDecoder, RateEncoder};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Leaves room for a piece's header in a datagram.
const MAX_PIECE_BYTES: usize = 1216;
/// Above the activations of one row of any known model.
const MAX_MESSAGE_BYTES: usize = 128 << 10;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Piece {
    message_bytes: usize,
    /// The pieces of the message itself come first, then the recovery pieces.
    index: usize,
    #[serde(with = "serde_bytes")]
    bytes: Vec<u8>,
}

#[derive(Clone, Copy)]
struct Layout {
    original_count: usize,
    recovery_count: usize,
    piece_bytes: usize,
}

impl Layout {
    /// At 4% independent loss, fewer than one message in a thousand is then unrecoverable.
    fn new(message_bytes: usize) -> Option<Self> {
        let original_count = message_bytes.div_ceil(MAX_PIECE_BYTES);
        (1..=MAX_MESSAGE_BYTES).contains(&message_bytes).then(|| Self {
            original_count,
            recovery_count: 2 + original_count / 4,
            piece_bytes: message_bytes.div_ceil(original_count).next_multiple_of(2),
        })
    }
}

/// Returns `None` for a message that is empty or longer than [`MAX_MESSAGE_BYTES`].
pub fn split_message(mut message: Vec<u8>) -> Option<Vec<Piece>> {
    let message_bytes = message.len();
    let Layout { original_count, recovery_count, piece_bytes } = Layout::new(message_bytes)?;
    message.resize(original_count * piece_bytes, 0);
    let mut encoder = DefaultRateEncoder::new(original_count, recovery_count, piece_bytes, Naive::new(), None).ok()?;
    message.chunks(piece_bytes).try_for_each(|piece| encoder.add_original_shard(piece)).ok()?;
    let recovery = encoder.encode().ok()?;
    let pieces = message.chunks(piece_bytes).chain(recovery.recovery_iter()).map(<[u8]>::to_vec);
    Some(pieces.enumerate().map(|(index, bytes)| Piece { message_bytes, index, bytes }).collect())
}

/// The pieces of one message that have arrived.
#[derive(Default)]
pub struct Assembly {
    pieces: BTreeMap<usize, Vec<u8>>,
    is_complete: bool,
}

impl Assembly {
    /// Returns the message once, with the piece that completes it. Ignores malformed pieces.
    pub fn add_piece(&mut self, Piece { message_bytes, index, bytes }: Piece) -> Option<Vec<u8>> {
        let Layout { original_count, recovery_count, piece_bytes } = Layout::new(message_bytes)?;
        if self.is_complete || index >= original_count + recovery_count || bytes.len() != piece_bytes {
            return None;
        }
        self.pieces.insert(index, bytes);
        self.is_complete = self.pieces.len() >= original_count;
        if !self.is_complete {
            return None;
        }
        let mut originals = std::mem::take(&mut self.pieces);
        let recovery = originals.split_off(&original_count);
        if !recovery.is_empty() {
            let mut decoder =
                DefaultRateDecoder::new(original_count, recovery_count, piece_bytes, Naive::new(), None).ok()?;
            originals.iter().try_for_each(|(&index, bytes)| decoder.add_original_shard(index, bytes)).ok()?;
            recovery
                .iter()
                .try_for_each(|(index, bytes)| decoder.add_recovery_shard(index - original_count, bytes))
                .ok()?;
            originals
                .extend(decoder.decode().ok()?.restored_original_iter().map(|(index, bytes)| (index, bytes.to_vec())));
        }
        let mut message = originals.into_values().collect::<Vec<_>>().concat();
        message.truncate(message_bytes);
        Some(message)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::{collection::vec, prelude::*};
    use rand::{SeedableRng, seq::SliceRandom};

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(64))]

        #[test]
        fn any_sufficient_subset_restores_the_message_once(message in vec(any::<u8>(), 1..30_000), seed: u64) {
            let mut pieces = split_message(message.clone()).unwrap();
            pieces.shuffle(&mut rand_chacha::ChaCha8Rng::seed_from_u64(seed));
            let mut assembly = Assembly::default();
            let results: Vec<_> = pieces.into_iter().map(|piece| assembly.add_piece(piece)).collect();
            prop_assert_eq!(results.iter().flatten().count(), 1);
            prop_assert_eq!(results[message.len().div_ceil(MAX_PIECE_BYTES) - 1].as_ref(), Some(&message));
        }

        #[test]
        fn inconsistent_pieces_yield_nothing_oversized(headers in vec((0..4000usize, 0..8usize), 0..20)) {
            let mut assembly = Assembly::default();
            for (message_bytes, index) in headers {
                let bytes = vec![7; Layout::new(message_bytes).map_or(0, |layout| layout.piece_bytes)];
                let message = assembly.add_piece(Piece { message_bytes, index, bytes });
                prop_assert!(message.is_none_or(|message| message.len() <= message_bytes));
            }
        }
    }
}
