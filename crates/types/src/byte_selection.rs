//! The bytes of a shard that one member of a group needs.

use serde::{Deserialize, Serialize};
use std::io::{self, Read};
use std::ops::Range;

/// `run_count` ranges of `run_bytes` each, which start `stride_bytes` apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StridedRange {
    pub offset: u64,
    pub run_bytes: u64,
    pub stride_bytes: u64,
    pub run_count: u64,
}

/// Disjoint parts of `total_bytes` bytes, in ascending order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ByteSelection {
    pub ranges: Vec<StridedRange>,
    pub total_bytes: u64,
}

impl ByteSelection {
    /// Appends `run_count` rows of `stride_bytes` each, of which `selected` is selected.
    pub fn append_rows(&mut self, run_count: u64, stride_bytes: u64, selected: Range<u64>) {
        let (offset, run_bytes) = (self.total_bytes + selected.start, selected.end - selected.start);
        self.total_bytes += run_count * stride_bytes;
        if run_bytes == 0 {
            return;
        }
        if run_bytes == stride_bytes {
            let run_bytes = run_count * run_bytes;
            self.ranges.push(StridedRange { offset, run_bytes, stride_bytes: run_bytes, run_count: 1 });
        } else {
            self.ranges.push(StridedRange { offset, run_bytes, stride_bytes, run_count });
        }
    }

    pub fn count_selected_bytes(&self) -> u64 {
        self.ranges.iter().map(|range| range.run_count * range.run_bytes).sum()
    }

    pub fn count_selected_bytes_before(&self, offset: u64) -> u64 {
        let count_range_bytes = |range: &StridedRange| {
            let distance = offset.saturating_sub(range.offset).min(range.run_count * range.stride_bytes);
            distance / range.stride_bytes * range.run_bytes + range.run_bytes.min(distance % range.stride_bytes)
        };
        self.ranges.iter().map(count_range_bytes).sum()
    }

    /// Whether the runs are not empty, ascend without overlap, and end within `total_bytes`.
    pub fn is_valid(&self) -> bool {
        let append_range = |end: u64, range: &StridedRange| {
            let last_start =
                range.run_count.checked_sub(1)?.checked_mul(range.stride_bytes)?.checked_add(range.offset)?;
            let is_valid = range.offset >= end && (1..=range.stride_bytes).contains(&range.run_bytes);
            last_start.checked_add(range.run_bytes).filter(|_| is_valid)
        };
        self.ranges.iter().try_fold(0, append_range).is_some_and(|end| end <= self.total_bytes)
    }

    /// The parts that have the bytes `selected`, which counts only selected bytes.
    pub fn select_ranges(&self, selected: Range<u64>) -> Vec<StridedRange> {
        let (mut parts, mut position, mut range_start) = (Vec::new(), selected.start, 0);
        for range in &self.ranges {
            let range_end = range_start + range.run_count * range.run_bytes;
            while position < range_end.min(selected.end) {
                let (run, skipped_bytes) =
                    ((position - range_start) / range.run_bytes, (position - range_start) % range.run_bytes);
                let byte_count = range_end.min(selected.end) - position;
                let run_bytes = byte_count.min(range.run_bytes - skipped_bytes);
                let run_count = if run_bytes == range.run_bytes { byte_count / run_bytes } else { 1 };
                let offset = range.offset + run * range.stride_bytes + skipped_bytes;
                parts.push(StridedRange { offset, run_bytes, run_count, ..*range });
                position += run_count * run_bytes;
            }
            range_start = range_end;
        }
        parts
    }

    pub fn into_runs(self) -> impl Iterator<Item = Range<u64>> {
        self.ranges.into_iter().flat_map(|range| {
            let starts = (0..range.run_count).map(move |index| range.offset + index * range.stride_bytes);
            starts.map(move |start| start..start + range.run_bytes)
        })
    }

    /// Reads all of `reader`, and passes on the selected bytes and any beyond `total_bytes`.
    pub fn filter_reader<R: Read>(self, reader: R) -> impl Read + use<R> {
        let tail = self.total_bytes..u64::MAX;
        SelectionReader { reader: io::BufReader::new(reader), runs: self.into_runs().chain([tail]), run: 0..0 }
    }
}

struct SelectionReader<R, I> {
    reader: R,
    runs: I,
    /// The rest of the current run. `reader` is at its start.
    run: Range<u64>,
}

impl<R: Read, I: Iterator<Item = Range<u64>>> Read for SelectionReader<R, I> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.run.is_empty() {
            let Some(run) = self.runs.next() else { return Ok(0) };
            let skipped_bytes = run.start - self.run.end;
            if io::copy(&mut self.reader.by_ref().take(skipped_bytes), &mut io::sink())? < skipped_bytes {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            self.run = run;
        }
        let byte_count = self.reader.by_ref().take(self.run.end - self.run.start).read(buffer)?;
        self.run.start += byte_count as u64;
        Ok(byte_count)
    }
}
