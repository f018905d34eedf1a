# Status called a standby ready while it got no pages

Status: fixed. A remainder of G60.

**Found by** a model-run tester, at 910bf054.

**How it showed.** The spare's or the stage's disk stalled, or the path between them dropped packets. Status called the standby ready for 40 s, and the takeover computed 13,000 of 16,000 tokens again.

**Cause.** The task that publishes missing bytes waited for the disk. A backlog counted only once a disk thread had measured it. A stage counted neither queued nor dropped writes, and a backup no unreachable source.

**Fix.** Each of those counts after 2 s. A backup whose source falls silent after new files checks the path with one connection.

**Limit.** A path that fails while no answer runs is noticed within 25 s.

**Cost.** Status can show one missing byte where the amount is unknown.

**Test.** `pages_count_as_missing_while_their_write_is_late_or_their_source_does_not_answer` in crates/page-store. The stalled disks were checked with the tester's script only.
