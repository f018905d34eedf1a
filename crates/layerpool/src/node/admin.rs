//! Carries out administration commands.

use super::Node;
use layerpool_api::{AdminCommand, AdminError};
use std::sync::Arc;

impl Node {
    pub(super) async fn run_command(self: &Arc<Self>, command: AdminCommand) -> Result<String, AdminError> {
        match command {
            AdminCommand::Invite => Ok(self.transport.create_join_code().to_string()),
            _ => Err(AdminError::Refused("this release does not support the command".into())),
        }
    }
}
