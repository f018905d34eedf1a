# A deleted model file counted as a copy

Id: F4. Status: fixed.

**Found by** a model-run test of the operator's commands.

**How it showed.** The model file was deleted while its node ran. Status had no warning, `remove` took the machine with
the only real copies, and after a restart no node had the model.

**Cause.** The open descriptor kept the source readable, so the node announced every shard and made no copy.

**Fix.** Each second, and before it confirms a copy, the store checks that the source's paths still have the size and
modification time that it opened, and that its shard files exist. A source that fails is *detached*. Its shards are
announced as volatile: peers may fetch them, but the planner, eviction and `remove` count no copy. The node copies its
own layers, its backup shards and every shard that no other machine has from the open file, and status warns.
A source whose path returns, as a network mount does, counts again.

A model-run test of this fix (models-6) found a regression: after `touch`, a machine whose `--disk` is below its layers fitted no later plan
until it restarted. The node now hashes a detached local source again, and attaches it if the weights are unchanged. A hub's cached file
is not reopened, since that would repeat a download that the user has deleted; it counts again after a restart.

Withdrawing the shards altogether was rejected: a node with a small `--disk` could then not hand the last copy to its peers.

**Cost.** One `stat` for each file and second. Moving or touching a model file that is in use starts copies, within
`--disk`, and one pass over the file. Gossip has two new fields.

**Tests.** `node_keeps_its_shards_when_the_model_file_is_deleted` in crates/layerpool/tests/disks/copies.rs,
`model_changes::rewritten_model_file_counts_as_a_copy_again`, and
`a_deleted_source_counts_only_for_the_shards_that_were_preserved` in crates/store/tests/exchange/copies.rs.
