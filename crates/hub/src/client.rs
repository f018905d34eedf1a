//! HTTP requests to a hub.

use super::retry::{Failure, FailureKind, retry_request};
use crate::ModelCache;
use layerpool_model::{ModelError, Result};
use parking_lot::Mutex;
use reqwest::blocking::{Client, Response};
use reqwest::header::RANGE;
use reqwest::{Url, redirect};
use std::io::Read;
use std::sync::Arc;
use std::time::Duration;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// Applies to the response head and to each read of the body.
const READ_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_LISTING_BYTES: u64 = 32 << 20;

/// Which redirects a request follows.
#[derive(Clone, Copy)]
pub enum Redirects {
    All,
    /// The response may be the redirect to a signed storage URL.
    WithinHub,
}

pub struct HubClient {
    /// Indexed by `Redirects`.
    clients: [Client; 2],
    endpoint: Url,
    token: Option<String>,
    is_offline: bool,
    outage_timeout: Mutex<Duration>,
    /// Each `ParallelStream` has a clone.
    pub stream_counter: Arc<()>,
}

impl HubClient {
    pub fn new(cache: &ModelCache) -> Result<Self> {
        let url = Url::parse(&cache.hub_endpoint).ok().filter(|url| ["http", "https"].contains(&url.scheme()));
        let endpoint =
            url.ok_or_else(|| ModelError::Hub(format!("HF_ENDPOINT {:?} is not an HTTP URL", cache.hub_endpoint)))?;
        // This fails only if a provider is installed already.
        #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but cross-compiles without CMake")]
        rustls::crypto::ring::default_provider().install_default().ok();
        let build_client = |policy| {
            let builder = Client::builder().user_agent(concat!("layerpool/", env!("CARGO_PKG_VERSION")));
            // HTTP/2 would put all segments of a download on one connection.
            let builder = builder.http1_only();
            let client = builder.redirect(policy).connect_timeout(CONNECT_TIMEOUT).timeout(READ_TIMEOUT).build();
            client.map_err(|error| ModelError::Hub(Failure::from_error(error, FailureKind::Refusal).message))
        };
        let origin = endpoint.origin();
        let within_hub = redirect::Policy::custom(move |attempt| match attempt.url().origin() == origin {
            true => redirect::Policy::default().redirect(attempt),
            false => attempt.stop(),
        });
        Ok(Self {
            clients: [build_client(redirect::Policy::default())?, build_client(within_hub)?],
            endpoint,
            token: cache.hub_token.clone(),
            is_offline: cache.is_offline,
            outage_timeout: Mutex::new(cache.hub_outage_timeout),
            stream_counter: Arc::default(),
        })
    }

    pub fn get_outage_timeout(&self) -> Duration {
        *self.outage_timeout.lock()
    }

    pub fn set_outage_timeout(&self, timeout: Duration) {
        *self.outage_timeout.lock() = timeout;
    }

    pub fn fetch_listing(&self, repository: &str, revision: &str) -> Result<Vec<u8>> {
        let mut url = self.build_url(&format!("api/models/{repository}/revision/{revision}"));
        url.set_query(Some("blobs=true"));
        let fetch = || {
            // This is the first request for a model, so no connection most likely means a wrong endpoint or proxy.
            let response = self.send_request(&url, None, Redirects::All, FailureKind::Refusal)?;
            let mut bytes = Vec::new();
            let result = response.take(MAX_LISTING_BYTES).read_to_end(&mut bytes);
            result.map(|_| bytes).map_err(|error| Failure::from_error(error, FailureKind::OUTAGE))
        };
        retry_request(self.get_outage_timeout(), &|| {}, fetch)
            .map_err(|message| ModelError::Hub(format!("{repository} at {}: {message}", self.endpoint)))
    }

    pub fn build_url(&self, path: &str) -> Url {
        let mut url = self.endpoint.clone();
        url.path_segments_mut().expect("an HTTP URL has a path").pop_if_empty().extend(path.split('/'));
        url
    }

    /// `range` has the form `FIRST-LAST`.
    pub fn request_file(&self, url: &Url, range: Option<&str>, redirects: Redirects) -> Result<Response, Failure> {
        self.send_request(url, range, redirects, FailureKind::OUTAGE)
    }

    fn send_request(
        &self,
        url: &Url,
        range: Option<&str>,
        redirects: Redirects,
        transport_failure_kind: FailureKind,
    ) -> Result<Response, Failure> {
        if self.is_offline {
            let message = "it is not cached, and HF_HUB_OFFLINE or TRANSFORMERS_OFFLINE is set".to_owned();
            return Err(Failure { message, kind: FailureKind::Permanent });
        }
        let mut request = self.clients[redirects as usize].get(url.clone());
        // `reqwest` also removes the token when it follows a redirect to another origin.
        if let Some(token) = self.token.as_ref().filter(|_| url.origin() == self.endpoint.origin()) {
            request = request.bearer_auth(token);
        }
        if let Some(range) = range {
            request = request.header(RANGE, format!("bytes={range}"));
        }
        // A redirect's URL carries a signature, which must not reach a log.
        let response =
            request.send().map_err(|error| Failure::from_error(error.without_url(), transport_failure_kind))?;
        match response.status().as_u16() {
            ..400 => Ok(response),
            _ => Err(Failure::from_status(response.status(), response.headers())),
        }
    }
}
