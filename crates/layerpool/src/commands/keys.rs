//! `layerpool keys`: a key for each person or script.

use super::admin::send_command;
use super::client::ClientOptions;
use super::share::format_addresses;
use super::terminal::{format_table, sanitize_line, write_notice, write_output};
use layerpool_api::{AdminCommand, CreateKeyReply, CreateKeyRequest, KeyListEntry};
use std::time::{Duration, UNIX_EPOCH};

#[derive(clap::Subcommand)]
pub enum KeysCommand {
    /// Print a new key for each NAME, which works on every machine of the cluster
    Create {
        /// The person or script that will use it. Quote a name with spaces
        #[arg(required = true, value_name = "NAME")]
        names: Vec<String>,
        #[command(flatten)]
        client: ClientOptions,
    },
    /// List the valid keys, with their requests and tokens on all machines
    List(ClientOptions),
    /// Make a key invalid, and end its requests
    Revoke {
        /// The key's name, or the start of its id
        #[arg(required = true)]
        name: Vec<String>,
        #[command(flatten)]
        client: ClientOptions,
    },
}

pub async fn run_keys_command(command: KeysCommand) -> anyhow::Result<()> {
    match command {
        KeysCommand::Create { names, client } => create_keys(&names, &client).await,
        KeysCommand::List(client) => list_keys(&client).await,
        KeysCommand::Revoke { name, client } => {
            send_command(&client, &AdminCommand::RevokeKey { key: name.join(" ") }).await
        }
    }
}

/// Standard output has one line for each name, in order, with the key alone, for scripts.
async fn create_keys(names: &[String], client: &ClientOptions) -> anyhow::Result<()> {
    let client = client.build_client()?;
    let outcome_check =
        "If `layerpool keys list` shows the name once the node runs again, revoke it and create it anew";
    let mut is_shared = false;
    for name in names {
        let CreateKeyReply { name, key, sharing } =
            client.post_change("/admin/keys", &CreateKeyRequest { name: name.clone() }, outcome_check).await?;
        if names.len() > 1 {
            write_notice(format!("The key of {}:\n", sanitize_line(&name)));
        }
        write_output(&format!("{key}\n"));
        is_shared = !sharing.urls.is_empty();
        write_notice(format_addresses(sharing.name_url.as_ref().filter(|_| is_shared), &sharing.urls, &key) + "\n");
    }
    write_notice("No machine stores a key, so it cannot be shown again.\n");
    if !is_shared {
        write_notice("`layerpool share` opens an address at which other machines can use it.\n");
    }
    Ok(())
}

async fn list_keys(client: &ClientOptions) -> anyhow::Result<()> {
    let entries: Vec<KeyListEntry> = client.build_client()?.fetch_json("/admin/keys").await?;
    let rows = entries.iter().map(|KeyListEntry { key, usage, .. }| {
        let time = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(key.created_unix_seconds));
        let [requests, prompt, output] =
            [usage.request_count, usage.prompt_tokens, usage.output_tokens].map(|count| count.to_string());
        [format!("{:.8}", key.id), key.name.clone(), time.to_string(), requests, prompt, output]
    });
    let heading = ["ID", "NAME", "CREATED", "REQUESTS", "PROMPT TOKENS", "OUTPUT TOKENS"].map(str::to_owned);
    write_output(&format_table(&Vec::from_iter([heading].into_iter().chain(rows))));
    if entries.iter().any(|entry| !entry.is_usage_complete) {
        write_notice("The counts lack the requests that were sent to machines that do not answer now.\n");
    }
    Ok(())
}
