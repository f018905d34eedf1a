//! Who sent a request, and the queue key and cache scope that follow from that.

use crate::{AccessPolicy, SharedPrompts};
use axum::http::HeaderMap;
use layerpool_types::{CacheScope, JobId, KeyId};
use serde::{Deserialize, Serialize};
use std::net::IpAddr;

/// Headers in which reverse proxies name their client.
pub const FORWARDING_HEADERS: [&str; 3] = ["forwarded", "x-forwarded-for", "x-real-ip"];

/// One person or script, as far as the API can tell them apart. It holds no key, only hashes of it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Caller {
    /// Shown to administrators.
    pub name: String,
    /// `None` for the machine's owner, whose access cannot be revoked.
    pub key_id: Option<KeyId>,
    /// See `GenerationRequest::cache_generation`.
    #[serde(skip)]
    pub cache_generation: u64,
    /// Those that were published when the request arrived.
    #[serde(skip)]
    pub shared_prompts: SharedPrompts,
    queue_key: u64,
    scope_key: [u8; 32],
    /// Other people may have the same `scope_key`.
    has_shared_key: bool,
    /// Its key has the form of a cluster's key. Once this node learns of that key, the client is another caller.
    #[serde(skip)]
    pub has_unknown_key: bool,
}

impl Caller {
    /// The only holder of `key`.
    pub fn from_personal_key(key: &str) -> Self {
        Self::from_identity(key, &[], &[])
    }

    /// One of the holders of `key`. A loopback `address` denotes another client on each machine, so `machine_id`
    /// qualifies it.
    pub fn from_shared_key(key: &str, address: IpAddr, machine_id: &str, headers: &HeaderMap) -> Self {
        let address = address.to_canonical();
        let machine_id = if address.is_loopback() { machine_id } else { "" };
        let address = address.to_string();
        let location = [address.as_bytes(), machine_id.as_bytes()];
        Self { has_shared_key: true, ..Self::from_identity(key, &location, &list_forwarders(headers)) }
    }

    /// A client on loopback that presented no key, or only `unknown_key`. `node_secret` differs on each node, since
    /// each machine has its own owner.
    pub fn from_loopback(node_secret: &str, unknown_key: Option<&str>, headers: &HeaderMap) -> Self {
        let mut claims = list_forwarders(headers);
        claims.push(unknown_key.unwrap_or_default().as_bytes());
        let has_unknown_key = unknown_key.is_some_and(|key| key.starts_with(crate::key_format::KEY_PREFIX));
        Self { has_unknown_key, ..Self::from_identity(node_secret, &[], &claims) }
    }

    /// The client chooses its `claims`, so they subdivide its cache scope and earn it no turn in the queue.
    fn from_identity(key: &str, location: &[&[u8]], claims: &[&[u8]]) -> Self {
        let derive_hash = |context| hash_parts(&blake3::derive_key(context, key.as_bytes()), location.iter().copied());
        let queue_hash = derive_hash("layerpool queue key 1");
        Self {
            name: String::new(),
            key_id: None,
            cache_generation: 0,
            shared_prompts: SharedPrompts::default(),
            queue_key: u64::from_le_bytes(std::array::from_fn(|index| queue_hash[index])),
            scope_key: hash_parts(&derive_hash("layerpool cache scope 1"), claims.iter().copied()),
            has_shared_key: false,
            has_unknown_key: false,
        }
    }

    pub fn attach_labels(self, name: impl Into<String>, key_id: Option<KeyId>) -> Self {
        Self { name: name.into(), key_id, ..self }
    }

    pub fn apply_policy(self, policy: &AccessPolicy) -> Self {
        Self { cache_generation: policy.cache_generation, shared_prompts: policy.shared_prompts.clone(), ..self }
    }

    /// The caller as the job `id` stores it. It has a cache scope of its own, so that no disk has this one's.
    pub fn derive_job_caller(&self, id: JobId) -> Self {
        let scope_key = blake3::derive_key("layerpool job scope 1", &[&self.scope_key[..], &id.0].concat());
        Self { scope_key, has_shared_key: false, ..self.clone() }
    }

    /// A batch uses none of the caller's shares of a node's limits, which its chats need.
    pub fn derive_batch_caller(self) -> Self {
        Self { queue_key: self.queue_key.rotate_left(1), ..self }
    }

    /// Requests with equal queue keys share one turn in the queue, and one share of the node's limits.
    pub fn get_queue_key(&self) -> u64 {
        self.queue_key
    }

