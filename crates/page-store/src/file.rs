//! A page file: the ciphertext of consecutive layers of one page, followed by each layer's `Authenticator`.
//!
//! Layers are encrypted separately, so any of them can be read or copied alone. They share a file because one file
//! for each would mean 15,000 files for one long conversation on one stage.

use crate::key::{Authenticator, PageName};
use hex::FromHex;
use serde::{Deserialize, Serialize};
use std::{
    fs::File,
    io::{self, Read, Seek, SeekFrom, Write},
    ops::Range,
    path::Path,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct FileId {
    pub name: PageName,
    pub first_layer: u32,
    pub end_layer: u32,
}

impl FileId {
    pub fn new(name: PageName, layers: Range<u32>) -> Self {
        Self { name, first_layer: layers.start, end_layer: layers.end }
    }

    pub fn get_layers(&self) -> Range<u32> {
        self.first_layer..self.end_layer
    }

    pub fn format_file_name(&self) -> String {
        let PageName { format_tag, hash } = self.name;
        format!("{}-{}-{}-{}", hex::encode(format_tag), hex::encode(hash), self.first_layer, self.end_layer)
    }

    pub fn parse_file_name(text: &str) -> Option<Self> {
        let [format_tag, hash, first_layer, end_layer] = text.split('-').collect::<Vec<_>>()[..] else { return None };
        let name = PageName { format_tag: FromHex::from_hex(format_tag).ok()?, hash: FromHex::from_hex(hash).ok()? };
        let id = Self::new(name, first_layer.parse().ok()?..end_layer.parse().ok()?);
        (id.format_file_name() == text).then_some(id)
    }

    /// The ciphertext bytes of one layer, if `file_bytes` is a possible size of this file.
    pub fn compute_layer_bytes(&self, file_bytes: u64) -> Option<usize> {
        let layer_count = self.get_layers().len() as u64;
        let record_bytes = file_bytes.checked_div(layer_count).filter(|_| file_bytes.is_multiple_of(layer_count))?;
        (record_bytes as usize).checked_sub(size_of::<Authenticator>()).filter(|&byte_count| byte_count > 0)
    }
}

pub(crate) fn compute_file_bytes(layer_count: usize, layer_bytes: usize) -> u64 {
    (layer_count * (layer_bytes + size_of::<Authenticator>())) as u64
}

pub(crate) fn write_page_file(path: &Path, ciphertext: &[u8], authenticators: &[Authenticator]) -> io::Result<File> {
    let mut file = File::create(path)?;
    file.write_all(ciphertext)?;
    file.write_all(authenticators.as_flattened())?;
    Ok(file)
}

pub(crate) struct PageFile {
    file: File,
    first_layer: u32,
    authenticators: Vec<Authenticator>,
}

impl PageFile {
    pub fn open_path(path: &Path, id: FileId, layer_bytes: usize) -> io::Result<Self> {
        let mut file = File::open(path)?;
        let mut authenticators = vec![Authenticator::default(); id.get_layers().len()];
        file.seek(SeekFrom::Start((authenticators.len() * layer_bytes) as u64))?;
        file.read_exact(authenticators.as_flattened_mut())?;
        Ok(Self { file, first_layer: id.first_layer, authenticators })
    }

    pub fn read_layer(&mut self, layer: u32, ciphertext: &mut [u8]) -> io::Result<Authenticator> {
        let index = (layer - self.first_layer) as usize;
        self.file.seek(SeekFrom::Start((index * ciphertext.len()) as u64))?;
        self.file.read_exact(ciphertext)?;
        Ok(self.authenticators[index])
    }
}
