# A restart undoes an owner's command that the disk could not store

Status: partly fixed. No fix is possible for a restart before the disk takes a write. Known as the first part of H25.

**Found by** a model's review of the history.

**How it shows.** On a stalled disk, or a full one that always copies on write, `pause` and `memory` take effect and exit with 1. A restart then undoes them.
A revocation survives if any member has heard of it.

**Fix.** A failed write was never repeated, so a restart undid the command even days after the disk had recovered. The node now repeats it every second.

**Why the rest cannot be fixed.** A machine that completes no write has the same disk as before the command, and so starts the same way. Other members could remember the
command, but a node must obey its owner when it is alone, and its own disk could then contradict them. Undoing the change at once would take the machine from its owner.
No confirmed command is lost: the exit status and the message say what happened. `upgrade` does not restart such a node.

**Tests.** `owner_command_is_stored_once_the_disk_works_again` passes, and `owner_command_that_cannot_be_stored_outlasts_a_restart` in crates/layerpool/tests/cluster/access/finality.rs is expected to fail.
