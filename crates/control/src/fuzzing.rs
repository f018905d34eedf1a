//! A fuzz target for control messages, which the leader and the other node of a serving pair both receive.

use crate::{
    ModelSelection, SelectionChange,
    consensus::{ConsensusMessage::*, DurableState},
    members::Members,
    message::{Command, Message},
    node::ControlNode,
    simulation::{WIRED_LINK, World, build_workload},
    state::{State, Version},
};
use layerpool_transport::testing::{FuzzTarget, decode_sequence, encode_sample};
use layerpool_types::{NodeId, WorkerReport};
use std::{
    sync::{Arc, LazyLock},
    time::Duration,
};

pub const TARGETS: &[FuzzTarget] = &[FuzzTarget { name: "control", list_samples, check_input }];

const STEP_DURATION: Duration = Duration::from_millis(600);
const MAX_MESSAGE_COUNT: usize = 8;

struct Pair {
    /// The first is the only voter.
    ids: [NodeId; 2],
    durable: DurableState,
    members: Arc<Members>,
    report: WorkerReport,
}

static PAIR: LazyLock<Pair> = LazyLock::new(|| {
    let mut world = World::new(1, &[(8, WIRED_LINK); 2], None);
    world.run_until(Duration::from_secs(20), World::has_recovered).unwrap().expect("the pair serves");
    Pair {
        ids: [0, 1].map(|index| world.machines[index].id),
        durable: world.machines[0].disks.last().unwrap().clone(),
        members: world.get_process(0).swim.build_member_map().into(),
        report: world.get_process(1).worker.report.clone(),
    }
});

fn list_samples() -> Vec<Vec<u8>> {
    let committed = &PAIR.durable.committed;
    let (base, start_id) = (committed.version, 1);
    let next = committed.build_successor(State::clone(committed), base.term + 2);
    let (version, term, delta) = (next.version, next.version.term, Some(next.compute_delta(base)));
    let replaced = committed.get_model().expect("the pair serves").latest_revision;
    let messages = [
        Message::Consensus(VoteRequest { term, is_pre_vote: false, accepted: version }),
        Message::Consensus(VoteReply { term, is_pre_vote: true, is_granted: true, marker: 1, may_lack_plans: true }),
        Message::Consensus(Append {
            round: 1,
            silence: Duration::ZERO,
            accepted: version,
            committed: version,
            entry: delta.clone(),
        }),
        Message::Consensus(AppendReply { term: term - 1, round: 1, marker: 1, accepted: base, synced: base, base }),
        Message::Consensus(Confirm { nonce: 1, accepted: Version::default(), base }),
        Message::Consensus(ConfirmReply { nonce: 1, term, entry: delta }),
        Message::Announce { version },
        Message::Fetch { start_id, base: Version::default() },
        Message::FetchReply { start_id, version, delta: Some(next.compute_delta(Version::default())) },
        Message::Report { start_id, sequence: 1, report: PAIR.report.clone(), version: base, suspension_count: 0 },
        Message::ReportReply { start_id, sequence: 1, version },
        Message::BudgetCheck { check_id: 1, memory_bytes: 1000, disk_bytes: 1000 },
        Message::BudgetCheckReply { check_id: 1, result: Err("refused".into()) },
        Message::Command(Command::RemoveNode(PAIR.ids[1], Some(0))),
        Message::Command(Command::ChangeSelection(SelectionChange::Select {
            selection: ModelSelection {
                draft: None,
                revision: replaced.build_successor(1, 1),
                workload: build_workload(1).into(),
                source: None,
            },
            replaced,
            is_provisional: true,
        })),
    ];
    messages.iter().map(encode_sample).collect()
}

/// Completes each write and each planner job at once.
fn advance_node(node: &mut ControlNode, now: Duration) {
    loop {
        let effects = node.advance_time(now, 0);
        if effects.write.is_none() && effects.plan_jobs.is_empty() {
            return;
        }
        effects.write.inspect(|_| node.handle_write_result(now, true));
        effects.plan_jobs.into_iter().for_each(|job| node.handle_plan_outcome(now, job.run_planner()));
    }
}

fn check_input(bytes: &[u8]) {
    for (id, peer) in [(PAIR.ids[0], PAIR.ids[1]), (PAIR.ids[1], PAIR.ids[0])] {
        let (mut node, mut now) = (ControlNode::new(id, PAIR.durable.clone(), true, [0; 32]), Duration::ZERO);
        node.set_members(PAIR.members.clone());
        advance_node(&mut node, now);
        // The pings give the leader time to act on the last message.
        for message in decode_sequence(bytes).take(MAX_MESSAGE_COUNT).chain(vec![Message::Ping; 4]) {
            now += STEP_DURATION;
            node.handle_message(now, peer, message);
            advance_node(&mut node, now);
        }
    }
}

#[test]
fn corrupted_messages_cause_no_panic() {
    TARGETS.iter().for_each(|target| target.check_corruptions(1500));
}
