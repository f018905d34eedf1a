//! Finds and reads the pages of a request: on this node's disk, or else on a node that had the layers before, or
//! on the nodes of the replica `chains` that have served its conversation.

use crate::{
    CopyPurpose, PageKey, PageService, PageStore,
    protocol::{PageBuffer, PeerClient, Request, count_sections_per_read},
    replication::{Follower, SourceState},
    server::find_names,
};
use futures::{StreamExt, stream::FuturesUnordered};
use layerpool_types::{ChainId, PAGE_TOKENS};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use std::{
    cmp::Reverse,
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, timeout, timeout_at},
};

const PAGE_LENGTH: usize = PAGE_TOKENS as usize;

/// How long a lookup waits for other nodes in each of its two rounds.
const FIND_TIMEOUT: Duration = Duration::from_millis(300);
/// Covers a handshake with retransmissions on lossy Wi-Fi.
const QUERY_TIMEOUT: Duration = Duration::from_secs(3);
/// One lookup of checkpoints has a name for each token of this many pages: 40 kB.
const CHECKPOINT_LOOKUP_PAGE_COUNT: usize = 32;
/// A lookup asks this many nodes of another chain: its first stage, that one's backup, and one that outlasts both.
const LOOKUP_NODE_COUNT: usize = 3;
const SOURCE_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// `parent`, and then the keys of the full pages of `tokens`.
fn derive_full_keys(parent: PageKey, tokens: &[u32]) -> Vec<PageKey> {
    let mut keys = vec![parent];
    for page_tokens in tokens.chunks_exact(PAGE_LENGTH) {
        keys.push(keys[keys.len() - 1].derive_child(page_tokens));
    }
    keys
}

/// The keys of the unfinished pages with the first 1, 2, ... of `tokens`.
fn derive_partial_keys(parent: PageKey, tokens: &[u32]) -> Vec<PageKey> {
    (1..=tokens.len().min(PAGE_LENGTH - 1)).map(|length| parent.derive_child(&tokens[..length])).collect()
}

impl PageService {
    /// The number of leading `tokens` whose pages are stored in at least one section. They follow the page of `parent`.
    pub async fn count_stored_tokens(self: &Arc<Self>, parent: PageKey, tokens: &[u32], chains: &[ChainId]) -> usize {
        let keys = derive_full_keys(parent, tokens);
        let page_count =
            self.find_pages(&keys[1..], chains).await.into_iter().take_while(|&is_stored| is_stored).count();
        let partial_keys = derive_partial_keys(keys[page_count], &tokens[page_count * PAGE_LENGTH..]);
        let partial_index = self.find_pages(&partial_keys, chains).await.into_iter().rposition(|is_stored| is_stored);
        page_count * PAGE_LENGTH + partial_index.map_or(0, |index| index + 1)
    }

    /// The number of leading `tokens` up to the last stored checkpoint. They follow the page of `parent`.
    ///
    /// It looks up no page, so its duration does not reveal which other prefixes of `tokens` are stored.
    pub async fn find_last_checkpoint(self: &Arc<Self>, parent: PageKey, tokens: &[u32], chains: &[ChainId]) -> usize {
        let pages = Vec::from_iter(derive_full_keys(parent, tokens).into_iter().zip(tokens.chunks(PAGE_LENGTH)));
        for (index, pages) in pages.chunks(CHECKPOINT_LOOKUP_PAGE_COUNT).enumerate().rev() {
            let keys = pages.iter().flat_map(|(parent, tokens)| {
                (1..=tokens.len()).map(|length| parent.derive_child(&tokens[..length]).derive_checkpoint())
            });
            let is_stored = self.find_pages(&Vec::from_iter(keys), chains).await;
            if let Some(offset) = is_stored.into_iter().rposition(|is_stored| is_stored) {
                return index * CHECKPOINT_LOOKUP_PAGE_COUNT * PAGE_LENGTH + offset + 1;
            }
        }
        0
    }

