//! Establishes that no chain can answer for a model name from an earlier state.
//!
//! Chains serve without a leader, so a commit alone does not reach them. The first stage of each chain in the state is
//! asked what the name selects. A chain that has left the state counts until one of its nodes reports that to the leader.

use super::{context::NodeContext, model_names::resolve_name, names::DisplayNames};
use futures::StreamExt;
use layerpool_control::{ChainSummary, ControlError, ControlView, Workload};
use layerpool_membership::{Member, MemberState};
use layerpool_pipeline::fetch_bindings;
use layerpool_transport::Service;
use layerpool_types::{DeploymentId, ModelNameHash, ModelUse, NodeId, UpgradePhase};
use parking_lot::Mutex;
use std::{
    collections::BTreeSet,
    sync::{Arc, Weak},
    time::Duration,
};
use tokio::time::{Instant, sleep, timeout};

const NOTICE_DELAY: Duration = Duration::from_secs(5);
/// For the queries to all nodes together.
const ROUND_TIMEOUT: Duration = Duration::from_secs(15);
const QUERY_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_CONCURRENT_QUERY_COUNT: usize = 64;
const MAX_LISTED_NAME_COUNT: usize = 12;

#[derive(PartialEq)]
enum QueryResult {
    /// The name selects the same models there as in this node's view.
    Current,
    /// No process listens, or a firewall or another machine at that address claims so.
    Refused,
    Unconfirmed,
}

/// Why each command on this node waits after its commit. Status shows them as warnings.
#[derive(Default)]
pub struct WaitNotices(Mutex<Vec<Weak<String>>>);

impl WaitNotices {
    /// The notice ends when the result is dropped.
    fn add_notice(&self, text: String) -> Arc<String> {
        let (notice, mut notices) = (Arc::new(text), self.0.lock());
        notices.retain(|notice| notice.strong_count() > 0);
        notices.push(Arc::downgrade(&notice));
        notice
    }

    pub fn list_notices(&self) -> BTreeSet<String> {
        self.0.lock().iter().filter_map(|notice| Some(notice.upgrade()?.to_string())).collect()
    }
}

/// The start of the notices of `layerpool model SUBCOMMAND ARGUMENT`, by which the CLI recognizes its own.
pub fn format_notice_prefix(subcommand: &str, argument: Option<&str>) -> String {
    let argument = argument.map_or(String::new(), |argument| format!(" {argument}"));
    format!("`layerpool model {subcommand}{argument}` waits: ")
}

/// Waits until no chain for which `is_affected` holds can answer for `name` from another state than this node's.
///
/// The change is committed, so it can neither be refused nor be reported as complete, and the wait has no timeout. It
/// ends early once `is_replaced`, and fails only if an upgrade waits for it.
pub async fn wait_for_confirmation(
    context: &NodeContext,
    notice_prefix: &str,
    name: ModelNameHash,
    is_affected: impl Fn(&ChainSummary) -> bool,
    is_replaced: impl Fn(&ControlView) -> bool,
) -> Result<(), ControlError> {
    let mut notice = None;
    while !is_replaced(&context.get_view())
        && let Err(node_names) = confirm_chains(context, name, &is_affected).await
    {
        let problem = format!(
            "the change is in force, but {node_names} cannot be reached and could keep answering with the former \
             model: reconnect each, or run `layerpool remove` for it"
        );
        let own_phase = context.get_members().get(&context.get_id()).and_then(|member| member.facts.upgrade.phase);
        if own_phase == Some(UpgradePhase::Requested) {
            return Err(ControlError::Unavailable(format!(
                "`layerpool upgrade` has interrupted the command; {problem}"
            )));
        }
        if notice.replace(context.wait_notices.add_notice(format!("{notice_prefix}{problem}"))).is_none() {
            tracing::warn!("a command about a model waits: {problem}");
        }
    }
    Ok(())
}

/// After `NOTICE_DELAY`, the error has the names of the machines that have not confirmed `name`.
async fn confirm_chains(
    context: &NodeContext,
    name: ModelNameHash,
    is_affected: impl Fn(&ChainSummary) -> bool,
) -> Result<(), String> {
    let (deadline, mut current_nodes) = (Instant::now() + NOTICE_DELAY, BTreeSet::new());
    loop {
        let view = context.get_view();
        let list_nodes = |chain: ChainSummary| Vec::from_iter(chain.nodes.into_iter().take(1));
        // Each set needs the confirmation of one node.
        let mut node_sets = Vec::from_iter(list_chains(&view).filter(&is_affected).map(list_nodes));
        node_sets.retain(|nodes| !nodes.iter().any(|node| current_nodes.contains(node)));
        let retired_sets =
            view.retired_chains.iter().filter(|chain| is_affected(chain)).map(|chain| chain.nodes.clone());
        let retired_sets = Vec::from_iter(retired_sets);
        let nodes = BTreeSet::from_iter(node_sets.iter().chain(&retired_sets).flatten().copied());
        let queries = futures::stream::iter(nodes).map(|node| query_node(context, &view, node, name));
        let queries = queries.buffer_unordered(MAX_CONCURRENT_QUERY_COUNT).take_until(sleep(ROUND_TIMEOUT));
        let results: Vec<_> = queries.collect().await;
        current_nodes
            .extend(results.iter().filter(|(_, result)| *result == QueryResult::Current).map(|(node, _)| *node));
        node_sets.retain(|nodes| !nodes.iter().any(|node| current_nodes.contains(node)));
        node_sets.extend(retired_sets);
        let is_stopped = |node: &NodeId| {
            let is_refused = results.contains(&(*node, QueryResult::Refused));
            view.nodes.get(node).is_some_and(|record| record.is_removed)
                || has_exited(context, *node, is_refused) && are_other_nodes_running(context, &view, *node)
        };
        node_sets.retain(|nodes| !nodes.iter().any(is_stopped));
        if node_sets.is_empty() {
            return Ok(());
        }
        if Instant::now() >= deadline {
            return Err(join_node_names(context, &view, node_sets.iter().map(|nodes| nodes[0]).collect()));
        }
        sleep(RETRY_DELAY).await;
    }
}

