//! `layerpool service`: runs this machine's node from boot.

mod environment;
mod supervisor;

use super::options::DataDirectoryOption;
use super::terminal::write_output;
use anyhow::{Context, ensure};
use layerpool_transport::ClusterCredentials;
use std::path::Path;

#[derive(clap::Subcommand)]
pub enum ServiceCommand {
    /// Run `layerpool up` from boot, as this user, with its last options and this shell's hub, proxy and cache settings
    Install(DataDirectoryOption),
    /// Stop and remove the service. The machine stays a member, and keeps its shards
    Uninstall,
    /// Run the node with a log, and restart it after a failure. The service manager runs this command
    #[command(hide = true)]
    Run(DataDirectoryOption),
}

pub fn run_service_command(command: ServiceCommand) -> anyhow::Result<()> {
    match command {
        ServiceCommand::Install(data_directory) => {
            let (program, directory) =
                (layerpool_platform::find_program_path()?, std::path::absolute(data_directory.resolve_path()?)?);
            ensure!(
                ClusterCredentials::load_from_directory(&directory)?.is_some(),
                "{} belongs to no cluster yet; create or join one with `layerpool up` first",
                directory.display()
            );
            let variable_names = Vec::from_iter(environment::store_environment(&directory)?.into_keys());
            layerpool_platform::install_service(&[
                convert_path(&program)?,
                "service",
                "run",
                "--data-dir",
                convert_path(&directory)?,
            ])?;
            write_output(
                "The node now runs from boot. If `layerpool up` is running in a terminal, end it: the service takes over.\n",
            );
            write_output(&format!("Log: {}\n", directory.join(supervisor::LOG_FILE_NAME).display()));
            if !variable_names.is_empty() {
                write_output(&format!("It keeps the current values of {}.\n", variable_names.join(", ")));
            }
        }
        ServiceCommand::Run(data_directory) => {
            supervisor::supervise_node(&layerpool_platform::find_program_path()?, &data_directory.resolve_path()?);
        }
        ServiceCommand::Uninstall => {
            layerpool_platform::uninstall_service()?;
            write_output("The service is stopped and removed.\n");
        }
    }
    Ok(())
}

fn convert_path(path: &Path) -> anyhow::Result<&str> {
    path.to_str().with_context(|| format!("the path {} is not UTF-8", path.display()))
}
