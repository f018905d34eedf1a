//! Without an option, no key crosses the network unencrypted, and a reverse proxy's clients need a key.

use super::*;
use layerpool_testbed::{Network, run_to_completion, skip_unless_root};
use std::{os::unix::process::CommandExt, process::Command};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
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

/// The node sees no connection from another machine, and the relay has no known name.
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

/// Bash stands in for `ssh -R`: it has that name, and a connection to another machine.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn client_of_an_ssh_tunnel_needs_a_key() -> Result<()> {
    if skip_unless_root("client_of_an_ssh_tunnel_needs_a_key") {
        return Ok(());
    }
    let testbed = Testbed::create_uniform(2, "1 GB", Isolation::Namespaces)?;
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), "synthetic:micro", 1, 512);
    check_ssh_tunnel(&start_nodes(Cluster::prepare_nodes(&testbed, &options, 0..1)?).await?)?;
    check_ssh_tunnel(&start_beside_hidden_server().await?.0)
}

fn check_ssh_tunnel(cluster: &Cluster) -> Result<()> {
    let testbed = &cluster.testbed;
    let (node, remote_address) = (&cluster.nodes[0], (Network::get_address(1, 0), 2222).into());
    let socket = testbed.create_endpoint(1, remote_address).create_socket()?;
    socket.bind(remote_address)?;
    let _listener = socket.listen(8)?;
    let [remote_path, node_path] =
        [remote_address, node.endpoint.address].map(|address| format!("/dev/tcp/{}/{}", address.ip(), address.port()));
    let script = format!(
        "exec 3<>{remote_path} 4<>{node_path}; printf 'GET /v1/models HTTP/1.1\\r\\nHost: localhost\\r\\n\\r\\n' >&4; \
         read -r _ code _ <&4; echo $code"
    );
    for (name, expected) in [("ssh", "401"), ("browser", "200")] {
        let program = node.host_directory.join(name);
        std::os::unix::fs::symlink("/bin/bash", &program)?;
        let status_code = run_to_completion(testbed.create_command(0, program).args(["-c", &script]))?;
        assert_eq!(status_code.trim(), expected, "{name}");
    }
    // Either node can inspect this client, which runs beside an idle relay.
    let mut command = testbed.create_command(0, node.host_directory.join("ssh"));
    command.args(["-c", "setpriv --bounding-set=-sys_ptrace /bin/bash -c \"$0\"; true", &script]);
    assert_eq!(run_to_completion(&mut command)?.trim(), "200");
    Ok(())
}

/// Starts a node that can inspect no other process, and a server beside it. Returns the cluster and the server.
async fn start_beside_hidden_server() -> Result<(Cluster, TcpListener)> {
    let testbed = Testbed::create_uniform(2, "1 GB", Isolation::Namespaces)?;
    let options = ClusterOptions::new(env!("CARGO_BIN_EXE_layerpool"), "synthetic:micro", 1, 512);
    let mut cluster = Cluster::prepare_nodes(&testbed, &options, 0..1)?;
    // Without this capability, root's node cannot inspect root's other processes either.
    let node = &mut cluster.nodes[0];
    let script = format!("exec setpriv --bounding-set=-sys_ptrace {} \"$@\"", node.binary.display());
    node.binary = node.host_directory.join("launcher");
    crate::upgrade::install_script(&node.binary, &script)?;
    let cluster = start_nodes(cluster).await?;
    let socket = cluster.nodes[0].endpoint.create_socket()?;
    socket.bind((Network::get_address(0, 0), 0).into())?;
    Ok((cluster, socket.listen(8)?))
}

/// Returns the remote end and the accepted end.
async fn connect_remote_client(cluster: &Cluster, listener: &TcpListener) -> Result<(TcpStream, TcpStream)> {
    let endpoint = cluster.testbed.create_endpoint(1, listener.local_addr()?);
    Ok((endpoint.open_connection().await?, listener.accept().await?.0))
}

fn fetch_local_status_code(cluster: &Cluster) -> Result<String> {
    let url = format!("http://{}/v1/models", cluster.nodes[0].endpoint.address);
    Ok(run_to_completion(cluster.testbed.create_command(0, "curl").args(CURL_ARGUMENTS).arg(url))?.trim().to_owned())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn idle_connection_of_another_account_counts_as_no_proxy_until_it_sends_a_request() -> Result<()> {
    if skip_unless_root("idle_connection_of_another_account_counts_as_no_proxy_until_it_sends_a_request") {
        return Ok(());
    }
    let (cluster, listener) = start_beside_hidden_server().await?;
    let (mut remote, mut accepted) = connect_remote_client(&cluster, &listener).await?;
    tokio::time::sleep(Duration::from_secs(11)).await;
    let is_admitted = async || Some(fetch_local_status_code(&cluster)?).filter(|code| code == "200").context("refused");
    wait_until("the local client is admitted", TIMEOUT / 4, is_admitted).await?;
    remote.write_all(b"GET /v1/models HTTP/1.1\r\nHost: localhost\r\n\r\n").await?;
    let mut upstream = cluster.nodes[0].endpoint.open_connection().await?;
    tokio::spawn(async move { tokio::io::copy_bidirectional(&mut accepted, &mut upstream).await });
    let mut status_line = [0; 12];
    remote.read_exact(&mut status_line).await?;
    assert_eq!(String::from_utf8_lossy(&status_line), "HTTP/1.1 401");
    Ok(())
}

/// Another program of the client's account has just got a remote client, and the node can inspect neither.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "known bug local-client-taken-for-proxy")]
async fn local_client_of_another_account_needs_no_key_beside_an_unrelated_server() {
    assert!(!skip_unless_root("local_client_of_another_account"), "known bug local-client-taken-for-proxy");
    let (cluster, listener) = start_beside_hidden_server().await.unwrap();
    let _sockets = connect_remote_client(&cluster, &listener).await.unwrap();
    assert_eq!(fetch_local_status_code(&cluster).unwrap(), "200", "known bug local-client-taken-for-proxy");
}
