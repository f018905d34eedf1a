# A mirror's temporary 404 was pinned as an empty file

Id: break2-workload-3 (a regression). Status: fixed.

**Found by** a model-run test of that day's fixes to model sources, hubs and shards.

**How it showed.** A mirror that lists no sizes lacked a file during the first use. The model was then served with an empty chat template, or refused as truncated, also after the mirror had the file.

**Cause.** A 404 gave the size 0, the file list is stored for good, and an empty file is not verified.

**Fix.** Only 416 means empty. After a 404 the size stays unknown, and a model that needs the file fails with its name. Each later use asks for the unknown sizes of the pinned commit,
and stores those that it gets. A failure of that request does not affect models that do not need the file.

**Cost.** Each opening of such a repository sends requests until the mirror has all files that could belong to a model.

**Test.** `file_that_a_mirror_lacks_at_first_is_used_once_it_exists` in crates/model/src/tests/hub_faults.rs.
