//! The format of `MemberMessage::payload`: any number of parts, each a header, a 32-bit length and packed rows.

use super::{RowSums, WorkKey};
use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};
use std::{collections::VecDeque, ops::Range};

/// A payload of this size takes no further part.
const FULL_PAYLOAD_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PartKind {
    /// The sender's own sums, for the rows that the receiver adds up.
    Partial,
    /// The group's total, for the rows that the sender has added up.
    Total,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartHeader {
    pub key: WorkKey,
    pub pass_index: u32,
    pub kind: PartKind,
}

/// A receiver, and `MemberMessage::is_bulk`.
type Destination = (usize, bool);

#[derive(Default)]
pub struct Outbox {
    payloads: VecDeque<(Destination, Vec<u8>)>,
    /// The latest part, which is packed once if several members receive it.
    latest_part: Option<(PartHeader, Range<usize>)>,
    packed_rows: Vec<u8>,
}

impl Outbox {
    pub fn append_part(
        &mut self,
        destination: Destination,
        header: PartHeader,
        sums: &impl RowSums,
        rows: Range<usize>,
    ) {
        let part = Some((header, rows.clone()));
        if std::mem::replace(&mut self.latest_part, part.clone()) != part {
            self.packed_rows.clear();
            sums.pack_rows(rows, &mut self.packed_rows);
        }
        let index = self.payloads.iter().rposition(|(other, _)| *other == destination);
        let index = index.filter(|&index| self.payloads[index].1.len() < FULL_PAYLOAD_BYTES).unwrap_or_else(|| {
            self.payloads.push_back((destination, Vec::new()));
            self.payloads.len() - 1
        });
        let payload = &mut self.payloads[index].1;
        *payload = postcard::to_extend(&header, std::mem::take(payload)).expect("a vector accepts any header");
        payload.extend((self.packed_rows.len() as u32).to_le_bytes());
        payload.extend_from_slice(&self.packed_rows);
    }

    pub fn pop_payload(&mut self) -> Option<(usize, bool, Bytes)> {
        self.payloads.pop_front().map(|((receiver, is_bulk), payload)| (receiver, is_bulk, payload.into()))
    }
}

/// Removes the first part from `payload`. Returns `None` if that is malformed.
pub fn split_part(payload: &mut Bytes) -> Option<(PartHeader, Bytes)> {
    let (header, remainder) = postcard::take_from_bytes(payload).ok()?;
    payload.advance(payload.len() - remainder.len());
    let byte_count = payload.try_get_u32_le().ok()? as usize;
    (byte_count <= payload.len()).then(|| (header, payload.split_to(byte_count)))
}
