//! Which node keys belong to the cluster.

use crate::credentials::Token;
use crate::{ClusterCredentials, ClusterSecret, Incompatibility};
use layerpool_types::{ClusterId, NodeId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering};
use tokio::sync::watch;

/// Committed cluster state. To expel a node, add it to `revoked` and replace `secret`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admission {
    /// Accepted whichever secret they hold, so that a node that is off during a rotation can return.
    pub admitted: BTreeSet<NodeId>,
    /// Never accepted.
    pub revoked: BTreeSet<NodeId>,
    /// The secret of the current join code.
    pub secret: ClusterSecret,
    /// Never accepted. A node that has missed a rotation is sent a token of the one that it holds, so that it accepts
    /// members that have joined since.
    pub replaced_secrets: Vec<ClusterSecret>,
}

impl Admission {
    /// Exactly the holders of `secret` are members.
    pub fn from_secret(secret: ClusterSecret) -> Self {
        Self { admitted: BTreeSet::new(), revoked: BTreeSet::new(), secret, replaced_secrets: Vec::new() }
    }
}

/// The current [`Admission`], shared by the endpoint and its connections.
pub(crate) struct AccessControl {
    cluster_id: ClusterId,
    admission: watch::Sender<Admission>,
    /// Incremented by each change, so that an open connection checks its peer again only then.
    revision: AtomicU64,
    /// The admitted and revoked nodes whose latest token was of a replaced secret.
    outdated_peers: Mutex<BTreeMap<NodeId, ClusterSecret>>,
}

impl AccessControl {
    pub fn new(cluster_id: ClusterId, admission: Admission) -> Self {
        let (admission, revision) = (watch::Sender::new(admission), AtomicU64::new(1));
        Self { cluster_id, admission, revision, outdated_peers: Mutex::default() }
    }

    #[cfg(any(test, fuzzing))]
    pub fn from_credentials(credentials: ClusterCredentials) -> Self {
        Self::new(credentials.cluster_id, Admission::from_secret(credentials.secret))
    }

    pub fn set_admission(&self, admission: Admission) {
        self.admission.send_replace(admission);
        self.revision.fetch_add(1, Ordering::Release);
    }

    pub fn get_revision(&self) -> u64 {
        self.revision.load(Ordering::Acquire)
    }

    pub fn get_credentials(&self) -> ClusterCredentials {
        ClusterCredentials { cluster_id: self.cluster_id, secret: self.admission.borrow().secret }
    }

    pub fn watch_admission(&self) -> watch::Receiver<Admission> {
        self.admission.subscribe()
    }

    pub fn check_member(&self, node: NodeId, token: &Token) -> Result<(), Incompatibility> {
        let admission = self.admission.borrow();
        let has_secret = self.is_token_of(admission.secret, node, token);
        if admission.revoked.contains(&node) {
            Err(Incompatibility::PeerRevoked)
        } else if has_secret || admission.admitted.contains(&node) {
            Ok(())
        } else {
            Err(Incompatibility::Secret)
        }
    }

    /// Notes which secret `peer` holds. The caller has authenticated `peer` as the sender of `token`.
    pub fn record_token(&self, peer: NodeId, token: &Token) {
        let admission = self.admission.borrow();
        if admission.replaced_secrets.is_empty() {
            return;
        }
        let is_known = admission.admitted.contains(&peer) || admission.revoked.contains(&peer);
        let is_outdated = is_known && !self.is_token_of(admission.secret, peer, token);
        let mut secrets = admission.replaced_secrets.iter().filter(|_| is_outdated);
        match secrets.find(|secret| self.is_token_of(**secret, peer, token)) {
            Some(secret) => self.outdated_peers.lock().insert(peer, *secret),
            None => self.outdated_peers.lock().remove(&peer),
        };
    }

    /// The token of `sender`, which is this node, for the secret that `recipient` holds.
    pub fn compute_token_for(&self, sender: NodeId, recipient: NodeId) -> Token {
        let replaced_secret = self.outdated_peers.lock().get(&recipient).copied();
        let secret = replaced_secret.unwrap_or_else(|| self.admission.borrow().secret);
        ClusterCredentials { cluster_id: self.cluster_id, secret }.compute_token(sender)
    }

    fn is_token_of(&self, secret: ClusterSecret, node: NodeId, token: &Token) -> bool {
        let expected_token = ClusterCredentials { cluster_id: self.cluster_id, secret }.compute_token(node);
        // `blake3::Hash` compares in constant time.
        blake3::hash(token) == blake3::hash(&expected_token)
    }
}
