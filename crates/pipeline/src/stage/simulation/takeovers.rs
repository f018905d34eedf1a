//! Machines that are lost while streams run, and whose successors lack the latest pages or all of them.

use super::{Coverage, FAULT_PERIOD, Fixture, World, run_seeds};
use crate::{
    executor::{ExecutorCommand, Submission},
    stage::protocol::Action,
};
use layerpool_model::SyntheticSpec;
use rand::{Rng, seq::IndexedRandom};

impl Coverage {
    pub(super) fn record_replay(&mut self, stage_index: usize, action: &Action) {
        if let Action::Execute(ExecutorCommand::Submit(Submission { work, .. })) = action
            && let Some(layers) = work.replayed_layers.as_ref().filter(|_| stage_index == 0)
        {
            self.replayed_row_counts[usize::from(layers.start > 0)] += work.row_count;
        }
    }
}

impl World<'_> {
    pub(super) fn is_takeover_due(&mut self) -> bool {
        self.fixture.has_takeovers
            && self.coverage.duration < FAULT_PERIOD
            && self.clients.iter().any(|client| client.needs_lease())
            && self.random.random_bool(0.0005)
    }

    pub(super) fn inject_takeover(&mut self) {
        let index = self.random.random_range(0..self.machines.len());
        self.machines[index].delete_latest_pages(*[1, 2, 4, usize::MAX].choose(&mut self.random).unwrap());
        self.restart_machine(index);
    }
}

fn run_takeovers(architecture: &str, has_groups: bool, has_prediction_layer: bool) {
    let spec = SyntheticSpec { layer_count: 4, has_prediction_layer, ..SyntheticSpec::build_small(architecture) };
    let fixture = Fixture { has_groups, has_takeovers: true, ..Fixture::from_spec(spec) };
    let runs = Vec::from_iter(run_seeds(fixture, 0..8, true));
    assert!((0..2).all(|index| runs.iter().any(|run| run.replayed_row_counts[index] > 0)), "{runs:?}");
}

#[test]
fn replays_of_lost_layers_change_no_output() {
    run_takeovers("llama", false, false);
    run_takeovers("qwen3moe", false, true);
}

#[test]
fn replays_of_lost_members_change_no_output() {
    run_takeovers("qwen3moe", true, false);
}

#[test]
fn replays_of_layers_that_share_selections_change_no_output() {
    run_takeovers("glm-dsa", false, true);
}
