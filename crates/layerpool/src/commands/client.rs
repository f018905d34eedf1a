//! The HTTP client with which commands reach a running node.

use super::options::DataDirectoryOption;
use anyhow::{Context, anyhow, bail};
use futures::TryStreamExt;
use layerpool_api::{ADDRESS_FILE_NAME, ADMIN_KEY_FILE_NAME, AdminCommand, AdminReply, ClusterStatus, trim_value};
use reqwest::{Method, RequestBuilder, Response, Url};
use serde::{Serialize, de::DeserializeOwned};
use serde_json::Value;
use std::path::Path;
use std::time::Duration;
use tokio::io::AsyncBufReadExt;
use tokio_util::io::StreamReader;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Three of the server's keep-alive intervals.
const READ_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone, clap::Args)]
pub struct ClientOptions {
    #[command(flatten)]
    data_directory: DataDirectoryOption,
    /// The node to ask, instead of the one that runs in the data directory
    #[arg(long, value_name = "HOST:PORT", env = "LAYERPOOL_API", value_parser = parse_api_url)]
    api: Option<Url>,
    /// The key for --api
    #[arg(long, value_name = "KEY", env = "LAYERPOOL_API_KEY", hide_env_values = true)]
    api_key: Option<String>,
}

impl ClientOptions {
    pub fn build_client(&self) -> anyhow::Result<ApiClient> {
        match &self.api {
            Some(url) => ApiClient::new(url.clone(), self.api_key.as_deref()),
            None => ApiClient::from_data_directory(&self.data_directory.resolve_path()?),
        }
    }
}

fn parse_api_url(text: &str) -> anyhow::Result<Url> {
    let text = text.trim();
    let url: Url = if text.contains("://") { text.parse() } else { format!("http://{text}").parse() }?;
    Ok(url.join("/")?)
}

/// An error object from the API.
#[derive(Debug, serde::Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct ReplyError {
    pub message: String,
    pub code: String,
}

/// The node may have received the request.
#[derive(Debug, thiserror::Error)]
#[error("no reply arrived from the node at {url} ({cause})")]
struct LostReplyError {
    url: Url,
    cause: String,
}

pub enum ChatEvent<'a> {
    Queued { position: u32 },
    Waiting,
    Chunk(&'a Value),
}

pub struct ApiClient {
    pub url: Url,
    pub key: Option<String>,
    http: reqwest::Client,
}

impl ApiClient {
    pub fn new(url: Url, key: Option<&str>) -> anyhow::Result<Self> {
        // This fails only if a provider is installed already.
        #[allow(deprecated, reason = "ring lacks post-quantum key exchange, but cross-compiles without CMake")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let builder = reqwest::Client::builder().no_proxy().connect_timeout(CONNECT_TIMEOUT);
        // Plain HTTP must also work on a system without root certificates.
        let http = if url.scheme() == "https" { builder } else { builder.tls_certs_only([]) }.build()?;
        Ok(Self { url, key: key.map(|key| trim_value(key).to_owned()), http })
    }

    pub fn from_address(address: impl std::fmt::Display, key: Option<&str>) -> anyhow::Result<Self> {
        Self::new(parse_api_url(&address.to_string())?, key)
    }

    /// A client that has the administration key of the node in `directory`.
    pub fn from_data_directory(directory: &Path) -> anyhow::Result<Self> {
        let read_file = |file_name| {
            std::fs::read_to_string(directory.join(file_name)).with_context(|| {
                format!("found no node in {}; start one with `layerpool up`, or pass --data-dir", directory.display())
            })
        };
        Self::from_address(read_file(ADDRESS_FILE_NAME)?, Some(&read_file(ADMIN_KEY_FILE_NAME)?))
    }

    pub async fn fetch_status(&self) -> anyhow::Result<ClusterStatus> {
        self.fetch_json("/cluster/status").await
    }

    pub async fn fetch_json<T: DeserializeOwned>(&self, path: &str) -> anyhow::Result<T> {
        Ok(self.send_request(self.build_request(Method::GET, path)?.timeout(READ_TIMEOUT)).await?.json().await?)
    }

    /// Has no timeout: a drain or a model change lasts as long as its transfers.
    pub async fn post_json<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> anyhow::Result<T> {
        let response = self.send_request(self.build_request(Method::POST, path)?.json(body)).await?;
        let bytes = response.bytes().await.map_err(|error| self.convert_transport_error(error))?;
        Ok(serde_json::from_slice(&bytes)?)
    }

