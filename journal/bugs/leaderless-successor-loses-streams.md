# Streams on a chain that served without a quorum failed at a short outage

Id: break2-chains 3. Status: fixed.

**Found by** a model-run test of the fixes to exits and drains.

**How it showed.** The quorum was lost while a new chain loaded, and [that chain served](quorum-loss-during-drain.md). Its stage
froze for 14 s, or restarted as the voters returned. The streams failed with "the chain is being replaced", although it served again
seconds later.

**Cause.** The chain counts as active only while all its stages are alive and there is no leader. Otherwise it is pending again, and
routers awaited no pending chain.

**Fix.** A stream awaits its own chain in any phase, with the usual timeouts, until that chain is removed or replaced.

**Cost.** None. New requests do not await such a chain: during the outage they get 503 after 15 s.

**Test.** `streams_await_a_chain_that_is_pending_again_and_new_requests_do_not`, on the routing table.
