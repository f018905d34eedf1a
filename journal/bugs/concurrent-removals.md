# Two simultaneous removals took a shard's last copies

Id: F5. Status: fixed.

**Found by** a model-run reading of the code, and then a test with two commands at once.

**How it showed.** Two `remove` commands without `--force` both succeeded, and no remaining node had the model.

**Cause.** Each command checked gossip for another holder, and nothing tied that check to the commit. A copy that was
announced also counted if it was corrupt.

**Fix.** The command carries the number of removed nodes that it saw, which only grows, and the leader applies it only while
that number stands. Otherwise the node checks again. Each shard of the machine needs a holder that has just read and verified
its copy. For an hour, that holder evicts nothing on the strength of the departing machine's copies, which closes the same
race with eviction.

A holder can still fail right after the check. `leave` and `--force` only warn, as documented.

**Cost.** `remove` takes as long as the other machines need to read the removed machine's shards, in parallel. The command
has one more field.

**Tests.** `only_one_of_two_removals_that_were_checked_together_applies` in crates/control/src/simulation/removals.rs,
`corrupt_copy_does_not_justify_a_removal` in crates/layerpool/tests/disks/copies.rs, and
`no_copy_is_evicted_in_favor_of_a_node_that_is_being_removed` in crates/store/tests/exchange/copies.rs.
