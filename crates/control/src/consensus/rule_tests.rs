//! One rule each, on one node that is given crafted messages. Seeded runs miss the loss of these rules, because
//! confirmation and pre-vote usually mask it (`journal/consensus-mutations.md`).

use super::{ConsensusMessage::*, *};
use rand::SeedableRng;

const LOCAL: NodeId = NodeId([0; 32]);
const FIRST: NodeId = NodeId([1; 32]);
const SECOND: NodeId = NodeId([2; 32]);
const THIRD: NodeId = NodeId([3; 32]);
const FOURTH: NodeId = NodeId([4; 32]);
const MARKER: u64 = 7;

struct Voter {
    consensus: Consensus,
    now: Duration,
}

impl Voter {
    /// A follower in term 1, with `FIRST` and `SECOND` as the other current voters.
    fn new(is_confirmed: bool, outgoing: &[NodeId]) -> Self {
        let mut next_state = State::default();
        next_state.header.voters =
            VoterSet { current: [LOCAL, FIRST, SECOND].into(), outgoing: outgoing.iter().copied().collect() };
        let entry = Entry::default().build_successor(next_state, 1);
        let durable = DurableState {
            term: 1,
            voted_for: None,
            accepted: entry.clone(),
            committed: entry,
            ..DurableState::default()
        };
        Self {
            consensus: Consensus::new(LOCAL, durable, is_confirmed, ChaCha8Rng::seed_from_u64(0)),
            now: Duration::ZERO,
        }
    }

    /// Has the pre-vote of `FIRST` for term 2, and has not synced its own vote.
    fn create_candidate() -> Self {
        let mut voter = Self::new(true, &[]);
        voter.advance_time(0);
        let requests = voter.deliver_message(FIRST, build_grant(2, true, MARKER));
        assert!(requests.is_empty(), "votes were requested before the term was synced");
        voter
    }

    /// Has won term 2, and has not synced its first entry.
    fn create_leader() -> Self {
        let mut voter = Self::create_candidate();
        voter.complete_write(true);
        voter.deliver_message(FIRST, build_grant(2, false, MARKER));
        assert!(voter.is_leader());
        voter
    }

    fn is_leader(&self) -> bool {
        matches!(self.consensus.role, Role::Leader(_))
    }

    /// Handles the node's messages to itself, and returns the others.
    fn take_messages(&mut self) -> Vec<ConsensusMessage> {
        let mut messages = Vec::new();
        for (to, message) in self.consensus.outbox.take_messages() {
            match message {
                Message::Consensus(message) if to == LOCAL => messages.extend(self.deliver_message(LOCAL, message)),
                Message::Consensus(message) => messages.push(message),
                _ => {}
            }
        }
        messages
    }

    fn deliver_message(&mut self, from: NodeId, message: ConsensusMessage) -> Vec<ConsensusMessage> {
        self.consensus.handle_message(self.now, from, message);
        self.take_messages()
    }

    fn advance_time(&mut self, milliseconds: u64) -> Vec<ConsensusMessage> {
        self.now += Duration::from_millis(milliseconds);
        self.consensus.handle_tick(self.now, std::iter::empty());
        self.take_messages()
    }

    fn complete_write(&mut self, is_synced: bool) -> Vec<ConsensusMessage> {
        self.consensus.poll_write(self.now).expect("a write is due");
        self.consensus.handle_write_result(self.now, is_synced);
        self.take_messages()
    }

    fn request_vote(&mut self, from: NodeId, term: u64, is_pre_vote: bool) -> Vec<ConsensusMessage> {
        self.deliver_message(from, VoteRequest { term, is_pre_vote, accepted: self.consensus.get_accepted().version })
    }

    fn build_entry(&self, term: u64) -> Entry {
        self.consensus.get_accepted().build_successor(State::clone(self.consensus.get_accepted()), term)
    }

    /// Delivers `entry`, uncommitted, from `FIRST`.
    fn append_entry(&mut self, entry: &Entry) -> Vec<ConsensusMessage> {
        let (accepted, committed) = (entry.version, self.consensus.get_committed().version);
        self.deliver_message(
            FIRST,
            Append {
                round: 0,
                silence: Duration::ZERO,
                accepted,
                committed,
                entry: Some(entry.compute_delta(committed)),
            },
        )
    }

    fn acknowledge_version(&mut self, from: NodeId, term: u64, version: Version) {
        let base = self.consensus.get_committed().version;
        self.deliver_message(
            from,
            AppendReply { term, round: 0, marker: MARKER, accepted: version, synced: version, base },
        );
    }

    fn acknowledge_newest_entry(&mut self, from: NodeId) {
        self.acknowledge_version(from, 2, self.consensus.get_accepted().version);
    }

    /// Answers the node's next confirmation request, with its nonce changed by `nonce_offset`.
    fn confirm_state(&mut self, responders: &[NodeId], nonce_offset: u64) {
        let Some(&Confirm { nonce, .. }) = self.advance_time(250).first() else { panic!("the node is confirmed") };
        for &responder in responders {
            self.deliver_message(responder, ConfirmReply { nonce: nonce ^ nonce_offset, term: 5, entry: None });
        }
        self.advance_time(0);
    }
}

