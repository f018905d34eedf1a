# Only a command selects the model

## The problem

The committed workload had a hash and no source. Each node guessed whether its file was the cluster's, and committed a reload when
that file's hash changed. A merge then reconstructed the user's intent from commands, reloads and plans. Four open bugs undid a
`model set`, and two of them were regressions of earlier fixes. A restart could also change the weights through a hub's reply.
`node/source*` had 1,717 lines in 15 files and no unit test, and twelve settings tracked sources.

## The design

A `ModelSelection` has a revision, the workload with its manifest hash, and the machine and exact location of its source. Only `model set`
and an `up` with changed arguments create one. A node pairs each of its sources with each model in use, and a source supplies the
shards whose hashes match. It also stores the metadata shard, which an edit of the file's header would otherwise lose.

`node/models/` had 1,240 lines and 140 of unit tests when it replaced that directory. The cost for users is one command after editing a
template or updating a hub's model, which status names.

## Options

| Question | Rejected | Chosen |
| --- | --- | --- |
| Which request a merge keeps | The served one, which loses a waiting request whose command had succeeded. The requested one, with which a late member revives a refused command | The *confirmed* one. A `model set` that can still fail is provisional until it serves, and takes no part in a merge |
| What a withdrawal restores | The served selection. That drops a confirmed one that waits for memory, which a lagging member would then merge back | The confirmed one, whose revision therefore never decreases |
| The condition of a commit | The requested revision, which a withdrawal restores, so that a late duplicate applies again | The highest revision so far |
| Telling a discarded command from a member's lag | Generations and epochs, since a command may commit no plan | The last 64 confirmed revisions |
| Reopening sources | The committed ones alone. A draining model, and a file that has the weights of another machine's selection, lose their source | Also a local list, which each new selection prunes |
| Sources after an upgrade | Hashing them again, which delays service by the time to read 420 GB | They become copies, which are compared by samples |

Two forked histories that both ran a command are ordered by the clocks of the machines on which the commands ran.

## Wrong guesses

- I assumed that `hf:OWNER/REPO@COMMIT` names exact content. A mock mirror that lists its newest commit for every revision made the node
  download other weights. They were not served, but neither was the intact copy in the Hugging Face cache. The listing's commit is now compared.
- The new metadata format made the metadata the largest shard of a small model. A test that damages the largest file then showed that
  `remove` verified only weights, and could take the last intact copy of the metadata.
- Merging two warnings into one fact made an edited template reassign the backup copies, as a lost file does. One run moved 112 MB for a
  model of 128 MB, probably for that reason. Only missing weights count now.

A model-run test of the result found two more ways to undo a `model set`, both older than this design:

- A cut-off machine's `up --model` replaced whichever revision it found on reconnecting. It now replaces a revision that it had missed only if that
  precedes its own start, by the two machines' clocks. Never replacing one would ignore the command of a machine that was merely off.
- A restored disk forgot that its `up --model` had already run. The committed state now has the hash of each machine's last such command.
  That alone ignored a deliberate repetition after a start with other arguments, so the settings have the hash too, and only a difference means a restore.

## Checks

The simulator records each command. Every committed selection must equal one of them, and within a history the confirmed one never
returns to an earlier command. A planted reload at start-up is caught. A seeded scenario runs confirmed and withdrawn commands on both
sides of a fork, with a member that returns late.

One external script, `hub_update_ignored.py`, expects a restart to adopt a hub's new commit, and is obsolete.
`new_commit_serves_only_after_model_set_even_if_the_cache_is_deleted` replaces it.

## Limits

- `model set --context` for a first model that has not been downloaded works on the machine that will download it. Other members name that machine.
- A sole member that has lost `control.redb` has no selection. It needs `up --model` or `model set`.

## A stalled load blocked `model set`

A relay that restarted without its hub waited for shards that no member had. After 120 s the leader excluded it for making no progress,
so it could not take another model either. Its header request also waited silently for up to 24 hours. Such a wait is no stall now, and
status names the hub's error after 2 s. A hub that fails while its relay runs still counts as that node's stall.

A restarted leader assumes that an unreported chain has streams, and gives it 60 s to reload. That delayed the same remedy, so the
assumption does not apply while a shard has no source and no member is opening one.
