# Two tests of capacity failed beside compilers

Status: fixed. Users were not affected.

**Found by** a run of CI at 8308ad18 whose cores compilers shared.

**Cause.** A node leaves its cores to other programs, and then computes at 6% of its speed. Both tests have a stream that is preempted until another has produced about 2,000 tokens, and their client gave up after 120 s without an event.
Beside eight busy loops a core, the first test failed again after about that time. The second ignored its `flex` stream's outcome, so a timeout there shows as the assertion about end times that failed. That is inferred: its run was ended after 280 s.

**Fix.** The timeout applies to the tokens of all streams of a test together, and each stream must complete. The assertions and the requests are unchanged.

**Tests.** Those of crates/layerpool/tests/cluster/access/capacity.rs.
