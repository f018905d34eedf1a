//! Keeps an upgrade from restarting the node during a command.

use anyhow::ensure;
use layerpool_api::AdminCommand;
use parking_lot::Mutex;

#[derive(Default)]
pub struct CommandGate(Mutex<GateState>);

#[derive(Default)]
struct GateState {
    running_count: usize,
    is_closed: bool,
}

/// The node does not restart until this is dropped.
pub struct RunningCommand<'a>(&'a CommandGate);

/// Commands that wait for a plan are refused until this is dropped.
pub struct ClosedGate<'a>(&'a CommandGate);

impl CommandGate {
    /// For a command that needs no other machine to keep running, or has a short timeout.
    pub fn register_command(&self) -> RunningCommand<'_> {
        self.0.lock().running_count += 1;
        RunningCommand(self)
    }

    pub fn admit_command(&self, command: &AdminCommand) -> anyhow::Result<RunningCommand<'_>> {
        use AdminCommand::*;
        let needs_plan = matches!(
            command,
            SetModel { .. } | AddModel { .. } | RemoveModel { .. } | Drain | Leave | Pause { handover: true, .. }
        );
        let running_command = self.register_command();
        ensure!(
            !(needs_plan && self.0.lock().is_closed),
            "an upgrade is in progress; repeat the command afterward, or cancel the upgrade with `layerpool resume`"
        );
        Ok(running_command)
    }

    pub fn is_idle(&self) -> bool {
        self.0.lock().running_count == 0
    }

    /// Returns `None` while a command runs.
    pub fn close_if_idle(&self) -> Option<ClosedGate<'_>> {
        let mut state = self.0.lock();
        state.is_closed = state.running_count == 0;
        state.is_closed.then(|| ClosedGate(self))
    }
}

impl Drop for RunningCommand<'_> {
    fn drop(&mut self) {
        self.0.0.lock().running_count -= 1;
    }
}

impl Drop for ClosedGate<'_> {
    fn drop(&mut self) {
        self.0.0.lock().is_closed = false;
    }
}
