//! Commands that change the members or the voters.

mod created_keys;
mod last_copies;

pub use last_copies::{describe_shard_loss, is_model_lost, list_sole_holders};

use super::{
    MIN_ID_PREFIX_LENGTH,
    access::{SecondCopy, wait_for_second_copy},
    context::NodeContext,
    jobs::{JOB_LOSS_REMEDY, describe_job_loss, format_job_warning},
    names::{DisplayNames, is_removed},
};
use anyhow::{Context, bail, ensure};
use last_copies::DepartureCheck;
use layerpool_control::ControlError;
use layerpool_store::ShardExchange;
use layerpool_types::NodeId;
use std::time::Duration;

/// How long `remove` waits for a leader that may know a name which this node's state lacks.
const UNKNOWN_NAME_TIMEOUT: Duration = Duration::from_secs(5);

pub async fn approve_machine(context: &NodeContext, code: &str) -> anyhow::Result<String> {
    ensure!(!context.get_view().is_removed, "this machine was removed from the cluster; run the command on a member");
    let code = code.parse()?;
    // A removal that this node has missed has replaced the secret that it would send.
    context.control.synchronize_view().await.context("no machine was admitted")?;
    Ok(format!("Admitted {}.", context.membership.approve_pairing(code).await?))
}

pub async fn remove_member(
    context: &NodeContext,
    exchange: &ShardExchange,
    query: &str,
    is_forced: bool,
    keeps_keys: bool,
) -> anyhow::Result<String> {
    if let Err(error) = find_member(context, query.trim())
        && tokio::time::timeout(UNKNOWN_NAME_TIMEOUT, context.control.synchronize_view()).await.is_err()
    {
        bail!("{error}. This machine reaches no leader, so its list may be outdated");
    }
    // An outdated view may know only a removed machine of that name.
    context.control.synchronize_view().await.context("no machine was removed")?;
    let (id, name) = find_member(context, query.trim())?;
    ensure!(id != context.get_id(), "{name} is this machine; use `layerpool leave`");
    let is_repeated = is_removed(&context.get_view(), &id);
    let loss = describe_shard_loss(context, id).filter(|_| is_forced && !is_repeated);
    let job_loss = if is_repeated { None } else { describe_job_loss(context, id).await };
    if let Some(loss) = job_loss.as_ref().filter(|_| !is_forced) {
        bail!("{name} was not removed: {loss}. {JOB_LOSS_REMEDY}; `--force` removes it regardless");
    }
    if is_forced || is_repeated {
        if keeps_keys {
            created_keys::keep_keys(context, id).await.context("no machine was removed")?;
        }
        context.control.remove_node(id).await?;
    } else if let Some(loss) = remove_unless_needed(context, exchange, id, keeps_keys).await? {
        bail!(
            "{name} was not removed: {loss}. Run `layerpool drain` on it first, or `layerpool model set SOURCE` \
                 on another machine that has the model; `--force` removes it regardless"
        );
    }
    let key_warning = created_keys::describe_suspended_keys(&context.get_view(), id);
    let describe_risk = || {
        format!(
            "{name} is removed, but repeat the command with its id {}, since the loss of one disk would undo that",
            format_id(id)
        )
    };
    if wait_for_second_copy(context).await.with_context(describe_risk)? == SecondCopy::MembersOff {
        let cause = "every other machine is off; start one, or remove those that are gone for good";
        return Err(ControlError::Unavailable(cause.into())).with_context(describe_risk);
    }
    Ok(format!(
        "Removed {name}. Its credentials and the old join code no longer work; `layerpool invite` prints the new code.{}\
         {key_warning}",
        format_loss_warning(loss) + &format_job_warning(job_loss)
    ))
}

/// Removes node `id`, or returns the loss that this would cause. The check is repeated after a concurrent removal, or a
/// command about a model.
pub async fn remove_unless_needed(
    context: &NodeContext,
    exchange: &ShardExchange,
    id: NodeId,
    keeps_keys: bool,
) -> Result<Option<String>, ControlError> {
    context.control.synchronize_view().await?;
    let (mut check, mut kept_keys) = (DepartureCheck::new(exchange, id), Vec::new());
    let result = loop {
        let view = context.get_view();
        if let Some(loss) = check.verify_shard_loss(context, &view).await {
            break Ok(Some(loss));
        }
        if let Err(error) = context.control.synchronize_view().await {
            break Err(error);
        }
        if context.get_view().removal_key != view.removal_key {
            continue;
        }
        // This precedes the removal, whose commit would end the keys' requests.
        if keeps_keys {
            match created_keys::keep_keys(context, id).await {
                Ok(keys) => kept_keys.extend(keys),
                Err(error) => break Err(error),
            }
        }
        match context.control.remove_checked_node(id, view.removal_key).await {
            Err(error @ ControlError::Refused(_)) => {
                let is_current = context.control.synchronize_view().await.is_ok();
                if !is_current || context.get_view().removal_key == view.removal_key {
                    break Err(error);
                }
            }
            // After any other error, a leader may still commit it.
            result => return result.map(|()| None),
        }
    };
    check.cancel_departure().await;
    created_keys::set_origin(context, &kept_keys, id).await?;
    result
}

/// Names a machine in a later `remove`. Its name would then select any other member that has the same.
pub fn format_id(id: NodeId) -> String {
    format!("{id:.12}")
}

/// Finds a member by its exact name, or else by its name in another letter case or the start of its id. A removed
/// one matches only if no other does, so that a removal can be repeated.
fn find_member(context: &NodeContext, query: &str) -> anyhow::Result<(NodeId, String)> {
    let view = context.get_view();
    let names = DisplayNames::new(&view, &context.get_members());
    let lowercase_query = query.to_lowercase();
    let has_id_prefix =
        |id: &NodeId, prefix: &str| prefix.len() >= MIN_ID_PREFIX_LENGTH && id.to_string().starts_with(prefix);
    let mut matches: Vec<_> = (view.nodes.iter())
        .map(|(&id, record)| (id, names.get_name(&id), &record.name))
        .filter(|(id, name, declared_name)| {
            [name, declared_name].iter().any(|name| name.to_lowercase() == lowercase_query)
                || has_id_prefix(id, &lowercase_query)
                // Status has shown a removed machine under this name while another had the same.
                || (lowercase_query.rsplit_once('-'))
                    .is_some_and(|(name, prefix)| name == declared_name.to_lowercase() && has_id_prefix(id, prefix))
        })
        .map(|(id, name, _)| (id, name))
        .collect();
    if matches.iter().any(|(id, _)| !is_removed(&view, id)) {
        matches.retain(|(id, _)| !is_removed(&view, id));
    }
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