    /// Sends a request that changes the cluster. `outcome_check` says how the user finds out whether it took effect.
    pub async fn post_change<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
        outcome_check: &str,
    ) -> anyhow::Result<T> {
        self.post_json(path, body).await.map_err(|error| match error.is::<LostReplyError>() {
            true => {
                anyhow!("{error}, so the command's outcome is unknown, and it may still take effect. {outcome_check}")
            }
            false => error,
        })
    }

    pub async fn run_command(&self, command: &AdminCommand) -> anyhow::Result<String> {
        let reply: AdminReply = match describe_outcome_check(command) {
            Some(outcome_check) => self.post_change("/admin/command", command, outcome_check).await?,
            None => self.post_json("/admin/command", command).await?,
        };
        Ok(reply.message)
    }

    /// Streams a chat completion. It succeeds only if the stream ends with `[DONE]`.
    pub async fn stream_chat(&self, mut body: Value, mut handle_event: impl FnMut(ChatEvent)) -> anyhow::Result<()> {
        body["stream"] = true.into();
        let request = self.send_request(self.build_request(Method::POST, "/v1/chat/completions")?.json(&body));
        let describe_timeout = || anyhow!("the node at {} sent nothing for {READ_TIMEOUT:?}", self.url);
        let response = apply_read_timeout(request).await.ok_or_else(describe_timeout)??;
        let mut lines = StreamReader::new(response.bytes_stream().map_err(std::io::Error::other)).lines();
        loop {
            let line = apply_read_timeout(lines.next_line()).await.ok_or_else(describe_timeout)?;
            let line = line.context("the connection to the node broke")?.context("the stream ended without [DONE]")?;
            if let Some(position) = line.strip_prefix(": queue-position ") {
                handle_event(ChatEvent::Queued { position: position.parse()? });
            } else if line.starts_with(": waiting ") {
                handle_event(ChatEvent::Waiting);
            } else if line == "data: [DONE]" {
                return Ok(());
            } else if let Some(data) = line.strip_prefix("data: ") {
                let chunk: Value = serde_json::from_str(data)?;
                if let Some(error) = extract_error(&chunk) {
                    bail!(error);
                }
                handle_event(ChatEvent::Chunk(&chunk));
            }
        }
    }

    fn build_request(&self, method: Method, path: &str) -> anyhow::Result<RequestBuilder> {
        let request = self.http.request(method, self.url.join(path)?);
        Ok(match &self.key {
            Some(key) => request.bearer_auth(key),
            None => request,
        })
    }

    async fn send_request(&self, request: RequestBuilder) -> anyhow::Result<Response> {
        let response = request.send().await.map_err(|error| self.convert_transport_error(error))?;
        let status = response.status();
        if status.is_success() {
            return Ok(response);
        }
        match response.json().await.ok().as_ref().and_then(extract_error) {
            Some(error) => bail!(error),
            // A proxy answers so when it has lost the node.
            None if status.is_server_error() => {
                bail!(LostReplyError { url: self.url.clone(), cause: format!("HTTP status {status}") })
            }
            None => bail!("{} answered with HTTP status {status}", self.url),
        }
    }

    fn convert_transport_error(&self, error: reqwest::Error) -> anyhow::Error {
        let is_unsent = error.is_connect() || error.is_builder();
        let cause = anyhow!(error).root_cause().to_string();
        match is_unsent {
            true => anyhow!("no node answers at {} ({cause}); is `layerpool up` running?", self.url),
            false => LostReplyError { url: self.url.clone(), cause }.into(),
        }
    }
}

/// How the user finds out whether `command` took effect. `None` if it changes nothing.
fn describe_outcome_check(command: &AdminCommand) -> Option<&'static str> {
    use AdminCommand::*;
    Some(match command {
        Invite | Doctor | ShowCache | ListPrompts => return None,
        SetModel { .. } | AddModel { .. } | RemoveModel { .. } => {
            "Once the node runs again, `layerpool model list` and `layerpool status` show the models"
        }
        Pause { .. } | Resume | SetMemory { .. } | Drain | Recover | Upgrade => {
            "Once the node runs again, `layerpool status` shows its state"
        }
        Approve { .. } | Leave | Remove { .. } => {
            "`layerpool status` on a member shows whether the machine is in the cluster"
        }
        RevokeKey { .. } => "Once the node runs again, repeat it if `layerpool keys list` still shows the key",
        CancelRequest { .. } => "`layerpool status --json` on a member lists the requests that still run",
        AddPrompt { .. } | RemovePrompt { .. } => "Once the node runs again, `layerpool prompt list` shows the prompts",
        ClearCache => "`layerpool cache` shows the stored pages, and repeating the command is safe",
    })
}

/// Returns `None` after `READ_TIMEOUT`. It counts single seconds, so a suspension of the process uses up only one.
async fn apply_read_timeout<T>(future: impl Future<Output = T>) -> Option<T> {
    let mut future = std::pin::pin!(future);
    for _ in 0..READ_TIMEOUT.as_secs() {
        if let Ok(output) = tokio::time::timeout(Duration::from_secs(1), &mut future).await {
            return Some(output);
        }
    }
    None
}

fn extract_error(body: &Value) -> Option<ReplyError> {
    serde_json::from_value(body.get("error")?.clone()).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn read_timeout_excludes_a_suspension() {
        let suspended_read = async {
            tokio::time::advance(2 * READ_TIMEOUT).await;
            tokio::time::sleep(Duration::from_millis(10)).await;
        };
        assert_eq!(apply_read_timeout(suspended_read).await, Some(()));
        assert_eq!(apply_read_timeout(tokio::time::sleep(READ_TIMEOUT + Duration::from_secs(1))).await, None);
    }

    #[test]
    fn api_address_is_accepted_as_users_paste_it() {
        for text in ["localhost:7180", " http://localhost:7180/v1\r\n", "HTTP://LOCALHOST:7180/chat#key=1"] {
            assert_eq!(parse_api_url(text).unwrap().as_str(), "http://localhost:7180/");
        }
        assert!(parse_api_url("localhost:port").is_err());
    }
}