    /// The scope within which a request may reuse cached KV. `labels` are its `user`, `cache_salt` and similar fields.
    ///
    /// It is equal on every node, and cannot be computed without the caller's key.
    pub fn derive_cache_scope(&self, labels: &[Option<String>]) -> CacheScope {
        // Each `cache clear` starts new scopes, so no cache returns what a request that was running has put there.
        CacheScope(match self.cache_generation {
            0 => hash_labels(&self.scope_key, labels),
            generation => {
                hash_labels(blake3::keyed_hash(&self.scope_key, &generation.to_le_bytes()).as_bytes(), labels)
            }
        })
    }

    /// Identifies the cache scope as the owner of jobs. It outlasts `cache clear`, and does not reveal the scope.
    pub fn derive_job_owner(&self, labels: &[Option<String>]) -> [u8; 32] {
        blake3::derive_key("layerpool job owner 1", &hash_labels(&self.scope_key, labels))
    }

    /// Whether another person can enter the scope of a request with `cache_salt`. The other labels are no secrets, and an
    /// empty salt gives the same scope as none.
    pub fn has_shared_scope(&self, cache_salt: Option<&str>) -> bool {
        self.has_shared_key && cache_salt.is_none_or(str::is_empty)
    }
}

fn list_forwarders(headers: &HeaderMap) -> Vec<&[u8]> {
    FORWARDING_HEADERS.iter().flat_map(|&name| headers.get_all(name)).map(|value| value.as_bytes()).collect()
}

fn hash_labels(key: &[u8; 32], labels: &[Option<String>]) -> [u8; 32] {
    hash_parts(key, labels.iter().map(|label| label.as_deref().unwrap_or_default().as_bytes()))
}

/// Each part is prefixed with its length, so that different lists never have the same encoding.
fn hash_parts<'a>(key: &[u8; 32], parts: impl Iterator<Item = &'a [u8]>) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new_keyed(key);
    for part in parts {
        hasher.update(&(part.len() as u64).to_le_bytes()).update(part);
    }
    hasher.finalize().into()
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::HashSet;

    fn build_shared(address: &str, machine_id: &str, forwarded_for: Option<&str>) -> Caller {
        let mut headers = HeaderMap::new();
        if let Some(client) = forwarded_for {
            headers.insert("x-forwarded-for", client.parse().unwrap());
        }
        Caller::from_shared_key("link", address.parse().unwrap(), machine_id, &headers)
    }

    #[test]
    fn different_people_have_different_scopes() {
        let callers = [
            Caller::from_personal_key("ana"),
            Caller::from_personal_key("ben"),
            build_shared("192.0.2.1", "a", None),
            build_shared("192.0.2.2", "a", None),
            build_shared("192.0.2.2", "a", Some("192.0.2.1")),
            build_shared("192.0.2.2", "a", Some("192.0.2.3")),
            build_shared("127.0.0.1", "a", None),
            build_shared("127.0.0.1", "b", None),
            Caller::from_loopback("a", None, &HeaderMap::new()),
            Caller::from_loopback("a", Some("ana"), &HeaderMap::new()),
            Caller::from_loopback("b", None, &HeaderMap::new()),
        ];
        let label_lists = [["", ""], ["x", ""], ["", "x"], ["xy", "z"], ["x", "yz"]];
        let label_lists = label_lists.map(|labels| labels.map(|label| Some(label.to_owned())));
        let scopes = callers.iter().flat_map(|caller| label_lists.iter().map(|each| caller.derive_cache_scope(each)));
        assert_eq!(scopes.collect::<HashSet<_>>().len(), callers.len() * label_lists.len());
    }

    #[test]
    fn one_person_has_the_same_scope_on_every_node() {
        let [first, second] = [build_shared("192.0.2.1", "a", None), build_shared("::ffff:192.0.2.1", "b", None)];
        assert_eq!(first.derive_cache_scope(&[]), second.derive_cache_scope(&[]));
    }

    #[test]
    fn headers_earn_no_turn_in_the_queue() {
        let get_key = |address, forwarded_for| build_shared(address, "a", forwarded_for).get_queue_key();
        assert_eq!(get_key("192.0.2.1", None), get_key("192.0.2.1", Some("192.0.2.9")));
        assert_ne!(get_key("192.0.2.1", None), get_key("192.0.2.2", None));
    }
}
