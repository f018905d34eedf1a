//! Segments are the stored rows of a page that is not full. Backups copy them, and a stage reads them from any node, so
//! that a stream which moves to another chain computes about a second of decoding again instead of up to a page.

use crate::{
    PageFormat, PageKey, PageReader, PageService, PageStore,
    file::FileId,
    key::{FormatTag, PageName},
    protocol::{ListedFile, Listing, MAX_LISTED_FILE_COUNT, PageBuffer, PeerClient, Request},
    reader::RemoteSource,
};
use futures::{StreamExt, stream::FuturesUnordered};
use std::{cmp::Reverse, collections::BTreeSet, io, time::Duration};
use tokio::time::Instant;

/// A slow stream has a segment for each token of its last page, so backups list all of them only at this interval.
const COMPLETE_LISTING_INTERVAL: Duration = Duration::from_secs(10);
const LISTING_LIFETIME: Duration = Duration::from_secs(2);

/// Where the segments of one page are.
#[derive(Default)]
pub struct SegmentLocations {
    local: Listing,
    /// For each source of the reader.
    remote: Vec<Listing>,
}

impl PageStore {
    /// The current revision, and the newest segments after `min_revision` that have one of `sections`, oldest first.
    pub(crate) fn list_segments(
        &self,
        format_tag: FormatTag,
        sections: &BTreeSet<u32>,
        min_revision: u64,
    ) -> (u64, Listing) {
        let index = self.lock_index();
        let mut files = Vec::from_iter(
            index
                .list_format_files(format_tag)
                .filter(|(id, entry)| entry.revision > min_revision && id.select_sections(sections).next().is_some()),
        );
        files.sort_by_key(|(_, entry)| Reverse(entry.revision));
        (index.get_revision(), files.into_iter().take(MAX_LISTED_FILE_COUNT).rev().map(ListedFile::from).collect())
    }
}

impl PageReader {
    /// `keys` are those that the segments of one page may have. Other nodes are asked only if this one has neither
    /// computed nor copied some section.
    pub async fn locate_segments(&self, keys: &[PageKey]) -> SegmentLocations {
        let names = BTreeSet::from_iter(keys.iter().map(PageKey::derive_name));
        let Some(&PageName { format_tag, .. }) = names.first() else { return SegmentLocations::default() };
        let (_, mut local) = self.service.store.list_segments(format_tag, &self.sections.iter().copied().collect(), 0);
        local.retain(|file| names.contains(&file.id.name));
        let has_section =
            |listing: &Listing, section: &u32| listing.iter().any(|file| file.id.locate_section(*section).is_some());
        let mut missing_sections =
            Vec::from_iter(self.sections.iter().copied().filter(|section| !has_section(&local, section)));
        let fetch_listing =
            async |index: usize| (index, self.fetch_segment_listing(&self.sources[index], format_tag).await);
        let indexes = (0..self.sources.len()).filter(|&index| self.sources[index].has_any_section(&missing_sections));
        let mut answers = FuturesUnordered::from_iter(indexes.map(fetch_listing));
        let mut remote = vec![Listing::new(); self.sources.len()];
        while !missing_sections.is_empty()
            && let Some((index, mut listing)) = answers.next().await
        {
            listing.retain(|file| names.contains(&file.id.name));
            missing_sections.retain(|section| !has_section(&listing, section));
            remote[index] = listing;
        }
        SegmentLocations { local, remote }
    }

    /// All streams of a chain move at once, and share one listing.
    async fn fetch_segment_listing(&self, source: &RemoteSource, format_tag: FormatTag) -> Listing {
        let mut recent = source.follower.segment_listing.lock().await;
        if let Some((_, listing)) = recent.as_ref().filter(|(time, _)| time.elapsed() < LISTING_LIFETIME) {
            return listing.clone();
        }
        let request = Request::ListSegments { format_tag, sections: source.follower.sections.clone(), min_revision: 0 };
        let (_, listing): (u64, Listing) = self.query_source(source, &request).await.unwrap_or_default();
        recent.insert((Instant::now(), listing)).1.clone()
    }

    /// The verified plaintext of a segment, if all sections exist and have at most `max_bytes` together.
    pub async fn read_segment(&self, locations: &SegmentLocations, key: PageKey, max_bytes: usize) -> Option<Vec<u8>> {
        let (name, sections) = (key.derive_name(), self.sections.clone());
        let mut listings = [&locations.local].into_iter().chain(&locations.remote);
        let section_bytes = listings.find_map(|listing| find_section_bytes(listing, name))?;
        let mut bytes = vec![0; section_bytes.checked_mul(sections.len()).filter(|&count| count <= max_bytes)?];
        let read_local = move |store: &PageStore| (store.read_page(&key, sections, &mut bytes), bytes);
        let (mut missing_sections, mut bytes) = self.service.run_blocking(read_local).await?;
        let mut page = PageBuffer { bytes: &mut bytes, sections: &self.sections, section_bytes };
        for (source, listing) in self.sources.iter().zip(&locations.remote) {
            // Rows that were computed twice can be divided differently.
            if find_section_bytes(listing, name) == Some(section_bytes) {
                self.fetch_sections(source, &key, &mut missing_sections, &mut page).await;
            }
        }
        missing_sections.is_empty().then_some(bytes)
    }
}

fn find_section_bytes(listing: &Listing, name: PageName) -> Option<usize> {
    listing.iter().find(|file| file.id.name == name).and_then(|file| file.id.compute_section_bytes(file.byte_count))
}

/// What a backup knows about the segments of its source.
#[derive(Default)]
pub(crate) struct SegmentCopies {
    listed: BTreeSet<FileId>,
    /// Of the source's last listing, and when the next complete one is due. `None` makes it due at once.
    progress: Option<(u64, Instant)>,
}

impl SegmentCopies {
    /// Makes the next call of `fetch_changes` return all segments again, as after a new connection or skipped copies.
    pub fn restart_listing(&mut self) {
        self.progress = None;
    }

    /// Deletes the copies of the segments that the source has replaced by a page, and returns its new segments.
    pub async fn fetch_changes(
        &mut self,
        service: &PageService,
        client: &mut PeerClient,
        (format, sections): (PageFormat, &BTreeSet<u32>),
    ) -> io::Result<Listing> {
        let mut fetch_listing = async |min_revision| {
            let (format_tag, sections) = (format.compute_segment_tag(), sections.clone());
            client.send_request::<(u64, Listing)>(&Request::ListSegments { format_tag, sections, min_revision }).await
        };
        if let Some((revision, due_time)) = self.progress.filter(|(_, due_time)| Instant::now() < *due_time) {
            let (revision, listing) = fetch_listing(revision).await?;
            // The last change of a stream is a deletion, which only a complete listing shows.
            if !listing.is_empty() {
                self.listed.extend(listing.iter().map(|file| file.id));
                self.progress = Some((revision, due_time));
                return Ok(listing);
            }
        }
        let (revision, mut listing) = fetch_listing(0).await?;
        let known = std::mem::replace(&mut self.listed, listing.iter().map(|file| file.id).collect());
        let obsolete = Vec::from_iter(known.difference(&self.listed).copied());
        if !obsolete.is_empty() {
            service.run_blocking(move |store| store.delete_files_within(obsolete)).await;
        }
        if self.progress.replace((revision, Instant::now() + COMPLETE_LISTING_INTERVAL)).is_some() {
            listing.retain(|file| !known.contains(&file.id));
        }
        Ok(listing)
    }
}
