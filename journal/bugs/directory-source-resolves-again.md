# A new file in a model's directory ended the service at the next start

Status: fixed.

**Found by** a model-run tester, at 910bf054.

**How it showed.** After a second quantization or a newer snapshot had been downloaded into the selected directory, a restart served nothing. Status said that the source had changed, although the selected file was intact.

**Cause.** The selection records the directory, and each opening chose its file and its snapshot anew.

**Fix.** If the directory's present model is not the selected one, the node compares its other GGUF files, projectors and snapshots, and uses the one that has the selected content. Recording the file would not have helped the selections that exist.

**Cost.** The other files of the same shape are hashed once.

**Test.** `new_file_or_snapshot_in_the_selected_directory_changes_nothing` in crates/layerpool/tests/cluster/operations/model_changes.rs.
