//! Interleavings that the simulator finds only once in hundreds of seeds.

use layerpool_jobs::{Command, MemberFacts, Primary, Rank, Record, ReplicaSet, Version};
use layerpool_types::{JobId, NodeId};
use std::sync::Arc;
use std::time::Duration;

const ID: JobId = JobId([1; 16]);

/// Three voters, whose disks have at most one record.
#[derive(Default)]
struct Disks([Option<Arc<Record>>; 3]);

impl Disks {
    fn start_primary(&self, term: u64, running_indexes: [u8; 2]) -> Primary {
        let describe_member = |index| {
            let is_running = running_indexes.contains(&index);
            (NodeId([index; 32]), MemberFacts { is_voter: true, is_running, ..MemberFacts::default() })
        };
        let (mut primary, members) = (Primary::new((0, term), term), (0..3).map(describe_member).collect());
        primary.handle_replica_set(Duration::ZERO, ReplicaSet::new(NodeId([running_indexes[0]; 32]), &members, false));
        for index in running_indexes {
            let records = Vec::from_iter(self.0[usize::from(index)].clone());
            primary.handle_session(Duration::ZERO, NodeId([index; 32]), records);
        }
        primary
    }

    fn run_commands(&mut self, primary: &mut Primary, indexes: &[u8]) {
        for &index in indexes {
            while let Some(Command::Store(record)) = primary.poll_command(NodeId([index; 32])) {
                self.0[usize::from(index)] = Some(record.clone());
                primary.handle_holding(NodeId([index; 32]), ID, Some(record));
            }
        }
    }
}

fn build_record(rank: Rank, details: &[u8]) -> Record {
    let (account, owner, contents) = Default::default();
    let version = Version { rank, ..Version::default() };
    Record { id: ID, version, purge_unix_seconds: u64::MAX / 2, account, owner, contents, details: details.into() }
}

#[test]
fn unconfirmed_end_replaces_no_later_progress() {
    let mut disks = Disks::default();
    let mut primary = disks.start_primary(1, [0, 1]);
    primary.propose_record(build_record(Rank::Active, b"created"));
    disks.run_commands(&mut primary, &[0, 1]);
    primary.propose_record(build_record(Rank::Final(0), b"cancelled"));
    disks.run_commands(&mut primary, &[0]);

    let mut primary = disks.start_primary(2, [1, 2]);
    disks.run_commands(&mut primary, &[1, 2]);
    primary.propose_record(build_record(Rank::Active, b"advanced"));
    disks.run_commands(&mut primary, &[1, 2]);

    let mut primary = disks.start_primary(3, [0, 2]);
    disks.run_commands(&mut primary, &[0, 2, 0]);
    assert_eq!(primary.get_confirmed(ID).unwrap().details, b"advanced");
}
