//! Which node keys belong to the cluster.

use crate::credentials::Token;
use crate::{ClusterCredentials, ClusterSecret, Incompatibility};
use layerpool_types::{ClusterId, NodeId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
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
}

impl Admission {
    /// Exactly the holders of `secret` are members.
    pub fn from_secret(secret: ClusterSecret) -> Self {
        Self { admitted: BTreeSet::new(), revoked: BTreeSet::new(), secret }
    }
}

/// The current [`Admission`], shared by the endpoint and its connections.
pub(crate) struct AccessControl {
    cluster_id: ClusterId,
    admission: watch::Sender<Admission>,
    /// Incremented by each change, so that an open connection checks its peer again only then.
    revision: AtomicU64,
}

impl AccessControl {
    pub fn new(cluster_id: ClusterId, admission: Admission) -> Self {
        Self { cluster_id, admission: watch::Sender::new(admission), revision: AtomicU64::new(1) }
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
        let expected_token = self.get_credentials().compute_token(node);
        // `blake3::Hash` compares in constant time.
        let has_secret = blake3::hash(token) == blake3::hash(&expected_token);
        let admission = self.admission.borrow();
        if admission.revoked.contains(&node) {
            Err(Incompatibility::PeerRevoked)
        } else if has_secret || admission.admitted.contains(&node) {
            Ok(())
        } else {
            Err(Incompatibility::Secret)
        }
    }
}
