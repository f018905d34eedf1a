//! Carries a connection's bytes as a QUIC stream on the node's UDP port, on paths whose loss would throttle TCP.
//!
//! The TCP connection stays open and idle beside its tunnel, so that the exit of the peer's process is noticed at once.
//! Both have packets of the same size, so a path that drops large packets fails for both, whichever a check uses.

mod congestion;
mod socket;

pub(crate) use socket::{TunnelId, TunnelSocket, TunnelTable};

use crate::connection::TlsStream;
use crate::tls::{decode_peer_id, get_peer_id};
use crate::{MAX_DATAGRAM_PAYLOAD_BYTES, Service, read_message, write_message};
use layerpool_platform::read_tcp_path;
use quinn::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn::{
    AckFrequencyConfig, ClientConfig, Endpoint, RecvStream, SendStream, ServerConfig, TokioRuntime, TransportConfig,
};
use rustls::pki_types::CertificateDer;
use socket::{HEADER_BYTES, PLACEHOLDER_ADDRESS};
use std::task::{Context, Poll};
use std::{io, pin::Pin, sync::Arc, time::Duration};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::{sync::oneshot, time::timeout};
use tokio_util::either::Either;

/// After this time the dialer assumes that datagrams do not pass, and the connection stays on TCP.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_millis(700);
const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(30);
const DEFAULT_LINGER_TIMEOUT: Duration = Duration::from_secs(30);
/// The bytes behind a lost packet stay buffered until it is repaired, which takes one or two further round trips.
const BUFFERED_WINDOW_COUNT: u64 = 3;
/// The bytes that a writer may queue beyond those windows.
const DEFAULT_UNSENT_BYTES: u32 = 64 << 10;
/// QUIC's minimum, and the UDP payload of an Ethernet frame.
const MIN_DATAGRAM_BYTES: usize = 1200 + HEADER_BYTES;
const MAX_DATAGRAM_BYTES: usize = 1472;
/// Each acknowledgement takes the radio and wakes both nodes, so one covers this many packets or this time.
const PACKETS_PER_ACKNOWLEDGEMENT: u8 = 10;
const MAX_ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(2);

pub(crate) type Stream = Either<TlsStream, Tunnel>;

pub(crate) struct Tunnel {
    connection: quinn::Connection,
    sender: SendStream,
    receiver: RecvStream,
    pub max_unsent_bytes: u32,
    /// How long the dropped tunnel still retransmits what was written to it.
    pub linger_timeout: Duration,
    drop_signal: Option<oneshot::Sender<Duration>>,
}

/// The dialer's side. It tells the acceptor over `tcp` whether the tunnel is used.
pub(crate) async fn open_tunnel(
    mut tcp: TlsStream,
    socket: TunnelSocket,
    tls: Arc<rustls::ClientConfig>,
    service: Service,
) -> io::Result<Stream> {
    let mut config = ClientConfig::new(Arc::new(QuicClientConfig::try_from(tls).map_err(io::Error::other)?));
    config.transport_config(build_transport_config(&tcp, service));
    let connecting = create_endpoint(socket, None)?.connect_with(config, PLACEHOLDER_ADDRESS, "layerpool");
    let connection = timeout(HANDSHAKE_TIMEOUT, connecting.map_err(io::Error::other)?).await.ok().and_then(Result::ok);
    write_message(&mut tcp, &connection.is_some()).await?;
    let Some(connection) = connection else { return Ok(Either::Left(tcp)) };
    let mut streams = connection.open_bi().await?;
    // The acceptor sees a stream only with its first byte.
    streams.0.write_u8(0).await?;
    Tunnel::new(tcp, connection, streams).map(Either::Right)
}

/// The acceptor's side.
pub(crate) async fn accept_tunnel(
    mut tcp: TlsStream,
    socket: TunnelSocket,
    tls: Arc<rustls::ServerConfig>,
    service: Service,
) -> io::Result<Stream> {
    let mut config = ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(tls).map_err(io::Error::other)?));
    config.transport_config(build_transport_config(&tcp, service));
    let endpoint = create_endpoint(socket, Some(config))?;
    let accept_stream = async {
        let connection = endpoint.accept().await.ok_or(io::ErrorKind::ConnectionAborted)?.await?;
        let mut streams = connection.accept_bi().await?;
        streams.1.read_u8().await?;
        io::Result::Ok((connection, streams))
    };
    // `Err(None)` ends the handshake too, since the dialer has abandoned it.
    let read_decision = async { read_message::<bool>(&mut tcp, 1).await?.then_some(()).ok_or(None::<io::Error>) };
    match tokio::try_join!(read_decision, async { Ok(accept_stream.await) }) {
        Ok(((), result)) => {
            result.and_then(|(connection, streams)| Tunnel::new(tcp, connection, streams)).map(Either::Right)
        }
        Err(None) => Ok(Either::Left(tcp)),
        Err(Some(error)) => Err(error),
    }
}

