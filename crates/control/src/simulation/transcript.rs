//! Records how the committed plans and chains change, as text without times, hashes or memory figures.

use super::machine::get_machine_index;
use crate::{chain_status::ChainState, state::State};
use layerpool_types::{Chain, ChainId};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub struct Transcript {
    pub lines: Vec<String>,
    /// Chains are named `A`, `B` and so on, in the order in which they enter service.
    chain_ids: Vec<ChainId>,
    states: BTreeMap<ChainId, &'static str>,
    drafter_indexes: Vec<usize>,
}

fn describe_state(state: ChainState) -> &'static str {
    match state {
        ChainState::Pending { is_repair: true, .. } => "pending (repair)",
        ChainState::Pending { .. } => "pending",
        ChainState::Active => "active",
        ChainState::Replaced => "replaced",
        ChainState::Outgoing { .. } => "outgoing",
        ChainState::Draining { .. } => "draining",
    }
}

fn describe_chain(chain: &Chain) -> String {
    let indexes = BTreeSet::from_iter(chain.stages.iter().map(|stage| get_machine_index(stage.node)));
    let Chain { epoch, slot_count, context_tokens, .. } = chain;
    format!("of plan {epoch}, model {}, {slot_count} x {context_tokens} on {indexes:?}", chain.model.0[0])
}

impl Transcript {
    /// Adds one line if `state` has changed a chain or a drafter.
    pub fn record_state(&mut self, state: &State) {
        let (mut previous_states, mut changes) = (std::mem::take(&mut self.states), Vec::new());
        for (id, chain, status) in state.iter_all_chains() {
            let text = *self.states.entry(id).or_insert(describe_state(status.state));
            match previous_states.remove(&id) {
                None => changes.push(format!("{} {text} {}", self.assign_name(id), describe_chain(chain))),
                Some(previous) if previous != text => changes.push(format!("{} {text}", self.assign_name(id))),
                Some(_) => {}
            }
        }
        changes.extend(previous_states.into_keys().map(|id| format!("{} removed", self.assign_name(id))));
        changes.sort();
        let drafters = state.drafters.iter_rows().filter(|(_, drafter)| drafter.page_count > 0);
        let drafter_indexes = Vec::from_iter(drafters.map(|(node, _)| get_machine_index(node)));
        if std::mem::replace(&mut self.drafter_indexes, drafter_indexes) != self.drafter_indexes {
            changes.push(format!("drafters on {:?}", self.drafter_indexes));
        }
        self.lines.extend((!changes.is_empty()).then(|| format!("  {}", changes.join("; "))));
    }

    fn assign_name(&mut self, id: ChainId) -> char {
        if !self.chain_ids.contains(&id) {
            self.chain_ids.push(id);
        }
        ('A'..).zip(&self.chain_ids).find(|(_, known)| **known == id).expect("the id is listed").0
    }
}
