//! The listeners for other machines: that of this node's own share link, and its gateway to the cluster's.
//!
//! Both follow the access policy. `share` and `share --stop` only commit a change to it.

use crate::access::check_admitted_key;
use crate::error::{ApiError, convert_failure, convert_rejection};
use crate::exposure::Exposure;
use crate::files::CHAT_KEY_FILE_NAME;
use crate::key_format::generate_key;
use crate::listener::{Listener, bind_socket};
use crate::routes::build_router;
use crate::state::ApiState;
use crate::tls::load_certificate;
use crate::{AdminError, ShareReply, ShareRequest};
use axum::extract::rejection::JsonRejection;
use axum::{Json, Router, routing::post};
use layerpool_types::{KeyId, LinkListener, LinkTls};
use std::{
    io,
    net::{SocketAddr, TcpListener},
    sync::{Arc, Weak},
    time::Duration,
};
use tokio::{sync::Mutex, time::sleep};

const BIND_RETRY_DELAY: Duration = Duration::from_secs(2);

pub struct Sharing {
    state: Arc<ApiState>,
    listeners: Mutex<Listeners>,
}

#[derive(Default)]
struct Listeners {
    link: Option<(LinkListener, Listener)>,
    gateway: Option<Listener>,
    /// Bound by a running `share`, so that no other program takes the address while the link is being committed.
    reservation: Weak<TcpListener>,
}

impl Sharing {
    /// Opens the listeners of the current policy, and then follows it in a background task.
    pub async fn start_service(state: Arc<ApiState>) -> Arc<Self> {
        let sharing = Arc::new(Self { state, listeners: Mutex::default() });
        // The machine's address may have changed; the node must start regardless.
        if let Err(error) = sharing.update_listeners().await {
            tracing::warn!("this machine's share link is closed: {error}");
        }
        let shutdown = sharing.state.shutdown.clone();
        tokio::spawn(shutdown.clone().run_until_cancelled_owned(sharing.clone().follow_listeners()));
        tokio::spawn(shutdown.run_until_cancelled_owned(sharing.clone().follow_revocations()));
        sharing
    }

    pub fn build_router(self: Arc<Self>) -> Router<Arc<ApiState>> {
        let set_sharing = async move |request: Result<Json<ShareRequest>, JsonRejection>| {
            let Json(request) = request.map_err(convert_rejection)?;
            // A separate task, so that a caller who disconnects does not leave the command half done.
            let task = tokio::spawn(async move {
                match request.listen {
                    Some(listen) => self.start_sharing(listen, request).await,
                    None => self.stop_sharing().await,
                }
            });
            task.await.map_err(convert_failure)?.map(Json)
        };
        Router::new().route("/admin/share", post(set_sharing))
    }

    async fn start_sharing(&self, listen: SocketAddr, request: ShareRequest) -> Result<ShareReply, ApiError> {
        let cluster = self.state.get_cluster()?;
        let refuse = |error: io::Error| AdminError::Refused(error.to_string());
        cluster.synchronize_policy().await?;
        let current_tls = self.state.policy.borrow().link.clone().and_then(|link| link.tls);
        let tls = match request.tls.or(current_tls.map(|tls| tls.files)) {
            Some(files) => Some(LinkTls { host_name: load_certificate(&files).await.map_err(refuse)?.1, files }),
            None => None,
        };
        if tls.is_none() && !listen.ip().is_loopback() && !request.plain_http && !self.has_plain_link() {
            let message = "a link without a certificate sends keys and prompts over the network unencrypted; pass \
                           --tls-cert and --tls-key, or --plain-http on a network that you trust";
            return Err(AdminError::Refused(message.into()).into());
        }
        let (address, reservation) = self.reserve_address(listen).await.map_err(refuse)?;
        let link = LinkListener { address, tls };
        self.replace_revoked_key();
        self.store_key().await.map_err(convert_failure)?;
        let chat_key = self.state.get_chat_key();
        cluster.add_link(KeyId::hash_key(&chat_key), link.clone()).await?;
        // The files may hold a renewed certificate.
        let mut listeners = self.listeners.lock().await;
        close_listener(listeners.link.take_if(|(link, _)| link.tls.is_some()).map(|(_, listener)| listener)).await;
        drop(listeners);
        self.update_listeners().await.map_err(convert_failure)?;
        drop(reservation);
        let policy = self.state.policy.borrow();
        if policy.link.as_ref() != Some(&link) {
            return Err(AdminError::Refused("a concurrent `layerpool share` has changed the link".into()).into());
        }
        Ok(ShareReply {
            address: Some(link.address),
            tls: link.tls,
            chat_key,
            sharing: policy.sharing.clone(),
            warning: None,
        })
    }

