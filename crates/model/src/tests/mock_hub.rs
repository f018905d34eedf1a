//! A hub on loopback with the repository `owner/model`. Like the real one, it redirects downloads to another origin.

use super::Files;
use serde_json::json;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::JoinHandle;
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
    pub corrupts_weights: bool,
    /// Bodies end early, after this many bytes.
    pub max_body_bytes: Option<usize>,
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
                request.respond(reply).unwrap();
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

fn answer_hub_request(state: &mut HubState, request: &Request, storage_endpoint: &str) -> Reply {
    if let Some(status) = state.failures.pop() {
        return build_empty_reply(status);
    }
    if find_header(request, "Authorization") != Some(&format!("Bearer {TOKEN}")) {
        return build_empty_reply(401);
    }
    if let Some(path) = request.url().strip_prefix("/owner/model/resolve/") {
        state.redirect_count += 1;
        let location = format!("{storage_endpoint}/{}/{path}", state.signature);
        return build_empty_reply(302).with_header(Header::from_bytes("Location", location).unwrap());
    }
    let revision = request
        .url()
        .strip_prefix("/api/models/owner/model/revision/")
        .and_then(|rest| rest.strip_suffix("?blobs=true"));
    let Some((commit, files)) =
        state.commits.iter().rfind(|(commit, _)| revision == Some("main") || revision == Some(commit))
    else {
        return build_empty_reply(404);
    };
    let describe_file = |(name, bytes): (&String, &Vec<u8>)| json!({"rfilename": name, "size": bytes.len(), "lfs": {"sha256": hex::encode(ring::digest::digest(&ring::digest::SHA256, bytes))}});
    Response::from_data(json!({"sha": commit, "siblings": Vec::from_iter(files.iter().map(describe_file))}).to_string())
}

fn answer_storage_request(state: &mut HubState, request: &Request) -> Reply {
    assert_eq!(find_header(request, "Authorization"), None, "the token reached another origin");
    let Some(path) = request.url().strip_prefix(&format!("/{}/", state.signature)) else {
        return build_empty_reply(403);
    };
    let (commit, name) = path.split_once('/').unwrap();
    let content = &state.commits.iter().find(|entry| entry.0 == commit).unwrap().1[name];
    let range = find_header(request, "Range").unwrap().strip_prefix("bytes=").unwrap();
    let (first, last) = range.split_once('-').unwrap();
    let mut body = content[first.parse().unwrap()..=last.parse().unwrap()].to_vec();
    let content_range = Header::from_bytes("Content-Range", format!("bytes {range}/{}", content.len())).unwrap();
    *body.last_mut().unwrap() ^= u8::from(state.corrupts_weights);
    body.truncate(state.max_body_bytes.unwrap_or(usize::MAX));
    state.range_count += 1;
    state.served_bytes += body.len();
    Response::from_data(body).with_status_code(206).with_header(content_range)
}
