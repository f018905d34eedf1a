# A spare with a read-only disk kept all second copies

Status: fixed.

**Found by** a model-run tester.

**How it showed.** A healthy spare fetched nothing, and the model was lost with its file and one stage.

**Cause.** Only a full disk lowered the declared disk budget, so the planner saw room.

**Fix.** After a failed backup, the node tests a write each second. While that fails, it declares a disk budget of zero, and status gives the error.

**Cost.** No new stage goes to that node, even if it has the shards.

**Test.** `disks::retained_models::second_copy_avoids_a_disk_that_accepts_no_write`.