    /// Whether other machines already reach this node's link, or the cluster's gateways, without TLS.
    fn has_plain_link(&self) -> bool {
        let policy = self.state.policy.borrow();
        policy.link.as_ref().is_some_and(|link| link.tls.is_none() && !link.address.ip().is_loopback())
            || policy.sharing.urls.iter().any(|url| url.starts_with("http://"))
    }

    /// Ends sharing in the whole cluster.
    async fn stop_sharing(&self) -> Result<ShareReply, ApiError> {
        let copy_warning = self.state.get_cluster()?.revoke_links(KeyId::hash_key(&self.state.get_chat_key())).await?;
        self.update_listeners().await.map_err(convert_failure)?;
        self.replace_revoked_key();
        let key_warning = self.store_key().await.err().map(describe_unstored_key);
        let warnings = copy_warning.map(str::to_owned).into_iter().chain(key_warning);
        let warning = warnings.reduce(|first, second| format!("{first}; {second}"));
        let sharing = self.state.policy.borrow().sharing.clone();
        Ok(ShareReply { address: None, tls: None, chat_key: self.state.get_chat_key(), sharing, warning })
    }

    /// Fails if another program has `listen`, or this machine lacks it. Returns it with a free port in place of port 0, and
    /// a socket that keeps it unless one of this node's listeners has that port.
    async fn reserve_address(&self, listen: SocketAddr) -> io::Result<(SocketAddr, Option<Arc<TcpListener>>)> {
        let mut listeners = self.listeners.lock().await;
        let reservation = listeners.reservation.upgrade();
        if reservation.as_ref().is_some_and(|socket| has_address(socket, listen)) {
            return Ok((listen, reservation));
        }
        let own_listeners = listeners.link.iter().map(|(_, listener)| listener).chain(&listeners.gateway);
        let own_addresses = Vec::from_iter(own_listeners.map(|listener| listener.address));
        if own_addresses.contains(&listen) {
            return Ok((listen, None));
        }
        if own_addresses.iter().all(|address| address.port() != listen.port()) {
            let socket = Arc::new(bind_socket(listen)?);
            listeners.reservation = Arc::downgrade(&socket);
            return Ok((socket.local_addr()?, Some(socket)));
        }
        // Whether another program has the address shows only while this node does not have the port.
        let has_port = |listener: &Listener| listener.address.port() == listen.port();
        close_listener(listeners.link.take_if(|(_, listener)| has_port(listener)).map(|(_, listener)| listener)).await;
        close_listener(listeners.gateway.take_if(|listener| has_port(listener))).await;
        let result = bind_socket(listen).map(|_| (listen, None));
        drop(listeners);
        _ = self.update_listeners().await;
        result
    }

    async fn follow_revocations(self: Arc<Self>) {
        let (state, mut policy) = (&self.state, self.state.policy.clone());
        policy.mark_changed();
        while policy.changed().await.is_ok() {
            let is_draining = |id| state.policy.borrow().keys.get(&id).is_some_and(|key| key.is_draining);
            state.open_requests.cancel_by_key(|id| check_admitted_key(state, id).err().filter(|_| !is_draining(id)));
            if self.replace_revoked_key() {
                // A stalled disk must not delay the next revocation.
                let sharing = self.clone();
                tokio::spawn(async move {
                    sharing.store_key().await.map_err(|error| tracing::warn!("{}", describe_unstored_key(error)))
                });
            }
        }
    }