fn build_grant(term: u64, is_pre_vote: bool, marker: u64) -> ConsensusMessage {
    VoteReply { term, is_pre_vote, is_granted: true, marker, may_lack_plans: false }
}

fn is_grant(messages: Vec<ConsensusMessage>) -> bool {
    matches!(messages[..], [VoteReply { is_granted: true, .. }])
}

fn is_denial(messages: Vec<ConsensusMessage>) -> bool {
    matches!(messages[..], [VoteReply { is_granted: false, .. }])
}

#[test]
fn vote_is_sent_only_after_it_is_synced() {
    for is_synced in [false, true] {
        let mut voter = Voter::new(true, &[]);
        assert!(voter.request_vote(FIRST, 2, false).is_empty());
        assert_eq!(is_grant(voter.complete_write(is_synced)), is_synced);
    }
}

#[test]
fn stale_term_gets_no_vote_and_a_live_leader_prevents_a_pre_vote() {
    let mut voter = Voter::new(true, &[]);
    assert!(is_denial(voter.request_vote(FIRST, 0, false)));
    assert!(is_denial(voter.request_vote(FIRST, 1, true)));
    assert!(is_grant(voter.request_vote(SECOND, 2, true)));
    voter.append_entry(&voter.build_entry(1));
    assert!(is_denial(voter.request_vote(SECOND, 2, true)));
}

#[test]
fn node_that_cannot_write_stays_out_of_elections_until_it_can() {
    let mut voter = Voter::new(true, &[]);
    voter.request_vote(FIRST, 2, false);
    voter.complete_write(false);
    assert!(voter.advance_time(3000).is_empty());
    assert!(is_denial(voter.request_vote(FIRST, 3, true)));
    voter.complete_write(true);
    assert!(is_grant(voter.request_vote(FIRST, 3, true)));
}

#[test]
fn vote_of_another_term_or_marker_is_not_counted() {
    let mut voter = Voter::create_candidate();
    voter.complete_write(true);
    voter.deliver_message(FIRST, build_grant(1, false, MARKER));
    voter.deliver_message(FIRST, build_grant(2, false, MARKER + 1));
    assert!(!voter.is_leader());
}

#[test]
fn follower_acknowledges_an_entry_once_synced_and_leaves_its_commit_to_the_leader() {
    let mut voter = Voter::new(true, &[]);
    let (old_version, entry) = (voter.consensus.get_committed().version, voter.build_entry(2));
    assert!(matches!(voter.append_entry(&entry)[..], [AppendReply { term: 2, synced, .. }] if synced == old_version));
    assert!(matches!(voter.complete_write(true)[..], [AppendReply { synced, .. }] if synced == entry.version));
    assert_eq!(voter.consensus.get_committed().version, old_version);
}

#[test]
fn commit_of_another_entry_does_not_commit_the_accepted_one() {
    let mut voter = Voter::new(true, &[]);
    let (old_version, other_version) = (voter.consensus.get_committed().version, voter.build_entry(2).version);
    voter.append_entry(&voter.build_entry(1));
    voter.deliver_message(
        SECOND,
        Append { round: 0, silence: Duration::ZERO, accepted: other_version, committed: other_version, entry: None },
    );
    assert_eq!(voter.consensus.get_committed().version, old_version);
}

#[test]
fn entry_of_a_deposed_leader_or_a_delayed_message_is_not_accepted() {
    let mut voter = Voter::new(true, &[]);
    let older = voter.build_entry(1);
    voter.append_entry(&older);
    let newer = voter.build_entry(1);
    voter.append_entry(&newer);
    voter.append_entry(&older);
    assert_eq!(voter.consensus.get_accepted().version, newer.version);
    voter.request_vote(SECOND, 2, false);
    voter.append_entry(&voter.build_entry(1));
    assert_eq!(voter.consensus.get_accepted().version, newer.version);
}

#[test]
fn leader_counts_itself_once_synced_and_acts_only_after_its_first_commit() {
    let mut voter = Voter::create_leader();
    voter.acknowledge_newest_entry(FIRST);
    assert_eq!(voter.consensus.get_leader_term(), None);
    voter.complete_write(true);
    assert_eq!(voter.consensus.get_leader_term(), Some(2));
}

#[test]
fn leader_steps_down_on_a_higher_term_or_without_replies() {
    let mut voter = Voter::create_leader();
    voter.acknowledge_version(FIRST, 3, Version::default());
    assert!(!voter.is_leader());
    let mut voter = Voter::create_leader();
    voter.advance_time(QUORUM_TIMEOUT.as_millis() as u64);
    assert!(!voter.is_leader());
}

#[test]
fn leader_steps_down_if_only_its_heartbeats_arrive() {
    let mut voter = Voter::create_leader();
    while voter.now < DELIVERY_TIMEOUT {
        assert!(voter.is_leader());
        voter.acknowledge_version(FIRST, 2, voter.consensus.get_committed().version);
        voter.advance_time(1000);
    }
    assert!(!voter.is_leader());
    assert!(voter.advance_time(4000).is_empty(), "it campaigned before the others could elect a leader");
}

