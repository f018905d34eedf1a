//! HTTP requests to a hub, with retries.

use crate::bytes::{PieceVisitor, ReadAt, for_each_piece};
use crate::{ModelError, Result};
use reqwest::blocking::{Client, Response};
use reqwest::header::{CONTENT_RANGE, RANGE, RETRY_AFTER};
use reqwest::{StatusCode, Url};
use std::io::{self, Read, Write};
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::Duration;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// Applies to the response head and to each read of the body.
const READ_TIMEOUT: Duration = Duration::from_secs(60);
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The hub's rate limits have windows of five minutes.
const MAX_RETRY_DELAY: Duration = Duration::from_secs(300);
/// A user waits for the listing, so an unreachable hub is reported quickly.
const LISTING_ATTEMPT_COUNT: u32 = 3;
/// The delays double, and add up to 25 seconds.
const RANGE_ATTEMPT_COUNT: u32 = 9;
const MAX_LISTING_BYTES: u64 = 32 << 20;

pub struct HubClient {
    client: Client,
    endpoint: Url,
    token: Option<String>,
}

/// Why one attempt failed.
struct Failure {
    message: String,
    /// The least delay before the next attempt. `None` if retrying cannot help.
    retry_delay: Option<Duration>,
}

impl Failure {
    fn from_transient(error: impl std::error::Error + 'static) -> Self {
        let causes = std::iter::successors(Some(&error as &dyn std::error::Error), |error| error.source());
        Self {
            message: causes.map(ToString::to_string).collect::<Vec<_>>().join(": "),
            retry_delay: Some(Duration::ZERO),
        }
    }
}

impl HubClient {
    pub fn new(endpoint: &str, token: Option<String>) -> Result<Self> {
        let url = Url::parse(endpoint).ok().filter(|url| ["http", "https"].contains(&url.scheme()));
        let endpoint = url.ok_or_else(|| ModelError::Hub(format!("HF_ENDPOINT {endpoint:?} is not an HTTP URL")))?;
        // This fails only if a provider is installed already.
        #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but cross-compiles without CMake")]
        rustls::crypto::ring::default_provider().install_default().ok();
        let builder = Client::builder().user_agent(concat!("layerpool/", env!("CARGO_PKG_VERSION")));
        let client = builder.connect_timeout(CONNECT_TIMEOUT).timeout(READ_TIMEOUT).build();
        Ok(Self {
            client: client.map_err(|error| ModelError::Hub(Failure::from_transient(error).message))?,
            endpoint,
            token,
        })
    }

    pub fn fetch_listing(&self, repository: &str, revision: &str) -> Result<Vec<u8>> {
        let mut url = self.build_url(&format!("api/models/{repository}/revision/{revision}"));
        url.set_query(Some("blobs=true"));
        let fetch = || {
            let mut bytes = Vec::new();
            self.send_request(&url, None)?
                .take(MAX_LISTING_BYTES)
                .read_to_end(&mut bytes)
                .map_err(Failure::from_transient)?;
            Ok(bytes)
        };
        retry_request(LISTING_ATTEMPT_COUNT, fetch)
            .map_err(|message| ModelError::Hub(format!("{repository} at {}: {message}", self.endpoint)))
    }

    fn build_url(&self, path: &str) -> Url {
        let mut url = self.endpoint.clone();
        url.path_segments_mut().expect("an HTTP URL has a path").pop_if_empty().extend(path.split('/'));
        url
    }

