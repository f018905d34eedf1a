# `leave` succeeded although only one disk had it

Status: partly fixed: as far as a departed node can tell.

**Found by** a model-run tester of the operator's tools.

**How it showed.** Of three machines, one was off and one left. After the loss of the third's disk and `recover`, the departed machine's link worked again.

**Cause.** Only `remove` waited for a second copy.

**Fix.** If several members remain and only one is alive, `leave` takes effect and exits with 1, as `remove` does. It names the `remove` that confirms it.

**Limit.** Members refuse a node once its removal is committed, so it cannot ask them for their disks' state, and goes by gossip. A second member that has died in the last seconds counts as alive.

**Cost.** Such a `leave` exits with 1.

**Test.** `departure_that_only_one_disk_has_is_not_confirmed` in crates/layerpool/tests/cluster/access/departures.rs.
