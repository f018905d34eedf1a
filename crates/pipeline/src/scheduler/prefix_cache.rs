//! KV page allocation for a whole chain. Idle pages form one prefix tree for each cache scope, and are evicted only
//! when a page is needed. In the tree of the public scope, each request's own scope branches off after its `PublicPrefix`.

use crate::ring::frame::{PageAllocation, PageCopy};
use layerpool_page_store::PageKey;
use layerpool_types::{ContentHash, PAGE_TOKENS};
use std::collections::BTreeSet;

pub const PAGE_LENGTH: usize = PAGE_TOKENS as usize;

#[derive(Default)]
struct Page {
    /// The tokens whose KV every layer has confirmed.
    tokens: Vec<u32>,
    /// Present once there are `tokens`. For a first page, this is the root key of its scope.
    parent_key: Option<PageKey>,
    version: u64,
    /// No session may append to `tokens`.
    is_sealed: bool,
    /// Of the session that last wrote to the page, unless the page is public.
    conversation_key: Option<u64>,
    /// The `PageTable::prompt_hash` of that session.
    prompt_hash: Option<ContentHash>,
    /// The lengths of `tokens` at which a whole prompt or answer of a shared scope ends.
    checkpoint_lengths: BTreeSet<usize>,
    parent: Option<u32>,
    children: Vec<u32>,
    reference_count: u32,
    release_order: u64,
}

impl Page {
    fn derive_key(&self) -> PageKey {
        self.parent_key.expect("the page is confirmed").derive_child(&self.tokens)
    }

    /// How many of its first `shared_length` tokens a request for the prompt of `prompt_hash` may reuse.
    fn count_reusable_tokens(&self, shared_length: usize, prompt_hash: Option<ContentHash>) -> usize {
        if self.prompt_hash.is_none() || self.prompt_hash == prompt_hash {
            return shared_length;
        }
        self.checkpoint_lengths.range(..=shared_length).next_back().copied().unwrap_or(0)
    }
}

pub struct PrefixCache {
    pages: Vec<Page>,
    roots: Vec<u32>,
    empty_pages: Vec<u32>,
    /// Unreferenced pages by (`release_order`, index). Children are released before parents, so the first is a leaf.
    idle_pages: BTreeSet<(u64, u32)>,
    /// While more pages are idle, an allocation evicts one instead of taking an empty one.
    max_idle_count: usize,
    release_count: u64,
    last_version: u64,
}

/// The pages that one session references, in position order.
pub struct PageTable {
    /// Of the session's `PageScopes`.
    pub root_key: PageKey,
    /// Of the client's prompt. Present only in a shared scope.
    pub prompt_hash: Option<ContentHash>,
    pub pages: Vec<u32>,
    /// Positions whose KV every layer has confirmed.
    pub confirmed_count: usize,
    /// Keeps its source referenced until the first confirmation.
    pub page_copy: Option<PageCopy>,
    /// Those that the stages have not been told of.
    pub allocations: Vec<PageAllocation>,
}

impl PageTable {
    pub fn new(root_key: PageKey) -> Self {
        Self {
            root_key,
            prompt_hash: None,
            pages: Vec::new(),
            confirmed_count: 0,
            page_copy: None,
            allocations: Vec::new(),
        }
    }
}

#[derive(Clone, Copy, Default)]
struct Match {
    token_count: usize,
    last_page: Option<u32>,
}

impl PrefixCache {
    /// Page versions count up from `first_version`, which should differ from those of any earlier cache of the chain.
    pub fn new(page_count: u32, first_version: u64) -> Self {
        Self {
            pages: (0..page_count).map(|_| Page::default()).collect(),
            roots: Vec::new(),
            empty_pages: (0..page_count).rev().collect(),
            idle_pages: BTreeSet::new(),
            max_idle_count: usize::MAX,
            release_count: 0,
            last_version: first_version,
        }
    }

    /// With `has_experts_on_disk`, leaves as many pages unwritten as it can beside a quarter that are idle, because the
    /// experts borrow their memory. Reading a conversation's stored pages takes less than a token's experts.
    pub fn limit_idle_pages(self, has_experts_on_disk: bool) -> Self {
        Self { max_idle_count: if has_experts_on_disk { self.pages.len() / 4 } else { usize::MAX }, ..self }
    }

    /// The length of the longest cached prefix of `tokens` that a request for the prompt of `prompt_hash` may reuse, and
    /// the conversation that computed its end. In a shared scope, the prefix of another prompt ends at a checkpoint.
    pub fn find_prefix(
        &self,
        root_key: PageKey,
        tokens: &[u32],
        prompt_hash: Option<ContentHash>,
    ) -> (usize, Option<u64>) {
        let limit_length = |page: &Page, length| page.count_reusable_tokens(length, prompt_hash);
        let Match { token_count, last_page } = self.find_limited_match(root_key, tokens, limit_length);
        (token_count, last_page.and_then(|index| self.pages[index as usize].conversation_key))
    }

