//! Who may call what: bearer keys, and the `Host` and `Origin` checks that keep web pages away from loopback.

use crate::caller::{Caller, FORWARDING_HEADERS};
use crate::error::ApiError;
use crate::exposure::Exposure;
use crate::key_format::KEY_PREFIX;
use crate::listener::Connection;
use crate::state::ApiState;
use crate::{KeyStatus, KeyType};
use axum::Extension;
use axum::extract::{ConnectInfo, Request, State};
use axum::http::{HeaderMap, Method, StatusCode, header, uri::Authority};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use layerpool_types::{GenerationError, KeyId};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::Semaphore;

const OWNER_NAME: &str = "owner";
/// Shorter than the timeouts of the pages, so that they can show why the node is not ready.
const STATUS_CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);
const NEW_KEY_TIMEOUT: Duration = Duration::from_secs(2);

/// Bounds the connections that invalid keys can occupy.
static NEW_KEY_PERMITS: Semaphore = Semaphore::const_new(16);
/// Bounds the threads that inspect sockets.
static PROXY_CHECK_PERMITS: Semaphore = Semaphore::const_new(2);

/// This node's end of a request's connection.
#[derive(Clone, Copy)]
pub struct LocalEnd {
    pub address: SocketAddr,
    pub accept_time: Instant,
}

/// What a request may do. Every request has one as an extension, and a `Caller` too unless it is `Denied`.
#[derive(Clone)]
pub enum Permission {
    Administer,
    Chat,
    /// Chat, for a client on loopback without a valid key.
    Keyless,
    Denied(ApiError),
}

impl Permission {
    /// Totals of prompt tokens reveal the length of a prompt that runs alone, so only the machine's owner gets them.
    pub fn allows_prompt_totals(&self) -> bool {
        matches!(self, Self::Administer | Self::Keyless)
    }
}

/// Identifies the caller. A valid key works under any `Host` and `Origin`, since a browser never adds one by itself.
pub async fn authenticate_request(
    State((state, exposure)): State<(Arc<ApiState>, Exposure)>,
    ConnectInfo(peer): ConnectInfo<SocketAddr>,
    Extension(local_end): Extension<LocalEnd>,
    Extension(connection): Extension<Arc<Connection>>,
    mut request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let identify = |headers: &HeaderMap| identify_caller(&state, headers, peer.ip().to_canonical());
    let mut identity = identify(request.headers());
    let is_remote = exposure != Exposure::Loopback || is_forwarded_from_network(request.headers());
    let is_presumed_proxy =
        !is_remote && identity.is_none() && connection.protect_during(is_local_proxy(peer, local_end)).await;
    let needs_key = is_remote || is_presumed_proxy;
    // An unconfirmed state may lack a key that has since been created and revoked, which loopback refuses too.
    if identity.is_none() && (needs_key || state.policy.borrow().is_unconfirmed) {
        identity = match wait_for_new_key(&state, request.headers()).await {
            Ok(()) => identify(request.headers()),
            Err(error) if needs_key => Some(Err(error)),
            Err(error) => check_local_origin(request.headers()).map(|()| Some(Err(error)))?,
        };
    }
    if identity.is_none() && exposure == Exposure::Loopback {
        check_local_origin(request.headers())?;
    }
    let permission = match identity {
        Some(Ok((permission, caller))) => {
            request.extensions_mut().insert(caller.apply_policy(&state.policy.borrow()));
            permission
        }
        Some(Err(error)) => Permission::Denied(error),
        None if !needs_key => {
            let headers = request.headers();
            let caller = Caller::from_loopback(&state.admin_key, list_keys(headers).next(), headers);
            request
                .extensions_mut()
                .insert(caller.attach_labels(OWNER_NAME, None).apply_policy(&state.policy.borrow()));
            Permission::Keyless
        }
        None => {
            let subject = match is_presumed_proxy {
                true => {
                    "a client that may be a proxy, because it is a relay such as ssh, has a service's account, or it or a \
                     program beside it serves another machine (see `ss -tnp`),"
                }
                false => "this address",
            };
            let message = format!(
                "{subject} needs the header `Authorization: Bearer KEY`, with a key from `layerpool share` or `layerpool \
                 keys create`"
            );
            Permission::Denied(ApiError::new(StatusCode::UNAUTHORIZED, "invalid_api_key", message))
        }
    };
    request.extensions_mut().insert(permission);
    Ok(next.run(request).await)
}

/// Whether `peer` may relay a remote client without saying so. A proxy reuses a connection for other clients, so each
/// request is checked.
async fn is_local_proxy(peer: SocketAddr, LocalEnd { address, accept_time }: LocalEnd) -> bool {
    let _permit = PROXY_CHECK_PERMITS.acquire().await;
    tokio::task::spawn_blocking(move || layerpool_platform::is_proxy_socket(peer, address, accept_time))
        .await
        .unwrap_or(true)
}

