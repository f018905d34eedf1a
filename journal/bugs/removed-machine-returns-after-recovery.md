# A removed machine was a member again after a lost disk and `recover`

Status: fixed. Known as G46. Restoring the last member's disk while the removed machine was off is [another bug](restore-undoes-unseen-revocation.md).

**Found by** a model-run tester, from a remainder in this journal.

**How it showed.** One of three machines was off, and `remove` expelled a second. The third's disk was lost. After `recover` on the first, the removed machine
was admitted, and so was a new one with the replaced join code.

**Cause.** The removal left one voter, and committed on its disk alone. The removed machine kept its notice only in memory.

**Fix.** If other members remain, `remove` exits with 0 only once two of them have synced it. Otherwise it is in force, exits with 1, and can be repeated. The
removed machine stores its notice, and repeats the removal to any leader that still answers it.

**Rejected.** Relying on the stored notice alone: a newcomer with the old code can arrive first, and a stolen machine repeats nothing. Storing a refused
handshake too: any peer could then make a machine remove itself.

**Cost.** After a recovery, removing one of several lost machines exits with 1 until another member runs or the last lost one is removed. `control.redb` has a
new optional field. The reproduction script now ends at the unconfirmed removal, which it counts as absent.

**Tests.** `removal_is_confirmed_only_once_a_second_remaining_member_has_stored_it` and `removed_machine_repeats_its_removal_to_a_restored_voter` in
crates/layerpool/tests/cluster/access/finality.rs.
