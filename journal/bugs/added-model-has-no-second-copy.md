# An added model got no second copy, and its deleted file was neither copied nor named

Status: fixed. Known as G14.

**Found by** a model-run tester.

**How it showed.** After the file's deletion, a restart lost the model. Two spares with room for it got no copy, and status said nothing.

**Cause.** The warning and the copy from the open file covered only the default model. A second copy needed twice its size on one disk.

**Fix.** Both cover every retained model. Second copies are divided among the disks shard by shard, and displace only third copies. They include draft models, prediction layers, waiting models, and a default model that has had no chain for a minute. Status names a model whose second copy fits nowhere, unless the cluster has one machine.

**Cost.** More background transfers, and a new warning in clusters with small disks.

**Test.** `disks::retained_models::deleted_file_of_an_added_model_is_named_and_copied` and `second_copy_of_an_added_model_is_divided_among_disks_and_status_names_its_absence`.
