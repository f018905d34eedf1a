//! The messages of `Service::Pages`, and their client. Only names and ciphertext travel here, never keys.

use crate::{
    CopyPurpose,
    file::FileId,
    index::FileEntry,
    key::{Authenticator, FormatTag, PageName},
};
use layerpool_transport::{Connection, read_message, write_message};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{collections::BTreeSet, io, time::Duration};
use tokio::{io::AsyncReadExt, time::timeout};

/// Above a listing of `MAX_LISTED_FILE_COUNT` files, and above the names of a million tokens.
pub(crate) const MAX_MESSAGE_BYTES: usize = 1 << 20;
/// The most recently used files of a listing: a million tokens. Older pages move only when a request reads them.
pub(crate) const MAX_LISTED_FILE_COUNT: usize = 16_384;
/// A read has at most this many bytes, or else one section.
const MAX_READ_BYTES: usize = 1 << 20;
/// Above the snapshot of one layer.
pub(crate) const MAX_SECTION_BYTES: usize = 9 << 20;
pub(crate) const IO_TIMEOUT: Duration = Duration::from_secs(20);

/// Sent with the sender's generation. A node of another generation closes the connection.
#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    /// Answered by a `CacheStatus`, in any generation.
    GetStatus,
    /// Answered by a `Vec<bool>`: whether any section of each page is stored.
    Find(Vec<PageName>),
    /// Answered by a `Vec<Option<Authenticator>>`, followed by the ciphertext of each section that has one.
    Read { name: PageName, sections: Vec<u32>, section_bytes: usize },
    /// Answered by a `Listing` of the changes since this connection's previous listing, which the sender has handled.
    ListChanges { format_tag: FormatTag, sections: BTreeSet<u32>, purpose: CopyPurpose },
    /// Answered by `true` once the store has changed since this connection's previous listing, or by `false` before `IO_TIMEOUT`.
    /// `is_complete` is false if the sender has skipped a listed file, or a listing was truncated.
    AwaitChange { is_complete: bool },
    /// Answered by the store's revision, and a `Listing` of the segments after `min_revision` that have one of `sections`.
    ListSegments { format_tag: FormatTag, sections: BTreeSet<u32>, min_revision: u64 },
}

/// In the order in which to copy them.
pub(crate) type Listing = Vec<ListedFile>;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct ListedFile {
    pub id: FileId,
    pub byte_count: u64,
    /// Since its last use. Clocks of two nodes may differ.
    pub age: Duration,
}

impl From<(FileId, FileEntry)> for ListedFile {
    fn from((id, entry): (FileId, FileEntry)) -> Self {
        Self { id, byte_count: entry.byte_count, age: entry.used_at.elapsed().unwrap_or_default() }
    }
}

pub(crate) fn count_sections_per_read(section_bytes: usize) -> usize {
    (MAX_READ_BYTES / section_bytes).max(1)
}

/// After an error or a cancelled call, the client must be dropped.
pub(crate) struct PeerClient {
    pub connection: Connection,
    pub generation: u64,
}

impl PeerClient {
    pub async fn send_request<T: DeserializeOwned>(&mut self, request: &Request) -> io::Result<T> {
        self.write_request(request).await?;
        self.read_answer().await
    }

    /// Answers arrive in the order of their requests.
    pub async fn write_request(&mut self, request: &Request) -> io::Result<()> {
        timeout(IO_TIMEOUT, write_message(&mut self.connection, &(self.generation, request))).await?
    }

    async fn read_answer<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        timeout(IO_TIMEOUT, read_message(&mut self.connection, MAX_MESSAGE_BYTES)).await?
    }

    /// Reads at most `count_sections_per_read` `sections` into `page`. Returns those that the peer has.
    pub async fn read_sections(
        &mut self,
        name: PageName,
        sections: &[u32],
        page: &mut PageBuffer<'_>,
    ) -> io::Result<Vec<(u32, Authenticator)>> {
        self.write_request(&Request::Read { name, sections: sections.into(), section_bytes: page.section_bytes })
            .await?;
        self.receive_sections(sections, page).await
    }

    /// Reads the answer to a `Request::Read` of `sections`.
    pub async fn receive_sections(
        &mut self,
        sections: &[u32],
        page: &mut PageBuffer<'_>,
    ) -> io::Result<Vec<(u32, Authenticator)>> {
        let authenticators: Vec<Option<Authenticator>> = self.read_answer().await?;
        let received: Vec<_> =
            sections.iter().zip(authenticators).filter_map(|(&section, found)| Some((section, found?))).collect();
        for &(section, _) in &received {
            timeout(IO_TIMEOUT, self.connection.read_exact(page.get_section_mut(section))).await??;
        }
        Ok(received)
    }
}

/// Some sections of one page.
pub(crate) struct PageBuffer<'a> {
    pub bytes: &'a mut [u8],
    /// In ascending order.
    pub sections: &'a [u32],
    pub section_bytes: usize,
}

impl PageBuffer<'_> {
    pub fn get_section_mut(&mut self, section: u32) -> &mut [u8] {
        let index = self.sections.binary_search(&section).expect("the buffer has every section that is read");
        &mut self.bytes[index * self.section_bytes..][..self.section_bytes]
    }
}