    /// Records a checkpoint after the first `token_count` confirmed tokens of `table`, and returns the key of its page.
    pub fn add_checkpoint(&mut self, table: &PageTable, token_count: usize) -> PageKey {
        let index = (token_count - 1) / PAGE_LENGTH;
        let (page, length) = (&mut self.pages[table.pages[index] as usize], token_count - index * PAGE_LENGTH);
        page.checkpoint_lengths.insert(length);
        page.parent_key.expect("the page is confirmed").derive_child(&page.tokens[..length])
    }

    pub fn has_shared_scope(&self, allocation: PageAllocation) -> bool {
        self.pages[allocation.page as usize].prompt_hash.is_some()
    }

    /// The page that holds the last of `tokens`, if all of them are cached.
    pub fn find_last_page(&self, root_key: PageKey, tokens: &[u32]) -> Option<PageAllocation> {
        let Match { token_count, last_page } = self.find_longest_match(root_key, tokens);
        let page = last_page.filter(|_| token_count == tokens.len())?;
        Some(PageAllocation { page, version: self.pages[page as usize].version })
    }

    /// Replaces `table` by the longest cached prefix of `tokens`. Without `may_copy`, a partly shared page that would have
    /// to be duplicated is recomputed instead, which saves the session one referenced page.
    pub fn acquire_prefix(&mut self, table: &mut PageTable, tokens: &[u32], may_copy: bool) {
        self.release_table(table);
        let Match { token_count, last_page } = self.find_longest_match(table.root_key, tokens);
        let mut pages: Vec<u32> =
            std::iter::successors(last_page, |&index| self.pages[index as usize].parent).collect();
        pages.reverse();
        let shared_length = token_count % PAGE_LENGTH;
        let copy_source = last_page.filter(|&index| {
            let page = &self.pages[index as usize];
            let is_appendable = page.reference_count == 0 && page.tokens.len() == shared_length && !page.is_sealed;
            shared_length > 0 && !is_appendable
        });
        if copy_source.is_some() {
            pages.pop();
        }
        pages.iter().for_each(|&index| self.acquire_page(index));
        (table.pages, table.confirmed_count) = (pages, token_count);
        match copy_source {
            Some(source) if may_copy => {
                self.acquire_page(source);
                self.extend_table(table, token_count);
                table.page_copy = Some(PageCopy { source, destination: table.pages[token_count / PAGE_LENGTH] });
            }
            Some(_) => table.confirmed_count -= shared_length,
            None => {}
        }
    }

    /// Grows `table` to cover `position_count` positions. The caller's reservation guarantees unreferenced pages.
    pub fn extend_table(&mut self, table: &mut PageTable, position_count: usize) {
        while table.pages.len() * PAGE_LENGTH < position_count {
            let index = self.empty_pages.pop_if(|_| self.idle_pages.len() <= self.max_idle_count);
            let index = index.unwrap_or_else(|| self.evict_oldest_page());
            let parent = table.pages.last().copied();
            self.last_version = self.last_version.wrapping_add(1);
            table.allocations.push(PageAllocation { page: index, version: self.last_version });
            self.pages[index as usize] =
                Page { version: self.last_version, parent, reference_count: 1, ..Page::default() };
            self.get_children_mut(parent).push(index);
            table.pages.push(index);
        }
    }

    /// Makes `tokens`, the session's tokens from position 0, available to other sessions.
    pub fn confirm_tokens(&mut self, table: &mut PageTable, tokens: &[u32], conversation_key: u64) {
        let first_page = table.confirmed_count / PAGE_LENGTH;
        for (depth, (page_tokens, &index)) in tokens.chunks(PAGE_LENGTH).zip(&table.pages).enumerate().skip(first_page)
        {
            let parent_key =
                self.pages[index as usize].parent_key.unwrap_or_else(|| self.derive_parent_key(table, depth));
            let page = &mut self.pages[index as usize];
            page.tokens.extend_from_slice(&page_tokens[page.tokens.len()..]);
            page.parent_key = Some(parent_key);
            // A public page reveals nothing of the session that computed it.
            if !parent_key.has_public_child() {
                (page.conversation_key, page.prompt_hash) = (Some(conversation_key), table.prompt_hash);
            }
        }
        table.confirmed_count = tokens.len();
        if let Some(copy) = table.page_copy.take() {
            self.release_page(copy.source);
        }
    }

    /// Call this when rows after the confirmed ones were dropped. A stage that has computed them may still export their
    /// page under their key, so no other rows may replace them before the page's next allocation.
    pub fn seal_unconfirmed_page(&mut self, table: &PageTable) {
        if let Some(&index) = table.pages.get(table.confirmed_count / PAGE_LENGTH) {
            self.pages[index as usize].is_sealed = true;
        }
    }

    /// The parent key of the next page of `table`, all of whose pages are full.
    pub fn get_last_key(&self, table: &PageTable) -> PageKey {
        self.derive_parent_key(table, table.pages.len())
    }

    /// The key of page `index` of `table`, which is full.
    pub fn derive_table_key(&self, table: &PageTable, index: usize) -> PageKey {
        self.pages[table.pages[index] as usize].derive_key()
    }