    /// As `count_stored_tokens`, but only for `section` on this node's disk. Performs no I/O.
    pub fn count_local_tokens(&self, parent: PageKey, tokens: &[u32], section: u32) -> usize {
        let is_stored = |key: &PageKey| {
            let name = key.derive_name();
            self.store.lock_index().find_file(name, section).is_some()
        };
        let keys = derive_full_keys(parent, tokens);
        let page_count = keys[1..].iter().take_while(|key| is_stored(key)).count();
        let partial_keys = derive_partial_keys(keys[page_count], &tokens[page_count * PAGE_LENGTH..]);
        page_count * PAGE_LENGTH + partial_keys.iter().rposition(is_stored).map_or(0, |index| index + 1)
    }

    /// For each key, whether at least one section is stored.
    pub async fn find_pages(self: &Arc<Self>, keys: &[PageKey], chains: &[ChainId]) -> Vec<bool> {
        let names: Vec<_> = keys.iter().map(PageKey::derive_name).collect();
        let mut found = find_names(&self.store, &names);
        let mut answers = JoinSet::<io::Result<Vec<bool>>>::new();
        let replicas = chains.iter().flat_map(|&chain| self.list_chain_sources(chain).take(LOOKUP_NODE_COUNT));
        for source in self.list_serving_sources().into_iter().chain(replicas) {
            if found.contains(&false) && self.may_have_uncopied_pages(&source) {
                let (service, request) = (self.clone(), Request::Find(names.clone()));
                answers.spawn(async move { service.connect_peer(source.node).await?.send_request(&request).await });
            }
        }
        let deadline = Instant::now() + FIND_TIMEOUT;
        while let Ok(Some(answer)) = timeout_at(deadline, answers.join_next()).await {
            let answer = answer.into_iter().flatten().flatten();
            found.iter_mut().zip(answer).for_each(|(is_stored, is_remote)| *is_stored |= is_remote);
        }
        found
    }

    /// The live nodes of another chain. Nothing is copied from them in the background.
    fn list_chain_sources(&self, chain: ChainId) -> impl Iterator<Item = Arc<Follower>> {
        let location = self.locate_chain.get().and_then(|locate_chain| locate_chain(chain));
        location.into_iter().flat_map(|(format, nodes)| {
            let nodes = nodes.into_iter().filter(|(node, _)| self.is_live_peer(*node));
            nodes.map(move |(node, sections)| Arc::new(Follower::new(node, CopyPurpose::Serving, sections, format)))
        })
    }

    /// Those that have answered come first, and then faster links.
    fn list_serving_sources(&self) -> Vec<Arc<Follower>> {
        let mut sources: Vec<_> = self.followers.lock().iter().map(|(follower, _)| follower.clone()).collect();
        sources.retain(|source| {
            source.purpose == CopyPurpose::Serving
                && *source.state.lock() != SourceState::Unreachable
                && (self.estimate_link)(source.node).is_some()
        });
        sources.sort_by_cached_key(|source| {
            let rate = (self.estimate_link)(source.node).map(|link| link.bits_per_second);
            Reverse((source.has_answered.load(Relaxed), rate))
        });
        sources
    }
}

/// Reads one stage's sections of the pages of one request. Batches may be read concurrently.
pub struct PageReader {
    pub(crate) service: Arc<PageService>,
    pub(crate) sections: Vec<u32>,
    section_bytes: usize,
    first_optional_section: u32,
    pub(crate) sources: Vec<RemoteSource>,
}

pub(crate) struct RemoteSource {
    pub follower: Arc<Follower>,
    /// `None` once the node has failed.
    idle_clients: Mutex<Option<Vec<PeerClient>>>,
    /// It had an earlier page of the request, so it probably has the next.
    is_holder: AtomicBool,
    /// It belongs to another chain, and is none of the service's followers.
    is_replica: bool,
}

