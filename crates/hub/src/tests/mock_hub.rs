//! A hub on loopback with the repository `owner/model`. Like the real one, it redirects downloads to another origin.

use super::Files;
use serde_json::json;
use sha2::Digest;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::JoinHandle;
use std::time::Instant;
use tiny_http::{Header, Request, Response, Server};

pub const TOKEN: &str = "test-token";

#[derive(Default)]
pub struct HubState {
    /// Commit hashes and their files. The last is the head of `main`.
    pub commits: Vec<(String, Files)>,
    /// The statuses with which the next requests to the hub fail.
    pub failures: Vec<u16>,
    /// Signed URLs that were issued with another signature are refused.
    pub signature: u32,
    /// A signed URL is valid only for the range, if any, of the request that it was issued for.
    pub binds_signature_to_range: bool,
    /// The name of a file, and the offset of a byte whose lowest bit is inverted in responses.
    pub corrupt_byte: Option<(String, usize)>,
    /// Only the first response with that byte has the error.
    pub corrupts_once: bool,
    /// Like some mirrors, the hub then publishes checksums only as entity tags.
    pub omits_listed_checksums: bool,
    pub omits_listed_sizes: bool,
    pub omits_entity_tags: bool,
    /// The hub lists its newest commit for every revision.
    pub ignores_revision: bool,
    /// A client without the token then gets the file list, in which the checksums of large files are masked.
    pub is_gated: bool,
    /// The hub redirects this many more requests for files to a maintenance page, which always has the status 200.
    pub maintenance_redirect_count: usize,
    pub has_plain_maintenance_page: bool,
    /// The name of a file, and the status with which every request for it fails.
    pub failing_file: Option<(String, u16)>,
    /// Until this time the hub answers 429 with a `RateLimit` header.
    pub rate_limit_end: Option<Instant>,
    pub rate_limited_count: usize,
    /// The storage server answers 503 while `served_bytes` is at least this.
    pub outage_start_bytes: Option<usize>,
    /// Bodies end early, after this many bytes.
    pub max_body_bytes: Option<usize>,
    /// The storage server answers 503 to ranges that start at this offset.
    pub failing_offset: Option<usize>,
    pub served_bytes: usize,
    pub range_count: usize,
    pub redirect_count: usize,
}

pub struct MockHub {
    pub endpoint: String,
    state: Arc<Mutex<HubState>>,
    servers: Vec<(Arc<Server>, JoinHandle<()>)>,
}

type Reply = Response<std::io::Cursor<Vec<u8>>>;

impl MockHub {
    pub fn serve_files(files: Files) -> Self {
        let state = Arc::new(Mutex::new(HubState { commits: vec![("aa".to_owned(), files)], ..Default::default() }));
        let mut hub = Self { endpoint: String::new(), state, servers: Vec::new() };
        let storage_endpoint = hub.start_server(answer_storage_request);
        hub.endpoint = hub.start_server(move |state, request| answer_hub_request(state, request, &storage_endpoint));
        hub
    }

    pub fn lock_state(&self) -> MutexGuard<'_, HubState> {
        self.state.lock().unwrap()
    }

    fn start_server(&mut self, answer: impl Fn(&mut HubState, &Request) -> Reply + Send + 'static) -> String {
        let server = Arc::new(Server::http("127.0.0.1:0").unwrap());
        let (endpoint, listener, state) =
            (format!("http://{}", server.server_addr()), server.clone(), self.state.clone());
        let thread = std::thread::spawn(move || {
            for request in listener.incoming_requests() {
                let reply = answer(&mut state.lock().unwrap(), &request);
                // A client may leave a body unread while it sends other requests, or disconnect.
                std::thread::spawn(move || request.respond(reply));
            }
        });
        self.servers.push((server, thread));
        endpoint
    }
}

impl Drop for MockHub {
    fn drop(&mut self) {
        for (server, thread) in self.servers.drain(..) {
            server.unblock();
            thread.join().unwrap();
        }
    }
}

fn find_header<'a>(request: &'a Request, name: &'static str) -> Option<&'a str> {
    request.headers().iter().find(|header| header.field.equiv(name)).map(|header| header.value.as_str())
}

fn build_empty_reply(status: u16) -> Reply {
    Response::from_data([]).with_status_code(status)
}

fn build_header(name: &str, value: &str) -> Header {
    Header::from_bytes(name, value).unwrap()
}

fn is_large_file(name: &str) -> bool {
    name.ends_with(".gguf") || name.ends_with(".safetensors")
}

pub fn compute_checksum(name: &str, bytes: &[u8]) -> String {
    match is_large_file(name) {
        true => hex::encode(sha2::Sha256::digest(bytes)),
        false => hex::encode(sha1::Sha1::digest([format!("blob {}\0", bytes.len()).as_bytes(), bytes].concat())),
    }
}

impl HubState {
    fn get_content(&self, commit: &str, encoded_name: &str) -> &[u8] {
        &self.commits.iter().find(|entry| entry.0 == commit).unwrap().1[&encoded_name.replace("%20", " ")]
    }
}

