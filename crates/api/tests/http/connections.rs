//! How connections end: HTTP/1.0, disconnects, write timeouts and closed listeners.

use crate::streams::advance_clock;
use crate::support::Job;
use crate::{CHAT_PATH, Fixture, build_chat};
use serde_json::{Value, json};
use std::io::{self, ErrorKind};
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::timeout;

const TIMEOUT: Duration = Duration::from_secs(9);

impl Fixture {
    async fn start_raw_job(&mut self, version: &str, fields: Value, trailing_text: &str) -> (Job, TcpStream) {
        self.start_job_on_socket(TcpSocket::new_v4().unwrap(), version, fields, trailing_text).await
    }

    async fn start_job_on_socket(
        &mut self,
        socket: TcpSocket,
        version: &str,
        fields: Value,
        trailing_text: &str,
    ) -> (Job, TcpStream) {
        let body = build_chat(fields).to_string();
        let header = format!("POST {CHAT_PATH} {version}\r\nHost: localhost\r\nContent-Length: {}\r\n\r\n", body.len());
        let mut stream = socket.connect(self.server.get_address()).await.unwrap();
        stream.write_all((header + &body + trailing_text).as_bytes()).await.unwrap();
        (self.jobs.recv().await.unwrap(), stream)
    }

    /// Returns a connection on which a whole response, far larger than the socket buffers, has begun to arrive.
    async fn start_large_response(&mut self) -> TcpStream {
        let (job, stream) = self.start_raw_job("HTTP/1.1", json!({"logprobs": true, "top_logprobs": 20}), "").await;
        job.send_events(job.build_answer(&"x".repeat(2000))).await;
        stream.peek(&mut [0]).await.unwrap();
        stream
    }

    /// Returns a connection whose client has read nothing of a stream for ten minutes.
    async fn start_stalled_stream(&mut self) -> TcpStream {
        let fields = json!({"stream": true, "logprobs": true, "top_logprobs": 20});
        let (job, stream) = self.start_raw_job("HTTP/1.0", fields, "").await;
        job.send_events(job.build_answer(&"x".repeat(10_000)).into_iter().take(9_000)).await;
        while !job.events.is_closed() {
            advance_clock(Duration::from_secs(30)).await;
        }
        for _ in 0..10 {
            advance_clock(Duration::from_secs(60)).await;
        }
        stream
    }
}

async fn read_text(mut stream: TcpStream) -> io::Result<String> {
    let mut text = String::new();
    timeout(TIMEOUT, stream.read_to_string(&mut text)).await.unwrap().map(|_| text)
}

#[tokio::test]
async fn http_1_0_stream_is_reset_if_the_server_stops() {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let mut fixture = runtime.spawn(Fixture::start_server(None)).await.unwrap();
    let (job, stream) = fixture.start_raw_job("HTTP/1.0", json!({"stream": true}), "").await;
    job.send_events(job.build_answer("abc").into_iter().take(2)).await;
    stream.peek(&mut [0]).await.unwrap();
    runtime.shutdown_background();
    assert_eq!(read_text(stream).await.unwrap_err().kind(), ErrorKind::ConnectionReset);
}

#[tokio::test]
#[should_panic(expected = "known bug http-1-0-silent-truncation")]
async fn http_1_0_client_behind_a_proxy_gets_an_error_if_the_server_stops() {
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let mut fixture = runtime.spawn(Fixture::start_server(None)).await.unwrap();
    let (job, mut upstream) = fixture.start_raw_job("HTTP/1.0", json!({"stream": true}), "").await;
    job.send_events(job.build_answer("abc").into_iter().take(2)).await;
    let proxy = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = TcpStream::connect(proxy.local_addr().unwrap()).await.unwrap();
    // As nginx does, it closes the client's connection regularly after any error of the upstream.
    tokio::spawn(async move { tokio::io::copy(&mut upstream, &mut proxy.accept().await?.0).await });
    client.peek(&mut [0]).await.unwrap();
    runtime.shutdown_background();
    assert!(read_text(client).await.is_err(), "known bug http-1-0-silent-truncation");
}

#[tokio::test]
async fn late_http_1_0_response_is_reset_if_it_fails() {
    let mut fixture = Fixture::start_server(None).await;
    let (job, stream) = fixture.start_raw_job("HTTP/1.0", json!({}), "").await;
    advance_clock(Duration::from_secs(240)).await;
    stream.peek(&mut [0]).await.unwrap();
    drop(job);
    assert_eq!(read_text(stream).await.unwrap_err().kind(), ErrorKind::ConnectionReset);
}

#[tokio::test]
async fn complete_http_1_0_stream_ends_without_a_reset() {
    let mut fixture = Fixture::start_server(None).await;
    let (job, stream) = fixture.start_raw_job("HTTP/1.0", json!({"stream": true}), "\r\n").await;
    job.send_events(job.build_answer(&"x".repeat(2000))).await;
    assert!(read_text(stream).await.unwrap().ends_with("data: [DONE]\n\n"));
}

#[tokio::test]
async fn disconnecting_cancels_a_request_that_is_followed_by_other_bytes() {
    let mut fixture = Fixture::start_server(None).await;
    for trailing_text in ["\r\n", "GET /health HTTP/1.1\r\nHost: localhost\r\n\r\n"] {
        let (job, stream) = fixture.start_raw_job("HTTP/1.1", json!({}), trailing_text).await;
        drop(stream);
        timeout(TIMEOUT, job.events.closed()).await.unwrap();
    }
}

