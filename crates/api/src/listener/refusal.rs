//! Answers a connection that the table has no entry for. Closing it over an unread request would reset it.

use std::{io, time::Duration};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsAcceptor;

/// The refusals that run at once, on the node's reserved descriptors.
pub const MAX_REFUSAL_COUNT: usize = 32;
/// So even silent connections leave the backlog at 128 a second.
const REFUSAL_TIMEOUT: Duration = Duration::from_millis(250);
const BODY: &str = concat!(
    r#"{"type":"error","error":{"type":"rate_limit_error","code":"too_many_connections","#,
    r#""message":"this address holds most of the node's connections, and none is free"}}"#
);

pub async fn refuse_connection(stream: TcpStream, acceptor: Option<TlsAcceptor>) -> io::Result<()> {
    let send_refusal = async {
        match acceptor {
            Some(acceptor) => write_refusal(acceptor.accept(stream).await?).await,
            None => write_refusal(stream).await,
        }
    };
    tokio::time::timeout(REFUSAL_TIMEOUT, send_refusal).await?
}

async fn write_refusal(mut stream: impl AsyncRead + AsyncWrite + Unpin) -> io::Result<()> {
    // Clients discard a connection whose response precedes their request.
    stream.read_u8().await?;
    let response = format!(
        "HTTP/1.1 429 Too Many Requests\r\nretry-after: 1\r\nconnection: close\r\ncontent-type: application/json\r\n\
         content-length: {}\r\n\r\n{BODY}",
        BODY.len()
    );
    stream.write_all(response.as_bytes()).await?;
    stream.shutdown().await?;
    tokio::io::copy(&mut stream, &mut tokio::io::sink()).await.map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::net::TcpListener;

    #[tokio::test]
    async fn refused_client_reads_a_status_after_it_has_sent_a_body() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let request = format!("POST /v1/completions HTTP/1.1\r\ncontent-length: 20000\r\n\r\n{}", " ".repeat(20_000));
        client.write_all(request.as_bytes()).await.unwrap();
        _ = refuse_connection(listener.accept().await.unwrap().0, None).await;
        let mut response = String::new();
        client.read_to_string(&mut response).await.unwrap();
        let (head, body) = response.split_once("\r\n\r\n").unwrap();
        assert!(head.starts_with("HTTP/1.1 429 "), "{head}");
        assert_eq!(serde_json::from_str::<serde_json::Value>(body).unwrap()["error"]["code"], "too_many_connections");
    }
}