    fn send_request(&self, url: &Url, range: Option<&str>) -> Result<Response, Failure> {
        let mut request = self.client.get(url.clone());
        // `reqwest` also removes the token when it follows a redirect to another origin.
        if let Some(token) = self.token.as_ref().filter(|_| url.origin() == self.endpoint.origin()) {
            request = request.bearer_auth(token);
        }
        if let Some(range) = range {
            request = request.header(RANGE, format!("bytes={range}"));
        }
        // A redirect's URL carries a signature, which must not reach a log.
        let response = request.send().map_err(|error| Failure::from_transient(error.without_url()))?;
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        let advice = match status.as_u16() {
            401 | 403 => "; check the name, and set HF_TOKEN if the model is private or gated",
            404 => "; check the name and the revision",
            _ => "",
        };
        let is_transient =
            status.is_server_error() || [StatusCode::TOO_MANY_REQUESTS, StatusCode::REQUEST_TIMEOUT].contains(&status);
        let delay_seconds = response.headers().get(RETRY_AFTER).and_then(|value| value.to_str().ok()?.parse().ok());
        let retry_delay = is_transient.then(|| Duration::from_secs(delay_seconds.unwrap_or(0)));
        Err(Failure { message: format!("HTTP {status}{advice}"), retry_delay })
    }
}

fn retry_request<T>(attempt_count: u32, mut attempt: impl FnMut() -> Result<T, Failure>) -> Result<T, String> {
    for retry_index in 0..attempt_count - 1 {
        match attempt() {
            Err(Failure { retry_delay: Some(delay), .. }) => {
                std::thread::sleep(delay.max(FIRST_RETRY_DELAY * (1 << retry_index)).min(MAX_RETRY_DELAY));
            }
            result => return result.map_err(|failure| failure.message),
        }
    }
    attempt().map_err(|failure| failure.message)
}

/// A file of a pinned commit, read with one range request per call.
pub struct RemoteFile {
    client: Arc<HubClient>,
    url: Url,
    /// Where the hub last redirected to. Using it directly saves a round trip and the hub's request quota.
    redirect_url: Mutex<Option<Url>>,
}

impl RemoteFile {
    pub fn new(client: Arc<HubClient>, repository: &str, commit: &str, name: &str) -> Self {
        let url = client.build_url(&format!("{repository}/resolve/{commit}/{name}"));
        Self { client, url, redirect_url: Mutex::new(None) }
    }

    /// `range` is not empty.
    fn request_range(&self, range: &Range<u64>) -> Result<Response, Failure> {
        let (offset, range) = (range.start, format!("{}-{}", range.start, range.end - 1));
        let lock_redirect = || self.redirect_url.lock().expect("no code panics under this lock");
        let redirect_url = lock_redirect().clone();
        // A signed URL expires, and the hub then issues a new one.
        let response = match redirect_url.and_then(|url| self.client.send_request(&url, Some(&range)).ok()) {
            Some(response) => response,
            None => self.client.send_request(&self.url, Some(&range))?,
        };
        *lock_redirect() = Some(response.url().clone()).filter(|url| *url != self.url);
        let content_range = response.headers().get(CONTENT_RANGE).and_then(|value| value.to_str().ok());
        if !content_range.map_or(offset == 0, |value| value.starts_with(&format!("bytes {range}/"))) {
            return Err(Failure {
                message: format!("the server answered the range {range} with {content_range:?}"),
                retry_delay: None,
            });
        }
        Ok(response)
    }
}

impl ReadAt for RemoteFile {
    fn read_at(&self, offset: u64, mut buffer: &mut [u8]) -> io::Result<()> {
        self.visit_range(offset..offset + buffer.len() as u64, &mut |piece| buffer.write_all(piece))
    }

    /// A retry continues after the last piece that was visited.
    fn visit_range(&self, mut range: Range<u64>, visit: PieceVisitor) -> io::Result<()> {
        if range.is_empty() {
            return Ok(());
        }
        let read_remainder = || {
            let mut response = self.request_range(&range)?;
            for_each_piece(range.clone(), |_, piece| {
                response.read_exact(piece).map_err(Failure::from_transient)?;
                range.start += piece.len() as u64;
                visit(piece).map_err(|error| Failure { message: error.to_string(), retry_delay: None })
            })
        };
        retry_request(RANGE_ATTEMPT_COUNT, read_remainder)
            .map_err(|message| io::Error::other(format!("{}: {message}", self.url)))
    }
}
