//! Orders the `model add` and `model remove` commands of one name that run on this node. They outlive their callers.

use layerpool_types::ModelNameHash;
use std::{collections::BTreeMap, ops::Bound};
use tokio::sync::watch;

/// By an id that increases in the order of their starts. A name is `None` until it is read from the model's header.
#[derive(Default)]
pub struct RunningCommands(watch::Sender<BTreeMap<u64, Option<ModelNameHash>>>);

/// Drop it once the command has committed or failed.
pub struct RunningCommand<'a> {
    commands: &'a RunningCommands,
    id: u64,
}

impl RunningCommands {
    pub fn start_command(&self, name: Option<&str>) -> RunningCommand<'_> {
        let mut id = 0;
        self.0.send_modify(|names| {
            id = names.last_key_value().map_or(0, |(last_id, _)| last_id + 1);
            names.insert(id, name.map(ModelNameHash::new));
        });
        RunningCommand { commands: self, id }
    }
}

impl RunningCommand<'_> {
    pub fn set_name(&self, name: &str) {
        self.commands.0.send_modify(|names| _ = names.insert(self.id, Some(ModelNameHash::new(name))));
    }

    /// A command that started later takes precedence, even if its source takes longer to read.
    pub async fn wait_for_later_commands(&self) -> Result<(), watch::error::RecvError> {
        let is_latest = |names: &BTreeMap<u64, Option<ModelNameHash>>| {
            let mut later_names = names.range((Bound::Excluded(self.id), Bound::Unbounded));
            later_names.all(|(_, name)| name.is_some() && *name != names[&self.id])
        };
        self.commands.0.subscribe().wait_for(is_latest).await.map(drop)
    }
}

impl Drop for RunningCommand<'_> {
    fn drop(&mut self) {
        self.commands.0.send_modify(|names| _ = names.remove(&self.id));
    }
}
