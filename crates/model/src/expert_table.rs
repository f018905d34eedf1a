//! The table that gives each token its experts, which is the only tensor of integers.
//!
//! It keeps the bits of its 32-bit integers under the type F32, whose values are copied without conversion.

use crate::assembly::StoredTensor;
use crate::bytes::Extent;
use std::io;

pub const EXPERT_TABLE_STEM: &str = "ffn_gate_tid2eid";
pub const GGML_I32_ID: u32 = 26;

/// `name` is from either file format.
pub fn is_expert_table(name: &str) -> bool {
    name.trim_end_matches(".weight").ends_with("tid2eid")
}

/// Makes the reading of an entry fail unless it is below `expert_count`.
pub fn restrict_entries(table: &mut StoredTensor, expert_count: usize) {
    table.data = map_entries(table.data.clone(), move |bytes| {
        let expert = u32::from_le_bytes(bytes);
        if (expert as usize) < expert_count { Ok(expert) } else { Err(u64::from(expert)) }
    });
}

/// Converts 64-bit integers.
pub fn narrow_entries(source: Extent) -> Extent {
    map_entries(source, |bytes| u32::try_from(u64::from_le_bytes(bytes)).map_err(|_| u64::from_le_bytes(bytes)))
}

/// The error of `convert_entry` is an invalid expert.
fn map_entries<const BYTES: usize>(
    source: Extent,
    convert_entry: impl Fn([u8; BYTES]) -> Result<u32, u64> + Send + Sync + 'static,
) -> Extent {
    source.convert_elements(BYTES, size_of::<u32>(), move |_, input, output| {
        for (&entry, output) in input.as_chunks().0.iter().zip(output.as_chunks_mut().0) {
            *output = convert_entry(entry).map(u32::to_le_bytes).map_err(|expert| {
                io::Error::new(
                    io::ErrorKind::InvalidData,
                    format!("{EXPERT_TABLE_STEM} lists the missing expert {expert}"),
                )
            })?;
        }
        Ok(())
    })
}
