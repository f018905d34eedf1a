//! The listeners for other machines: that of this node's own share link, and its gateway to the cluster's.
//!
//! The node's files, not the committed state, define its own link. So sharing starts and stops without a quorum.

use crate::access::check_admitted_key;
use crate::error::{ApiError, convert_failure};
use crate::exposure::Exposure;
use crate::files::{ApiFiles, CHAT_KEY_FILE_NAME, SHARE_FILE_NAME};
use crate::key_format::generate_key;
use crate::listener::Listener;
use crate::state::ApiState;
use crate::{LocalSharing, ShareReply};
use layerpool_types::KeyId;
use std::{io, net::SocketAddr, sync::Arc, time::Duration};
use tokio::time::{sleep, timeout};

const COMMIT_TIMEOUT: Duration = Duration::from_secs(5);
const BIND_RETRY_DELAY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct SharedListeners {
    /// Kept even if it cannot be bound, since the gateways still serve the link.
    link_address: Option<SocketAddr>,
    link_listener: Option<Listener>,
    /// The chat key has been replaced, and its file still has the previous one.
    has_unstored_key: bool,
    gateway_listener: Option<Listener>,
}

/// Opens the listener of the stored link, if there is one.
pub async fn resume_sharing(state: &Arc<ApiState>) -> io::Result<()> {
    let mut listeners = state.shared_listeners.lock().await;
    if let Some(text) = state.files.read_value(SHARE_FILE_NAME)? {
        listeners.link_address = text.parse().ok();
        let listen = listeners.link_address.ok_or_else(|| io::Error::other("it is not an address"));
        // The machine's address may have changed since; the node must start regardless.
        match listen.and_then(|listen| Listener::bind_address(listen, Exposure::Shared, state)) {
            Ok(listener) => listeners.link_listener = Some(listener),
            Err(error) => tracing::warn!("sharing on {text} is off until `layerpool share` is run again: {error}"),
        }
    }
    Ok(())
}

pub async fn start_sharing(state: &Arc<ApiState>, listen: SocketAddr) -> Result<ShareReply, ApiError> {
    if let Some(cluster) = &state.cluster {
        cluster.synchronize_policy().await;
    }
    let mut listeners = state.shared_listeners.lock().await;
    listeners.close_revoked_link(state).await;
    if let (Some(cluster), None) = (&state.cluster, listeners.link_address) {
        cluster.register_link().await?;
    }
    let result = listeners.open_link(state, listen).await.map_err(convert_failure);
    listeners.update_gateway(state).await;
    drop(listeners);
    let (address, id, mut policy) = (result?, KeyId::hash_key(&state.get_chat_key()), state.policy.clone());
    let commit = policy.wait_for(|policy| {
        policy.keys.contains_key(&id) && !(address.ip().is_unspecified() && policy.sharing.urls.is_empty())
    });
    let is_late = timeout(COMMIT_TIMEOUT, commit).await.is_err() && !state.policy.borrow().keys.contains_key(&id);
    let warning = "the link works only on this machine until the voters commit its key, and it ends if this machine \
                   has missed a `layerpool share --stop`";
    Ok(build_reply(state, Some(address), is_late.then(|| warning.to_owned())))
}

/// Ends sharing in the whole cluster.
pub async fn stop_sharing(state: &Arc<ApiState>) -> Result<ShareReply, ApiError> {
    let mut listeners = state.shared_listeners.lock().await;
    let own_id = KeyId::hash_key(&state.get_chat_key());
    let revoked_id = listeners.link_address.map(|_| own_id);
    listeners.close_link(state).await;
    listeners.update_gateway(state).await;
    let revoke_links = async |own_id| match &state.cluster {
        Some(cluster) => cluster.revoke_links(own_id).await,
        None => Ok(None),
    };
    // A stalled disk must not delay the revocation.
    let (local_result, mut result) = tokio::join!(listeners.store_closed_link(state), revoke_links(revoked_id));
    listeners.update_gateway(state).await;
    drop(listeners);
    // The key's revocation also ends the link after a restart that finds the previous files.
    match local_result {
        Err(error) if state.cluster.is_none() => {
            return Err(convert_failure(io::Error::other(describe_storage_failure(&error))));
        }
        Err(_) if revoked_id.is_none() => result = revoke_links(Some(own_id)).await,
        _ => {}
    }
    Ok(build_reply(state, None, result?))
}