/// The warning of status about the absent machines that have retired chains.
pub fn describe_retired_chains(context: &NodeContext, view: &ControlView) -> Option<String> {
    let members = context.get_members();
    let is_absent = |node: &NodeId| members.get(node).is_none_or(|member| member.state == MemberState::Dead);
    let chains = view.retired_chains.iter().filter(|chain| chain.nodes.iter().all(is_absent));
    let nodes = Some(BTreeSet::from_iter(chains.map(|chain| chain.nodes[0]))).filter(|nodes| !nodes.is_empty())?;
    Some(format!(
        "{} may still run a replaced chain, so commands about models can wait: reconnect each, or run `layerpool remove` for it",
        join_node_names(context, view, nodes)
    ))
}

/// Waits until no chain of another default model admits requests, if `workload` has begun to serve.
pub async fn confirm_default_model(
    context: &NodeContext,
    notice_prefix: &str,
    workload: &Workload,
) -> Result<(), ControlError> {
    let name = ModelNameHash::new(&workload.profile.name);
    let serves_other_model = |view: &ControlView| view.workload.as_ref().is_none_or(|own| own.model != workload.model);
    let has_other_model = |chain: &ChainSummary| chain.added_name.is_none() && chain.model.hash != workload.model;
    wait_for_confirmation(context, notice_prefix, name, has_other_model, serves_other_model).await
}

fn list_chains(view: &ControlView) -> impl Iterator<Item = ChainSummary> {
    let chains = view.iter_chains().filter(|(_, chain)| !view.lost_chain_ids.contains(&chain.id));
    chains.map(|(deployment, chain)| match deployment.id {
        DeploymentId::Default => ChainSummary::new(None, &chain.chain),
        DeploymentId::Added(name) => ChainSummary { added_name: Some(name), ..ChainSummary::new(None, &chain.chain) },
    })
}

async fn query_node(
    context: &NodeContext,
    view: &ControlView,
    node: NodeId,
    name: ModelNameHash,
) -> (NodeId, QueryResult) {
    let expected = ModelUse::ALL.map(|use_case| resolve_name(view, name, use_case));
    let send_query = async {
        match context.transport.connect_to_node(node, Service::Requests).await {
            Ok(connection) => {
                (fetch_bindings(connection, name).await.ok()? == expected).then_some(QueryResult::Current)
            }
            Err(error) => error.is_refusal().then_some(QueryResult::Refused),
        }
    };
    (node, timeout(QUERY_TIMEOUT, send_query).await.ok().flatten().unwrap_or(QueryResult::Unconfirmed))
}

/// A refused connection is proof only over loopback. Otherwise the process must have announced its exit.
fn has_exited(context: &NodeContext, node: NodeId, is_refused: bool) -> bool {
    let has_terminated =
        |member: &Member| member.facts.is_terminating && (is_refused || member.state == MemberState::Dead);
    is_refused && context.transport.get_local_address().ip().is_loopback()
        || context.get_members().get(&node).is_some_and(has_terminated)
}

/// A new process serves only once another member has confirmed its state, which an absent one would do for an outdated state.
fn are_other_nodes_running(context: &NodeContext, view: &ControlView, node: NodeId) -> bool {
    let members = context.get_members();
    let mut other_nodes = view.nodes.iter().filter(|(id, record)| **id != node && !record.is_removed);
    other_nodes.all(|(id, _)| members.get(id).is_some_and(|member| member.state != MemberState::Dead))
}

fn join_node_names(context: &NodeContext, view: &ControlView, nodes: BTreeSet<NodeId>) -> String {
    let display_names = DisplayNames::new(view, &context.get_members());
    let names = Vec::from_iter(nodes.iter().take(MAX_LISTED_NAME_COUNT).map(|node| display_names.get_name(node)));
    match nodes.len() - names.len() {
        0 => names.join(", "),
        other_count => format!("{} and {other_count} more", names.join(", ")),
    }
}