fn answer_hub_request(state: &mut HubState, request: &Request, storage_endpoint: &str) -> Reply {
    if let Some(status) = state.failures.pop() {
        return build_empty_reply(status);
    }
    if let Some(remaining) = state.rate_limit_end.and_then(|end| end.checked_duration_since(Instant::now())) {
        state.rate_limited_count += 1;
        let quota = format!("\"resolvers\";r=0;t={}", remaining.as_secs());
        return build_empty_reply(429).with_header(build_header("RateLimit", &quota));
    }
    let has_token = find_header(request, "Authorization") == Some(&format!("Bearer {TOKEN}"));
    if !(has_token || state.is_gated && request.url().starts_with("/api/")) {
        return build_empty_reply(401);
    }
    if let Some(path) = request.url().strip_prefix("/owner/model/resolve/") {
        if let Some(count) = state.maintenance_redirect_count.checked_sub(1) {
            state.maintenance_redirect_count = count;
            return build_empty_reply(302)
                .with_header(build_header("Location", &format!("{storage_endpoint}/maintenance")));
        }
        if let Some((_, status)) = state.failing_file.as_ref().filter(|(name, _)| path.ends_with(name)) {
            return build_empty_reply(*status);
        }
        state.redirect_count += 1;
        let range = find_header(request, "Range").filter(|_| state.binds_signature_to_range).unwrap_or("any");
        let (commit, name) = path.split_once('/').unwrap();
        let checksum = if state.omits_entity_tags {
            String::new()
        } else {
            compute_checksum(name, state.get_content(commit, name))
        };
        return build_empty_reply(302)
            .with_header(build_header("Location", &format!("{storage_endpoint}/{}/{path}?{range}", state.signature)))
            .with_header(build_header("X-Repo-Commit", commit))
            .with_header(build_header("X-Linked-ETag", &format!("\"{checksum}\"")));
    }
    let revision = request
        .url()
        .strip_prefix("/api/models/owner/model/revision/")
        .and_then(|rest| rest.strip_suffix("?blobs=true"));
    let Some((commit, files)) = state
        .commits
        .iter()
        .rfind(|(commit, _)| state.ignores_revision || revision == Some("main") || revision == Some(commit))
    else {
        return build_empty_reply(404);
    };
    let describe_file = |(name, bytes): (&String, &Vec<u8>)| {
        let (size, checksum) = (bytes.len(), compute_checksum(name, bytes));
        let checksum = if is_large_file(name) && !has_token { "*".repeat(64) } else { checksum };
        match is_large_file(name) {
            _ if state.omits_listed_sizes => json!({"rfilename": name}),
            _ if state.omits_listed_checksums => json!({"rfilename": name, "size": size}),
            true => json!({"rfilename": name, "size": size, "blobId": "0".repeat(40), "lfs": {"sha256": checksum}}),
            false => json!({"rfilename": name, "size": size, "blobId": checksum}),
        }
    };
    Response::from_data(json!({"sha": commit, "siblings": Vec::from_iter(files.iter().map(describe_file))}).to_string())
}

fn answer_storage_request(state: &mut HubState, request: &Request) -> Reply {
    assert_eq!(find_header(request, "Authorization"), None, "the token reached another origin");
    if request.url() == "/maintenance" {
        let content_type = if state.has_plain_maintenance_page { "text/plain" } else { "text/html" };
        return Response::from_data("<p>Back soon</p>").with_header(build_header("Content-Type", content_type));
    }
    let Some(path) = request.url().strip_prefix(&format!("/{}/", state.signature)) else {
        return build_empty_reply(403);
    };
    let (path, signed_range) = path.split_once('?').unwrap();
    let range = find_header(request, "Range").unwrap();
    if !["any", range].contains(&signed_range) {
        return build_empty_reply(403);
    }
    if state.outage_start_bytes.is_some_and(|byte_count| state.served_bytes >= byte_count) {
        return build_empty_reply(503);
    }
    let (commit, name) = path.split_once('/').unwrap();
    let (content, range) = (state.get_content(commit, name), range.strip_prefix("bytes=").unwrap());
    let [first, last] = <[_; 2]>::from(range.split_once('-').unwrap()).map(|text| text.parse::<usize>().unwrap());
    if state.failing_offset == Some(first) {
        return build_empty_reply(503);
    }
    let mut body = content[first..=last].to_vec();
    let content_range = build_header("Content-Range", &format!("bytes {range}/{}", content.len()));
    if let Some((_, offset)) = state.corrupt_byte.as_ref().filter(|(other, _)| other == name)
        && (first..=last).contains(offset)
    {
        body[offset - first] ^= 1;
        state.corrupt_byte.take_if(|_| state.corrupts_once);
    }
    body.truncate(state.max_body_bytes.unwrap_or(usize::MAX));
    state.range_count += 1;
    state.served_bytes += body.len();
    Response::from_data(body).with_status_code(206).with_header(content_range)
}