/// A key that another node has just created reaches this one after a delay, and a restarted node may have missed it.
async fn wait_for_new_key(state: &ApiState, headers: &HeaderMap) -> Result<(), ApiError> {
    let Some(id) = list_keys(headers).find(|key| key.starts_with(KEY_PREFIX)).map(KeyId::hash_key) else {
        return Ok(());
    };
    let mut policy = state.policy.clone();
    if let Ok(_permit) = NEW_KEY_PERMITS.try_acquire() {
        _ = tokio::time::timeout(NEW_KEY_TIMEOUT, policy.wait_for(|policy| policy.keys.contains_key(&id))).await;
    }
    let policy = policy.borrow();
    if policy.is_unconfirmed && !policy.keys.contains_key(&id) {
        return Err(GenerationError::Unavailable("this machine has not reached its cluster yet".to_owned()).into());
    }
    Ok(())
}

/// Returns `None` if the request has no key that is or was valid.
fn identify_caller(
    state: &ApiState,
    headers: &HeaderMap,
    address: IpAddr,
) -> Option<Result<(Permission, Caller), ApiError>> {
    let [admin_id, chat_id] = [&state.admin_key, &state.get_chat_key()].map(|key| KeyId::hash_key(key));
    let policy = state.policy.borrow();
    list_keys(headers).find_map(|key| {
        // Only hashes are compared, so the time of a comparison reveals nothing about a key.
        let id = KeyId::hash_key(key);
        if id == admin_id {
            return Some(Ok((Permission::Administer, Caller::from_personal_key(key).attach_labels(OWNER_NAME, None))));
        }
        let status = policy.keys.get(&id);
        let caller = match status {
            Some(KeyStatus { kind: KeyType::Personal, name, .. }) => {
                Caller::from_personal_key(key).attach_labels(name, Some(id))
            }
            None if id != chat_id => return None,
            _ => Caller::from_shared_key(key, address, &policy.machine_id, headers)
                .attach_labels(format!("link, {address}"), Some(id)),
        };
        Some(status.map_or(Ok(()), KeyStatus::check_validity).map(|()| (Permission::Chat, caller)))
    })
}

impl KeyStatus {
    pub(crate) fn check_validity(&self) -> Result<(), ApiError> {
        match self.kind {
            _ if !self.is_revoked => Ok(()),
            KeyType::Personal => Err(build_key_revoked_error()),
            KeyType::Link => Err(build_sharing_ended_error()),
        }
    }
}

/// Checks a key that this node has accepted before.
pub fn check_admitted_key(state: &ApiState, id: KeyId) -> Result<(), ApiError> {
    let is_own_link = id == KeyId::hash_key(&state.get_chat_key());
    match state.policy.borrow().keys.get(&id) {
        Some(key) => key.check_validity(),
        None if is_own_link => Ok(()),
        None => Err(build_key_revoked_error()),
    }
}

fn build_key_revoked_error() -> ApiError {
    ApiError::new(StatusCode::UNAUTHORIZED, "key_revoked", "this key has been revoked")
}

fn build_sharing_ended_error() -> ApiError {
    ApiError::new(StatusCode::UNAUTHORIZED, "sharing_ended", "sharing with this link has ended")
}

/// Refuses requests from pages of another origin, and pages whose DNS name was rebound to loopback.
fn check_local_origin(headers: &HeaderMap) -> Result<(), ApiError> {
    let host = get_header_text(headers, header::HOST).unwrap_or_default();
    if !is_loopback_host(host) {
        let message = format!("Host {host:?} is not a loopback name, so the request needs a valid key");
        return Err(ApiError::new(StatusCode::FORBIDDEN, "invalid_host", message));
    }
    if let Some(origin) = headers.get(header::ORIGIN) {
        let authority = origin.to_str().ok().and_then(|origin| origin.split_once("://"));
        if !authority.is_some_and(|(_, authority)| authority.eq_ignore_ascii_case(host)) {
            let message = format!("Origin {origin:?} does not match Host {host:?}, so the request needs a valid key");
            return Err(ApiError::new(StatusCode::FORBIDDEN, "invalid_origin", message));
        }
    }
    Ok(())
}

