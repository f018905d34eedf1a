# A late member of a merged history undid the `model set` of a restored file

Id: s3-break-last-1 (a regression). Status: fixed. [Only a command selects the model](../model-selection.md) now, and `member_that_missed_a_return_to_the_former_model_changes_nothing` replaces the expected failure.
The rest of this file describes the earlier design.

**Found by** a model-run test of the latest fixes.

**How it showed.** One side of a fork reloaded an edited model file, and the histories merged. The user restored the file and ran `model set`. When another member of the
discarded history returned, the cluster requested the abandoned edit again.

**Cause.** The merge [combines a reload](merge-discards-reload.md) with the other history's command for the former hash. It took every such command for a change of options,
since the surviving history had no record that it had left that hash and returned to it.

**Fix.** The state records each reload, and each command that changes the model. A merge follows no reload of a model to which the other history has changed since the fork, and none
from a member whose plans are older than those of a history that is already merged. The request that a merge
itself commits is a message of its own and selects nothing, so a late member can still add a second reload.

**Failed attempt.** The first version kept one record for each hash, and compared state indices of two histories. The tester's case with three reloads showed it.

**What remains.** A late member of the discarded history can bring an intermediate reload back, if that history's later reloads committed no plan: nothing in the surviving state
shows that the member is outdated. The source [then reloads its present content](merge-requests-vanished-edit.md) after 3 s. While it is off, the request stays.
In a model-run test with three nodes, the edit's plan stayed loading without that reload, and was gone with it.

**Cost.** A new message, and about 80 bytes of committed state for each change of model, which are never removed.

**Tests.** `late_member_of_a_merged_history_adds_its_reload_unless_a_command_has_restored_the_model` and the other two `late_member_` tests in crates/control/src/merge.rs.
`member_that_missed_a_reversal_without_a_plan_changes_nothing` is the expected failure.
