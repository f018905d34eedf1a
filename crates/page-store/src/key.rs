//! The keys and names of pages, and the encryption of one section of a page.

use layerpool_types::{CacheScope, ContentHash, PageScopes};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, MAX_TAG_LEN, NONCE_LEN, Nonce, UnboundKey};
use serde::{Deserialize, Serialize};
use std::fmt;

/// Everything but the tokens that determines a page's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PageFormat {
    pub model: ContentHash,
    pub numerics_fingerprint: u32,
}

impl PageFormat {
    /// The parent of the first page of every conversation in `scope`.
    pub fn derive_root_key(self, scope: CacheScope) -> PageKey {
        let hash = ContentHash::hash_value(&("layerpool page root", scope, self.model, self.numerics_fingerprint));
        PageKey { format_tag: self.compute_tag(), chained_hash: hash.0, scope_change: None }
    }

    /// The parent of the first page of a request with `scopes`.
    pub fn derive_request_root(self, PageScopes { public_prefix, private_scope }: PageScopes) -> PageKey {
        let Some(prefix) = public_prefix else { return self.derive_root_key(private_scope) };
        let scope_change = Some(ScopeChange { public_page_count: prefix.page_count, private_scope });
        PageKey { scope_change, ..self.derive_root_key(prefix.scope) }
    }

    /// Lets a node that has no key select the pages of one model.
    pub(crate) fn compute_tag(self) -> FormatTag {
        let hash = ContentHash::hash_value(&(self.model, self.numerics_fingerprint));
        std::array::from_fn(|index| hash.0[index])
    }

    pub(crate) fn compute_segment_tag(self) -> FormatTag {
        self.derive_root_key(CacheScope::default()).derive_segment(&[]).format_tag
    }
}

pub(crate) type FormatTag = [u8; 4];

/// A hash of the scope, the format and every token up to the end of a page. It is secret, and never stored.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PageKey {
    format_tag: FormatTag,
    chained_hash: [u8; 32],
    /// Present within a `PublicPrefix`. It affects only the keys of later pages, so comparisons ignore it.
    scope_change: Option<ScopeChange>,
}

/// After `public_page_count` further pages, the keys also depend on `private_scope`.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct ScopeChange {
    public_page_count: u32,
    private_scope: CacheScope,
}

impl ScopeChange {
    fn skip_pages(self, page_count: usize) -> Option<Self> {
        Some(Self { public_page_count: self.public_page_count.checked_sub(page_count as u32)?, ..self })
    }
}

impl PartialEq for PageKey {
    fn eq(&self, other: &Self) -> bool {
        (self.format_tag, self.chained_hash) == (other.format_tag, other.chained_hash)
    }
}

impl Eq for PageKey {}

impl std::hash::Hash for PageKey {
    fn hash<H: std::hash::Hasher>(&self, hasher: &mut H) {
        self.chained_hash.hash(hasher);
    }
}

impl fmt::Debug for PageKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("PageKey(..)")
    }
}

/// Identifies a page on disk and between nodes, and reveals nothing of its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct PageName {
    pub format_tag: FormatTag,
    pub hash: [u8; 16],
}

impl PageKey {
    /// The key of the page of `tokens` that follows this page.
    pub fn derive_child(&self, tokens: &[u32]) -> Self {
        const { assert!(cfg!(target_endian = "little"), "tokens are hashed in memory order") };
        let parent_hash = match self.get_entered_scope() {
            Some(scope) => ContentHash::hash_value(&("layerpool private suffix", scope, self.chained_hash)).0,
            None => self.chained_hash,
        };
        Self {
            format_tag: self.format_tag,
            chained_hash: blake3::keyed_hash(&parent_hash, bytemuck::cast_slice(tokens)).into(),
            scope_change: self.scope_change.and_then(|change| change.skip_pages(1)),
        }
    }

    /// This key, which ends the first `page_count` pages of any request, as a parent in the request of `root_key`.
    pub fn attach_to_root(self, root_key: Self, page_count: usize) -> Self {
        Self { scope_change: root_key.scope_change.and_then(|change| change.skip_pages(page_count)), ..self }
    }

    /// Whether the page that follows this page belongs to a `PublicPrefix`.
    pub fn has_public_child(&self) -> bool {
        self.scope_change.is_some_and(|change| change.public_page_count > 0)
    }

    /// Whether `derive_child` gives equal keys for `self` and for `other`.
    pub fn has_same_children(&self, other: &Self) -> bool {
        self == other && self.get_entered_scope() == other.get_entered_scope()
    }

    /// The scope of the next page, if that is the first one after a `PublicPrefix`.
    fn get_entered_scope(&self) -> Option<CacheScope> {
        self.scope_change.filter(|change| change.public_page_count == 0).map(|change| change.private_scope)
    }

    /// The key of a segment: the last rows of `tokens`, which begin the page that follows this page. Segments are
    /// short-lived, and have another format tag so that they are listed apart from pages.
    pub fn derive_segment(&self, tokens: &[u32]) -> Self {
        let chained_hash = blake3::derive_key("layerpool page segment", &self.derive_child(tokens).chained_hash);
        Self { format_tag: self.format_tag.map(|byte| !byte), chained_hash, scope_change: None }
    }

    /// The key of the snapshot of a session's state at the end of this page.
    pub fn derive_snapshot(&self) -> Self {
        Self { chained_hash: blake3::derive_key("layerpool state snapshot", &self.chained_hash), ..*self }
    }

    /// The key of the file which records that a whole prompt or answer ends with this page, which need not be full.
    pub fn derive_checkpoint(&self) -> Self {
        Self { chained_hash: blake3::derive_key("layerpool checkpoint", &self.chained_hash), ..*self }
    }

    pub(crate) fn derive_name(&self) -> PageName {
        let hash = blake3::derive_key("layerpool page name", &self.chained_hash);
        PageName { format_tag: self.format_tag, hash: std::array::from_fn(|index| hash[index]) }
    }

    pub(crate) fn derive_cipher(&self) -> PageCipher {
        let key = blake3::derive_key("layerpool page encryption", &self.chained_hash);
        PageCipher(LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &key).expect("the key has 32 bytes")))
    }
}

/// The nonce and the authentication tag of one section. Nonces are random, because the unused positions of a partial
/// page can differ between two writes under one key.
pub(crate) type Authenticator = [u8; NONCE_LEN + MAX_TAG_LEN];

pub(crate) struct PageCipher(LessSafeKey);

impl PageCipher {
    pub fn encrypt_section(&self, section: u32, bytes: &mut [u8]) -> Authenticator {
        let nonce: [u8; NONCE_LEN] = rand::random();
        let associated_data = Aad::from(section.to_le_bytes());
        let tag = self.0.seal_in_place_separate_tag(Nonce::assume_unique_for_key(nonce), associated_data, bytes);
        let tag = tag.expect("a page is shorter than the limit of AES-GCM");
        [&nonce, tag.as_ref()].concat().try_into().expect("the tag has MAX_TAG_LEN bytes")
    }

    /// Returns whether `bytes` were written for this key and `section`.
    pub fn decrypt_section(&self, section: u32, authenticator: &Authenticator, bytes: &mut [u8]) -> bool {
        let (nonce, tag) = authenticator.split_first_chunk().expect("an authenticator starts with its nonce");
        let (nonce, associated_data) = (Nonce::assume_unique_for_key(*nonce), Aad::from(section.to_le_bytes()));
        let tag = tag.try_into().expect("the tag has MAX_TAG_LEN bytes");
        self.0.open_in_place_separate_tag(nonce, associated_data, tag, bytes, 0..).is_ok()
    }
}
