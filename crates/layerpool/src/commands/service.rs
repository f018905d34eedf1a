//! `layerpool service`: runs this machine's node from boot.

use super::options::DataDirectoryOption;
use super::terminal::write_output;
use anyhow::{Context, ensure};
use layerpool_transport::ClusterCredentials;
use std::path::Path;

#[derive(clap::Subcommand)]
pub enum ServiceCommand {
    /// Run `layerpool up` from boot, as this user, with the options that it was last given
    Install(DataDirectoryOption),
    /// Stop and remove the service. The machine stays a member, and keeps its shards
    Uninstall,
}

pub fn run_service_command(command: ServiceCommand) -> anyhow::Result<()> {
    match command {
        ServiceCommand::Install(data_directory) => {
            let (program, directory) = (std::env::current_exe()?, std::path::absolute(data_directory.resolve_path()?)?);
            ensure!(
                ClusterCredentials::load_from_directory(&directory)?.is_some(),
                "{} belongs to no cluster yet; create or join one with `layerpool up` first",
                directory.display()
            );
            layerpool_platform::install_service(&[
                convert_path(&program)?,
                "up",
                "--data-dir",
                convert_path(&directory)?,
            ])?;
            write_output(
                "The node now runs from boot. If `layerpool up` is running in a terminal, end it: the service takes over.\n",
            );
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
