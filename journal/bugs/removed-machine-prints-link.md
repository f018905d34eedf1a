# `share` and `invite` succeeded on a removed machine

Id: a lead of the upgrade test. Status: fixed.

Found by a model-run test of upgrades. Both printed something that no longer works, and exited with 0.

**Cause.** Only `approve` and `recover` checked whether the machine knows of its removal.

**Fix.** Both fail with the same message as those.

**Cost.** None.

**Test.** `removed_node_and_the_old_join_code_are_refused` in crates/layerpool/tests/operations.rs.
