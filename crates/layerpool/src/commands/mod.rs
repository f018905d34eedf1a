//! One module for each subcommand.

pub mod options;
mod up;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a node: create a cluster, join one, or resume
    Up(up::UpOptions),
}

pub fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Up(options) => up::run_up(options),
    }
}
