# A former source undoes a merged, later `model set`

Id: s4-break-control 1 (a regression of [this fix](merge-requests-vanished-edit.md)). Status: fixed. [Only a command selects the model](../model-selection.md) now, and the test passes in `merged_selections`.
The rest of this file describes the earlier design.

**Found by** a model-run test of recent changes to the control plane.

**How it shows.** Node a edits the cluster's first model file and runs `model set`. Nodes b and c each run `recover`, b selects a backup of the unedited file, and c's history survives
the merge with b's request. If a starts while b is off, the edit serves again after 3 s.

**Cause.** The request that a merge commits leaves no record, so the first model's revision is still zero. `find_former_source` takes zero for a request that no command has made.

**Rejected, by reading.** A rule without revision zero, or without records of hashes that a command has replaced, also stops the reload after a
[late member](late-member-undoes-restored-model.md) requests an abandoned edit. The source has the same record and view in both cases.
A fix needs the merge to commit the discarded history's selection, which changes a wire message.

**Workaround.** Repeat `model set BACKUP`.

**Test.** `merged_reloads::merged_command_outlasts_the_return_of_a_former_source` is the expected failure.