#[tokio::test]
async fn closing_the_listener_does_not_truncate_a_whole_response() {
    let mut fixture = Fixture::start_server(None).await;
    let stream = fixture.start_large_response().await;
    drop(fixture);
    for _ in 0..3 {
        advance_clock(Duration::from_secs(1)).await;
    }
    let text = read_text(stream).await.unwrap();
    let response: Value = serde_json::from_str(text.split_once("\r\n\r\n").unwrap().1).unwrap();
    assert_eq!(response["choices"][0]["logprobs"]["content"].as_array().unwrap().len(), 2000);
}

#[tokio::test]
async fn unread_response_is_an_open_request_until_the_write_timeout() {
    let mut fixture = Fixture::start_server(None).await;
    let stream = fixture.start_large_response().await;
    advance_clock(Duration::from_secs(30)).await;
    assert_eq!(fixture.server.count_open_requests(), 1);
    for _ in 0..20 {
        advance_clock(Duration::from_secs(10)).await;
    }
    assert_eq!(fixture.server.count_open_requests(), 0);
    assert_eq!(read_text(stream).await.unwrap_err().kind(), ErrorKind::ConnectionReset);
}

#[tokio::test]
async fn client_that_resumes_after_the_write_timeout_finds_client_stalled() {
    let mut fixture = Fixture::start_server(None).await;
    let stream = fixture.start_stalled_stream().await;
    assert!(read_text(stream).await.unwrap().contains("client_stalled"));
}

#[tokio::test]
async fn stalled_stream_is_reset_after_a_day() {
    let mut fixture = Fixture::start_server(None).await;
    let stream = fixture.start_stalled_stream().await;
    for _ in 0..25 {
        advance_clock(Duration::from_secs(3600)).await;
    }
    assert_eq!(read_text(stream).await.unwrap_err().kind(), ErrorKind::ConnectionReset);
}

#[tokio::test]
async fn stalled_stream_does_not_delay_closing_the_connections() {
    let mut fixture = Fixture::start_server(None).await;
    let _stream = fixture.start_stalled_stream().await;
    timeout(TIMEOUT, fixture.server.close_connections()).await.unwrap();
}

#[tokio::test]
async fn incomplete_body_times_out_on_every_route() {
    let fixture = Fixture::start_server(None).await;
    for path in ["/chat/markdown", "/admin/command", "/admin/keys", "/admin/share"] {
        let mut stream = TcpStream::connect(fixture.server.get_address()).await.unwrap();
        let request = format!(
            "POST {path} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {}\r\nExpect: 100-continue\r\n\
             Content-Type: application/json\r\nContent-Length: 9\r\n\r\n",
            fixture.server.get_admin_key()
        );
        stream.write_all(request.as_bytes()).await.unwrap();
        stream.peek(&mut [0]).await.unwrap();
        advance_clock(Duration::from_secs(30)).await;
        assert!(read_text(stream).await.unwrap().contains("body_timeout"), "{path}");
    }
}

/// Reads `byte_count` bytes of a stream every 8 s for two minutes. Returns whether the request is still running.
async fn read_slowly(byte_count: usize) -> bool {
    let mut fixture = Fixture::start_server(None).await;
    // A small receive buffer makes the client's system announce free space early.
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(4096).unwrap();
    let (job, mut stream) = fixture.start_job_on_socket(socket, "HTTP/1.1", json!({"stream": true}), "").await;
    job.send_events(job.build_answer(&"x".repeat(5000)).into_iter().take(4000)).await;
    for _ in 0..15 {
        stream.read_exact(&mut vec![0; byte_count]).await.unwrap();
        advance_clock(Duration::from_secs(8)).await;
        if job.events.is_closed() {
            return false;
        }
    }
    true
}

#[tokio::test]
async fn client_that_reads_a_kilobyte_a_second_is_not_stalled() {
    assert!(read_slowly(8000).await);
}

#[tokio::test]
async fn client_that_reads_too_little_to_open_its_window_frees_its_slot_and_gets_the_whole_answer() {
    let mut fixture = Fixture::start_server(None).await;
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(4096).unwrap();
    let (job, mut stream) = fixture.start_job_on_socket(socket, "HTTP/1.0", json!({"stream": true}), "").await;
    let answer = String::from_iter((0..1500).map(|number| format!("{number};")));
    let events = job.build_answer(&answer);
    let chain = layerpool_types::ChainId { epoch: 1, hash: layerpool_types::ContentHash([0; 32]) };
    job.send_events([events[0].clone(), layerpool_types::GenerationEvent::Chain(chain)]).await;
    job.send_events(events[1..4000].to_vec()).await;
    let mut bytes = [0; 150];
    for part in bytes.chunks_mut(10) {
        stream.read_exact(part).await.unwrap();
        advance_clock(Duration::from_secs(8)).await;
    }
    assert!(job.events.is_closed());
    let send_rest = async {
        let resumed = fixture.jobs.recv().await.unwrap();
        resumed.send_events(events[1 + resumed.request.prompt.len() - job.request.prompt.len()..].to_vec()).await;
        std::future::pending().await
    };
    let text = tokio::select! { text = read_text(stream) => text.unwrap(), text = send_rest => text };
    let chunks = text.lines().filter_map(|line| serde_json::from_str::<Value>(line.strip_prefix("data: ")?).ok());
    let parts = chunks.filter_map(|chunk| Some(chunk["choices"][0]["delta"]["content"].as_str()?.to_owned()));
    assert!(
        String::from_iter(parts) == answer && text.trim_end().ends_with("[DONE]"),
        "{:?}",
        text.lines().rfind(|line| !line.is_empty())
    );
}
