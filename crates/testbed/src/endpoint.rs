//! An HTTP client that can reach the loopback interface of a network namespace.

use crate::Namespace;
use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::header::{AUTHORIZATION, CONTENT_TYPE, HOST};
use hyper::{Method, Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use nix::sys::socket::{setsockopt, sockopt};
use serde::de::DeserializeOwned;
use std::net::SocketAddr;
use std::time::Duration;
use tokio::net::{TcpSocket, TcpStream};

const KEEP_ALIVE_SECONDS: u32 = 5;
const FETCH_TIMEOUT: Duration = Duration::from_secs(5);

/// The HTTP server of one node. Every request uses a connection of its own.
#[derive(Clone, Debug)]
pub struct Endpoint {
    pub name: String,
    pub address: SocketAddr,
    pub namespace: Option<Namespace>,
    pub api_key: Option<String>,
}

impl Endpoint {
    pub fn create_socket(&self) -> std::io::Result<TcpSocket> {
        match &self.namespace {
            Some(namespace) => namespace.run_inside(TcpSocket::new_v4),
            None => TcpSocket::new_v4(),
        }
    }

    pub async fn open_connection(&self) -> std::io::Result<TcpStream> {
        let stream = self.create_socket()?.connect(self.address).await?;
        stream.set_nodelay(true)?;
        // A server whose machine loses power closes nothing; only a keep-alive probe reveals that.
        setsockopt(&stream, sockopt::KeepAlive, &true)?;
        setsockopt(&stream, sockopt::TcpKeepIdle, &KEEP_ALIVE_SECONDS)?;
        setsockopt(&stream, sockopt::TcpKeepInterval, &KEEP_ALIVE_SECONDS)?;
        Ok(stream)
    }

    /// Sends one request over `stream`. Dropping the response closes the connection.
    pub async fn send_request(
        &self,
        stream: TcpStream,
        method: Method,
        path: &str,
        json_body: String,
    ) -> Result<Response<Incoming>> {
        let (mut sender, connection) = hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
        tokio::spawn(connection);
        let mut request = Request::builder().method(method).uri(path).header(HOST, self.address.to_string());
        if let Some(key) = &self.api_key {
            request = request.header(AUTHORIZATION, format!("Bearer {key}"));
        }
        let request = request.header(CONTENT_TYPE, "application/json").body(Full::new(Bytes::from(json_body)))?;
        Ok(sender.send_request(request).await?)
    }

    /// Sends `GET path` and returns the status and the body.
    pub async fn fetch_path(&self, path: &str) -> Result<(StatusCode, Bytes)> {
        let fetch = async {
            let response = self.send_request(self.open_connection().await?, Method::GET, path, String::new()).await?;
            anyhow::Ok((response.status(), response.into_body().collect().await?.to_bytes()))
        };
        let result = tokio::time::timeout(FETCH_TIMEOUT, fetch).await.unwrap_or_else(|elapsed| Err(elapsed.into()));
        result.with_context(|| format!("GET {path} on {}", self.name))
    }

    pub async fn fetch_json<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        serde_json::from_slice(&self.fetch_body(path).await?).with_context(|| format!("GET {path} on {}", self.name))
    }

    /// Succeeds if `/health` returns 200.
    pub async fn check_health(&self) -> Result<()> {
        self.fetch_body("/health").await.map(drop)
    }

    /// Fails unless the status is 200.
    pub async fn fetch_body(&self, path: &str) -> Result<Bytes> {
        let (status, body) = self.fetch_path(path).await?;
        ensure!(
            status == StatusCode::OK,
            "GET {path} on {} returned {status}: {}",
            self.name,
            String::from_utf8_lossy(&body)
        );
        Ok(body)
    }
}
