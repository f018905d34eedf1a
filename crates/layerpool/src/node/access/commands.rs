//! The administrator's commands for keys and links. Each succeeds only once its effect is committed or stored.

use super::{AccessManager, build_record, revocations::generate_marker};
use crate::node::{MIN_ID_PREFIX_LENGTH, data_directory::wait_for_write};
use anyhow::{Context, bail, ensure};
use layerpool_control::ControlError;
use layerpool_types::{KeyId, KeyKind, KeyRecord};
use std::time::Duration;
use tokio::time::timeout;

const MAX_NAME_BYTES: usize = 63;
const SYNCHRONIZATION_TIMEOUT: Duration = Duration::from_secs(2);
/// Exceeds the time that a restarted sole voter waits for its members.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);
const COMMIT_TIMEOUT: Duration = Duration::from_secs(3);

impl AccessManager {
    pub async fn add_personal_key(&self, name: &str, id: KeyId) -> anyhow::Result<()> {
        ensure!(
            (1..=MAX_NAME_BYTES).contains(&name.len()) && !name.contains(char::is_control),
            "a key's name has 1 to {MAX_NAME_BYTES} bytes and no control character"
        );
        // A pending revocation may free the name.
        self.commit_revocations().await.context("no key was created")?;
        let result = self.context.control.store_key(id, build_record(KeyKind::Personal { name: name.into() })).await;
        if let Err(ControlError::Unavailable(_)) = result {
            // A later commit would block the name with a key that nobody has.
            self.revocations.update_content(|revocations| revocations.add_keys([id]));
            self.refresh_policy().await;
            bail!(ControlError::Unavailable("no key was created, since no leader with a quorum answered".into()));
        }
        result?;
        self.refresh_policy().await;
        Ok(())
    }

    /// `query` is a key's name in any letter case, or the start of its id.
    pub async fn revoke_key(&self, query: &str) -> anyhow::Result<String> {
        let is_current = self.synchronize_policy().await;
        let (id, name) = match &self.find_keys(query)[..] {
            [] if !is_current => {
                bail!("this machine knows no key with the name or id {query:?}, and reaches no leader that may know it")
            }
            [] => bail!("no key has the name or id {query:?}; `layerpool keys list` lists them"),
            [key] => key.clone(),
            keys => bail!("{query:?} matches {} keys; pass an id from `layerpool keys list`", keys.len()),
        };
        let stale_warning = "this machine reached no leader, so a newer key with that name would still work";
        let warning = self.revoke_keys(vec![id]).await?.or((!is_current).then(|| stale_warning.to_owned()));
        let warning = warning.map(|warning| format!("\nWarning: {warning}."));
        Ok(format!("Revoked the key {name:?}, and ended its requests.{}", warning.unwrap_or_default()))
    }

    /// Includes the links of removed machines, which keep the gateways open for personal keys.
    pub async fn revoke_links(&self, own_id: Option<KeyId>) -> anyhow::Result<Option<String>> {
        self.revocations.update_content(|revocations| revocations.add_keys(own_id));
        let is_current = self.synchronize_policy().await;
        let view = self.context.get_view();
        let is_link = |record: &KeyRecord| !record.is_revoked && matches!(record.kind, KeyKind::Link { .. });
        let ids = view.access.keys.iter().filter(|(_, record)| is_link(record)).map(|(id, _)| *id);
        let stale_warning = "this machine reached no leader, so links that it does not know of may still work";
        let warning = self.revoke_keys(ids.chain(own_id).chain([generate_marker()]).collect()).await?;
        Ok(warning.or((!is_current).then(|| stale_warning.to_owned())))
    }

    /// Records that this node's link is newer than every `share --stop` that this node knows of.
    pub async fn register_link(&self) -> anyhow::Result<()> {
        // An unconfirmed node accepts no link's key, and may have missed a stop that would end this link.
        let mut views = self.context.control.watch_view();
        if !timeout(CONFIRMATION_TIMEOUT, views.wait_for(|view| view.is_confirmed)).await.is_ok_and(|view| view.is_ok())
        {
            bail!(ControlError::Unavailable(
                "no link was created, since this machine has not reached its cluster".into()
            ));
        }
        self.refresh_policy().await;
        self.revocations.update_content(|revocations| revocations.register_link());
        wait_for_write(self.revocations.store_content()).await
    }

    /// Returns whether the policy holds every commit that precedes this call, which takes a quorum.
    pub async fn synchronize_policy(&self) -> bool {
        let view = self.context.get_view();
        let is_current = (view.leader.is_some() || !view.is_confirmed)
            && matches!(timeout(SYNCHRONIZATION_TIMEOUT, self.context.control.synchronize_view()).await, Ok(Ok(())));
        self.refresh_policy().await;
        is_current
    }

    /// Returns a warning if the revocation is stored but not yet committed, and an error if it is neither.
    async fn revoke_keys(&self, ids: Vec<KeyId>) -> anyhow::Result<Option<String>> {
        self.revocations.update_content(|revocations| revocations.add_keys(ids.iter().copied()));
        self.refresh_policy().await;
        let mut revocations = self.revocations.content.subscribe();
        let commit = revocations.wait_for(|revocations| !ids.iter().any(|id| revocations.pending.contains(id)));
        if timeout(COMMIT_TIMEOUT, commit).await.is_ok() {
            return Ok(None);
        }
        anyhow::ensure!(
            !self.context.get_view().is_removed,
            "this machine was removed from the cluster, so the revocation cannot reach it; run the command on a member"
        );
        wait_for_write(self.revocations.store_revocations(&ids)).await.context(
            "the revocation is in force on the machines that this one reaches, but a restart may undo it, since it is \
             neither committed nor stored; repeat the command once the disk can be written",
        )?;
        Ok(Some("until the voters can commit the revocation, it holds only on machines that this one reaches".into()))
    }

    /// The valid keys that match `query`, or else those with a pending revocation, so that the command can be repeated.
    fn find_keys(&self, query: &str) -> Vec<(KeyId, String)> {
        let (query, view, policy) = (query.trim().to_lowercase(), self.context.get_view(), self.policy.borrow());
        let matches = policy.keys.iter().filter(|(id, key)| {
            view.access.keys.get(id).is_some_and(|record| !record.is_revoked)
                && (key.name.to_lowercase() == query
                    || query.len() >= MIN_ID_PREFIX_LENGTH && key.id.starts_with(&query))
        });
        let has_valid_key = matches.clone().any(|(_, key)| !key.is_revoked);
        matches.filter(|(_, key)| key.is_revoked != has_valid_key).map(|(id, key)| (*id, key.name.clone())).collect()
    }
}
