//! Commands that send one administration request to a running node and print its reply.

use super::client::ClientOptions;
use super::terminal::{sanitize_text, write_output};
use super::values::{parse_duration, parse_words};
use crate::node::name_confirmation::format_notice_prefix;
use layerpool_api::AdminCommand;
use layerpool_types::parse_budget;

#[derive(clap::Subcommand)]
pub enum AdminSubcommand {
    /// Print the join code for other machines
    Invite(ClientOptions),
    /// Admit the machine that shows a pairing code
    Approve {
        /// The code that `layerpool up` shows on the new machine
        #[arg(required = true)]
        code: Vec<String>,
        #[command(flatten)]
        client: ClientOptions,
    },
    /// Free this machine's memory now, even if service stops
    Pause {
        /// Such as 45m or 2h [default: until `layerpool resume`]
        duration: Vec<String>,
        /// First move this machine's layers to others, so that no answer is interrupted
        #[arg(long)]
        handover: bool,
        #[command(flatten)]
        client: ClientOptions,
    },
    /// End a pause or a drain
    Resume(ClientOptions),
    /// Change how much memory this machine gives
    Memory {
        /// Such as 48GB
        #[arg(required = true)]
        size: Vec<String>,
        #[command(flatten)]
        client: ClientOptions,
    },
    /// Move this machine's layers to others, with no failed stream
    Drain(ClientOptions),
    /// Drain this machine and take it out of the cluster for good
    Leave(ClientOptions),
    /// Expel a machine, so that its credentials, its keys and the old join code stop working
    Remove {
        /// The machine's name, or the start of its id
        node: String,
        /// Expel it even if no other machine has some of its layers
        #[arg(long)]
        force: bool,
        /// Keep or restore the keys that were created on it
        #[arg(long)]
        keep_keys: bool,
        #[command(flatten)]
        client: ClientOptions,
    },
    /// Choose new voters after most of the old ones are lost for good
    Recover(ClientOptions),
    /// Restart the machines whose executables were replaced, once the running answers have ended
    Upgrade(ClientOptions),
    /// Diagnose this machine's network and memory
    Doctor(ClientOptions),
    /// End a running or waiting request, on whichever machine it is
    Cancel {
        /// The id that `layerpool status` shows
        id: String,
        #[command(flatten)]
        client: ClientOptions,
    },
}

pub async fn run_admin_subcommand(subcommand: AdminSubcommand) -> anyhow::Result<()> {
    let (client, command) = match subcommand {
        AdminSubcommand::Invite(client) => (client, AdminCommand::Invite),
        AdminSubcommand::Approve { code, client } => (client, AdminCommand::Approve { code: code.join(" ") }),
        AdminSubcommand::Pause { duration, handover, client } => {
            let duration = parse_words(&duration, parse_duration)?;
            (client, AdminCommand::Pause { duration_seconds: duration.map(|duration| duration.as_secs()), handover })
        }
        AdminSubcommand::Resume(client) => (client, AdminCommand::Resume),
        AdminSubcommand::Memory { size, client } => {
            (client, AdminCommand::SetMemory { budget_bytes: parse_budget(&size.join(" "))? })
        }
        AdminSubcommand::Drain(client) => (client, AdminCommand::Drain),
        AdminSubcommand::Leave(client) => (client, AdminCommand::Leave),
        AdminSubcommand::Remove { node, force, keep_keys, client } => {
            (client, AdminCommand::Remove { node, force, keep_keys })
        }
        AdminSubcommand::Recover(client) => (client, AdminCommand::Recover),
        AdminSubcommand::Upgrade(client) => (client, AdminCommand::Upgrade),
        AdminSubcommand::Cancel { id, client } => (client, AdminCommand::CancelRequest { id }),
        AdminSubcommand::Doctor(client) => (client, AdminCommand::Doctor),
    };
    send_command(&client, &command).await
}

/// Shows the cluster's progress while the command runs, and prints the reply.
pub async fn send_command(options: &ClientOptions, command: &AdminCommand) -> anyhow::Result<()> {
    let client = options.build_client()?;
    let notice_prefix = match command {
        AdminCommand::SetModel { source, .. } => Some(format_notice_prefix("set", source.as_deref())),
        AdminCommand::AddModel { source, .. } => Some(format_notice_prefix("add", Some(source))),
        AdminCommand::RemoveModel { name } => Some(format_notice_prefix("remove", Some(name))),
        _ => None,
    };
    let shows_status = notice_prefix.is_some() || console::user_attended_stderr();
    let message = tokio::select! {
        message = client.run_command(command) => message?,
        never = super::progress::follow_remote_progress(&client, notice_prefix.as_deref()), if shows_status => match never {},
    };
    write_output(&format!("{}\n", sanitize_text(message.trim_end())));
    Ok(())
}
