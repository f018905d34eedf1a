//! Short-lived external commands.

use anyhow::{Context, Result, ensure};
use std::io::{Seek, Write};
use std::process::Command;

/// Runs `command` and returns its standard output. A failure carries its standard error.
pub fn run_to_completion(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("cannot start {command:?}"))?;
    let standard_error = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{command:?} ended with {}: {}", output.status, standard_error.trim());
    Ok(String::from_utf8(output.stdout)?)
}

/// Runs `command` with `input` on its standard input.
pub fn run_with_input(command: &mut Command, input: &str) -> Result<String> {
    let mut file = tempfile::tempfile()?;
    file.write_all(input.as_bytes())?;
    file.rewind()?;
    run_to_completion(command.stdin(file))
}
