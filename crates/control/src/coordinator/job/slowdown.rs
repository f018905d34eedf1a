//! Gives the planner the speeds that were observed while serving.

use super::PlanJob;
use crate::{Slowdown, SlowdownState};
use layerpool_planner::{CurrentChain, Decision, Inputs, Planner, PolicyState, Pool, Workload};
use layerpool_types::NodeId;
use std::collections::BTreeSet;

impl PlanJob {
    pub(super) fn apply_slowdowns(&self, pool: &mut Pool) {
        for (id, slowdown) in self.iter_slowdowns().filter(|(_, slowdown)| slowdown.state != SlowdownState::Observed) {
            if let Some((node, member)) = pool.nodes.get_mut(id).zip(self.members.get(id)) {
                let percent = slowdown.speed_percent.min(member.facts.cpu_share_percent.unwrap_or(100));
                node.speed = member.facts.speed.map(|speed| speed.apply_cpu_share(Some(percent)));
            }
        }
    }

    pub(super) fn plan_slowdown_changes(
        &self,
        planner: &mut Planner,
        policy: &PolicyState,
        workload: &Workload,
        chains: &[CurrentChain],
    ) -> Decision {
        let confirmed = self.iter_slowdowns().filter(|(_, slowdown)| slowdown.state == SlowdownState::Confirmed);
        let slow_nodes = BTreeSet::from_iter(confirmed.map(|(id, _)| *id));
        if slow_nodes.is_empty() || workload.forced_placement.is_some() {
            return Decision::default();
        }
        let mut chains = chains.to_vec();
        for (current, id) in chains.iter_mut().zip(self.preconditions.chains.keys()) {
            current.stream_epoch = self.state.statuses.get_row(id).map(|status| status.min_stream_epoch);
        }
        let inputs = Inputs { workload, pool: &self.build_pool(workload), chains: &chains };
        planner.slowdown.decide_changes(policy, self.clock_ms, inputs, slow_nodes)
    }

    fn iter_slowdowns(&self) -> impl Iterator<Item = (&NodeId, &Slowdown)> {
        self.state.summary.get_row(&()).into_iter().flat_map(|summary| &summary.slowdowns)
    }
}
