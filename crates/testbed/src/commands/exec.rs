//! `testbed exec`: hosts without nodes.

use super::FleetOptions;
use anyhow::{Context, Result, ensure};
use layerpool_testbed::Testbed;
use std::process::Command;

#[derive(clap::Args)]
pub struct ExecOptions {
    #[command(flatten)]
    fleet: FleetOptions,
    #[command(flatten)]
    command: HostCommand,
}

#[derive(clap::Args)]
pub struct HostCommand {
    /// The host on which the command runs [default: the first]
    #[arg(long = "host", value_name = "NAME")]
    host_name: Option<String>,
    /// The command. `nsenter --net=$TESTBED_DIR/NAME.net COMMAND` runs another one on the host NAME
    #[arg(last = true, default_value = "sh")]
    arguments: Vec<String>,
}

impl HostCommand {
    pub fn find_host(&self, testbed: &Testbed) -> Result<usize> {
        let Some(name) = &self.host_name else { return Ok(0) };
        testbed.fleet.find_machine(name).with_context(|| format!("--host {name} is not in the fleet"))
    }

    /// Runs the command in the foreground, after `configure` has adjusted it.
    pub fn run_on_host(&self, testbed: &Testbed, configure: impl FnOnce(&mut Command)) -> Result<()> {
        if let Ok(network) = testbed.get_network() {
            for (index, machine) in testbed.fleet.machines.iter().enumerate() {
                let link = testbed.get_directory().join(format!("{}.net", machine.name));
                std::os::unix::fs::symlink(network.get_namespace(index).get_path(), link)?;
            }
        }
        let program = &self.arguments[0];
        let mut command = testbed.create_command(self.find_host(testbed)?, program);
        configure(command.args(&self.arguments[1..]).env("TESTBED_DIR", testbed.get_directory()));
        let status = command.status().with_context(|| format!("cannot start {program}"))?;
        ensure!(status.success(), "{program} ended with {status}");
        Ok(())
    }
}

pub fn run_exec(options: ExecOptions) -> Result<()> {
    let testbed = Testbed::create_for_fleet(options.fleet.read_fleet()?, &options.fleet.testbed)?;
    options.command.run_on_host(&testbed, |_| {})
}
