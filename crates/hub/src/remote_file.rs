//! Range requests for one file of a pinned commit. Nothing here verifies the bytes.

use super::checksum::Checksum;
use super::client::{HubClient, Redirects};
use super::listing::ListedFile;
use super::retry::{Failure, FailureKind, retry_request};
use layerpool_model::bytes::ReadAt;
use parking_lot::Mutex;
use reqwest::blocking::Response;
use reqwest::{StatusCode, Url};
use std::io::{self, Read};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

#[derive(Clone)]
pub struct RemoteFile {
    pub client: Arc<HubClient>,
    url: Url,
    /// `ListedFile::size`.
    size: u64,
    /// The hub's last redirect. Using it directly saves a round trip and the hub's request quota.
    signed_url: Arc<Mutex<Option<Url>>>,
    has_served_range: Arc<AtomicBool>,
}

impl RemoteFile {
    pub fn new(client: Arc<HubClient>, repository: &str, commit: &str, file: &ListedFile) -> Self {
        let url = client.build_url(&format!("{repository}/resolve/{commit}/{}", file.name));
        Self { client, url, size: file.size, signed_url: Arc::default(), has_served_range: Arc::default() }
    }

    /// Some mirrors answer every request with the whole file.
    pub fn has_served_range(&self) -> bool {
        self.has_served_range.load(Ordering::Relaxed)
    }

    /// The request is sent by the first read.
    pub fn open_stream(&self, range: Range<u64>) -> RangeStream {
        RangeStream { file: self.clone(), range, response: None, has_received_bytes: false, reader: None }
    }

    /// The checksum in the file's entity tag, for a mirror whose file list has none. The file is not empty.
    pub fn fetch_checksum(&self) -> io::Result<Option<Checksum>> {
        let request = || self.client.request_file(&self.url, Some("0-0"), Redirects::WithinHub);
        let response = self.retry_request(&|| {}, request)?;
        let tag = find_header(&response, "x-linked-etag").or(find_header(&response, "etag"));
        // The entity tag of a server that does not implement the hub's protocol is opaque.
        let tag = tag.filter(|_| find_header(&response, "x-repo-commit").is_some());
        Ok(tag.and_then(|tag| Checksum::parse_hex(tag.trim_start_matches("W/").trim_matches('"'))))
    }

    /// For a mirror whose file list has no sizes. Returns `UNKNOWN_SIZE` for a file that it lists and does not have yet.
    /// HTTP 403 is an error of the kind `PermissionDenied`.
    pub fn fetch_size(&self) -> io::Result<u64> {
        let (mut implied_size, mut is_forbidden) = (None, false);
        let result = self.retry_request(&|| {}, || {
            let sizes = [(StatusCode::NOT_FOUND, ListedFile::UNKNOWN_SIZE), (StatusCode::RANGE_NOT_SATISFIABLE, 0)];
            self.request_range(&(0..1)).inspect_err(|failure| {
                implied_size = sizes.into_iter().find(|&(status, _)| failure.has_status(status)).map(|(_, size)| size);
                is_forbidden = failure.has_status(StatusCode::FORBIDDEN);
            })
        });
        let response = match result {
            Ok(response) => response,
            Err(error) if is_forbidden => return Err(io::Error::new(io::ErrorKind::PermissionDenied, error)),
            Err(error) => return implied_size.ok_or(error),
        };
        let size = match find_header(&response, "content-range") {
            Some(range) => range.rsplit('/').next().and_then(|text| text.parse().ok()),
            None => response.content_length(),
        };
        size.ok_or_else(|| io::Error::other("the hub states its size neither in the file list nor in a response"))
    }

    fn retry_request<T>(&self, report_wait: &dyn Fn(), attempt: impl FnMut() -> Result<T, Failure>) -> io::Result<T> {
        retry_request(self.client.get_outage_timeout(), report_wait, attempt)
            .map_err(|message| io::Error::other(format!("{}: {message}", self.url)))
    }

