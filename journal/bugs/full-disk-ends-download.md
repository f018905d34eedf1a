# A disk that was briefly full ended a download and its node

Id: F56 (the download; see also `full-disk-prevents-start.md`). Status: fixed.

**Found by** model-run tests of model sources and of the operator's commands.

**How it showed.** Another program filled the disk for 3 s, and `up` exited with "No space left on device".

**Cause.** A failed write in the model cache was final.

**Fix.** Storing the file list, verifying, downloading and scanning wait for free space and then resume, for as long as they
would wait for the hub. Status names the full disk.

**Cost.** A resumed download hashes its partial files again.

**Tests.** `download_waits_while_the_disk_is_full` in crates/model/src/tests/hub_faults.rs.

A later model-run test found that a first start without the hub still exited, when it stored the Hugging Face cache's commit. That write now waits too:
`hub_sources::first_start_without_the_hub_waits_while_the_disk_of_the_cache_is_full`.
