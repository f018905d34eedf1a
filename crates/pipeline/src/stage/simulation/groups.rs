//! Chains whose stages are groups of random sizes and shares.

use super::{
    Coverage, Fixture, World,
    member_link::{MemberLink, MemberLinkEvent},
    run_seeds,
};
use crate::{executor::ExecutorCommand, ring::frame::MemberMessage, stage::protocol::Action};
use layerpool_engine::{LoadedShard, load_shard};
use layerpool_model::SyntheticSpec;
use layerpool_types::{Chain, NodeId, Share, Stage};
use rand::{Rng, seq::IteratorRandom};
use std::sync::Arc;

const MAX_MEMBER_COUNT: usize = 4;

/// Replaces each stage with a group. Some groups have one member, and some shares are too small to hold a term.
pub fn divide_stages(stages: Vec<Stage>, random: &mut impl Rng) -> Vec<Stage> {
    let mut members = Vec::new();
    for stage in stages {
        let member_count = random.random_range(1..=MAX_MEMBER_COUNT);
        let weights = Vec::from_iter((0..member_count).map(|_| random.random_range(0.1..1.0)));
        for share in Share::divide_whole(&weights) {
            let (node, has_prediction_layer) =
                (NodeId([members.len() as u8; 32]), stage.has_prediction_layer && share.is_last());
            members.push(Stage { node, share, has_prediction_layer, ..stage.clone() });
        }
    }
    members
}

pub fn create_member_links(chain: &Chain) -> Vec<MemberLink> {
    let list_links = |sender| chain.list_peer_members(sender).map(move |receiver| MemberLink::new(sender, receiver));
    (0..chain.stages.len()).flat_map(list_links).collect()
}

impl Fixture {
    pub(super) fn load_shards(&self, chain: &Chain, stage_index: usize) -> Vec<Arc<LoadedShard>> {
        let (stage, header, isa) = (&chain.stages[stage_index], self.model.get_header(), self.pool.get_isa());
        let load_key = |key| {
            Arc::new(load_shard(header, key, stage.get_shard_share(key), isa, &mut self.model.open_shard(key)).unwrap())
        };
        stage.list_shards(chain.get_layer_count()).map(load_key).collect()
    }
}

impl World<'_> {
    pub(super) fn send_to_member(&mut self, sender_index: usize, receiver_index: usize, message: MemberMessage) {
        self.coverage.member_message_counts[usize::from(message.is_bulk)] += 1;
        let is_match =
            |link: &&mut MemberLink| (link.sender_index, link.receiver_index) == (sender_index, receiver_index);
        self.member_links.iter_mut().find(is_match).expect("both are members of one group").send_message(message);
    }

    pub(super) fn poll_member_link(&mut self) {
        let Some(link) = self.member_links.iter_mut().filter(|link| link.has_events()).choose(&mut self.random) else {
            return;
        };
        let (stage_index, receiver, now) = (link.sender_index, &mut self.machines[link.receiver_index], self.now);
        match link.poll_event(&mut self.random) {
            Some(MemberLinkEvent::Message(mut message)) => match message.take_work_frame() {
                Some(frame) => receiver.protocol.handle_frame(frame, now),
                None => receiver.enqueue_action(Action::Execute(ExecutorCommand::Receive {
                    stage_index,
                    message,
                    received_at: now,
                })),
            },
            Some(MemberLinkEvent::ReceiverNotified(result)) => {
                receiver.protocol.handle_member_link(stage_index, result, now)
            }
            Some(MemberLinkEvent::SenderNotified) => {
                self.machines[stage_index].protocol.handle_break("a reset".into(), now)
            }
            None => {}
        }
    }
}

fn run_groups(spec: SyntheticSpec, seeds: std::ops::Range<u64>, has_outages: bool) -> Vec<Coverage> {
    let fixture = Fixture { has_groups: true, ..Fixture::from_spec(spec) };
    let runs = Vec::from_iter(run_seeds(fixture, seeds, has_outages));
    assert!(runs.iter().any(|run| run.member_message_counts.iter().all(|&count| count > 0)), "{runs:?}");
    runs
}

#[test]
fn groups_change_no_output_and_break_no_chain_under_reordering_and_verdicts() {
    for architecture in ["llama", "qwen3moe"] {
        let runs =
            run_groups(SyntheticSpec { layer_count: 4, ..SyntheticSpec::build_small(architecture) }, 0..10, false);
        assert!(runs.iter().all(|run| run.link_count == 1), "{runs:?}");
        assert!(runs.iter().any(|run| run.accepted_work_count > 0 && run.rejection_count > 0), "{runs:?}");
    }
}

#[test]
fn audits_that_overtake_a_work_on_a_slow_member_link_break_no_chain() {
    let runs = run_groups(SyntheticSpec { layer_count: 4, ..SyntheticSpec::build_small("llama") }, 1041..1042, false);
    assert!(runs.iter().all(|run| run.link_count == 1), "{runs:?}");
}

#[test]
fn groups_change_no_output_under_resets_restarts_and_lost_work() {
    for architecture in ["llama", "qwen3moe"] {
        let runs = run_groups(SyntheticSpec::build_small(architecture), 0..15, true);
        assert!(runs.iter().any(|run| run.link_count > 1 && run.restored_token_count > 0), "{runs:?}");
    }
}

#[test]
fn groups_with_states_selections_and_prediction_layers_change_no_output_under_faults() {
    for architecture in ["qwen35moe", "glm-dsa", "deepseek4"] {
        let spec =
            SyntheticSpec { layer_count: 4, has_prediction_layer: true, ..SyntheticSpec::build_small(architecture) };
        let runs = run_groups(spec, 0..4, true);
        assert!(runs.iter().any(|run| run.accepted_draft_count > 0 && run.rejected_draft_count > 0), "{runs:?}");
    }
}