/// Applies each change of the policy to the open requests and, independently of them, to the listeners.
pub async fn follow_policy(state: Arc<ApiState>) {
    let cancel_requests = async {
        let mut policy = state.policy.clone();
        while policy.changed().await.is_ok() {
            let is_draining = |id| state.policy.borrow().keys.get(&id).is_some_and(|key| key.is_draining);
            state.open_requests.cancel_by_key(|id| check_admitted_key(&state, id).err().filter(|_| !is_draining(id)));
        }
    };
    tokio::join!(cancel_requests, update_listeners(&state));
}

async fn update_listeners(state: &Arc<ApiState>) {
    let mut policy = state.policy.clone();
    loop {
        policy.mark_unchanged();
        let mut listeners = state.shared_listeners.lock().await;
        listeners.close_revoked_link(state).await;
        let is_complete = listeners.update_gateway(state).await;
        drop(listeners);
        tokio::select! {
            result = policy.changed() => if result.is_err() { return },
            () = sleep(BIND_RETRY_DELAY), if !is_complete => {}
        }
    }
}

impl SharedListeners {
    /// Returns the bound address.
    async fn open_link(&mut self, state: &Arc<ApiState>, listen: SocketAddr) -> io::Result<SocketAddr> {
        if self.link_listener.as_ref().is_some_and(|listener| listener.address == listen) {
            return Ok(listen);
        }
        self.store_closed_link(state).await?;
        close_listener(self.gateway_listener.take_if(|listener| listener.address.port() == listen.port())).await;
        let listener = Listener::bind_address(listen, Exposure::Shared, state)?;
        let address = listener.address;
        state.files.run_write(move |files| files.write_value(SHARE_FILE_NAME, &address.to_string())).await?;
        (self.link_address, self.link_listener) = (Some(address), Some(listener));
        Ok(address)
    }

    async fn close_revoked_link(&mut self, state: &Arc<ApiState>) {
        let own_id = KeyId::hash_key(&state.get_chat_key());
        let is_revoked = state.policy.borrow().keys.get(&own_id).is_some_and(|key| key.is_revoked);
        if is_revoked {
            self.close_link(state).await;
            if let Err(error) = self.store_closed_link(state).await {
                tracing::warn!("{}", describe_storage_failure(&error));
            }
        }
    }

    /// Closes the listener and replaces the chat key. `store_closed_link` makes that durable.
    async fn close_link(&mut self, state: &Arc<ApiState>) {
        let old_id = KeyId::hash_key(&std::mem::replace(&mut *state.chat_key.lock(), generate_key()));
        state.open_requests.cancel_by_key(|id| (id == old_id).then(crate::access::build_sharing_ended_error));
        (self.link_address, self.has_unstored_key) = (None, true);
        close_listener(self.link_listener.take()).await;
    }

    async fn store_closed_link(&mut self, state: &ApiState) -> io::Result<()> {
        if self.has_unstored_key {
            let key = state.get_chat_key();
            let write = move |files: &ApiFiles| {
                files.remove_value(SHARE_FILE_NAME).and(files.write_value(CHAT_KEY_FILE_NAME, &key))
            };
            state.files.run_write(write).await?;
            self.has_unstored_key = false;
        }
        Ok(())
    }

    /// Opens or closes the gateway, and publishes the result. Returns `false` if its address cannot be bound.
    async fn update_gateway(&mut self, state: &Arc<ApiState>) -> bool {
        let link_port = self.link_listener.as_ref().map(|listener| listener.address.port());
        let gateway_listen = state.policy.borrow().gateway_listen;
        let listen = gateway_listen.filter(|listen| Some(listen.port()) != link_port);
        close_listener(self.gateway_listener.take_if(|listener| Some(listener.address) != listen)).await;
        if let (Some(listen), None) = (listen, &self.gateway_listener) {
            let listener = Listener::bind_address(listen, Exposure::Shared, state);
            self.gateway_listener = listener.inspect_err(|error| tracing::debug!("not a gateway: {error}")).ok();
        }
        let is_complete = listen.is_none() || self.gateway_listener.is_some();
        if let Some(cluster) = &state.cluster {
            cluster.publish_sharing(LocalSharing {
                link: self.link_address.map(|address| (KeyId::hash_key(&state.get_chat_key()), address)),
                gateway_port: gateway_listen.filter(|_| is_complete).map(|listen| listen.port()),
            });
        }
        is_complete
    }
}

async fn close_listener(listener: Option<Listener>) {
    if let Some(listener) = listener {
        listener.release_port().await;
    }
}

fn describe_storage_failure(error: &io::Error) -> String {
    format!("sharing is off, but this machine could not store that, so a restart may resume it: {error}")
}

fn build_reply(state: &ApiState, address: Option<SocketAddr>, warning: Option<String>) -> ShareReply {
    ShareReply { address, chat_key: state.get_chat_key(), sharing: state.policy.borrow().sharing.clone(), warning }
}
