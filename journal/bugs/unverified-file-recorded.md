# A damaged model file was recorded as verified, and an incomplete split was served

Id: F26. Status: fixed.

**Found by** a model-run test of suspected wrong answers.

**How it showed.** One start without the hub accepted a damaged file of a Hugging Face cache without symbolic links. Later
starts had the hub's checksum and still gave wrong text. Separately, two splits with different boundaries lacked
`output.weight`, and the model answered with its embedding in that role.

**Cause.** The record of a verification named the file's version, and not the checksum that it had been compared with, if
any. `split.tensors.count` was never read.

**Fix.** The record names the checksum, and counts only while that is the known one. An earlier release's record counts only
for downloads and blobs, which always had a checksum. A mirror's entity tags are stored in the file list, so they apply to
cached files too. The splits must have `split.tensors.count` tensors.

The first offline start itself cannot verify such a file, since nothing on the machine has its checksum. It logs a warning.

**Cost.** A cache without symbolic links is verified once more after the upgrade.

**Tests.** `file_that_was_used_without_a_checksum_is_verified_once_the_hub_has_one` and
`splits_that_lack_an_optional_tensor_are_refused` in crates/model/src/tests/local_files.rs.
