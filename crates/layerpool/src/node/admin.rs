//! Carries out administration commands.

use super::{
    MIN_ID_PREFIX_LENGTH, Node,
    status::{DisplayNames, is_removed},
};
use anyhow::{bail, ensure};
use layerpool_api::{AdminCommand, AdminError};
use layerpool_control::ControlError;
use layerpool_membership::{Member, MemberState};
use layerpool_planner::list_weight_shards;
use layerpool_types::{NodeId, ShardKey};
use std::sync::Arc;

impl Node {
    pub(super) async fn run_command(self: &Arc<Self>, command: AdminCommand) -> Result<String, AdminError> {
        let result = match command {
            AdminCommand::Invite => Ok(self.transport.create_join_code().to_string()),
            AdminCommand::SetModel { source, sessions, context_tokens } => {
                self.change_model(source, sessions, context_tokens).await
            }
            AdminCommand::Pause { duration_seconds, handover: true } => {
                self.hand_over_and_pause(duration_seconds).await
            }
            AdminCommand::Pause { duration_seconds, handover: false } => self.pause_node(duration_seconds).await,
            AdminCommand::Resume => self.resume_node(),
            AdminCommand::SetMemory { budget_bytes } => self.set_memory_budget(budget_bytes),
            AdminCommand::Drain => self.drain_node().await,
            AdminCommand::Leave => self.leave_cluster().await,
            AdminCommand::Remove { node, force } => self.remove_member(&node, force).await,
            AdminCommand::Recover => self.recover_quorum().await,
            AdminCommand::Approve { code } => self.approve_machine(&code).await,
            AdminCommand::RevokeKey { key } => self.access.revoke_key(&key).await,
            AdminCommand::CancelRequest { id } => self.requests.cancel_request(&id).await,
            AdminCommand::ShowCache => serde_json::to_string(&self.list_member_caches().await).map_err(Into::into),
            AdminCommand::ClearCache => self.clear_cache().await,
            AdminCommand::Doctor => Ok(self.run_doctor().await),
        };
        result.map_err(convert_error)
    }

    async fn approve_machine(&self, code: &str) -> anyhow::Result<String> {
        Ok(format!("Admitted {}.", self.membership.approve_pairing(code.parse()?).await?))
    }

    async fn remove_member(&self, query: &str, is_forced: bool) -> anyhow::Result<String> {
        let (id, name) = self.find_member(query.trim())?;
        ensure!(id != self.get_id(), "{name} is this machine; use `layerpool leave`");
        let loss = self.describe_shard_loss(id);
        if let Some(loss) = loss.as_ref().filter(|_| !is_forced) {
            bail!(
                "{name} was not removed: {loss}. Run `layerpool drain` on it first, or `layerpool model set SOURCE` \
                 on another machine that has the model; `--force` removes it regardless"
            );
        }
        self.control.remove_node(id).await?;
        Ok(format!(
            "Removed {name}. Its credentials and the old join code no longer work; `layerpool invite` prints the new code.{}",
            format_loss_warning(loss)
        ))
    }

    /// Says how many shards of the model depend on node `id`, if any. Without its facts, it may hold every shard.
    pub(super) fn describe_shard_loss(&self, id: NodeId) -> Option<String> {
        let (view, members) = (self.get_view(), self.membership.watch_members().borrow().clone());
        let workload = view.workload.as_ref()?;
        let has_shard = |member: &Member, key| member.facts.has_shard(workload.model, key);
        let others = members.iter().filter(|&(other_id, member)| {
            *other_id != id && member.state != MemberState::Dead && !is_removed(&view, other_id)
        });
        let is_last_copy = |&key: &ShardKey| {
            members.get(&id).is_none_or(|member| has_shard(member, key))
                && !others.clone().any(|(_, member)| has_shard(member, key))
        };
        let shard_count = list_weight_shards(&workload.profile).filter(is_last_copy).count();
        let name = &workload.profile.name;
        (shard_count > 0).then(|| format!("no other running machine has {shard_count} of the shards of {name}"))
    }

    /// Finds a member by its exact name, or else by its name in another letter case or the start of its id.
    fn find_member(&self, query: &str) -> anyhow::Result<(NodeId, String)> {
        let view = self.get_view();
        let names = DisplayNames::new(&view, &self.membership.watch_members().borrow());
        let members = view.nodes.iter().filter(|(_, record)| !record.is_removed);
        let lowercase_query = query.to_lowercase();
        let mut matches: Vec<_> = members
            .map(|(&id, record)| (id, names.get_name(&id), &record.name))
            .filter(|(id, name, declared_name)| {
                [name, declared_name].iter().any(|name| name.to_lowercase() == lowercase_query)
                    || (query.len() >= MIN_ID_PREFIX_LENGTH && id.to_string().starts_with(&lowercase_query))
            })
            .map(|(id, name, _)| (id, name))
            .collect();
        if matches.iter().any(|(_, name)| name == query) {
            matches.retain(|(_, name)| name == query);
        }
        match &matches[..] {
            [] => bail!("no member has the name or id {query:?}; `layerpool status` lists them"),
            [member] => Ok(member.clone()),
            _ => {
                let names: Vec<_> = matches.iter().map(|(_, name)| name.as_str()).collect();
                bail!("{query:?} matches several members: {}", names.join(", "))
            }
        }
    }

    async fn recover_quorum(&self) -> anyhow::Result<String> {
        self.control.recover_quorum().await?;
        Ok("This machine now leads the cluster, and will choose new voters from the machines that are up.".to_owned())
    }
}

/// Empty if `loss`, from `describe_shard_loss`, is `None`.
pub(super) fn format_loss_warning(loss: Option<String>) -> String {
    loss.map_or(String::new(), |loss| format!("\nWarning: {loss}. `layerpool model set SOURCE` supplies them again."))
}

pub(super) fn convert_error(error: anyhow::Error) -> AdminError {
    match error.downcast_ref() {
        Some(ControlError::Unavailable(_)) => AdminError::Unavailable(format!("{error:#}")),
        _ => AdminError::Refused(format!("{error:#}")),
    }
}