impl RemoteSource {
    fn new(follower: Arc<Follower>, is_replica: bool) -> Self {
        Self { follower, idle_clients: Some(Vec::new()).into(), is_holder: false.into(), is_replica }
    }

    pub fn has_any_section(&self, sections: &[u32]) -> bool {
        sections.iter().any(|section| self.follower.sections.contains(section))
    }

    fn keep_client(&self, client: PeerClient) {
        if let Some(idle_clients) = &mut *self.idle_clients.lock() {
            idle_clients.push(client);
        }
    }
}

#[derive(Default)]
pub struct PageBatch {
    /// The verified plaintext of the pages before the first miss.
    pub bytes: Vec<u8>,
    /// For each of those pages, whether any section came from another node.
    pub is_remote: Vec<bool>,
}

impl PageReader {
    /// `sections` ascend.
    pub fn new(service: Arc<PageService>, sections: impl IntoIterator<Item = u32>, section_bytes: usize) -> Self {
        let create_source = |follower| RemoteSource::new(follower, false);
        Self {
            sources: service.list_serving_sources().into_iter().map(create_source).collect(),
            service,
            sections: Vec::from_iter(sections),
            section_bytes,
            first_optional_section: u32::MAX,
        }
    }

    /// Also reads from the nodes that store the pages of `chains`.
    pub fn with_chains(mut self, chains: &[ChainId]) -> Self {
        let followers = chains.iter().flat_map(|&chain| self.service.list_chain_sources(chain));
        let sources = followers.map(|follower| RemoteSource::new(follower, true));
        self.sources.extend(sources.filter(|source| source.has_any_section(&self.sections)));
        self
    }

    /// A page that lacks only sections from `first_optional_section` on is read with zeros for those.
    pub fn with_optional_sections(self, first_optional_section: u32) -> Self {
        Self { first_optional_section, ..self }
    }

    pub async fn read_pages(&self, keys: &[PageKey]) -> PageBatch {
        let (sections, owned_keys, page_bytes) =
            (self.sections.clone(), keys.to_vec(), self.sections.len() * self.section_bytes);
        let read_local = move |store: &PageStore| {
            let mut bytes = vec![0; owned_keys.len() * page_bytes];
            let pages = owned_keys.iter().zip(bytes.chunks_exact_mut(page_bytes));
            let read_page = |(key, page): (&PageKey, _)| {
                (find_names(store, &[key.derive_name()])[0], store.read_page(key, sections.iter().copied(), page))
            };
            (Vec::from_iter(pages.map(read_page)), bytes)
        };
        let (results, mut bytes) = self.service.run_blocking(read_local).await.unwrap_or_default();
        let mut is_remote = Vec::new();
        for ((key, (exists, mut missing_sections)), bytes) in
            keys.iter().zip(results).zip(bytes.chunks_exact_mut(page_bytes))
        {
            let mut page = PageBuffer { bytes, sections: &self.sections, section_bytes: self.section_bytes };
            let is_local = missing_sections.is_empty();
            self.fetch_page(key, exists, &mut missing_sections, &mut page).await;
            while let Some(section) = missing_sections.pop_if(|section| *section >= self.first_optional_section) {
                page.get_section_mut(section).fill(0);
            }
            if !missing_sections.is_empty() {
                break;
            }
            is_remote.push(!is_local);
        }
        bytes.truncate(is_remote.len() * page_bytes);
        PageBatch { bytes, is_remote }
    }

