//! `layerpool share` and `layerpool dashboard`: links to the web pages, with their keys.

use super::client::ClientOptions;
use super::terminal::write_output;
use super::values::parse_listen_address;
use layerpool_api::{ShareReply, ShareRequest};
use std::net::SocketAddr;

#[derive(clap::Args)]
pub struct ShareOptions {
    #[command(flatten)]
    client: ClientOptions,
    /// The address that colleagues connect to
    #[arg(long, value_name = "ADDR:PORT", default_value = "0.0.0.0:7182", value_parser = parse_listen_address)]
    listen: SocketAddr,
    /// Stop sharing, and make the old key useless
    #[arg(long, conflicts_with = "listen")]
    stop: bool,
}

pub async fn run_share(options: ShareOptions) -> anyhow::Result<()> {
    let request = ShareRequest { listen: (!options.stop).then_some(options.listen) };
    let ShareReply { address, chat_key } = options.client.build_client()?.post_json("/admin/share", &request).await?;
    let Some(address) = address else {
        write_output("Sharing is off, and the old key no longer works.\n");
        return Ok(());
    };
    for address in expand_wildcard(address)? {
        write_output(&format!("Chat page:  http://{address}/chat#key={chat_key}\nOpenAI API: http://{address}/v1\n"));
    }
    write_output(&format!(
        "API key:    {chat_key}\n\nThe key allows chat and status, not administration. This address uses plain HTTP, \
         so share it on a network that you trust.\n`layerpool share --stop` ends sharing.\n"
    ));
    Ok(())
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
