//! Who may call what: bearer keys, and the `Host` and `Origin` checks that keep web pages away from loopback.

use crate::error::ApiError;
use crate::server::ApiState;
use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode, header, uri::Authority};
use axum::middleware::Next;
use axum::response::Response;
use std::net::IpAddr;
use std::sync::Arc;

/// How far a listener is exposed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exposure {
    /// Chat and status need no key, and `Host` must name loopback.
    Loopback,
    /// Chat and status need a key.
    Network,
    /// As `Network`, with no administration routes.
    Shared,
}

/// Refuses requests from pages of another origin, and pages whose DNS name was rebound to loopback.
pub async fn check_origin(
    State(exposure): State<Exposure>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let host = get_header_text(request.headers(), header::HOST).unwrap_or_default();
    if exposure == Exposure::Loopback && !is_loopback_host(host) {
        let message = format!("Host {host:?} is not a loopback name; `layerpool share` opens the API to other hosts");
        return Err(ApiError::new(StatusCode::FORBIDDEN, "invalid_host", message));
    }
    if let Some(origin) = request.headers().get(header::ORIGIN) {
        let authority = origin.to_str().ok().and_then(|origin| origin.split_once("://"));
        if !authority.is_some_and(|(_, authority)| authority.eq_ignore_ascii_case(host)) {
            let message = format!("Origin {origin:?} does not match Host {host:?}");
            return Err(ApiError::new(StatusCode::FORBIDDEN, "invalid_origin", message));
        }
    }
    Ok(next.run(request).await)
}

/// Accepts the chat key or the administration key.
pub async fn require_chat_key(
    State(state): State<Arc<ApiState>>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    if has_key(request.headers(), &state.get_chat_key()) || has_key(request.headers(), &state.admin_key) {
        return Ok(next.run(request).await);
    }
    let message =
        "this address needs the header `Authorization: Bearer KEY` with the key that `layerpool share` prints";
    Err(ApiError::new(StatusCode::UNAUTHORIZED, "invalid_api_key", message))
}

pub async fn require_admin_key(
    State(state): State<Arc<ApiState>>,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    if has_key(request.headers(), &state.admin_key) {
        return Ok(next.run(request).await);
    }
    let is_chat_key = has_key(request.headers(), &state.get_chat_key());
    let status = if is_chat_key { StatusCode::FORBIDDEN } else { StatusCode::UNAUTHORIZED };
    let message = "administration needs the key in the file `admin-key` of the node's data directory";
    Err(ApiError::new(status, "invalid_admin_key", message))
}

fn has_key(headers: &HeaderMap, expected_key: &str) -> bool {
    let credentials = get_header_text(headers, header::AUTHORIZATION).and_then(|value| value.split_once(' '));
    // Equality of `blake3::Hash` takes constant time.
    credentials.is_some_and(|(scheme, key)| {
        scheme.eq_ignore_ascii_case("bearer")
            && blake3::hash(key.trim().as_bytes()) == blake3::hash(expected_key.as_bytes())
    })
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
