//! Before a plan is committed, each of its nodes checks its part against its own budgets.

use super::{
    Step,
    health::Health,
    hops::Hops,
    lifecycle::{Replacement, commit_plan, list_target_chains},
};
use crate::message::Message;
use layerpool_planner::{Workload, sum_assigned_bytes};
use layerpool_types::{NodeId, Stage};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

const RETRY_INTERVAL: Duration = Duration::from_millis(80);
const REPLY_TIMEOUT: Duration = Duration::from_secs(1);
/// A node that refuses its part or does not answer gets no layers for this long.
const EXCLUSION: Duration = Duration::from_secs(5);

struct Part {
    memory_bytes: u64,
    disk_bytes: u64,
    reply: Option<Result<u64, String>>,
}

pub(super) struct BudgetCheck {
    id: u64,
    workload: Arc<Workload>,
    replacements: Vec<Replacement>,
    parts: BTreeMap<NodeId, Part>,
    deadline: Duration,
    retry_due: Duration,
}

fn list_stages(replacement: &Replacement) -> impl Iterator<Item = &Stage> {
    replacement.added.iter().flat_map(|layout| &layout.stages)
}

impl BudgetCheck {
    /// A node's part includes its stages in the chains that `replacements` keep.
    pub fn new(step: &Step, id: u64, workload: Arc<Workload>, replacements: Vec<Replacement>) -> Self {
        let is_kept = |id| !replacements.iter().any(|replacement| replacement.replaced.contains(&id));
        let kept_chains = list_target_chains(&step.draft).filter(|(id, _, _)| is_kept(*id));
        let kept_stages = kept_chains.flat_map(|(_, chain, _)| &chain.stages);
        let stages: Vec<&Stage> = replacements.iter().flat_map(list_stages).chain(kept_stages).collect();
        let mut parts = BTreeMap::new();
        for replacement in &replacements {
            for &Stage { node, .. } in list_stages(replacement) {
                let memory_bytes = sum_assigned_bytes(stages.iter().copied(), node);
                let disk_bytes = replacement.required_disk_bytes.get(&node).copied().unwrap_or(0);
                parts.insert(node, Part { memory_bytes, disk_bytes, reply: None });
            }
        }
        let deadline = step.now + REPLY_TIMEOUT * step.draft.get_timeout_factor();
        Self { id, workload, replacements, parts, deadline, retry_due: step.now }
    }

    pub fn handle_reply(&mut self, from: NodeId, check_id: u64, result: Result<u64, String>) {
        if let Some(part) = self.parts.get_mut(&from).filter(|_| check_id == self.id) {
            part.reply = Some(result);
        }
    }

    /// Asks the nodes that have not replied, and returns whether the check is ready for `commit_accepted`.
    pub fn collect_replies(&mut self, step: &mut Step) -> bool {
        let mut unanswered = self.parts.iter().filter(|(_, part)| part.reply.is_none()).peekable();
        if unanswered.peek().is_none() || step.now >= self.deadline {
            return true;
        }
        if step.now >= self.retry_due {
            self.retry_due = step.now + RETRY_INTERVAL * step.draft.get_timeout_factor();
            for (node, part) in unanswered {
                step.outbox.send_message(
                    *node,
                    Message::BudgetCheck {
                        check_id: self.id,
                        memory_bytes: part.memory_bytes,
                        disk_bytes: part.disk_bytes,
                    },
                );
            }
        }
        false
    }

    /// Commits the replacements whose nodes have all accepted, and records the budgets that they declared.
    pub fn commit_accepted(mut self, step: &mut Step, health: &mut Health, hops: &Hops) {
        let mut budgets = BTreeMap::new();
        for (node, part) in self.parts {
            match part.reply.unwrap_or_else(|| Err("it did not answer".into())) {
                Ok(budget_bytes) => _ = budgets.insert(node, budget_bytes),
                Err(reason) => {
                    tracing::info!("{} did not accept its part of a plan: {reason}", step.draft.get_node_name(&node));
                    health.exclude_node(step, node, EXCLUSION, None, reason);
                }
            }
        }
        self.replacements.retain(|replacement| list_stages(replacement).all(|stage| budgets.contains_key(&stage.node)));
        for stage in self.replacements.iter().flat_map(list_stages) {
            step.draft.nodes.update_row(stage.node, |record| record.budget_bytes = budgets[&stage.node]);
        }
        if !self.replacements.is_empty() {
            commit_plan(step, &self.workload, self.replacements, hops);
        }
    }
}