/// Whether a reverse proxy names a client or an original `Host` other than loopback. A client can add such entries, but
/// cannot remove the proxy's.
fn is_forwarded_from_network(headers: &HeaderMap) -> bool {
    let mut values = FORWARDING_HEADERS.into_iter().chain(["x-forwarded-host"]).flat_map(|name| headers.get_all(name));
    let is_remote = |entry: &str| {
        let (parameter, value) = entry.trim().split_once('=').unwrap_or(("for", entry.trim()));
        let value = value.trim_matches('"');
        ["for", "host"].iter().any(|name| parameter.eq_ignore_ascii_case(name))
            && !is_loopback_host(value)
            && !value.parse::<IpAddr>().is_ok_and(|address| address.to_canonical().is_loopback())
    };
    values.any(|value| String::from_utf8_lossy(value.as_bytes()).split([',', ';']).any(is_remote))
}

/// Lets pages of any origin send a key and read the response, which is a refusal unless the key is valid.
///
/// A response to a request without `Origin` gets no such header: on loopback it holds data, and a page could
/// otherwise read it from the browser's cache.
pub async fn allow_cross_origin(request: Request, next: Next) -> Response {
    let headers = request.headers();
    if !headers.contains_key(header::ORIGIN) {
        return next.run(request).await;
    }
    let response = if request.method() == Method::OPTIONS {
        let names = headers.get(header::ACCESS_CONTROL_REQUEST_HEADERS);
        let allowed_names = names.map(|names| [(header::ACCESS_CONTROL_ALLOW_HEADERS, names.clone())]);
        let fixed =
            [(header::ACCESS_CONTROL_ALLOW_METHODS, "GET, POST, DELETE"), (header::ACCESS_CONTROL_MAX_AGE, "7200")];
        (StatusCode::NO_CONTENT, allowed_names, fixed).into_response()
    } else {
        next.run(request).await
    };
    ([(header::ACCESS_CONTROL_ALLOW_ORIGIN, "*"), (header::ACCESS_CONTROL_EXPOSE_HEADERS, "*")], response)
        .into_response()
}

pub async fn require_chat_permission(
    Extension(permission): Extension<Permission>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    match permission {
        Permission::Denied(error) => Err(error),
        _ => Ok(next.run(request).await),
    }
}

pub async fn require_confirmed_key(
    State(state): State<Arc<ApiState>>,
    Extension(caller): Extension<Caller>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    confirm_key(&state, &caller, STATUS_CONFIRMATION_TIMEOUT).await?;
    Ok(next.run(request).await)
}

/// A restarted node accepts no revocable key until it knows whether that key was revoked meanwhile.
pub async fn confirm_key(state: &ApiState, caller: &Caller, timeout: Duration) -> Result<(), ApiError> {
    let Some(key_id) = caller.key_id else { return Ok(()) };
    let confirmation = async { state.policy.clone().wait_for(|policy| !policy.is_unconfirmed).await.is_ok() };
    match tokio::time::timeout(timeout, confirmation).await {
        Ok(true) => check_admitted_key(state, key_id),
        _ => Err(GenerationError::Unavailable(state.backend.get_status().explanation).into()),
    }
}

pub async fn require_admin_permission(
    Extension(permission): Extension<Permission>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let status = match permission {
        Permission::Administer => return Ok(next.run(request).await),
        Permission::Chat => StatusCode::FORBIDDEN,
        Permission::Keyless | Permission::Denied(_) => StatusCode::UNAUTHORIZED,
    };
    let message = "administration needs the key in the file `admin-key` of the node's data directory";
    Err(ApiError::new(status, "invalid_admin_key", message))
}

/// OpenAI's clients send `Authorization: Bearer KEY`, and Anthropic's send `x-api-key`.
fn list_keys(headers: &HeaderMap) -> impl Iterator<Item = &str> {
    let credentials = get_header_text(headers, header::AUTHORIZATION).and_then(|value| value.split_once(' '));
    let bearer_key = credentials.filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer")).map(|(_, key)| key);
    bearer_key.into_iter().chain(get_header_text(headers, header::HeaderName::from_static("x-api-key"))).map(str::trim)
}

fn get_header_text(headers: &HeaderMap, name: header::HeaderName) -> Option<&str> {
    headers.get(name)?.to_str().ok()
}

fn is_loopback_host(host: &str) -> bool {
    let Ok(authority) = host.parse::<Authority>() else { return false };
    let name = authority.host();
    name.eq_ignore_ascii_case("localhost")
        || name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok_and(|address| address.is_loopback())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_loopback_names_are_loopback_hosts() {
        for host in ["localhost", "LOCALHOST:7180", "127.0.0.1:7180", "127.8.0.1", "[::1]:7180"] {
            assert!(is_loopback_host(host), "{host}");
        }
        for host in ["", "localhost.example", "127.0.0.1.example:7180", "192.0.2.1", "[::2]", "a b"] {
            assert!(!is_loopback_host(host), "{host}");
        }
    }
}
