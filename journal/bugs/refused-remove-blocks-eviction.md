# A refused `remove` blocked evictions for an hour

Status: fixed.

**Found by** a model-run tester of the operator's tools.

**How it showed.** `remove` was refused for an added model, and a later `model set` failed because a machine would not evict its second copies.

**Cause.** A holder that confirms a shard stops relying on the departing node's copies, and only a timeout of an hour ended that.

**Fix.** Each attempt has an id, and a refusal cancels it on the holders that it has asked. A concurrent attempt keeps its own mark, and so does a removal that a leader may still commit.

**Cost.** A new request, in wire version 11. A holder that the cancellation does not reach keeps the timeout.

**Test.** `copy_is_evicted_once_every_attempt_to_remove_its_other_holder_is_cancelled` in crates/store/tests/exchange/copies.rs, and the tester's script.
