//! A plan before its commit: each of its nodes checks its part against its own budgets, while the planner finds its
//! standby chains. Activating a standby takes the same steps.

use super::{
    Step,
    preconditions::{Preconditions, adds_slots},
    succession::Replacement,
    timer::Timer,
};
use crate::{deployment::Placement, message::Message};
use layerpool_planner::{ChainLayout, Workload, get_usable_bytes, sum_assigned_bytes};
use layerpool_types::{NodeId, Stage, format_size};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

struct Part {
    memory_bytes: u64,
    disk_bytes: u64,
    /// The declared budget, or the reason for a refusal.
    reply: Option<Result<u64, String>>,
}

pub(super) struct Candidate {
    pub id: u64,
    pub workload: Arc<Workload>,
    /// Those that have neither committed nor been discarded.
    pub replacements: Vec<Replacement>,
    /// Each replacement commits by itself, and other candidates may run meanwhile.
    pub is_independent: bool,
    preconditions: Preconditions,
    parts: BTreeMap<NodeId, Part>,
    deadline: Duration,
    retry_due: Duration,
}

fn list_stages(replacement: &Replacement) -> impl Iterator<Item = &Stage> {
    replacement.added.iter().flat_map(|layout| &layout.stages)
}

impl Candidate {
    /// A node's part includes its stages in the chains that `replacements` keep.
    pub fn new(
        step: &Step,
        id: u64,
        workload: Arc<Workload>,
        preconditions: Preconditions,
        replacements: Vec<Replacement>,
    ) -> Self {
        let is_kept = |id| !replacements.iter().any(|replacement| replacement.replaced.contains(&id));
        let kept_chains = step.deployment.list_target_chains().filter(|(id, _, _)| is_kept(*id));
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
        let is_independent = replacements.iter().all(|replacement| preconditions.is_independent(&replacement.replaced));
        let deadline = step.now + Timer::BudgetReplyTimeout * step.next_state.get_timeout_factor();
        Self { id, workload, replacements, is_independent, preconditions, parts, deadline, retry_due: step.now }
    }

    /// Whether `other` needs a chain or a node of this candidate, or both would add the missing slots.
    pub fn overlaps_replacement(&self, placement: &Placement, other: &Replacement) -> bool {
        self.replacements.iter().any(|own| {
            own.replaced.iter().any(|id| other.replaced.contains(id))
                || [own, other]
                    .iter()
                    .all(|replacement| adds_slots(placement, &replacement.replaced, &replacement.added))
                || list_stages(own).any(|stage| list_stages(other).any(|other_stage| other_stage.node == stage.node))
        })
    }

    pub fn handle_reply(&mut self, from: NodeId, result: Result<u64, String>) {
        if let Some(part) = self.parts.get_mut(&from) {
            let check_budget = |budget_bytes| match part.memory_bytes <= get_usable_bytes(budget_bytes) {
                true => Ok(budget_bytes),
                false => Err(format!("its budget of {} is below its part", format_size(budget_bytes))),
            };
            part.reply = Some(result.and_then(check_budget));
        }
    }

    /// `standbys` has an element for each added chain.
    pub fn handle_standbys(&mut self, standbys: &[(ChainLayout, Vec<ChainLayout>)]) {
        for replacement in &mut self.replacements {
            let own = standbys.iter().filter(|(layout, _)| replacement.added.contains(layout));
            replacement.standbys = own.map(|(_, standbys)| standbys.clone()).collect();
        }
    }

    /// Lets the chains commit without standbys, which a later pool report may add.
    pub fn omit_standbys(&mut self) {
        for replacement in &mut self.replacements {
            replacement.standbys = vec![Vec::new(); replacement.added.len()];
        }
    }

    /// Discards the replacements that `current` no longer allows.
    pub fn check_preconditions(&mut self, placement: &Placement, current: &Preconditions) {
        self.replacements.retain(|Replacement { replaced, added, .. }| {
            self.preconditions.allows_change(current, placement, replaced, added)
        });
    }

    /// Asks the nodes that have not replied, until the deadline.
    pub fn request_replies(&mut self, step: &mut Step) {
        let is_retry_due = step.now >= self.retry_due;
        if is_retry_due {
            self.retry_due = step.now + Timer::BudgetRetryInterval * step.next_state.get_timeout_factor();
        }
        for (node, part) in self.parts.iter_mut().filter(|(_, part)| part.reply.is_none()) {
            if step.now >= self.deadline {
                part.reply = Some(Err("it did not answer".into()));
            } else if is_retry_due {
                let Part { memory_bytes, disk_bytes, .. } = *part;
                step.outbox.send_message(*node, Message::BudgetCheck { check_id: self.id, memory_bytes, disk_bytes });
            }
        }
    }

    /// Returns the replacements to commit now, and records the budgets that their nodes declared. Excludes the nodes
    /// that have not accepted their part.
    pub fn take_accepted(&mut self, step: &mut Step) -> Vec<Replacement> {
        let is_decided = |replacement: &Replacement| {
            replacement.standbys.len() == replacement.added.len()
                && list_stages(replacement).all(|stage| self.parts[&stage.node].reply.is_some())
        };
        if !self.is_independent && !self.replacements.iter().all(is_decided) {
            return Vec::new();
        }
        let mut decided = Vec::from_iter(self.replacements.extract_if(.., |replacement| is_decided(replacement)));
        let mut budgets = BTreeMap::new();
        for &Stage { node, .. } in decided.iter().flat_map(list_stages) {
            match self.parts[&node].reply.clone().expect("the replacement is decided") {
                Ok(budget_bytes) => _ = budgets.insert(node, budget_bytes),
                Err(reason) => {
                    tracing::info!(
                        "{} did not accept its part of a plan: {reason}",
                        step.next_state.get_node_name(&node)
                    );
                    step.exclude_node(node, Timer::BudgetExclusion, None, reason);
                }
            }
        }
        decided.retain(|replacement| list_stages(replacement).all(|stage| budgets.contains_key(&stage.node)));
        for stage in decided.iter().flat_map(list_stages) {
            step.next_state.nodes.update_row(stage.node, |record| record.budget_bytes = budgets[&stage.node]);
        }
        decided
    }
}
