# A merge returned to a former hash after two reloads, or a reload and a command

Id: the remainder of s3-break-store-2. Status: fixed.

**Found by** the model that wrote the [first fix](merge-discards-reload.md), by reading. It was reproduced on control states, not on separate processes.

**How it showed.** During a fork, the source's side reloaded its model twice, or reloaded it and then ran `model set --sessions` before the other side did. After the merge the
metadata from before the fork was requested for good.

**Cause.** The state recorded only the request that the latest reload had replaced, and a merge used it only while that reload was the latest request.

**Fix.** The state records the former and the new hash of each reload. A merge first selects the later command. If one history has reloaded that command's model and the other lacks that
reload, the merge follows the successors to that history's current model, and requests it with the command's options.

**Rejected.** Keeping the former hashes on the source's node. It cannot tell a merge from a deliberate `model set` of an old copy that ran while it was off. The state can: a history
in which that command ran has the reload too.

**Cost.** About 80 bytes of committed state for each reload, which are never removed. A `model set` of the edited file is a command and no reload, so a later
command of the other side still replaces it.

**Tests.** `merge_keeps_the_latest_content_after_several_reloads_and_commands` and `outdated_state_does_not_undo_a_return_to_a_former_content` in crates/control/src/merge.rs.