#[test]
fn leader_steps_down_once_its_removal_commits() {
    let mut voter = Voter::create_leader();
    let mut next_state = State::clone(voter.consensus.get_accepted());
    next_state.header.voters.current = [FIRST].into();
    voter.consensus.propose_state(voter.now, next_state);
    voter.acknowledge_newest_entry(FIRST);
    assert!(voter.consensus.get_committed().header.voters.is_only_voter(FIRST) && !voter.is_leader());
}

#[test]
fn restarted_node_votes_only_after_confirmation_and_not_in_the_adopted_term() {
    let mut voter = Voter::new(false, &[]);
    voter.confirm_state(&[FIRST, SECOND], 1);
    assert!(voter.request_vote(FIRST, 6, true).is_empty());
    voter.confirm_state(&[FIRST, SECOND], 0);
    assert!(is_denial(voter.request_vote(FIRST, 5, false)));
    assert!(is_grant(voter.request_vote(FIRST, 6, true)));
}

#[test]
fn restarted_sole_voter_first_waits_to_discover_members() {
    let consensus = Consensus::new(LOCAL, DurableState::create_cluster(LOCAL), false, ChaCha8Rng::seed_from_u64(0));
    let mut voter = Voter { consensus, now: Duration::ZERO };
    let is_confirmed = [2900, 100].map(|milliseconds| {
        voter.advance_time(milliseconds);
        voter.consensus.confirmation.is_none()
    });
    assert_eq!(is_confirmed, [false, true]);
}

#[test]
fn joint_configuration_needs_both_halves() {
    let mut voter = Voter::new(false, &[LOCAL, THIRD, FOURTH]);
    let voters = &voter.consensus.get_committed().header.voters;
    let has_quorum = |nodes: &[NodeId]| voters.has_quorum(|node| nodes.contains(node));
    assert!(!has_quorum(&[LOCAL, FIRST]) && !has_quorum(&[LOCAL, THIRD]) && has_quorum(&[LOCAL, FIRST, THIRD]));
    voter.confirm_state(&[FIRST, SECOND], 0);
    assert!(voter.consensus.confirmation.is_some());
    voter.confirm_state(&[THIRD, FOURTH], 0);
    assert!(voter.consensus.confirmation.is_none());
}

#[test]
fn recovery_skips_epochs_and_ignores_the_former_generation() {
    let mut voter = Voter::new(true, &[]);
    let former = voter.build_entry(1);
    voter.append_entry(&former);
    voter.consensus.prepare_recovery(voter.now);
    assert!(voter.complete_write(true).is_empty(), "an unconfirmed node acknowledged an entry");
    voter.consensus.force_recovery(voter.now);
    voter.consensus.handle_committed_delta(voter.now, *former.compute_delta(Version::default()));
    voter.deliver_message(FIRST, VoteRequest { term: 9, is_pre_vote: false, accepted: former.version });
    assert_eq!(voter.consensus.durable.term, 1);
    voter.advance_time(2000);
    voter.complete_write(true);
    assert!(voter.consensus.get_accepted().header.get_next_epoch() >= election::MIN_EPOCH_GAP);
}

#[test]
fn append_of_a_history_that_depends_on_a_removed_node_is_not_accepted() {
    let mut voter = Voter::new(true, &[]);
    let mut recovered = State::clone(voter.consensus.get_committed());
    let mut next_state = recovered.clone();
    next_state.nodes.insert_row(THIRD, crate::NodeRecord { is_removed: true, ..Default::default() });
    let removal = voter.consensus.get_committed().build_successor(next_state, 1);
    voter.consensus.handle_committed_delta(voter.now, *removal.compute_delta(Version::default()));
    recovered.version.generation = 1;
    recovered.header.voters.outgoing = [THIRD].into();
    voter.append_entry(&Entry::from(recovered.clone()).build_successor(recovered, 2));
    assert_eq!(voter.consensus.get_accepted().version, removal.version);
}

#[test]
fn leader_withdraws_its_silence_at_the_next_heartbeat_after_a_late_reply() {
    let mut voter = Voter::create_leader();
    voter.complete_write(true);
    voter.consensus.set_chosen_voters([LOCAL, FIRST, SECOND].into());
    let acknowledge_entry = |voter: &mut Voter| [FIRST, SECOND].map(|from| voter.acknowledge_newest_entry(from));
    let advance_time = |voter: &mut Voter, milliseconds| match voter.advance_time(milliseconds).first() {
        Some(Append { silence, .. }) => Some(silence.as_millis()),
        _ => None,
    };
    // The second reply answers the heartbeat that announces the commit.
    (0..2).for_each(|_| _ = acknowledge_entry(&mut voter));
    assert_eq!([1000, 150, 150].map(|time| advance_time(&mut voter, time)), [Some(0), Some(150), Some(300)]);
    acknowledge_entry(&mut voter);
    assert_eq!(advance_time(&mut voter, 150), Some(0));
    acknowledge_entry(&mut voter);
    assert_eq!(advance_time(&mut voter, 150), None, "the leader is idle again");
}