    /// Returns whether the chat key was revoked. `store_key` makes its successor durable.
    fn replace_revoked_key(&self) -> bool {
        let key = self.state.get_chat_key();
        let is_revoked = self.state.policy.borrow().keys.get(&KeyId::hash_key(&key)).is_some_and(|key| key.is_revoked);
        let mut current_key = self.state.chat_key.lock();
        let is_replaced = is_revoked && *current_key == key;
        if is_replaced {
            *current_key = generate_key();
        }
        is_replaced
    }

    async fn store_key(&self) -> io::Result<()> {
        let state = self.state.clone();
        self.state.files.run_write(move |files| files.write_value(CHAT_KEY_FILE_NAME, &state.get_chat_key())).await
    }

    async fn follow_listeners(self: Arc<Self>) {
        let mut policy = self.state.policy.clone();
        loop {
            policy.mark_unchanged();
            let is_complete = self.update_listeners().await.is_ok_and(|is_gateway_complete| is_gateway_complete);
            tokio::select! {
                result = policy.changed() => if result.is_err() { return },
                () = sleep(BIND_RETRY_DELAY), if !is_complete => {}
            }
        }
    }

    /// Fails if the link cannot be opened. Returns `false` if only the gateway cannot.
    async fn update_listeners(&self) -> io::Result<bool> {
        let mut listeners = self.listeners.lock().await;
        let (link, gateway_listen) = {
            let policy = self.state.policy.borrow();
            (policy.link.clone(), policy.gateway_listen)
        };
        // The link's listener is also the gateway on its port, unless it has TLS.
        let gateway_link =
            link.as_ref().filter(|link| Some(link.address.port()) == gateway_listen.map(|each| each.port()));
        let separate_listen = gateway_listen.filter(|_| gateway_link.is_none());
        close_listener(listeners.gateway.take_if(|listener| Some(listener.address) != separate_listen)).await;
        let outdated = listeners.link.take_if(|(current, _)| Some(&*current) != link.as_ref());
        close_listener(outdated.map(|(_, listener)| listener)).await;
        let mut result = Ok(());
        if let (Some(link), None) = (&link, &listeners.link) {
            result = self
                .open_listener(link, listeners.reservation.upgrade())
                .await
                .map(|listener| listeners.link = Some((link.clone(), listener)));
        }
        if let (Some(address), None) = (separate_listen, &listeners.gateway) {
            let listener = self.open_listener(&LinkListener { address, tls: None }, None).await;
            listeners.gateway = listener.inspect_err(|error| tracing::debug!("not a gateway: {error}")).ok();
        }
        let is_gateway =
            listeners.gateway.is_some() || result.is_ok() && gateway_link.is_some_and(|link| link.tls.is_none());
        if let Some(cluster) = &self.state.cluster {
            cluster.publish_gateway_port(gateway_listen.filter(|_| is_gateway).map(|listen| listen.port()));
        }
        result.map(|()| separate_listen.is_none() || is_gateway)
    }

    async fn open_listener(&self, link: &LinkListener, reservation: Option<Arc<TcpListener>>) -> io::Result<Listener> {
        let acceptor = match &link.tls {
            Some(tls) => Some(load_certificate(&tls.files).await?.0),
            None => None,
        };
        let router = build_router(&self.state, Exposure::Shared, None);
        let reservation = reservation.filter(|socket| has_address(socket, link.address));
        Listener::serve_socket(
            reservation.map_or_else(|| bind_socket(link.address), |socket| socket.try_clone())?,
            Exposure::Shared,
            router,
            acceptor,
            &self.state.connections,
            &self.state.shutdown,
        )
    }
}

fn has_address(socket: &TcpListener, address: SocketAddr) -> bool {
    socket.local_addr().is_ok_and(|own_address| own_address == address)
}

async fn close_listener(listener: Option<Listener>) {
    if let Some(listener) = listener {
        listener.release_port().await;
    }
}

fn describe_unstored_key(error: io::Error) -> String {
    format!("the revoked key stays revoked, but its successor is not in the file `{CHAT_KEY_FILE_NAME}`: {error}")
}
