//! Segments are the stored rows of a page that is not full. Backups copy them, and a stage reads them from any node, so
//! that a stream which moves to another chain computes about a second of decoding again instead of up to a page.

use crate::{
    PageFormat, PageKey, PageReader, PageService, PageStore,
    file::FileId,
    key::{FormatTag, PageName},
    protocol::{ListedFile, Listing, PageBuffer, PeerClient, Request},
    reader::RemoteSource,
};
use futures::{StreamExt, stream::FuturesUnordered};
use std::{cmp::Reverse, collections::BTreeSet, io, time::Duration};
use tokio::time::Instant;

/// The newest of a listing: 16 for each of 64 streams. Older ones are left from streams that a fault has ended.
const MAX_LISTED_SEGMENT_COUNT: usize = 1024;
const LISTING_LIFETIME: Duration = Duration::from_secs(2);

/// Where the segments of one page are.
#[derive(Default)]
pub struct SegmentLocations {
    local: Listing,
    /// For each source of the reader.
    remote: Vec<Listing>,
}

impl PageStore {
    /// The segments that have one of `sections`, oldest first.
    pub(crate) fn list_segments(&self, format_tag: FormatTag, sections: &BTreeSet<u32>) -> Listing {
        let index = self.lock_index();
        let files = index.list_format_files(format_tag).filter(|(id, _)| id.select_sections(sections).next().is_some());
        let mut files = Vec::from_iter(files);
        files.sort_by_key(|(_, entry)| Reverse(entry.revision));
        files.into_iter().take(MAX_LISTED_SEGMENT_COUNT).rev().map(ListedFile::from).collect()
    }
}

impl PageReader {
    /// `keys` are those that the segments of one page may have. Other nodes are asked only if this one has neither
    /// computed nor copied some section.
    pub async fn locate_segments(&self, keys: &[PageKey]) -> SegmentLocations {
        let names = BTreeSet::from_iter(keys.iter().map(PageKey::derive_name));
        let Some(&PageName { format_tag, .. }) = names.first() else { return SegmentLocations::default() };
        let local = self.service.store.list_segments(format_tag, &self.sections.iter().copied().collect());
        let has_section = |listing: &Listing, section: &u32| {
            listing.iter().any(|file| names.contains(&file.id.name) && file.id.locate_section(*section).is_some())
        };
        let mut missing_sections =
            Vec::from_iter(self.sections.iter().copied().filter(|section| !has_section(&local, section)));
        let fetch_listing =
            async |index: usize| (index, self.fetch_segment_listing(&self.sources[index], format_tag).await);
        let indexes = (0..self.sources.len()).filter(|&index| self.sources[index].has_any_section(&missing_sections));
        let mut answers = FuturesUnordered::from_iter(indexes.map(fetch_listing));
        let mut remote = vec![Listing::new(); self.sources.len()];
        while !missing_sections.is_empty()
            && let Some((index, listing)) = answers.next().await
        {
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
        let request = Request::ListSegments { format_tag, sections: source.follower.sections.clone() };
        let listing = self.query_source(source, &request).await;
        recent.insert((Instant::now(), listing.unwrap_or_default())).1.clone()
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

/// The segments that a backup has seen at its source.
#[derive(Default)]
pub(crate) struct SegmentCopies(BTreeSet<FileId>);

impl SegmentCopies {
    /// Deletes the copies of the segments that the source has replaced by a page, and returns its new segments.
    pub async fn fetch_changes(
        &mut self,
        service: &PageService,
        client: &mut PeerClient,
        (format, sections): (PageFormat, &BTreeSet<u32>),
    ) -> io::Result<Listing> {
        let request = Request::ListSegments { format_tag: format.compute_segment_tag(), sections: sections.clone() };
        let mut listing: Listing = client.send_request(&request).await?;
        let known = std::mem::replace(&mut self.0, listing.iter().map(|file| file.id).collect());
        let obsolete = Vec::from_iter(known.difference(&self.0).copied());
        if !obsolete.is_empty() {
            service.run_blocking(move |store| store.delete_files_within(obsolete)).await;
        }
        listing.retain(|file| !known.contains(&file.id));
        Ok(listing)
    }
}
