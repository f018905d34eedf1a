//! The administrator's commands for keys and links. Each succeeds only once its effect is committed.

use super::AccessManager;
use super::{SecondCopy, wait_for_second_copy};
use crate::node::MIN_ID_PREFIX_LENGTH;
use anyhow::{Context, bail, ensure};
use layerpool_api::get_unix_seconds;
use layerpool_control::ControlError;
use layerpool_types::{KeyId, KeyKind, KeyOrigin, KeyRecord, LinkListener};
use std::time::Duration;
use tokio::time::timeout;

const MAX_NAME_BYTES: usize = 63;
/// The revocation stays in force afterward, and is committed once the voters can.
const REVOCATION_TIMEOUT: Duration = Duration::from_secs(10);
const SINGLE_COPY_WARNING: &str =
    "every other machine is off. Until one returns, losing or restoring this machine's disk undoes this";

impl AccessManager {
    pub async fn add_personal_key(&self, name: &str, id: KeyId) -> anyhow::Result<()> {
        ensure!(
            (1..=MAX_NAME_BYTES).contains(&name.len()) && !name.contains(char::is_control),
            "a key's name has 1 to {MAX_NAME_BYTES} bytes and no control character"
        );
        // An uncommitted revocation may free the name.
        self.commit_revocations().await.context("no key was created")?;
        let (kind, origin) = (KeyKind::Personal { name: name.into() }, KeyOrigin::Node(self.context.get_id()));
        let record = KeyRecord { kind, created_unix_seconds: get_unix_seconds(), is_revoked: false, origin };
        // The revocation of an unknown key counts as a `share --stop`, so it is avoided if no leader answers at all.
        let mut result = self.context.control.synchronize_view().await;
        if result.is_ok() {
            result = self.context.control.store_key(id, record).await;
            if let Err(ControlError::Unavailable(_)) = result {
                // A later commit would block the name with a key that nobody has.
                self.context.control.enforce_revocations(vec![id]).await?;
            }
        }
        if let Err(ControlError::Unavailable(_)) = result {
            bail!(ControlError::Unavailable("no key was created, since no leader with a quorum answered".into()));
        }
        result?;
        self.refresh_policy();
        Ok(())
    }

    /// `id` is that of the key in this node's key file.
    pub async fn add_link(&self, id: KeyId, listener: LinkListener) -> anyhow::Result<()> {
        self.context.data_directory.apply_settings(|settings| settings.link_key_id = Some(id));
        self.context.data_directory.store_settings().await.context("no link was created")?;
        self.commit_link(id, listener).await
    }

    /// Commits a link with the key `id`, unless that is revoked, and moves this node's other links to `listener`.
    pub(super) async fn commit_link(&self, id: KeyId, listener: LinkListener) -> anyhow::Result<()> {
        let (own_node, view) = (self.context.get_id(), self.context.get_view());
        let own_ids = view.access.list_links().filter(|link| link.node == own_node).map(|link| link.id);
        for id in Vec::from_iter(own_ids.filter(|own_id| *own_id != id).chain([id])) {
            // A merge of two histories keeps the record with the later time.
            let earliest_time = view.access.keys.get(&id).map_or(0, |record| record.created_unix_seconds + 1);
            let kind = KeyKind::Link { node: own_node, listener: listener.clone() };
            if view.access.keys.get(&id).is_none_or(|record| record.kind != kind) {
                let created_unix_seconds = get_unix_seconds().max(earliest_time);
                let record = KeyRecord { kind, created_unix_seconds, is_revoked: false, origin: KeyOrigin::Unrecorded };
                self.context.control.store_key(id, record).await?;
            }
        }
        self.refresh_policy();
        Ok(())
    }

    /// `query` is a key's name in any letter case, or the start of its id.
    pub async fn revoke_key(&self, query: &str) -> anyhow::Result<String> {
        let mut name = String::new();
        let select_key = || {
            let (ids, key_name) = self.find_keys(query)?;
            name = key_name;
            Ok(ids)
        };
        let warning = self.revoke_keys(select_key).await?.map_or(String::new(), |text| format!("\nWarning: {text}."));
        Ok(format!("Revoked the key \"{name}\", and ended its requests.{warning}"))
    }

