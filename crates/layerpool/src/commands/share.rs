//! `layerpool share` and `layerpool dashboard`: links to the web pages, with their keys.

use super::client::ClientOptions;
use super::terminal::{sanitize_line, write_notice, write_output};
use super::values::parse_listen_address;
use layerpool_api::{ShareReply, ShareRequest};
use layerpool_types::TlsFiles;
use std::{net::SocketAddr, path::PathBuf};

#[derive(clap::Args)]
pub struct ShareOptions {
    #[command(flatten)]
    client: ClientOptions,
    /// The address that colleagues connect to
    #[arg(long, value_name = "ADDR:PORT", default_value = "0.0.0.0:7182", value_parser = parse_listen_address)]
    listen: SocketAddr,
    /// Serve HTTPS with this PEM certificate chain, on this machine only, until sharing is stopped
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// The certificate's unencrypted PEM private key
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// Share without a certificate, although anyone on the network can then read keys and prompts
    #[arg(long, conflicts_with = "tls_cert")]
    plain_http: bool,
    /// Stop sharing on all machines, and revoke the keys of all share links
    #[arg(long, conflicts_with_all = ["listen", "tls_cert", "plain_http"])]
    stop: bool,
}

pub async fn run_share(options: ShareOptions) -> anyhow::Result<()> {
    let format_path = |path| std::path::absolute(path).map(|path| path.display().to_string());
    let tls = match options.tls_cert.zip(options.tls_key) {
        Some((certificate, key)) => {
            Some(TlsFiles { certificate_path: format_path(certificate)?, key_path: format_path(key)? })
        }
        None => None,
    };
    let request =
        ShareRequest { listen: (!options.stop).then_some(options.listen), tls, plain_http: options.plain_http };
    let outcome_check = "Once the node runs again, repeat the `layerpool share` command, which prints the result";
    let ShareReply { address, tls, chat_key, sharing, warning } =
        options.client.build_client()?.post_change("/admin/share", &request, outcome_check).await?;
    if let Some(warning) = warning {
        write_notice(format!("Warning: {}.\n", sanitize_line(&warning)));
    }
    let Some(address) = address else {
        write_output("Sharing is off, and the old key no longer works.\n");
        return Ok(());
    };
    let scheme = if tls.is_some() { "https" } else { "http" };
    let urls = match tls.as_ref().and_then(|tls| tls.host_name.as_ref()) {
        Some(host_name) => vec![format!("{scheme}://{host_name}:{}", address.port())],
        None => expand_wildcard(address)?.iter().map(|address| format!("{scheme}://{address}")).collect(),
    };
    let name_url = sharing.name_url.filter(|_| address.ip().is_unspecified() && tls.is_none());
    let advice = match tls {
        Some(_) => "Run `layerpool share` again after renewing the certificate",
        None => "This address uses plain HTTP, so share it on a network that you trust, or pass --tls-cert",
    };
    write_output(&format_addresses(name_url.as_ref(), &urls, &chat_key));
    write_output(&format!(
        "API key:    {chat_key}\n\nThe key allows chat and status, not administration. {advice}.\n\
         `layerpool keys create NAME` gives a person a key of their own. \
         `layerpool share --stop` ends sharing.\n"
    ));
    Ok(())
}

/// The links for `key`: first under the cluster's name, which outlasts any one machine.
pub fn format_addresses(name_url: Option<&String>, machine_urls: &[String], key: &str) -> String {
    let format_links = |url: &String| format!("Chat page:  {url}/chat#key={key}\nOpenAI API: {url}/v1\n");
    let name_links = name_url.map(|url| format_links(url) + "\nWhere .local names do not resolve:\n");
    name_links.into_iter().chain(machine_urls.iter().map(format_links)).collect()
}

/// The addresses under which other machines reach a listener that is bound to `address`.
fn expand_wildcard(address: SocketAddr) -> std::io::Result<Vec<SocketAddr>> {
    if !address.ip().is_unspecified() {
        return Ok(vec![address]);
    }
    let interfaces = if_addrs::get_if_addrs()?.into_iter().filter(|interface| {
        !interface.is_loopback() && !interface.is_link_local() && interface.ip().is_ipv4() == address.is_ipv4()
    });
    Ok(interfaces.map(|interface| SocketAddr::new(interface.ip(), address.port())).collect())
}

pub async fn run_dashboard(options: ClientOptions) -> anyhow::Result<()> {
    let client = options.build_client()?;
    client.fetch_status().await?;
    write_output(&format!("{}\n", format_dashboard_link(client.url.as_str(), client.key.as_deref())));
    Ok(())
}

/// The key is in the fragment, which browsers never send; the page stores it and removes it from the address.
pub fn format_dashboard_link(url: &str, key: Option<&str>) -> String {
    key.map_or(url.to_owned(), |key| format!("{url}#key={key}"))
}
