//! Creates and revokes the cluster's keys, and keeps this node's access policy current.
//!
//! A revocation must not depend on a quorum or on free disk space. It is therefore stored in this node's settings and
//! published by gossip until the voters have committed it.

mod policy;

use super::context::NodeContext;
use anyhow::{bail, ensure};
use layerpool_api::{AccessPolicy, KeyStatus, LocalSharing, get_unix_seconds};
use layerpool_control::ControlView;
use layerpool_types::{KeyId, KeyKind, KeyRecord};
use policy::PolicyInputs;
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

const MAX_KEY_COUNT: usize = 2000;
const MAX_NAME_BYTES: usize = 63;
/// A node's facts must fit one datagram.
const MAX_GOSSIPED_REVOCATION_COUNT: usize = 24;
const COMMIT_TIMEOUT: Duration = Duration::from_secs(3);
const COMMIT_RETRY_DELAY: Duration = Duration::from_secs(1);

pub struct AccessManager {
    context: NodeContext,
    policy: watch::Sender<AccessPolicy>,
    /// `None` until the API has started.
    local_sharing: watch::Sender<Option<LocalSharing>>,
    /// Equals `Settings::pending_revocations`.
    pending_revocations: watch::Sender<Vec<KeyId>>,
}

impl AccessManager {
    pub fn start_service(context: NodeContext) -> Arc<Self> {
        let manager = Arc::new(Self {
            pending_revocations: watch::Sender::new(context.data_directory.get_settings().pending_revocations),
            policy: watch::Sender::new(AccessPolicy { is_unconfirmed: true, ..AccessPolicy::default() }),
            local_sharing: watch::Sender::default(),
            context,
        });
        tokio::spawn(manager.clone().publish_policies());
        tokio::spawn(manager.clone().commit_local_changes());
        manager
    }

    pub fn watch_policy(&self) -> watch::Receiver<AccessPolicy> {
        self.policy.subscribe()
    }

    pub fn publish_sharing(&self, sharing: LocalSharing) {
        if send_if_changed(&self.local_sharing, Some(sharing)) {
            self.context.membership.update_facts(|facts| facts.gateway_port = sharing.gateway_port);
        }
    }

    pub async fn add_personal_key(&self, name: &str, id: KeyId) -> anyhow::Result<()> {
        ensure!(
            (1..=MAX_NAME_BYTES).contains(&name.len()) && !name.contains(char::is_control),
            "a key's name has 1 to {MAX_NAME_BYTES} bytes and no control character"
        );
        ensure!(
            self.find_valid_keys(|key| key.name.to_lowercase() == name.to_lowercase()).is_empty(),
            "{name:?} already has a key; revoke it first, or choose another name"
        );
        ensure!(self.find_valid_keys(|_| true).len() < MAX_KEY_COUNT, "the cluster already has {MAX_KEY_COUNT} keys");
        self.context.control.store_key(id, build_record(KeyKind::Personal { name: name.to_owned() })).await?;
        self.watch_policy().wait_for(|policy| policy.keys.contains_key(&id)).await?;
        Ok(())
    }

    /// `query` is a key's name in any letter case, or the start of its id.
    pub async fn revoke_key(&self, query: &str) -> anyhow::Result<String> {
        let lowercase_query = query.trim().to_lowercase();
        let matches = self.find_valid_keys(|key| {
            key.name.to_lowercase() == lowercase_query
                || (lowercase_query.len() >= super::MIN_ID_PREFIX_LENGTH && key.id.starts_with(&lowercase_query))
        });
        let (id, name) = match &matches[..] {
            [] => bail!("no key has the name or id {query:?}; `layerpool keys list` lists them"),
            [key] => key,
            _ => bail!("{query:?} matches {} keys; pass an id from `layerpool keys list`", matches.len()),
        };
        let warning = self.revoke_keys(vec![*id]).await.map(|warning| format!("\nWarning: {warning}."));
        Ok(format!("Revoked the key {name:?}, and ended its requests.{}", warning.unwrap_or_default()))
    }

    /// Includes the links of removed machines, which keep the gateways open for personal keys.
    pub async fn revoke_links(&self) -> Option<String> {
        let view = self.context.get_view();
        let is_link = |record: &KeyRecord| !record.is_revoked && matches!(record.kind, KeyKind::Link { .. });
        let ids = view.access.keys.iter().filter(|(_, record)| is_link(record)).map(|(id, _)| *id).collect();
        let stale_warning = "this machine reaches no leader, so links that it does not know of still work";
        self.revoke_keys(ids).await.or(view.leader.is_none().then(|| stale_warning.to_owned()))
    }

    /// Returns a warning if the revocation is not yet committed.
    async fn revoke_keys(&self, ids: Vec<KeyId>) -> Option<String> {
        let storage_result = self.update_revocations(|pending| {
            pending.retain(|id| !ids.contains(id));
            pending.extend(&ids);
        });
        let (mut policy, mut pending) = (self.watch_policy(), self.pending_revocations.subscribe());
        _ = policy.wait_for(|policy| ids.iter().all(|id| policy.keys.get(id).is_none_or(|key| key.is_revoked))).await;
        timeout(COMMIT_TIMEOUT, pending.wait_for(|pending| !ids.iter().any(|id| pending.contains(id)))).await.err()?;
        let warning = "until the voters can commit the revocation, it holds only on machines that this one reaches";
        Some(match storage_result {
            Ok(()) => warning.to_owned(),
            Err(error) => format!("{warning}, and a restart undoes it: {error:#}"),
        })
    }

