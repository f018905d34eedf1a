//! The API over real sockets, in front of a scripted backend.

mod access;
mod chat_format;
mod connections;
mod histories;
mod keep_alives;
mod memory_cluster;
mod model_changes;
mod parameters;
mod protocols;
mod request_list;
mod sdk_fields;
mod shared_prompts;
mod streams;
#[path = "../support/mod.rs"]
mod support;

use layerpool_api::{ApiServer, start_api};
use reqwest::{Method, RequestBuilder, Response};
use serde_json::{Value, json};
use std::path::Path;
use std::sync::Arc;
use support::{Job, ScriptedBackend};
use tokio::sync::mpsc;

const CHAT_PATH: &str = "/v1/chat/completions";
const RESPONSES_PATH: &str = "/v1/responses";
const MESSAGES_PATH: &str = "/v1/messages";
const TEXT_PATH: &str = "/v1/completions";

struct Fixture {
    server: ApiServer,
    jobs: mpsc::UnboundedReceiver<Job>,
}

impl Fixture {
    async fn start_server(data_directory: Option<&Path>) -> Self {
        let (backend, jobs) = ScriptedBackend::create_with_job_queue();
        Self::start_with_backend(backend, jobs, data_directory).await
    }

    async fn start_with_backend(
        backend: Arc<ScriptedBackend>,
        jobs: mpsc::UnboundedReceiver<Job>,
        data_directory: Option<&Path>,
    ) -> Self {
        Self { server: start_api(([127, 0, 0, 1], 0).into(), data_directory, backend).await.unwrap(), jobs }
    }

    fn build_request(&self, method: Method, path: &str) -> RequestBuilder {
        build_request(self.server.get_address(), method, path)
    }

    /// Sends `body`, and returns the backend's job with the pending response.
    async fn start_job(&mut self, path: &str, body: Value) -> (Job, impl Future<Output = Response> + use<>) {
        let mut response = tokio::spawn(self.build_request(Method::POST, path).json(&body).send());
        tokio::select! {
            job = self.jobs.recv() => (job.unwrap(), async { response.await.unwrap().unwrap() }),
            response = &mut response => panic!("refused: {:?}", response.unwrap().unwrap().text().await),
        }
    }

    async fn request_answer(&mut self, path: &str, body: Value, answer: &str) -> Response {
        let (job, response) = self.start_job(path, body).await;
        job.send_events(job.build_answer(answer)).await;
        response.await
    }
}

fn build_request(address: std::net::SocketAddr, method: Method, path: &str) -> RequestBuilder {
    #[allow(deprecated, reason = "reqwest needs a provider even for plain HTTP")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let client = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    client.request(method, format!("http://{address}{path}"))
}

/// A chat request with one user message, in which `fields` are added or replaced.
fn build_chat(fields: Value) -> Value {
    let mut body = json!({"model": "any", "messages": [{"role": "user", "content": "Hello"}]});
    body.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
    body
}

async fn read_json(response: Response) -> Value {
    response.json().await.unwrap()
}