    /// Removes from `missing_sections` those that any source has. The last page of a stream is usually stored nowhere, so
    /// the sources are asked at once, and one whose pages were all copied only if the page is known to exist.
    async fn fetch_page(
        &self,
        key: &PageKey,
        exists: bool,
        missing_sections: &mut Vec<u32>,
        page: &mut PageBuffer<'_>,
    ) {
        let (holders, mut others): (Vec<_>, Vec<_>) =
            self.sources.iter().partition(|source| source.is_holder.load(Relaxed));
        for source in holders {
            self.fetch_sections(source, key, missing_sections, page).await;
        }
        others.retain(|source| {
            source.has_any_section(missing_sections)
                && (exists || self.service.may_have_uncopied_pages(&source.follower))
        });
        let request = Request::Find(vec![key.derive_name()]);
        let find_page = async |index: usize| (index, self.query_source::<Vec<bool>>(others[index], &request).await);
        let mut answers = FuturesUnordered::from_iter((0..others.len()).map(find_page));
        let mut is_found = vec![None; others.len()];
        // Slower links are read only after the faster ones have answered.
        for (index, source) in others.iter().enumerate() {
            while source.has_any_section(missing_sections)
                && is_found[index].is_none()
                && let Some((answer_index, answer)) = answers.next().await
            {
                is_found[answer_index] = Some(answer.is_ok_and(|answer| answer == [true]));
            }
            if is_found[index] == Some(true) && source.has_any_section(missing_sections) {
                source.is_holder.store(true, Relaxed);
                self.fetch_sections(source, key, missing_sections, page).await;
            }
        }
    }

    pub(crate) async fn query_source<T: DeserializeOwned>(
        &self,
        source: &RemoteSource,
        request: &Request,
    ) -> io::Result<T> {
        let send_request = async {
            let mut client = self.take_client(source).await?;
            client.send_request(request).await.inspect(|_| source.keep_client(client))
        };
        timeout(QUERY_TIMEOUT, send_request).await?
    }

    /// Removes from `missing_sections` those that `source` has intact.
    pub(crate) async fn fetch_sections(
        &self,
        source: &RemoteSource,
        key: &PageKey,
        missing_sections: &mut Vec<u32>,
        page: &mut PageBuffer<'_>,
    ) {
        // The node's death or its failed path may become known while a read is stalled.
        let is_source = |other: &Follower| (other.node, other.purpose) == (source.follower.node, CopyPurpose::Serving);
        let is_listed = || match source.is_replica {
            true => self.service.is_live_peer(source.follower.node),
            false => self.service.followers.lock().iter().any(|(other, _)| is_source(other)),
        };
        let wait_for_removal = async {
            while is_listed() {
                sleep(SOURCE_CHECK_INTERVAL).await;
            }
        };
        let has_failed = tokio::select! {
            result = self.try_fetch_sections(source, key, missing_sections, page) => result.is_err(),
            () = wait_for_removal => true,
        };
        if has_failed {
            *source.idle_clients.lock() = None;
        }
    }

    async fn try_fetch_sections(
        &self,
        source: &RemoteSource,
        key: &PageKey,
        missing_sections: &mut Vec<u32>,
        page: &mut PageBuffer<'_>,
    ) -> io::Result<()> {
        let sections: Vec<_> =
            missing_sections.iter().copied().filter(|section| source.follower.sections.contains(section)).collect();
        if sections.is_empty() {
            return Ok(());
        }
        let mut client = self.take_client(source).await?;
        let cipher = key.derive_cipher();
        for sections in sections.chunks(count_sections_per_read(self.section_bytes)) {
            for (section, authenticator) in client.read_sections(key.derive_name(), sections, page).await? {
                if cipher.decrypt_section(section, &authenticator, page.get_section_mut(section)) {
                    missing_sections.retain(|&other| other != section);
                }
            }
        }
        source.keep_client(client);
        Ok(())
    }

    async fn take_client(&self, source: &RemoteSource) -> io::Result<PeerClient> {
        let idle_client = source.idle_clients.lock().as_mut().ok_or(io::ErrorKind::HostUnreachable)?.pop();
        match idle_client {
            Some(client) => Ok(client),
            None => self
                .service
                .connect_peer(source.follower.node)
                .await
                .inspect_err(|_| *source.idle_clients.lock() = None),
        }
    }
}
