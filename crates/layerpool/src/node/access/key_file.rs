//! Moves this node's link to the key that its owner has written to the key file, and revokes the former key.
//!
//! The settings name the file's previous key. A restored backup has both files, and so changes no link.

use super::AccessManager;
use layerpool_api::trim_value;
use layerpool_types::KeyId;
use std::{sync::Arc, time::Duration};

const RETRY_DELAY: Duration = Duration::from_secs(1);

impl AccessManager {
    /// The API must have created the file.
    pub async fn apply_key_file(self: Arc<Self>) -> anyhow::Result<()> {
        let directory = &self.context.data_directory;
        let former_id = directory.get_settings().link_key_id;
        let bytes = tokio::fs::read(directory.get_path().join("api-key")).await?;
        let id = KeyId::hash_key(trim_value(&String::from_utf8_lossy(&bytes)));
        let replaced_ids = former_id.map_or_else(|| self.list_unrecorded_former_keys(id), |former_id| vec![former_id]);
        for former_id in replaced_ids.into_iter().filter(|former_id| *former_id != id) {
            while let Err(error) = self.replace_link_key(former_id, id).await {
                tracing::debug!("cannot replace the link's key yet: {error:#}");
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
        // A `share` may have recorded a later key meanwhile.
        directory.apply_settings(|settings| {
            settings.link_key_id = settings.link_key_id.filter(|_| settings.link_key_id != former_id).or(Some(id));
        });
        directory.store_settings().await
    }

    /// Earlier releases have not recorded the file's key. It has replaced those of this node's links if the state lacks it.
    fn list_unrecorded_former_keys(&self, id: KeyId) -> Vec<KeyId> {
        let view = self.context.get_view();
        let own_links = view.access.list_links().filter(|link| link.node == self.context.get_id());
        own_links.filter(|_| !view.access.keys.contains_key(&id)).map(|link| link.id).collect()
    }

    /// Does nothing unless `former_id` is a link in the current state, so that a missed `share --stop` stays in force.
    async fn replace_link_key(&self, former_id: KeyId, id: KeyId) -> anyhow::Result<()> {
        self.synchronize_policy().await?;
        let view = self.context.get_view();
        let is_former = |link: &layerpool_control::Link| link.id == former_id && link.node == self.context.get_id();
        let Some(listener) = view.access.list_links().find(is_former).map(|link| link.listener.clone()) else {
            return Ok(());
        };
        self.commit_link(id, listener).await?;
        Ok(self.context.control.revoke_keys(vec![former_id]).await?)
    }
}
