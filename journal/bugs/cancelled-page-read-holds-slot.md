# A request that was cancelled during its page read kept its slot

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. It is one part of G69.

**How it showed.** A client disconnected while 6,000 tokens were read over 50 Mbit/s. The next request waited 15 s, not 2 s.

**Cause.** A session frees its pages only after every stage has answered the read, and no message ended one.

**Fix.** A cancellation or a preemption sends `PageMessage::CancelRestore`, and each stage answers at once.

**Cost.** A new message. A preempted request reads those pages again.

**Test.** `request_that_is_cancelled_during_its_page_read_frees_its_slot` in crates/pipeline/tests/ring/durability.rs.
