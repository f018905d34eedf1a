# A full disk prevented a member's start

Id: F56 (the start; see also `full-disk-ends-download.md`). Status: fixed.

**Found by** a model-run test of suspected faults. The second cause was found by reading.

**How it showed.** On a full Btrfs disk, `up` exited with "cannot use control.redb: No space left on device". It also exited if an
option had changed and no space was reserved for the settings, as after an upgrade on a disk that was already full.

**Cause.** Reading the state opened redb for writing, and a failed write of the remembered options was fatal.

**Fix.** The state is read from a copy in memory. Options and join hints that cannot be stored apply to this start, with a warning
for the options. Creating or joining a cluster still fails without space, since the credentials must be durable.

**Cost.** The next start may not remember such options.

**Tests.** `loading_writes_nothing_even_after_a_crash`, `member_restarts_with_changed_options_that_cannot_be_stored`.