    /// `range` is not empty.
    fn request_range(&self, range: &Range<u64>) -> Result<Response, Failure> {
        let (offset, range) = (range.start, format!("{}-{}", range.start, range.end - 1));
        let request = |url: &Url| self.client.request_file(url, Some(&range), Redirects::All);
        let signed_url = self.signed_url.lock().clone();
        let result = match signed_url.as_ref().map(request) {
            None => request(&self.url),
            // The signature has expired, or covers only the range of the request that it was issued for.
            Some(Err(Failure { kind: FailureKind::Refusal, .. })) => self.resolve_url().and_then(|url| request(&url)),
            Some(result) => result,
        };
        let result = result.and_then(|response| check_response(response, offset, &range, self.size));
        *self.signed_url.lock() = result.as_ref().ok().map(Response::url).filter(|url| **url != self.url).cloned();
        let is_partial = result.as_ref().is_ok_and(|response| response.status() == StatusCode::PARTIAL_CONTENT);
        self.has_served_range.fetch_or(is_partial, Ordering::Relaxed);
        result
    }

    /// Returns a signed URL that is valid for every range, by asking without one.
    fn resolve_url(&self) -> Result<Url, Failure> {
        let response = self.client.request_file(&self.url, None, Redirects::WithinHub)?;
        let location = response.url().join(find_header(&response, "location").unwrap_or(""));
        location.map_err(|error| Failure::from_error(error, FailureKind::Refusal))
    }
}

/// Fails unless `response` starts with the bytes of `range`, which begins at `offset` in a file of `size`.
fn check_response(response: Response, offset: u64, range: &str, size: u64) -> Result<Response, Failure> {
    let content_range = find_header(&response, "content-range");
    let has_other_size =
        size != ListedFile::UNKNOWN_SIZE && response.content_length().is_some_and(|length| length != size);
    let is_html = find_header(&response, "content-type").is_some_and(|kind| kind.starts_with("text/html"));
    if content_range.is_none() && (is_html || has_other_size && response.status() == StatusCode::OK) {
        // A maintenance page, or the login page of a network.
        return Err(Failure { message: "the response is a web page".to_owned(), kind: FailureKind::OUTAGE });
    }
    let is_expected = content_range.map_or(offset == 0, |value| value.starts_with(&format!("bytes {range}/")));
    if !(is_expected && response.status().is_success()) {
        let message = format!("the range {range} got HTTP {} with {content_range:?}", response.status());
        return Err(Failure { message, kind: FailureKind::Refusal });
    }
    Ok(response)
}

fn find_header<'a>(response: &'a Response, name: &str) -> Option<&'a str> {
    response.headers().get(name)?.to_str().ok()
}

impl ReadAt for RemoteFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.open_stream(offset..offset + buffer.len() as u64).fill_buffer(buffer, &|| {})
    }
}

/// Reads a range with one request. After a failure it requests the remainder, and any byte resets the outage timeout.
pub struct RangeStream {
    file: RemoteFile,
    /// The bytes that have not been read.
    range: Range<u64>,
    response: Option<Response>,
    /// From then on the name and the token are known to be valid, so a refusal counts as an outage.
    pub has_received_bytes: bool,
    /// If another thread reads the bytes, retries end once it has dropped this value.
    pub reader: Option<Weak<()>>,
}

impl RangeStream {
    pub fn get_remaining_range(&self) -> &Range<u64> {
        &self.range
    }

    /// `buffer` does not exceed the remaining range.
    pub fn fill_buffer(&mut self, mut buffer: &mut [u8], report_wait: &dyn Fn()) -> io::Result<()> {
        while !buffer.is_empty() {
            let (response, byte_count) = self.file.retry_request(report_wait, || {
                if self.reader.as_ref().is_some_and(|reader| reader.strong_count() == 0) {
                    return Err(Failure { message: "the download has ended".to_owned(), kind: FailureKind::Permanent });
                }
                let response = self.response.take().map_or_else(|| self.file.request_range(&self.range), Ok);
                let mut response = response.map_err(|failure| match failure.kind {
                    FailureKind::Refusal if self.has_received_bytes => Failure { kind: FailureKind::OUTAGE, ..failure },
                    _ => failure,
                })?;
                match response.read(buffer) {
                    Ok(0) => Err(Failure { message: "the response ended early".to_owned(), kind: FailureKind::OUTAGE }),
                    Ok(byte_count) => Ok((response, byte_count)),
                    Err(error) => Err(Failure::from_error(error, FailureKind::OUTAGE)),
                }
            })?;
            self.has_received_bytes = true;
            self.range.start += byte_count as u64;
            self.response = Some(response).filter(|_| !self.range.is_empty());
            buffer = &mut buffer[byte_count..];
        }
        Ok(())
    }
}
