//! Answers other nodes' requests for this node's pages.

use crate::{
    CopyPurpose, PageService, PageStore,
    key::{FormatTag, PageName},
    protocol::{
        IO_TIMEOUT, ListedFile, Listing, MAX_LISTED_FILE_COUNT, MAX_MESSAGE_BYTES, MAX_SECTION_BYTES, Request,
        count_sections_per_read,
    },
};
use layerpool_transport::{Connection, read_message, write_message};
use layerpool_types::NodeId;
use parking_lot::Mutex;
use std::{collections::BTreeSet, convert::Infallible, io, sync::Arc, time::Duration};
use tokio::{
    io::AsyncWriteExt,
    time::{Instant, timeout},
};

/// Above the pause of a slow link between two reads.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// An idle follower exchanges one message in this time.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(15);
/// Above the 10 s within which a node updates its sources, and a follower's delay before it connects again.
const ABSENCE_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, Default)]
pub(crate) struct CopyProgress {
    /// The revision of the index up to which the node has copied or skipped each file.
    revision: u64,
    has_skipped_files: bool,
}

impl PageService {
    pub(crate) async fn serve_connection(self: Arc<Self>, mut connection: Connection) -> io::Result<Infallible> {
        let (mut listed_revision, mut progress) = (0, None::<Arc<Mutex<CopyProgress>>>);
        loop {
            let (generation, request): (u64, Request) =
                timeout(IDLE_TIMEOUT, read_message(&mut connection, MAX_MESSAGE_BYTES)).await??;
            if generation != self.store.get_generation() && !matches!(request, Request::GetStatus) {
                return Err(io::Error::other(format!("the peer's cache generation {generation} differs")));
            }
            let answer_request = async {
                match request {
                    Request::GetStatus => write_message(&mut connection, &self.get_status()).await,
                    Request::Find(names) => write_message(&mut connection, &find_names(&self.store, &names)).await,
                    Request::Read { name, sections, section_bytes } => {
                        self.send_sections(&mut connection, name, sections, section_bytes).await
                    }
                    Request::ListSegments { format_tag, sections, min_revision } => {
                        write_message(&mut connection, &self.store.list_segments(format_tag, &sections, min_revision))
                            .await
                    }
                    Request::AwaitChange { is_complete } => {
                        if let Some(progress) = &progress {
                            *progress.lock() =
                                CopyProgress { revision: listed_revision, has_skipped_files: !is_complete };
                        }
                        let mut revisions = self.store.lock_index().watch_revision();
                        let change = revisions.wait_for(|&revision| revision != listed_revision);
                        let has_changed = timeout(CHANGE_TIMEOUT, change).await.is_ok();
                        write_message(&mut connection, &has_changed).await
                    }
                    Request::ListChanges { format_tag, sections, purpose } => {
                        if purpose == CopyPurpose::Serving {
                            progress.get_or_insert_with(|| self.register_successor(connection.get_peer()));
                        }
                        let listing = list_changes(&self.store, format_tag, &sections, &mut listed_revision);
                        write_message(&mut connection, &listing).await
                    }
                }
            };
            timeout(IO_TIMEOUT, answer_request).await??;
        }
    }

    /// Waits until the `expected` successors, and any others that are connected, have copied or skipped the pages that
    /// this node has at this call. Returns false if one has skipped a page, or has no connection for `ABSENCE_TIMEOUT`.
    pub async fn wait_until_copied(&self, expected: &BTreeSet<NodeId>) -> bool {
        let Some(revision) = self.run_blocking(|store| store.lock_index().get_revision()).await else { return false };
        let mut connected_at = Instant::now();
        loop {
            let (mut is_copying, mut is_complete, mut absent_nodes) = (false, true, expected.clone());
            for (node, entry) in self.successors.lock().iter() {
                let (progress, is_connected) = (*entry.lock(), Arc::strong_count(entry) > 1);
                if is_connected || progress.revision >= revision && expected.contains(node) {
                    absent_nodes.remove(node);
                    is_copying |= progress.revision < revision;
                    is_complete &= !progress.has_skipped_files;
                }
            }
            if absent_nodes.is_empty() {
                connected_at = Instant::now();
            }
            if !is_copying && (absent_nodes.is_empty() || connected_at.elapsed() > ABSENCE_TIMEOUT) {
                return is_complete && absent_nodes.is_empty();
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    /// Replaces the entry of an earlier connection of `node`.
    fn register_successor(&self, node: NodeId) -> Arc<Mutex<CopyProgress>> {
        let progress = Arc::<Mutex<CopyProgress>>::default();
        self.successors.lock().insert(node, progress.clone());
        progress
    }

    async fn send_sections(
        &self,
        connection: &mut Connection,
        name: PageName,
        sections: Vec<u32>,
        section_bytes: usize,
    ) -> io::Result<()> {
        let section_count = sections.len();
        if !(1..=MAX_SECTION_BYTES).contains(&section_bytes)
            || !(1..=count_sections_per_read(section_bytes)).contains(&section_count)
        {
            return Err(io::Error::other(format!(
                "a read of {section_count} sections of {section_bytes} bytes is out of range"
            )));
        }
        let permit = self.upload_permits.clone().acquire_owned().await;
        let read_sections = move |store: &PageStore| {
            let mut bytes = vec![0; section_count * section_bytes];
            (store.read_ciphertext(name, &sections, &mut bytes), bytes, permit)
        };
        let (authenticators, bytes, _permit) =
            self.run_blocking(read_sections).await.ok_or(io::ErrorKind::Interrupted)?;
        write_message(connection, &authenticators).await?;
        for (part, authenticator) in bytes.chunks_exact(section_bytes).zip(authenticators) {
            if authenticator.is_some() {
                connection.write_all(part).await?;
            }
        }
        connection.flush().await
    }
}

pub(crate) fn find_names(store: &PageStore, names: &[PageName]) -> Vec<bool> {
    let index = store.lock_index();
    names.iter().map(|&name| index.list_page_files(name).next().is_some()).collect()
}

/// Lists the changes after `listed_revision`, and advances that.
fn list_changes(
    store: &PageStore,
    format_tag: FormatTag,
    sections: &BTreeSet<u32>,
    listed_revision: &mut u64,
) -> Listing {
    let index = store.lock_index();
    let earlier_revision = std::mem::replace(listed_revision, index.get_revision());
    let change_count = (index.get_revision() - earlier_revision) as usize;
    let changes = index.list_by_use().rev().filter(|(_, entry)| entry.revision > earlier_revision).take(change_count);
    changes
        .filter(|(id, _)| id.name.format_tag == format_tag && id.select_sections(sections).next().is_some())
        .take(MAX_LISTED_FILE_COUNT)
        .map(ListedFile::from)
        .collect()
}
