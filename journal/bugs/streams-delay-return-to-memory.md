# Running streams delay the return to memory

Status: open. The case `evening-takeover` fails on it, and CI does not run that.

**How it showed.** The studio's workstation returned 9 s after its kill. The leader committed a new chain in memory, which the streams' plan did not list. They stayed on the disks for another two minutes, and the new chain waited for their memory. No stream failed.

**Cause.** `decide_return` searches for the best new chain, and ignores the former chains that the streams' plan lists.

**A failed fix.** dd4ba500 preferred those chains. But the leader sets `CurrentChain::stream_epoch`, and lists former chains, only for a faulty chain, so that preference never applied, and its code was deleted.
Its test passes without it, and is now `former_chain_serves_again_with_a_running_stream_after_its_machine_restarts_with_a_larger_budget`. No simulator test reproduces this bug.

**Proposed fix.** Restore that preference, and give the decision the chain's `min_stream_epoch` and the former chains, as `job/relocation.rs` does for a slow machine.