    pub fn get_allocation(&self, table: &PageTable, index: usize) -> PageAllocation {
        PageAllocation { page: table.pages[index], version: self.pages[table.pages[index] as usize].version }
    }

    /// Empties `table`. No work of the session may be in flight.
    pub fn release_table(&mut self, table: &mut PageTable) {
        let empty_table = PageTable { prompt_hash: table.prompt_hash, ..PageTable::new(table.root_key) };
        let table = std::mem::replace(table, empty_table);
        let copy_source = table.page_copy.map(|copy| copy.source);
        for index in copy_source.into_iter().chain(table.pages.into_iter().rev()) {
            self.release_page(index);
        }
    }

    /// Those that a session references.
    pub fn count_used_pages(&self) -> usize {
        self.pages.len() - self.empty_pages.len() - self.idle_pages.len()
    }

    pub fn evict_idle_pages(&mut self) {
        while !self.idle_pages.is_empty() {
            let index = self.evict_oldest_page();
            self.empty_pages.push(index);
        }
    }

    /// The parent key of the page that follows the first `depth` pages of `table`.
    fn derive_parent_key(&self, table: &PageTable, depth: usize) -> PageKey {
        let key = depth.checked_sub(1).map_or(table.root_key, |index| self.derive_table_key(table, index));
        key.attach_to_root(table.root_key, depth)
    }

    fn find_longest_match(&self, root_key: PageKey, tokens: &[u32]) -> Match {
        self.find_limited_match(root_key, tokens, |_, shared_length| shared_length)
    }

    /// `limit_length` says where in a page's shared tokens the match may end.
    ///
    /// Sessions that computed one prefix at the same time leave equal siblings, so the search follows all of them.
    fn find_limited_match(
        &self,
        root_key: PageKey,
        tokens: &[u32],
        limit_length: impl Fn(&Page, usize) -> usize,
    ) -> Match {
        let mut best = Match::default();
        let roots = self.roots.iter().filter(|&&index| self.pages[index as usize].parent_key == Some(root_key));
        let mut candidates: Vec<(u32, usize)> = roots.map(|&index| (index, 0)).collect();
        while let Some((index, start)) = candidates.pop() {
            let page = &self.pages[index as usize];
            // The children of a public page belong to any scopes.
            let is_visible = |key: PageKey| key.has_same_children(&key.attach_to_root(root_key, start / PAGE_LENGTH));
            if !page.parent_key.is_some_and(is_visible) {
                continue;
            }
            let shared_length = page.tokens.iter().zip(&tokens[start..]).take_while(|(a, b)| a == b).count();
            let length = limit_length(page, shared_length);
            if length > 0 && start + length > best.token_count {
                best = Match { token_count: start + length, last_page: Some(index) };
            }
            if shared_length == PAGE_LENGTH {
                candidates.extend(page.children.iter().map(|&child| (child, start + PAGE_LENGTH)));
            }
        }
        best
    }

    fn acquire_page(&mut self, index: u32) {
        let page = &mut self.pages[index as usize];
        self.idle_pages.remove(&(page.release_order, index));
        page.reference_count += 1;
    }

    fn release_page(&mut self, index: u32) {
        let page = &mut self.pages[index as usize];
        page.reference_count -= 1;
        if page.reference_count == 0 && page.tokens.is_empty() {
            self.unlink_page(index);
            self.empty_pages.push(index);
        } else if page.reference_count == 0 {
            self.release_count += 1;
            page.release_order = self.release_count;
            self.idle_pages.insert((self.release_count, index));
        }
    }

    fn evict_oldest_page(&mut self) -> u32 {
        let (_, index) = self.idle_pages.pop_first().expect("each session has reserved its pages");
        self.unlink_page(index);
        index
    }

    fn unlink_page(&mut self, index: u32) {
        assert!(self.pages[index as usize].children.is_empty(), "evicted page {index} is not a leaf");
        self.get_children_mut(self.pages[index as usize].parent).retain(|&child| child != index);
    }

    fn get_children_mut(&mut self, parent: Option<u32>) -> &mut Vec<u32> {
        match parent {
            Some(index) => &mut self.pages[index as usize].children,
            None => &mut self.roots,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chain_with_experts_on_disk_writes_only_its_used_pages_and_a_quarter() {
        let root_key = crate::get_page_format(ContentHash([0; 32])).derive_request_root(Default::default());
        for (has_experts_on_disk, expected_page) in [(false, 63), (true, 19)] {
            let (mut cache, mut last_page) = (PrefixCache::new(64, 0).limit_idle_pages(has_experts_on_disk), 0);
            for token in 0..100 {
                let (mut table, tokens) = (PageTable::new(root_key), [token; 4 * PAGE_LENGTH]);
                cache.extend_table(&mut table, tokens.len());
                cache.confirm_tokens(&mut table, &tokens, 0);
                last_page = table.pages.iter().copied().fold(last_page, u32::max);
                cache.release_table(&mut table);
                assert_eq!(cache.find_prefix(root_key, &[token.saturating_sub(3); 512], None).0, 4 * PAGE_LENGTH);
            }
            assert_eq!(last_page, expected_page);
        }
    }
}
