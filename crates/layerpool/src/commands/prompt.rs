//! `layerpool prompt`: system prompts that are computed once for all keys.

use super::admin::send_command;
use super::client::ClientOptions;
use super::terminal::{format_table, write_output};
use anyhow::{Context, ensure};
use layerpool_api::{AdminCommand, MAX_SHARED_PROMPT_BYTES, PromptModelStatus, SharedPromptStatus};
use layerpool_types::format_size;
use std::io::Read;
use std::path::{Path, PathBuf};

#[derive(clap::Subcommand)]
pub enum PromptCommand {
    /// Publish the text of FILE to all keys. Requests whose system message begins with it find it cached
    Add {
        /// The chat page offers it under this name. An earlier prompt of that name is replaced
        name: String,
        /// A text file in UTF-8
        file: PathBuf,
        #[command(flatten)]
        client: ClientOptions,
    },
    /// List the shared prompts, and whether each is computed
    List {
        /// Show them as JSON
        #[arg(long)]
        json: bool,
        #[command(flatten)]
        client: ClientOptions,
    },
    /// Stop sharing a prompt
    Remove {
        name: String,
        #[command(flatten)]
        client: ClientOptions,
    },
}

pub async fn run_prompt_command(command: PromptCommand) -> anyhow::Result<()> {
    match command {
        PromptCommand::Add { name, file, client } => {
            let text = read_text(&file).with_context(|| format!("cannot share {}", file.display()))?;
            send_command(&client, &AdminCommand::AddPrompt { name, text }).await
        }
        PromptCommand::List { json, client } => {
            let reply = client.build_client()?.run_command(&AdminCommand::ListPrompts).await?;
            write_output(&if json { reply + "\n" } else { format_prompts(&serde_json::from_str::<Vec<_>>(&reply)?) });
            Ok(())
        }
        PromptCommand::Remove { name, client } => send_command(&client, &AdminCommand::RemovePrompt { name }).await,
    }
}

fn read_text(path: &Path) -> anyhow::Result<String> {
    let mut bytes = Vec::new();
    std::fs::File::open(path)?.take(MAX_SHARED_PROMPT_BYTES as u64 + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() <= MAX_SHARED_PROMPT_BYTES, "it exceeds the limit of {MAX_SHARED_PROMPT_BYTES} bytes");
    // UTF-16 without a byte-order mark is valid UTF-8 with null characters.
    let text = String::from_utf8(bytes).ok().filter(|text| !text.contains('\0'));
    text.context("it is not plain text in UTF-8; save it in that format")
}

fn format_prompts(prompts: &[SharedPromptStatus]) -> String {
    if prompts.is_empty() {
        return "No prompt is shared. `layerpool prompt add NAME FILE` shares one.\n".into();
    }
    let mut rows = vec![["NAME", "SIZE", "MODEL", "TOKENS", "STATE"].map(str::to_owned)];
    for SharedPromptStatus { name, text_bytes, models } in prompts {
        let build_row = |model, token_count, state| [name.clone(), format_size(*text_bytes), model, token_count, state];
        rows.extend(
            models.iter().map(|each| build_row(each.model.clone(), each.token_count.to_string(), describe_state(each))),
        );
        rows.extend(models.is_empty().then(|| build_row(String::new(), String::new(), "waiting for a model".into())));
    }
    format_table(&rows)
}

fn describe_state(status: &PromptModelStatus) -> String {
    let PromptModelStatus { chain_count, computed_chain_count, computed_percent, .. } = *status;
    match (&status.problem, chain_count) {
        (Some(problem), _) => format!("not computed: {problem}"),
        (None, 0) => "waiting for a chain".into(),
        (None, 1) if computed_chain_count == 1 => "computed".into(),
        (None, 1) => format!("{computed_percent}% done; continues in idle time"),
        _ if computed_chain_count == chain_count => format!("computed on all {chain_count} chains"),
        _ => {
            format!("{computed_percent}% done, {computed_chain_count} of {chain_count} chains; continues in idle time")
        }
    }
}
