//! A page file: the ciphertext of some sections of one page, followed by each section's `Authenticator`.
//!
//! Sections are encrypted separately, so any of them can be read or copied alone. They share a file because one file
//! for each layer would mean 15,000 files for one long conversation on one stage.

use crate::key::{Authenticator, PageName};
use hex::FromHex;
use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeSet,
    fs::File,
    io::{self, Read, Seek, SeekFrom, Write},
    path::Path,
};

/// A file has `run_count` runs of consecutive sections, which start `stride` apart. A whole stage has one run, and a
/// member of a group has one for each layer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct FileId {
    pub name: PageName,
    first_section: u32,
    run_length: u32,
    stride: u32,
    run_count: u32,
}

impl FileId {
    /// Precedes every file of the page `name`.
    pub fn create_lower_bound(name: PageName) -> Self {
        Self { name, first_section: 0, run_length: 0, stride: 0, run_count: 0 }
    }

    /// The files that have `sections`, which ascend, in order.
    pub fn divide_sections(name: PageName, sections: &[u32]) -> Vec<Self> {
        let mut ids = Vec::<Self>::new();
        for run in sections.chunk_by(|section, next| section + 1 == *next) {
            let (first_section, run_length) = (run[0], run.len() as u32);
            match ids.last_mut().filter(|id| id.run_length == run_length) {
                Some(id) if id.run_count == 1 => (id.stride, id.run_count) = (first_section - id.first_section, 2),
                Some(id) if id.first_section + id.run_count * id.stride == first_section => id.run_count += 1,
                _ => ids.push(Self { name, first_section, run_length, stride: run_length, run_count: 1 }),
            }
        }
        ids
    }

    pub fn count_sections(&self) -> usize {
        self.run_length as usize * self.run_count as usize
    }

    pub fn list_sections(&self) -> impl Iterator<Item = u32> + use<> {
        let Self { first_section, run_length, stride, run_count, .. } = *self;
        (0..run_count).map(move |run| first_section + run * stride).flat_map(move |start| start..start + run_length)
    }

    /// The index of `section` in the file.
    pub fn locate_section(&self, section: u32) -> Option<usize> {
        let distance = section.checked_sub(self.first_section)?;
        let (run, offset) = (distance.checked_div(self.stride)?, distance % self.stride);
        (run < self.run_count && offset < self.run_length).then(|| (run * self.run_length + offset) as usize)
    }

    /// Those of `sections` that the file has.
    pub fn select_sections(&self, sections: &BTreeSet<u32>) -> impl Iterator<Item = u32> {
        sections.range(self.first_section..).copied().filter(|&section| self.locate_section(section).is_some())
    }

    pub fn format_file_name(&self) -> String {
        let Self { name: PageName { format_tag, hash }, first_section, run_length, stride, run_count } = *self;
        let runs = if run_count == 1 { String::new() } else { format!("-{stride}-{run_count}") };
        format!(
            "{}-{}-{first_section}-{}{runs}",
            hex::encode(format_tag),
            hex::encode(hash),
            first_section + run_length
        )
    }

    pub fn parse_file_name(text: &str) -> Option<Self> {
        let [format_tag, hash, ref numbers @ ..] = text.split('-').collect::<Vec<_>>()[..] else { return None };
        let name = PageName { format_tag: FromHex::from_hex(format_tag).ok()?, hash: FromHex::from_hex(hash).ok()? };
        let numbers = numbers.iter().map(|number| number.parse().ok()).collect::<Option<Vec<u32>>>()?;
        let [first_section, run_end, ref runs @ ..] = numbers[..] else { return None };
        let run_length = run_end.checked_sub(first_section)?;
        let [stride, run_count] = runs.try_into().unwrap_or([run_length, 1]);
        let id = Self { name, first_section, run_length, stride, run_count };
        (id.format_file_name() == text).then_some(id)
    }

    /// The ciphertext bytes of one section, if the runs are valid and `file_bytes` is a possible size of this file.
    pub fn compute_section_bytes(&self, file_bytes: u64) -> Option<usize> {
        self.stride
            .checked_mul(self.run_count)?
            .checked_add(self.first_section)
            .filter(|_| self.run_length <= self.stride)?;
        let section_count = self.count_sections() as u64;
        let record_bytes =
            file_bytes.checked_div(section_count).filter(|_| file_bytes.is_multiple_of(section_count))?;
        (record_bytes as usize).checked_sub(size_of::<Authenticator>()).filter(|&byte_count| byte_count > 0)
    }
}

pub(crate) fn compute_file_bytes(section_count: usize, section_bytes: usize) -> u64 {
    (section_count * (section_bytes + size_of::<Authenticator>())) as u64
}

pub(crate) fn write_page_file(path: &Path, ciphertext: &[u8], authenticators: &[Authenticator]) -> io::Result<File> {
    let mut file = File::create(path)?;
    file.write_all(ciphertext)?;
    file.write_all(authenticators.as_flattened())?;
    Ok(file)
}

pub(crate) struct PageFile {
    file: File,
    id: FileId,
    authenticators: Vec<Authenticator>,
}

impl PageFile {
    pub fn open_path(path: &Path, id: FileId, section_bytes: usize) -> io::Result<Self> {
        let mut file = File::open(path)?;
        let mut authenticators = vec![Authenticator::default(); id.count_sections()];
        file.seek(SeekFrom::Start((authenticators.len() * section_bytes) as u64))?;
        file.read_exact(authenticators.as_flattened_mut())?;
        Ok(Self { file, id, authenticators })
    }

    pub fn read_section(&mut self, section: u32, ciphertext: &mut [u8]) -> io::Result<Authenticator> {
        let index = self.id.locate_section(section).ok_or(io::ErrorKind::NotFound)?;
        self.file.seek(SeekFrom::Start((index * ciphertext.len()) as u64))?;
        self.file.read_exact(ciphertext)?;
        Ok(self.authenticators[index])
    }
}
