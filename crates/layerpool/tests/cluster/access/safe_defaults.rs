//! Without an option, no key crosses the network unencrypted, and a reverse proxy's clients need a key.

use super::*;
use layerpool_testbed::{Network, run_to_completion, skip_unless_root};
use std::{os::unix::process::CommandExt, process::Command};
use tokio::net::{TcpListener, TcpStream};

/// curl prints only the status code.
const CURL_ARGUMENTS: [&str; 8] =
    ["--disable", "--silent", "--noproxy", "*", "--output", "/dev/null", "--write-out", "%{http_code}"];

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_link_without_a_certificate_needs_consent() -> Result<()> {
    if skip_unless_root("new_link_without_a_certificate_needs_consent") {
        return Ok(());
    }
    let cluster = start_nodes(prepare_cluster(1, Isolation::Namespaces)?).await?;
    let node = &cluster.nodes[0];
    node.run_cli(&["share", "--listen=127.0.0.1:7183"])?;
    for _ in 0..2 {
        let message = node.run_cli(&["share"]).expect_err("the link would be unencrypted").to_string();
        assert!(message.contains("--plain-http"), "{message}");
        let output = node.run_cli(&["share", "--plain-http"])?;
        assert_eq!(node.run_cli(&["share"])?, output);
        node.run_cli(&["share", "--stop"])?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn account_of_a_service_needs_a_key_on_loopback() -> Result<()> {
    if skip_unless_root("account_of_a_service_needs_a_key_on_loopback") {
        return Ok(());
    }
    let cluster = start_loopback_cluster(1).await?;
    let node = &cluster.nodes[0];
    let (key, url) = (create_key(node, "Ana")?, format!("http://{}/v1/models", node.endpoint.address));
    for (user_id, key, expected) in
        [(33, "", "401"), (65534, "", "401"), (33, &key, "200"), (1000, "", "200"), (0, "", "200")]
    {
        let mut command = Command::new("curl");
        command.args(CURL_ARGUMENTS);
        command.args(["--header", &format!("x-api-key: {key}"), &url]).uid(user_id);
        assert_eq!(run_to_completion(&mut command)?.trim(), expected, "user {user_id}, key {key:?}");
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn remote_client_of_a_proxy_that_runs_as_the_owner_needs_a_key() -> Result<()> {
    if skip_unless_root("remote_client_of_a_proxy_that_runs_as_the_owner_needs_a_key") {
        return Ok(());
    }
    let testbed = Testbed::create_uniform(2, "1 GB", Isolation::Namespaces)?;
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), "synthetic:micro", 1, 512);
    let cluster = start_nodes(Cluster::prepare_nodes(&testbed, &options, 0..1)?).await?;
    let (endpoint, key) = (cluster.nodes[0].endpoint.clone(), create_key(&cluster.nodes[0], "Ana")?);
    let socket = endpoint.create_socket()?;
    socket.bind((Network::get_address(0, 0), 0).into())?;
    let (listener, upstream) = (socket.listen(8)?, endpoint.clone());
    let proxy = testbed.create_endpoint(1, listener.local_addr()?);
    tokio::spawn(async move {
        while let Ok((mut client, _)) = listener.accept().await {
            let mut server = upstream.open_connection().await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut client, &mut server).await });
        }
    });
    let _open_connection = proxy.open_connection().await?;
    for (host_index, address, key, expected) in
        [(1, proxy.address, "", "401"), (1, proxy.address, &key, "200"), (0, endpoint.address, "", "200")]
    {
        let mut command = testbed.create_command(host_index, "curl");
        command.args(CURL_ARGUMENTS).args(["--header", "Host: localhost", "--header", &format!("x-api-key: {key}")]);
        let status_code = run_to_completion(command.arg(format!("http://{address}/v1/models")))?;
        assert_eq!(status_code.trim(), expected, "host {host_index}, key {key:?}");
    }
    Ok(())
}

/// The node sees no connection from another machine, as with `ssh -R`.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known bug plain-http")]
async fn client_of_a_tunnel_that_runs_as_the_owner_needs_a_key() {
    let cluster = start_loopback_cluster(1).await.unwrap();
    let endpoint = cluster.nodes[0].endpoint.clone();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let proxy = Endpoint { address: listener.local_addr().unwrap(), ..endpoint.clone() };
    tokio::spawn(async move {
        let (mut client, mut server) = (listener.accept().await?.0, TcpStream::connect(endpoint.address).await?);
        tokio::io::copy_bidirectional(&mut client, &mut server).await
    });
    let status_code = proxy.fetch_path("/v1/models").await.unwrap().0;
    assert_eq!(status_code, 401, "known bug plain-http");
}

/// Another program of the client's account serves a remote client, and the node can inspect neither.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known bug local-client-taken-for-proxy")]
async fn local_client_of_another_account_needs_no_key_beside_an_unrelated_server() {
    assert!(!skip_unless_root("local_client_of_another_account"), "known bug local-client-taken-for-proxy");
    let testbed = Testbed::create_uniform(2, "1 GB", Isolation::Namespaces).unwrap();
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), "synthetic:micro", 1, 512);
    let mut cluster = Cluster::prepare_nodes(&testbed, &options, 0..1).unwrap();
    // Without this capability, root's node cannot inspect root's other processes either.
    let node = &mut cluster.nodes[0];
    let script = format!("exec setpriv --bounding-set=-sys_ptrace {} \"$@\"", node.binary.display());
    node.binary = node.host_directory.join("launcher");
    crate::upgrade::install_script(&node.binary, &script).unwrap();
    let cluster = start_nodes(cluster).await.unwrap();
    let endpoint = &cluster.nodes[0].endpoint;
    let socket = endpoint.create_socket().unwrap();
    socket.bind((Network::get_address(0, 0), 0).into()).unwrap();
    let listener = socket.listen(8).unwrap();
    let remote_endpoint = testbed.create_endpoint(1, listener.local_addr().unwrap());
    let _sockets = (remote_endpoint.open_connection().await.unwrap(), listener.accept().await.unwrap());
    let mut command = testbed.create_command(0, "curl");
    let url = format!("http://{}/v1/models", endpoint.address);
    let status_code = run_to_completion(command.args(CURL_ARGUMENTS).arg(url)).unwrap();
    assert_eq!(status_code.trim(), "200", "known bug local-client-taken-for-proxy");
}