    /// Includes the links of removed machines, which keep the gateways open for personal keys.
    pub async fn revoke_links(&self, own_id: KeyId) -> anyhow::Result<Option<&'static str>> {
        let select_keys =
            || Ok(self.context.get_view().access.list_links().map(|link| link.id).chain([own_id]).collect());
        self.revoke_keys(select_keys).await
    }

    /// Returns once the policy holds every commit that precedes this call, which takes a quorum.
    pub async fn synchronize_policy(&self) -> anyhow::Result<()> {
        let is_removed = self.context.get_view().is_removed;
        ensure!(!is_removed, "this machine was removed from the cluster; run the command on a member");
        self.context.control.synchronize_view().await?;
        self.refresh_policy();
        Ok(())
    }

    /// Refuses the result of `select_keys` at once. It then selects again from the current state, and commits both.
    /// Returns a warning if no other member has stored the revocation.
    async fn revoke_keys(
        &self,
        mut select_keys: impl FnMut() -> anyhow::Result<Vec<KeyId>>,
    ) -> anyhow::Result<Option<&'static str>> {
        let control = &self.context.control;
        self.refresh_policy();
        let known_ids = select_keys();
        if let Ok(ids) = &known_ids {
            control.enforce_revocations(ids.clone()).await?;
        }
        let commit = async {
            self.synchronize_policy().await?;
            control.enforce_revocations(select_keys()?).await?;
            self.commit_revocations().await?;
            self.refresh_policy();
            anyhow::Ok(())
        };
        if let Ok(result) = timeout(REVOCATION_TIMEOUT, commit).await {
            result?;
            let result = wait_for_second_copy(&self.context).await;
            return result.map(|copy| (copy == SecondCopy::MembersOff).then_some(SINGLE_COPY_WARNING)).context(
                "the revocation is in force, but repeat the command, since the loss of one disk would undo it",
            );
        }
        let effect = match (known_ids, control.check_storage().await) {
            (Err(error), _) => format!("nothing was revoked, since in this machine's state {error}"),
            (_, Ok(())) => "the revocation is in force only on the machines that this one reaches".into(),
            (_, Err(error)) => format!(
                "the revocation is in force only on the machines that this one reaches, and a restart may undo it, since \
                 {error}"
            ),
        };
        let seconds = REVOCATION_TIMEOUT.as_secs();
        bail!(ControlError::Unavailable(format!(
            "no leader committed the command within {seconds} s, so repeat it once `layerpool status` shows one: {effect}"
        )))
    }

    async fn commit_revocations(&self) -> Result<(), ControlError> {
        let ids = Vec::from_iter(self.context.get_view().access.uncommitted_revocations.iter().copied());
        self.context.control.revoke_keys(ids).await
    }

    /// The id and the name of the valid key that matches `query`, or else of a revoked one, so that the command can be
    /// repeated. The ids include the suspended matches, which could otherwise be restored.
    fn find_keys(&self, query: &str) -> anyhow::Result<(Vec<KeyId>, String)> {
        let (lowercase_query, policy) = (query.trim().to_lowercase(), self.policy.borrow());
        let matches = policy.keys.iter().filter(|(_, key)| {
            key.name.to_lowercase() == lowercase_query
                || lowercase_query.len() >= MIN_ID_PREFIX_LENGTH && key.id.starts_with(&lowercase_query)
        });
        let valid_count = matches.clone().filter(|(_, key)| !key.is_revoked).count();
        ensure!(valid_count <= 1, "\"{query}\" matches {valid_count} keys; pass an id from `layerpool keys list`");
        let view = self.context.get_view();
        let suspended_ids = matches.clone().map(|(id, _)| *id).filter(|id| view.access.suspended_keys.contains(id));
        let (id, key) = (matches.min_by_key(|(_, key)| key.is_revoked))
            .with_context(|| format!("no key has the name or id \"{query}\"; `layerpool keys list` lists them"))?;
        Ok((suspended_ids.chain([*id]).collect(), key.name.clone()))
    }
}
