//! KV page allocation for a whole chain. Idle pages form one prefix tree for each cache scope, and are evicted only
//! when a page is needed.

use crate::frame::PageCopy;
use layerpool_types::{CacheScope, PAGE_TOKENS};
use std::collections::BTreeSet;

const PAGE_LENGTH: usize = PAGE_TOKENS as usize;

#[derive(Default)]
struct Page {
    scope: CacheScope,
    /// The tokens whose KV every layer has confirmed.
    tokens: Vec<u32>,
    /// Of the session that last wrote to the page.
    conversation_key: u64,
    parent: Option<u32>,
    children: Vec<u32>,
    reference_count: u32,
    release_order: u64,
}

pub struct PrefixCache {
    pages: Vec<Page>,
    roots: Vec<u32>,
    empty_pages: Vec<u32>,
    /// Unreferenced pages by (`release_order`, index). Children are released before parents, so the first is a leaf.
    idle_pages: BTreeSet<(u64, u32)>,
    release_count: u64,
}

/// The pages that one session references, in position order.
#[derive(Default)]
pub struct PageTable {
    scope: CacheScope,
    pub pages: Vec<u32>,
    /// Positions whose KV every layer has confirmed.
    pub confirmed_count: usize,
    /// Keeps its source referenced until the first confirmation.
    pub page_copy: Option<PageCopy>,
}

#[derive(Clone, Copy, Default)]
struct Match {
    token_count: usize,
    last_page: Option<u32>,
}

impl PrefixCache {
    pub fn new(page_count: u32) -> Self {
        Self {
            pages: (0..page_count).map(|_| Page::default()).collect(),
            roots: Vec::new(),
            empty_pages: (0..page_count).rev().collect(),
            idle_pages: BTreeSet::new(),
            release_count: 0,
        }
    }

    /// The length of the longest cached prefix of `tokens`, and the conversation that computed its end.
    pub fn find_prefix(&self, scope: CacheScope, tokens: &[u32]) -> (usize, Option<u64>) {
        let Match { token_count, last_page } = self.find_longest_match(scope, tokens);
        (token_count, last_page.map(|index| self.pages[index as usize].conversation_key))
    }

    /// References the longest cached prefix of `tokens`. Without `may_copy`, a partly shared page that would have
    /// to be duplicated is recomputed instead, which saves the session one referenced page.
    pub fn acquire_prefix(&mut self, scope: CacheScope, tokens: &[u32], may_copy: bool) -> PageTable {
        let Match { token_count, last_page } = self.find_longest_match(scope, tokens);
        let mut pages: Vec<u32> =
            std::iter::successors(last_page, |&index| self.pages[index as usize].parent).collect();
        pages.reverse();
        let shared_length = token_count % PAGE_LENGTH;
        let copy_source = last_page.filter(|&index| {
            let page = &self.pages[index as usize];
            let is_appendable = page.reference_count == 0 && page.tokens.len() == shared_length;
            shared_length > 0 && !is_appendable
        });
        if copy_source.is_some() {
            pages.pop();
        }
        pages.iter().for_each(|&index| self.acquire_page(index));
        let mut table = PageTable { scope, confirmed_count: token_count, pages, page_copy: None };
        match copy_source {
            Some(source) if may_copy => {
                self.acquire_page(source);
                self.extend_table(&mut table, token_count);
                table.page_copy = Some(PageCopy { source, destination: table.pages[token_count / PAGE_LENGTH] });
            }
            Some(_) => table.confirmed_count -= shared_length,
            None => {}
        }
        table
    }

    /// Grows `table` to cover `position_count` positions. The caller's reservation guarantees unreferenced pages.
    pub fn extend_table(&mut self, table: &mut PageTable, position_count: usize) {
        while table.pages.len() * PAGE_LENGTH < position_count {
            let index = self.empty_pages.pop().unwrap_or_else(|| self.evict_oldest_page());
            let parent = table.pages.last().copied();
            self.pages[index as usize] = Page { scope: table.scope, parent, reference_count: 1, ..Page::default() };
            self.get_children_mut(parent).push(index);
            table.pages.push(index);
        }
    }

    /// Makes `tokens`, the session's tokens from position 0, available to other sessions.
    pub fn confirm_tokens(&mut self, table: &mut PageTable, tokens: &[u32], conversation_key: u64) {
        let first_page = table.confirmed_count / PAGE_LENGTH;
        for (page_tokens, &index) in tokens.chunks(PAGE_LENGTH).zip(&table.pages).skip(first_page) {
            let page = &mut self.pages[index as usize];
            page.tokens.extend_from_slice(&page_tokens[page.tokens.len()..]);
            page.conversation_key = conversation_key;
        }
        table.confirmed_count = tokens.len();
        if let Some(copy) = table.page_copy.take() {
            self.release_page(copy.source);
        }
    }

    /// No work of the session may be in flight.
    pub fn release_table(&mut self, table: PageTable) {
        let copy_source = table.page_copy.map(|copy| copy.source);
        for index in copy_source.into_iter().chain(table.pages.into_iter().rev()) {
            self.release_page(index);
        }
    }

    /// Sessions that computed one prefix at the same time leave equal siblings, so the search follows all of them.
    fn find_longest_match(&self, scope: CacheScope, tokens: &[u32]) -> Match {
        let mut best = Match::default();
        let roots = self.roots.iter().filter(|&&index| self.pages[index as usize].scope == scope);
        let mut candidates: Vec<(u32, usize)> = roots.map(|&index| (index, 0)).collect();
        while let Some((index, start)) = candidates.pop() {
            let page = &self.pages[index as usize];
            let shared_length = page.tokens.iter().zip(&tokens[start..]).take_while(|(a, b)| a == b).count();
            if shared_length > 0 && start + shared_length > best.token_count {
                best = Match { token_count: start + shared_length, last_page: Some(index) };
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
        if page.reference_count == 0 {
            self.release_count += 1;
            page.release_order = self.release_count;
            self.idle_pages.insert((self.release_count, index));
        }
    }

    fn evict_oldest_page(&mut self) -> u32 {
        let (_, index) = self.idle_pages.pop_first().expect("each slot has a full context of pages reserved");
        assert!(self.pages[index as usize].children.is_empty(), "evicted page {index} is not a leaf");
        self.get_children_mut(self.pages[index as usize].parent).retain(|&child| child != index);
        index
    }

    fn get_children_mut(&mut self, parent: Option<u32>) -> &mut Vec<u32> {
        match parent {
            Some(index) => &mut self.pages[index as usize].children,
            None => &mut self.roots,
        }
    }
}
