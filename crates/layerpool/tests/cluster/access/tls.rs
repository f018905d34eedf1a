//! HTTPS for a share link, with `curl` as the client, and a mandatory key on loopback.

use super::*;
use layerpool_testbed::run_to_completion;
use std::{fs, net::SocketAddr, process::Command};

const HOST_NAME: &str = "studio.example";

/// Returns the paths of a new self-signed certificate and of its key.
fn create_certificate(node: &Node, name: &str) -> Result<[String; 2]> {
    let paths = ["crt", "key"].map(|extension| format!("{}/{name}.{extension}", node.host_directory.display()));
    let mut command = Command::new("openssl");
    command.args(
        "req -x509 -newkey rsa:2048 -nodes -subj /CN=studio -addext basicConstraints=CA:FALSE -addext".split(' '),
    );
    command
        .arg(format!("subjectAltName=DNS:localhost,DNS:*.example,DNS:{HOST_NAME},IP:{}", node.endpoint.address.ip()))
        .args(["-out", &paths[0], "-keyout", &paths[1]]);
    run_to_completion(&mut command).map(|_| paths)
}

/// Streams an answer, and trusts only `certificate_path`.
fn stream_over_tls(address: SocketAddr, certificate_path: &str, key: &str) -> Result<()> {
    let mut command = Command::new("curl");
    command.args(["--silent", "--show-error", "--noproxy", "*", "--cacert", certificate_path, "--oauth2-bearer", key]);
    command.args([
        "--connect-to",
        &format!("::{address}"),
        "--json",
        &create_single_turn_request(20, 300, 1).to_string(),
    ]);
    let response = run_to_completion(command.arg(format!("https://{HOST_NAME}/v1/chat/completions")))?;
    ensure!(response.trim_end().ends_with("data: [DONE]"), "{response}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn link_with_a_certificate_never_serves_plain_http() -> Result<()> {
    let mut cluster = start_loopback_cluster(1).await?;
    let node = &mut cluster.nodes[0];
    let plain_link = share_on_loopback(node)?;
    let (address, key) = (plain_link.address, plain_link.api_key.clone().unwrap());
    let ([certificate_path, key_path], listen) = (create_certificate(node, "link")?, address.to_string());
    let output =
        node.run_cli(&["share", "--listen", &listen, "--tls-cert", &certificate_path, "--tls-key", &key_path])?;
    assert!(output.contains(&format!("https://{HOST_NAME}:{}/chat#key={key}", address.port())), "{output}");
    stream_over_tls(address, &certificate_path, &key)?;
    let url = format!("https://{address}");
    let mut status_command = node.create_cli_command(&["status", "--api", &url, "--api-key", &key]);
    run_to_completion(status_command.env("SSL_CERT_FILE", &certificate_path))?;
    assert!(run_to_completion(status_command.env_remove("SSL_CERT_FILE")).is_err());
    assert!(stream_over_tls(address, &certificate_path, "wrong").unwrap_err().to_string().contains("invalid_api_key"));
    assert!(plain_link.fetch_path("/v1/models").await.is_err());
    for (version, is_accepted) in [("1.3", true), ("1.2", false)] {
        let mut command = Command::new("curl");
        command.args([
            "--silent",
            "--noproxy",
            "*",
            "--insecure",
            "--tls-max",
            version,
            &format!("https://{address}/health"),
        ]);
        assert_eq!(run_to_completion(&mut command).is_ok(), is_accepted, "TLS {version}");
    }

    // A renewal, after which the command names no files.
    create_certificate(node, "link")?;
    assert!(stream_over_tls(address, &certificate_path, &key).is_err());
    node.run_cli(&["share", "--listen", &listen])?;
    stream_over_tls(address, &certificate_path, &key)?;

    node.kill_process();
    let moved_path = format!("{key_path}.moved");
    fs::rename(&key_path, &moved_path)?;
    node.start_process()?;
    wait_until("the node runs", TIMEOUT, async || node.endpoint.fetch_status().await).await?;
    assert!(plain_link.open_connection().await.is_err());
    assert!(node.read_log()?.contains(&format!("cannot read {key_path}")));
    fs::rename(moved_path, key_path)?;
    wait_until("the link is open", TIMEOUT, async || stream_over_tls(address, &certificate_path, &key)).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn unusable_certificate_is_refused_and_creates_no_link() -> Result<()> {
    let cluster = start_loopback_cluster(1).await?;
    let node = &cluster.nodes[0];
    let ([certificate, key], [_, other_key]) = (create_certificate(node, "link")?, create_certificate(node, "other")?);
    for (certificate_path, key_path, expected) in [
        (&certificate, &other_key, "with the key"),
        (&key, &key, "cannot find a PEM certificate"),
        (&certificate, &certificate, "cannot find an unencrypted PEM private key"),
        (&format!("{certificate}.missing"), &key, "cannot read"),
    ] {
        let arguments = ["share", "--listen=127.0.0.1:0", "--tls-cert", certificate_path, "--tls-key", key_path];
        let message = node.run_cli(&arguments).expect_err(expected).to_string();
        assert!(message.contains(expected), "{message}");
    }
    assert!(!node.run_cli(&["keys", "list"])?.contains("link of"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn required_key_applies_on_loopback_until_it_is_turned_off() -> Result<()> {
    let mut cluster = start_loopback_cluster(1).await?;
    let node = &mut cluster.nodes[0];
    let with_key = attach_key(&node.endpoint, &create_key(node, "Ana")?);
    let refusal = Some("invalid_api_key");
    for (option, expected) in [(Some("--require-key"), refusal), (None, refusal), (Some("--require-key=off"), None)] {
        node.kill_process();
        node.extra_arguments = Vec::from_iter(option.map(str::to_owned));
        node.start_process()?;
        wait_for_error_code(&with_key, None).await?;
        check_error_code(&node.endpoint, expected).await?;
        node.run_cli(&["status"])?;
    }
    Ok(())
}
