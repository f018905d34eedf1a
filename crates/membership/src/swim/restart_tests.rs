//! Records of a node's earlier process, as members that slept through its restart still hold them.

use super::*;
use crate::AccessLink;
use layerpool_types::NodeFacts;

const NODE: NodeId = NodeId([1; 32]);

fn start_process(node: NodeId, unix_milliseconds: u64) -> Swim {
    let member = Member {
        state: MemberState::Alive,
        start_id: unix_milliseconds << START_ID_RANDOM_BIT_COUNT,
        facts: NodeFacts::default().into(),
        addresses: [].into(),
        link: AccessLink::default(),
    };
    Swim::new(Duration::ZERO, node, member, 0)
}

/// Three records of `process`, 100 publications apart.
fn collect_records(mut process: Swim) -> [Arc<Record>; 3] {
    [(); 3].map(|()| {
        (0..100).for_each(|_| process.publish_local(Duration::ZERO, process.local.incarnation + 1));
        process.local.clone()
    })
}

fn has_detected_duplicate(process: &mut Swim) -> bool {
    std::iter::from_fn(|| process.poll_output()).any(|output| matches!(output, Output::DuplicateDetected))
}

#[test]
fn record_of_an_earlier_process_does_not_replace_the_running_one() {
    let (running, mut observer) = (start_process(NODE, 60_000), start_process(NodeId([2; 32]), 0));
    observer.merge_record(Duration::ZERO, running.local.clone(), true);
    for record in collect_records(start_process(NODE, 1000)) {
        observer.merge_record(Duration::ZERO, record, true);
        assert_eq!(observer.get_member(NODE), Some(&running.local.member));
    }
}

#[test]
fn records_of_an_earlier_process_are_no_duplicate() {
    // In the second case the earlier process had overtaken one whose clock was a day ahead.
    for first_start_milliseconds in [0, 86_400_000] {
        let mut earlier = start_process(NODE, 1000);
        earlier.refute_stamp(Duration::ZERO, start_process(NODE, first_start_milliseconds).local.get_stamp());
        let mut running = start_process(NODE, 60_000);
        for record in collect_records(earlier) {
            running.merge_record(Duration::ZERO, record, true);
        }
        assert!(!has_detected_duplicate(&mut running));
    }
}

#[test]
fn only_the_later_of_two_running_processes_gives_way() {
    let (mut original, mut copy) = (start_process(NODE, 1000), start_process(NODE, 60_000));
    for _ in 0..DUPLICATE_OVERTAKE_COUNT {
        original.merge_record(Duration::ZERO, copy.local.clone(), true);
        copy.merge_record(Duration::ZERO, original.local.clone(), true);
    }
    assert_eq!([&mut original, &mut copy].map(has_detected_duplicate), [false, true]);
}
