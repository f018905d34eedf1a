# `remove` expelled the only holder of an added model

Status: fixed.

**Found by** a model-run tester, at eeb1596.

**How it showed.** `layerpool remove` without `--force` succeeded for the only machine that had an added model's shards, and `leave` on it gave no warning.
The model did not serve again, even after a machine with room had joined.

**Cause, from the code.** `list_workloads` in node/admin/last_copies.rs has only the served and the requested default model.

**Fix.** That list has the added models too, and each gets a [second copy](../added-models.md#a-second-copy).

**Test.** The tester's script no longer shows either case. In the repository, only the second copy has a test.
