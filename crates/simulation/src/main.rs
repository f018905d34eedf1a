//! The command line of the chain simulation.

#[cfg(target_os = "linux")]
fn main() -> anyhow::Result<()> {
    layerpool_simulation::print_predictions(&clap::Parser::parse())
}

#[cfg(not(target_os = "linux"))]
fn main() -> anyhow::Result<()> {
    anyhow::bail!("simulate-chain uses the testbed's traffic, and the testbed runs on Linux only")
}