    fn find_valid_keys(&self, is_match: impl Fn(&KeyStatus) -> bool) -> Vec<(KeyId, String)> {
        let policy = self.policy.borrow();
        let keys = policy.keys.iter().filter(|(_, key)| !key.is_revoked && is_match(key));
        keys.map(|(id, key)| (*id, key.name.clone())).collect()
    }

    /// The change takes effect even if the error says that it was not stored.
    fn update_revocations(&self, update: impl FnOnce(&mut Vec<KeyId>)) -> anyhow::Result<()> {
        self.context.data_directory.update_settings(|settings| {
            update(&mut settings.pending_revocations);
            send_if_changed(&self.pending_revocations, settings.pending_revocations.clone());
        })
    }

    async fn publish_policies(self: Arc<Self>) -> Result<(), watch::error::RecvError> {
        let (mut views, mut members) = (self.context.control.watch_view(), self.context.membership.watch_members());
        let (mut revocations, mut local_sharing) =
            (self.pending_revocations.subscribe(), self.local_sharing.subscribe());
        let host_name = format!("layerpool-{:.6}.local", self.context.transport.get_cluster_id());
        let name_rank = watch::Sender::new(None);
        let has_name = self.context.membership.serve_host_name(host_name.clone(), name_rank.subscribe());
        revocations.mark_changed();
        let mut known_revocations = BTreeSet::new();
        loop {
            let mut inputs = PolicyInputs {
                node: self.context.get_id(),
                cluster_id: self.context.transport.get_cluster_id(),
                listen_address: self.context.transport.get_local_address().ip(),
                host_name: has_name.then_some(&host_name),
                view: views.borrow_and_update().clone(),
                members: members.borrow_and_update().clone(),
                pending_revocations: revocations.borrow().clone(),
                gateway_port: local_sharing.borrow_and_update().and_then(|sharing| sharing.gateway_port),
            };
            inputs.merge_revocations(&mut known_revocations);
            send_if_changed(&self.policy, inputs.build_policy());
            send_if_changed(&name_rank, inputs.compute_name_rank());
            tokio::select! {
                result = views.changed() => result?,
                result = members.changed(), if !inputs.view.access.keys.is_empty() => result?,
                result = local_sharing.changed() => result?,
                result = revocations.changed() => {
                    result?;
                    let newest = revocations.borrow().iter().rev().take(MAX_GOSSIPED_REVOCATION_COUNT).copied().collect();
                    self.context.membership.update_facts(|facts| facts.revoked_keys = newest);
                }
            }
        }
    }

    /// Makes the committed state agree with this node's link and its pending revocations.
    async fn commit_local_changes(self: Arc<Self>) -> Result<(), watch::error::RecvError> {
        let mut views = self.context.control.watch_view();
        let (mut revocations, mut local_sharing) =
            (self.pending_revocations.subscribe(), self.local_sharing.subscribe());
        loop {
            let (view, sharing) = (views.borrow_and_update().clone(), *local_sharing.borrow_and_update());
            let revoked_ids = revocations.borrow_and_update().clone();
            if let Some(sharing) = sharing.filter(|_| view.leader.is_some())
                && let Err(error) = self.commit_differences(&view, sharing, revoked_ids).await
            {
                tracing::info!("cannot commit a change of keys yet: {error:#}");
                sleep(COMMIT_RETRY_DELAY).await;
                continue;
            }
            tokio::select! {
                result = views.changed() => result?,
                result = local_sharing.changed() => result?,
                result = revocations.changed() => result?,
            }
        }
    }

    async fn commit_differences(
        &self,
        view: &ControlView,
        sharing: LocalSharing,
        mut revoked_ids: Vec<KeyId>,
    ) -> anyhow::Result<()> {
        let (own_node, keys) = (self.context.get_id(), &view.access.keys);
        let is_own_link = |record: &KeyRecord| {
            !record.is_revoked && matches!(record.kind, KeyKind::Link { node, .. } if node == own_node)
        };
        let own_ids = keys.iter().filter(|(_, record)| is_own_link(record)).map(|(id, _)| *id);
        revoked_ids.extend(own_ids.filter(|id| sharing.link.is_none_or(|(link_id, _)| link_id != *id)));
        if !revoked_ids.is_empty() {
            self.context.control.revoke_keys(revoked_ids.clone()).await?;
            self.update_revocations(|pending| pending.retain(|id| !revoked_ids.contains(id)))?;
        }
        if let Some((id, listen)) = sharing.link {
            let kind = KeyKind::Link { node: own_node, listen };
            // Owners may have written the same key to the files of several nodes.
            if keys.get(&id).is_none_or(|record| is_own_link(record) && record.kind != kind) {
                self.context.control.store_key(id, build_record(kind)).await?;
            }
        }
        Ok(())
    }
}

fn build_record(kind: KeyKind) -> KeyRecord {
    KeyRecord { kind, created_unix_seconds: get_unix_seconds(), is_revoked: false }
}

fn send_if_changed<T: PartialEq>(sender: &watch::Sender<T>, value: T) -> bool {
    sender.send_if_modified(|current| std::mem::replace(current, value) != *current)
}
