# One epoch never names two plans

## The problem

An epoch was a counter that skipped ahead when something suggested a restored disk: a changed creation time of `control.redb`, a second hard link,
a modification time before the creation time, or a silent member. Each test had a restore that defeated it
([snapshots](bugs/single-machine-copy-repeats-epoch.md), [older backups](bugs/pre-upgrade-backup-repeats-epoch.md)), and none covered three voters
that are all rolled back. A snapshot equals an ordinary restart in every byte, so no such test can exist.

## Options

| Rule | Covers | Cost |
| --- | --- | --- |
| Detect the restore | Copies into an empty directory | 60 lines of timestamp checks, and two open bugs |
| Continue from the clock after a recovery and after each restart of a sole voter | One or two machines | Three restored voters still repeat epoch 2 |
| Every epoch is the time | Everything | No user ever sees plan 2 |
| **Continue from the clock if a restarted voter has elected the leader** | Everything | Chosen. One flag in a vote |

The argument is Raft's own. A lost plan was committed by a quorum, and the quorum that elects a leader without it shares a voter with that one. That
voter has lost the plan, so it has restarted and has accepted no leader's entry since. It says so in its vote. A sole voter and a recovery are
the case of a quorum of one, and need no code of their own. A cluster whose leader dies while the other voters keep running counts on by one.

The leader commits only a lower bound, `min_next_epoch`. Raising the epoch itself, as before, made a restart look like a new plan.

A clock that is set back with the disk leaves a random gap, which [cannot exclude a repetition](bugs/clock-restore-repeats-epoch.md). Status, `/cluster/plans` and
every response therefore carry the plan's hash too.

**Cost.** Plan numbers have 16 digits after the first restart of a whole cluster, which includes an upgrade.

## No recovery without an operator

A sole voter that could not write asked a member to run a recovery. That forked the history whenever the voter later restarted alone, and it
lost a generation in simulator seed 643061. It now steps down and answers reports with `VoterCannotWrite`, so status on every member names the
disk and `recover`. Intact chains keep serving. A full disk rarely leads there any more, since [`control.redb` reserves its space](durable-commands.md).

## Tests

`old_disks_of_all_machines_repeat_no_epoch` (1, 2, 3 and 5 machines), `epochs_stay_consecutive_after_an_election_without_a_restarted_voter` and
`sole_voter_that_cannot_write_keeps_its_vote_until_a_member_recovers` in the simulator; `overwritten_state_of_every_voter_repeats_no_epoch`,
`backup_of_version_2_repeats_no_epoch` and `status_and_responses_have_the_hash_of_their_plan` on real processes.
