# A merge replaced a selected backup with the other history's edit

Id: none. Status: fixed.

**Found by** the model that fixed [a related bug](merge-requests-vanished-edit.md), on the builds before and after that fix.

**How it showed.** The source reloaded an edit while another machine was off. That machine ran `recover`, and then `model set` with a backup of the unedited file, which
was the content that its history still served. After the merge, the edit served.

**Cause.** The state recorded a command only if it changed the model's hash. This one equalled `model set --sessions` there, which a merge
[combines with the reload](merge-discards-reload.md).

**Fix.** A command that keeps the hash, and names another file than its node's source, is followed by a reload to the same hash. A merge takes that record for
a return to this content, and follows no reload that the command's history lacks. A command that names the node's own source again records nothing, so that a later edit of it still wins.

**Cost.** One more commit, and about 80 bytes of committed state, for each such command. No message or format changes. If the quorum is lost between the two commits, the node logs a warning and the
record is missing. Like any other `model set`, the command also outranks an edit that the other history reloads later.

**Test.** `merged_reloads::backup_that_a_recovered_node_selects_outlasts_the_merge`.
