use layerpool_transport::testing::create_loopback_cluster;
use layerpool_transport::*;
use std::io::ErrorKind;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

async fn connect_lossy_pair(nodes: &[Transport], service: Service) -> (Connection, Connection) {
    nodes[0].set_loss_predicate(|_, _| true);
    let dialer = nodes[0].connect_to_node(nodes[1].get_node_id(), service).await.unwrap();
    (dialer, nodes[1].listen_for_service(service).recv().await.unwrap())
}

/// Sends more than any window, and drops `writer` as soon as its last write returns.
async fn check_transfer(mut writer: Connection, reader: &mut Connection) {
    let expected = Vec::from_iter((0..2_000_000u32).flat_map(u32::to_le_bytes));
    let mut actual = vec![0; expected.len()];
    let write_and_drop = async {
        writer.write_all(&expected).await?;
        writer.flush().await?;
        drop(writer);
        Ok(())
    };
    tokio::try_join!(write_and_drop, reader.read_exact(&mut actual)).unwrap();
    assert!(actual == expected);
    assert_eq!(reader.read_u8().await.unwrap_err().kind(), ErrorKind::UnexpectedEof);
}

#[tokio::test]
async fn tunnel_delivers_all_bytes_of_a_dropped_writer_in_either_direction() {
    let nodes = create_loopback_cluster(2).await;
    let (dialer, mut acceptor) = connect_lossy_pair(&nodes, Service::ChainLink).await;
    check_transfer(dialer, &mut acceptor).await;
    let (mut dialer, acceptor) = connect_lossy_pair(&nodes, Service::Shards).await;
    check_transfer(acceptor, &mut dialer).await;
    assert!(nodes.iter().all(|node| node.get_traffic(Service::Tunnel).received_bytes > 8_000_000));
    assert!(!connect_lossy_pair(&nodes, Service::Control).await.0.is_tunneled());
}

#[tokio::test]
async fn connection_stays_on_tcp_if_datagrams_do_not_pass() {
    let nodes = create_loopback_cluster(2).await;
    let silent_socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    nodes[1].set_addresses(nodes[0].get_node_id(), vec![silent_socket.local_addr().unwrap()]);
    let (dialer, mut acceptor) = connect_lossy_pair(&nodes, Service::ChainLink).await;
    assert!(!dialer.is_tunneled());
    check_transfer(dialer, &mut acceptor).await;
}

#[tokio::test]
async fn blocked_writer_fails_when_the_reader_closes() {
    let nodes = create_loopback_cluster(2).await;
    let (mut dialer, mut acceptor) = connect_lossy_pair(&nodes, Service::Pages).await;
    assert!(dialer.is_tunneled());
    let bytes = vec![1; 10_000_000];
    let (written, read) = tokio::join!(dialer.write_all(&bytes), async move { acceptor.read_u8().await });
    assert_eq!((written.is_err(), read.unwrap()), (true, 1));
}
