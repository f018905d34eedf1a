# `leave` succeeded although only one disk had it

Status: fixed by the second attempt.

**Found by** a model-run tester of the operator's tools.

**How it showed.** Of three machines, one was off and one left. After the loss of the third's disk and `recover`, the departed machine's link worked again.

**Cause.** Only `remove` waited for a second copy. Members refuse a node once its removal is committed, so it cannot ask them for their disks' state.

**First attempt.** The node counted the members that gossip called alive. A member that had just died, or whose disk took no write, counted as a copy.

**Fix.** The voters tell it unasked. For 10 s after a removal, each sends `RemovalStored` once two remaining members have synced it, or if only one remains. They keep the node's addresses for that, which the
transport forgets. Without that message, `leave` takes effect and exits with 1, and names the `remove` that confirms it.

**Cost.** Such a `leave` takes 10 s longer. Each removal costs each voter 50 datagrams.

**Tests.** `departure_that_only_one_disk_has_is_not_confirmed` and `departure_is_not_confirmed_while_the_other_running_member_cannot_store_it` in crates/layerpool/tests/cluster/access/departures.rs.
