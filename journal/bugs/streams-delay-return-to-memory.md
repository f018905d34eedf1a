# Running streams delay the return to memory

Status: open. The case `evening-takeover` fails on it, and CI does not run that.

**How it showed.** The studio's workstation returned 9 s after its kill. The leader committed a new chain in memory, which the streams' plan did not list. They stayed on the disks for another two minutes, and the new chain waited for their memory. No stream failed.

**Cause.** `decide_return` prefers a former chain that the streams' plan lists. But the leader sets `CurrentChain::stream_epoch`, and lists former chains, only for a faulty chain, so that preference never applies.
`stream_returns_to_its_former_chain_although_a_new_one_would_be_faster` passes all the same, so it does not test that preference.

**Proposed fix.** Give that decision the chain's `min_stream_epoch` and the former chains, as `job/relocation.rs` does for a slow machine.
