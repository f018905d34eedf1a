# An edit of a former source replaced the selected backup

Id: s4-break-control 2. Status: fixed. [Only a command selects the model](../model-selection.md) now, and `merged_selections::edit_of_a_former_source_changes_nothing` replaces the expected failure.
The rest of this file describes the earlier design.

**Found by** a model-run test of recent changes to the control plane.

**How it showed.** `model set BACKUP` on another machine selected a file with the served hash. The former source's file was edited, its node restarted, and the edit served.

**Cause.** A source followed its file whenever the requested hash was an earlier one of that file, whichever source had been selected.

**Failed attempt.** A source recorded its present hash and `ControlView::model_revision` when it was selected or reloaded, and did not follow its file at another nonzero revision,
since another source's selection [raises it](merge-reloads-selected-backup.md). Its test passed once, and then failed under load, with the edit apparently still followed.
The cause was not found, and the change was dropped.

**Workaround.** Repeat `model set BACKUP`.

**Test.** `merged_reloads::edit_of_a_former_source_is_not_followed` is the expected failure.
