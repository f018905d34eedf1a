# The second copy was assigned to a disk that an added model filled

Status: fixed. Known as G9.

**Found by** a model-run tester.

**How it showed.** The spare had a third of the default model and a warning, and a machine with room had nothing. The model was lost with its file.

**Cause.** The planner counted no shard of an added or draft model.

**Fix.** Backups leave room for those models' stages, drafters and second copies, and are assigned again when that changes on a disk that cannot hold everything. Stages leave room for their metadata and last copies.

**Cost.** On tight disks, a standby can lack shards in favour of another model's second copy.

**Test.** `disks::retained_models::second_copy_avoids_a_disk_that_an_added_model_fills`.
