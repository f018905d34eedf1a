# The control state outgrew its reserved space

Status: fixed for a row of up to 256 KiB.

**Found by** `owner_controls_work_on_a_full_disk_and_survive_a_restart`, which failed in about half of its runs.

**Cause.** With a model of 96 layers the row has about 190 kB, for which redb allocates 256 KiB. After a few commits the file needed 1.33 MB, and only 1 MiB was reserved. So a full disk refused a commit.

**Fix.** The reserve is 2 MiB. It still does not grow with the row.
