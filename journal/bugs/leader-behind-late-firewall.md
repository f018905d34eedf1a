# A leader behind a new firewall committed no large command

Status: fixed for commands and reports. If the blocked machine has the only copy of a shard, its layers cannot move, and `layers_leave_a_machine_whose_firewall_hides_their_only_copy` is an expected failure.

**Found by** CI: `node_whose_firewall_starts_later_still_learns_new_plans` failed in one of three full runs, and in 3 of 14 copies that ran at once on overloaded cores.
`model set` ended with "no leader committed the command within 20 s". The machine that then got the firewall had become the leader.

**Cause.** A control message beyond one datagram needs a connection to its recipient. Only a `FetchReply` had another way. A node also tested its inbound connections only until the first had arrived.

**Fix.** Once a peer has accepted no connection for a second, each large message also goes to it in fragments of up to 1 MB in all. Repetitions fill the gaps. That covers commands, merges, reports and entries.

The test then found a second fault. The new plan made the same machine the only stage, so no hop failed, and no other node's request reached the chain. A node that fails to connect now tells its peer so in a datagram. That one has up to four members dial back. If two of them try in each of two rounds, and no connection arrives, it announces that it is blocked. The leader replaces a blocked first stage, and a blocked voter as before.

**A regression,** found by a model-run tester of this fix. Each report erased the record of accepted connections, including the dial-back's own. One laptop with an outbound firewall thus had healthy machines marked as blocked, and they lost layers and votes. The node now counts its connections, and any new one refutes the report. In a cluster of two, the two kinds of firewall remain indistinguishable.
The test then failed once, probably because a router gives up before its connection times out, and so reported nothing. An attempt is now reported after 3 s.

**What remains.** Shards are fetched over a connection to their holder. The test failed 2 of 17 runs because the firewall began before the second copies were complete, so each of its machines now has the model. `layers_move_from_second_copies_once_the_firewall_of_the_leader_starts` awaits those copies instead. Status names the machine and its firewall. Sending shards in the other direction was not attempted.

**Rejected.** A connection in the other direction, or only a handover: the first fails if the command's machine has a firewall too, and the second takes longer than a command's timeout.

**Cost.** The first large message to such a peer takes a second longer. Two control messages, so wire version 12. A large message to a dead peer is also sent as datagrams.

**Tests.** `leader_whose_firewall_starts_later_commits_large_commands`, which failed in `model set` without the fragments and in its request without the detection; `outbound_firewall_of_a_member_marks_no_other_as_blocked`; fragments.rs.
