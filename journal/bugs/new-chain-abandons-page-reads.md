# A new chain abandoned its page reads, and a backup never copied skipped pages

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as G60.

**How it showed.** After a drain over 100 Mbit/s, a follow-up of 10,000 tokens had 2,240 cached and took 59 s, where reading takes 21 s. A spare whose disk had been full for one conversation
had 17 of 800 kB, 25 s after space returned.

**Cause.** A read may take as long as computing would. Until it had timed a long prompt, every scheduler assumed the speed of six machines. A source lists each page once on a connection.

**Fix.** Until then, the timeout is twice the time at the nodes' measured speeds. A backup lists all of its source's pages again once its size limit exceeds its lowest value by an eighth,
and while it has skipped any, with a delay that doubles up to five minutes. A list of skipped files would miss the evicted ones.
A node gossips the bytes that it has skipped, and status counts them as missing from its standbys, which it had called ready.

**Cost.** A new chain waits longer for a slow disk before it computes. A backup with a full disk receives a listing of up to 1 MB every five minutes.

**Tests.** `new_chain_may_read_for_as_long_as_its_nodes_would_compute` in crates/pipeline/src/scheduler/tests/reuse.rs. `backup_copies_evicted_and_skipped_pages_once_its_disk_has_room` and
`backup_copies_a_page_again_after_its_write_has_failed` in crates/page-store/tests/store.rs. `standby_is_not_ready_while_it_cannot_store_pages` in crates/layerpool/tests/cluster/disks/copies.rs.
