//! What status and `model set` say about the draft model.

use super::{context::NodeContext, names::DisplayNames};
use layerpool_api::{DraftStatus, DrafterState, DrafterStatus};
use layerpool_control::ControlView;
use layerpool_membership::{MemberMap, MemberState};
use layerpool_planner::{
    compute_drafter_memory, count_min_drafter_pages, get_required_budget_bytes, list_weight_shards,
    sum_model_disk_bytes,
};
use layerpool_types::{DraftModel, DrafterOutcome, PAGE_TOKENS, format_size};
use std::time::{Duration, Instant};

/// After this long, a command returns while the drafter still loads.
const LOAD_TIMEOUT: Duration = Duration::from_secs(60);
/// Gossip has this long to announce the shards of a new source.
const PROBLEM_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// `None` without a draft model.
pub fn build_draft_status(view: &ControlView, members: &MemberMap, names: &DisplayNames) -> Option<DraftStatus> {
    let draft = &view.model.as_ref()?.get_current().draft.as_ref()?.model;
    let drafters = Vec::from_iter(view.drafters.iter().map(|(id, assignment)| {
        let member = members.get(id).filter(|member| member.state != MemberState::Dead);
        let state = match member.map(|member| member.facts.find_drafter_outcome(draft.hash)) {
            None => DrafterState::Dead,
            Some(_) if assignment.page_count == 0 => DrafterState::Backup,
            Some(Some(DrafterOutcome::Loaded)) => DrafterState::Serving,
            Some(_) => DrafterState::Loading,
        };
        DrafterStatus {
            node: names.get_name(id),
            state,
            memory: assignment.memory,
            memory_bytes: assignment.memory.get_total_bytes(),
            cache_tokens: assignment.page_count * PAGE_TOKENS,
            chains: assignment.chains.iter().map(ToString::to_string).collect(),
        }
    }));
    let is_serving = drafters.iter().any(|drafter| drafter.state == DrafterState::Serving);
    Some(DraftStatus {
        name: draft.profile.name.clone(),
        weight_bytes: sum_model_disk_bytes(&draft.profile),
        problem: if is_serving { None } else { describe_problem(draft, view, members, names) },
        drafters,
    })
}

/// `None` until a draft model or a prediction layer has predicted a token.
pub fn compute_draft_acceptance(members: &MemberMap) -> Option<f64> {
    let totals =
        members.values().map(|member| member.facts.traffic).reduce(|a, b| a.combine_fields(b, u64::saturating_add))?;
    (totals.predicted_tokens > 0).then(|| totals.matched_tokens as f64 / totals.predicted_tokens as f64)
}

/// Waits until a drafter serves or cannot, and describes the draft model. `None` if there is none.
pub async fn wait_for_drafter(context: &NodeContext) -> Option<String> {
    let start_time = Instant::now();
    loop {
        let (view, members) = (context.get_view(), context.get_members());
        let status = build_draft_status(&view, &members, &DisplayNames::new(&view, &members))?;
        let is_loading = status.drafters.iter().any(|drafter| drafter.state == DrafterState::Loading);
        if !is_loading || start_time.elapsed() > if status.problem.is_some() { PROBLEM_TIMEOUT } else { LOAD_TIMEOUT } {
            return Some(status.to_string());
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn describe_problem(
    draft: &DraftModel,
    view: &ControlView,
    members: &MemberMap,
    names: &DisplayNames,
) -> Option<String> {
    let live_members = members.iter().filter(|(_, member)| member.state != MemberState::Dead);
    let has_source = |key| live_members.clone().any(|(_, member)| member.facts.can_send_shard(draft.hash, key));
    if !list_weight_shards(&draft.profile).all(has_source) {
        return Some("no running machine has its weights: run `layerpool model set --draft SOURCE`".into());
    }
    for (id, member) in live_members.clone() {
        if let Some(DrafterOutcome::Failed(reason)) = member.facts.find_drafter_outcome(draft.hash) {
            return Some(format!("{} cannot run it: {reason}", names.get_name(id)));
        }
    }
    let page_count = count_min_drafter_pages(view.chains.first()?.chain.context_tokens);
    let memory_bytes = get_required_budget_bytes(compute_drafter_memory(&draft.profile, page_count).get_total_bytes());
    let (memory, disk) = (format_size(memory_bytes), format_size(sum_model_disk_bytes(&draft.profile)));
    view.drafters.is_empty().then(|| {
        format!(
            "no machine has {memory} of memory and {disk} of disk left for it: add one, or raise `layerpool memory`"
        )
    })
}
