# Consensus under lasting faults, and under mutation

## One bad disk stopped all elections

A candidate counts only the votes of its first quorum of pre-votes, whose markers it knew before asking. A voter with a
full disk granted the pre-vote, often first, and could never sync the vote. The simulator had missed this, because it
required progress only after healing.

`lasting_faults.rs` now gives the faulty minority the fastest links. Before the fix, 22 of its first 46 seeds committed
nothing within 15 s, and 24 of 32 where every quorum had a slow disk. Afterwards 300 further seeds of each passed.

- Counting late pre-votes looked simplest, and is unsafe: a late marker may postdate another voter's restart from an old disk.
- A node whose last write failed, or whose write has run for 250 ms, now neither campaigns nor grants a pre-vote.
- The wait for votes doubles with the gap between the term and that of the newest entry, which needs no new state.
- A leader whose heartbeats arrive and whose entries do not, as with a wrong MTU, steps down after 5 s.

## Mutations

Forty conditions and statements of elections, replication, confirmation and joint quorums were each disabled in turn. All
were compiled into one test executable behind a switch, since a build takes far longer than these tests. They ran against
the seeded consensus tests and the simulator's scenarios about voters, but not its 200 random clusters.

**Thirty survived,** among them sending a vote before its sync, acknowledging an unsynced entry, ignoring the old half of
a joint quorum, and voting before confirmation. We had expected a handful. The likely reason is that the defences overlap:
confirmation restores what a lost write forgot, and pre-vote stops most stale candidates.

`rule_tests.rs` checks each rule on one node with crafted messages. With it, none of the forty survives.
