//! Commands that change the members or the voters.

use super::{
    MIN_ID_PREFIX_LENGTH,
    context::NodeContext,
    names::{DisplayNames, is_removed},
};
use anyhow::{bail, ensure};
use layerpool_membership::{Member, MemberState};
use layerpool_planner::list_weight_shards;
use layerpool_types::{NodeId, ShardKey};

pub async fn approve_machine(context: &NodeContext, code: &str) -> anyhow::Result<String> {
    ensure!(!context.get_view().is_removed, "this machine was removed from the cluster; run the command on a member");
    Ok(format!("Admitted {}.", context.membership.approve_pairing(code.parse()?).await?))
}

pub async fn remove_member(context: &NodeContext, query: &str, is_forced: bool) -> anyhow::Result<String> {
    let (id, name) = find_member(context, query.trim())?;
    ensure!(id != context.get_id(), "{name} is this machine; use `layerpool leave`");
    let loss = describe_shard_loss(context, id);
    if let Some(loss) = loss.as_ref().filter(|_| !is_forced) {
        bail!(
            "{name} was not removed: {loss}. Run `layerpool drain` on it first, or `layerpool model set SOURCE` \
                 on another machine that has the model; `--force` removes it regardless"
        );
    }
    context.control.remove_node(id).await?;
    Ok(format!(
        "Removed {name}. Its credentials and the old join code no longer work; `layerpool invite` prints the new code.{}",
        format_loss_warning(loss)
    ))
}

/// Says how many shards of the model depend on node `id`, if any. Without its facts, it may hold every shard.
pub fn describe_shard_loss(context: &NodeContext, id: NodeId) -> Option<String> {
    let (view, members) = (context.get_view(), context.get_members());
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
fn find_member(context: &NodeContext, query: &str) -> anyhow::Result<(NodeId, String)> {
    let view = context.get_view();
    let names = DisplayNames::new(&view, &context.get_members());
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

pub async fn recover_quorum(context: &NodeContext) -> anyhow::Result<String> {
    context.control.recover_quorum().await?;
    Ok("This machine now leads the cluster, and will choose new voters from the machines that are up.".to_owned())
}

/// Empty if `loss`, from `describe_shard_loss`, is `None`.
pub fn format_loss_warning(loss: Option<String>) -> String {
    loss.map_or(String::new(), |loss| format!("\nWarning: {loss}. `layerpool model set SOURCE` supplies them again."))
}