fn create_endpoint(socket: TunnelSocket, config: Option<ServerConfig>) -> io::Result<Endpoint> {
    Endpoint::new_with_abstract_socket(Default::default(), config, Arc::new(socket), Arc::new(TokioRuntime))
}

fn build_transport_config(tcp: &TlsStream, service: Service) -> Arc<TransportConfig> {
    // The header of UDP is 12 bytes shorter than that of TCP.
    let datagram_bytes =
        read_tcp_path(&tcp.get_ref().0.socket).map_or(MAX_DATAGRAM_PAYLOAD_BYTES, |path| path.segment_bytes + 12);
    let packet_bytes = (datagram_bytes.clamp(MIN_DATAGRAM_BYTES, MAX_DATAGRAM_BYTES) - HEADER_BYTES) as u16;
    let mut acknowledgements = AckFrequencyConfig::default();
    acknowledgements
        .ack_eliciting_threshold((PACKETS_PER_ACKNOWLEDGEMENT - 1).into())
        .max_ack_delay(Some(MAX_ACKNOWLEDGEMENT_DELAY));
    // A lost packet holds the window for two or three round trips. A node has one inbound link for each stage, but
    // several downloads, whose windows add up.
    let receive_window_bytes: u32 = if service == Service::Shards { 768 << 10 } else { 4 << 20 };
    let mut config = TransportConfig::default();
    config
        .congestion_controller_factory(Arc::new(congestion::RateControllerFactory))
        .stream_receive_window(receive_window_bytes.into())
        .max_concurrent_bidi_streams(1u8.into())
        .max_concurrent_uni_streams(0u8.into())
        .datagram_receive_buffer_size(None)
        .max_idle_timeout(None)
        .initial_rtt(INITIAL_ROUND_TRIP)
        .ack_frequency_config(Some(acknowledgements))
        .initial_mtu(packet_bytes)
        .min_mtu(packet_bytes)
        .mtu_discovery_config(None);
    config.into()
}

impl Tunnel {
    /// Fails unless `connection` has the peer of `tcp`, since anyone who has seen the tunnel's id can answer.
    fn new(
        mut tcp: TlsStream,
        connection: quinn::Connection,
        (sender, receiver): (SendStream, RecvStream),
    ) -> io::Result<Self> {
        let keys = connection.peer_identity().and_then(|keys| keys.downcast::<Vec<CertificateDer>>().ok());
        if decode_peer_id(&keys.unwrap_or_default())? != get_peer_id(tcp.get_ref().1)? {
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, "the tunnel's peer has another key"));
        }
        let ((drop_signal, dropped), delivered, handle) = (oneshot::channel(), sender.stopped(), connection.clone());
        tokio::spawn(async move {
            let deliver_remainder = async { timeout(dropped.await.unwrap_or_default(), delivered).await };
            tokio::select! {
                _ = tcp.read_u8() => {}
                _ = deliver_remainder => {}
            }
            // Bytes that have arrived stay readable.
            handle.close(0u8.into(), &[]);
        });
        Ok(Self {
            connection,
            sender,
            receiver,
            max_unsent_bytes: DEFAULT_UNSENT_BYTES,
            linger_timeout: DEFAULT_LINGER_TIMEOUT,
            drop_signal: Some(drop_signal),
        })
    }
}

impl Drop for Tunnel {
    fn drop(&mut self) {
        if let Some(signal) = self.drop_signal.take() {
            _ = signal.send(self.linger_timeout);
        }
    }
}

impl AsyncRead for Tunnel {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        // TLS reports a closed connection with this kind too.
        self.receiver
            .poll_read_buf(context, buffer)
            .map_err(|error| io::Error::new(io::ErrorKind::UnexpectedEof, error))
    }
}

impl AsyncWrite for Tunnel {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.connection.set_send_window(
            BUFFERED_WINDOW_COUNT * self.connection.stats().path.cwnd + u64::from(self.max_unsent_bytes),
        );
        AsyncWrite::poll_write(Pin::new(&mut self.sender), context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.sender).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.sender).poll_shutdown(context)
    }
}
