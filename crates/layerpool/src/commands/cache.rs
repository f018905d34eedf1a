//! `layerpool cache`.

use super::client::ClientOptions;
use super::terminal::{format_table, write_output};
use layerpool_api::{AdminCommand, MemberCache};
use layerpool_types::{CacheHits, format_size};

#[derive(clap::Args)]
pub struct CacheOptions {
    #[arg(value_enum, default_value_t = CacheAction::Show)]
    action: CacheAction,
    /// Show the cache as JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    client: ClientOptions,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum CacheAction {
    /// Show each machine's stored pages, and where prompts were found
    Show,
    /// Delete all cached conversations, also from machines that are off now
    Clear,
}

pub async fn run_cache(options: CacheOptions) -> anyhow::Result<()> {
    if let CacheAction::Clear = options.action {
        return super::admin::send_command(&options.client, &AdminCommand::ClearCache).await;
    }
    let reply = options.client.build_client()?.run_command(&AdminCommand::ShowCache).await?;
    write_output(&if options.json { reply + "\n" } else { format_caches(serde_json::from_str(&reply)?) });
    Ok(())
}

fn format_caches(mut members: Vec<MemberCache>) -> String {
    members.sort_by(|first, second| first.name.cmp(&second.name));
    let mut rows = vec![["MACHINE", "ON DISK", "WRITTEN", "DAMAGED FILES", "COPIES"].map(str::to_owned)];
    let mut hits = CacheHits::default();
    for MemberCache { name, cache } in members {
        let Some(cache) = cache else {
            rows.push([&name, "no answer", "", "", ""].map(str::to_owned));
            continue;
        };
        hits += cache.hits;
        let (stored, written) = (format_size(cache.stored_bytes), format_size(cache.written_bytes));
        let copies = if cache.pending_source_count == 0 { "complete" } else { "incomplete" };
        rows.push([name, stored, written, cache.damaged_file_count.to_string(), copies.into()]);
    }
    let CacheHits { memory_tokens, disk_tokens, peer_tokens, computed_tokens, .. } = hits;
    format!(
        "{}\nPrompt tokens since the machines started: {memory_tokens} from memory, {disk_tokens} from disk, \
         {peer_tokens} from another machine, {computed_tokens} computed\n",
        format_table(&rows)
    )
}
