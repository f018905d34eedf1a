# A leftover `control.redb` replaced another cluster's state

Id: F2. Status: fixed.

Found by a model-run test of suspected faults.

**Symptom.** A machine joined a healthy cluster with the `control.redb` of an older one. Within 15 s every voter held the older
cluster's voters, members, model and keys, for good.

**Cause.** The file named no cluster, and every node adopts any member's higher version. A node with a full disk even wrote the
file again after its owner had deleted everything.

**Fix.** Format 3 stores the cluster id, and another cluster's file is renamed, not loaded. Formats 1 and 2 have no id. Such a
file is renamed when its directory enters a cluster (there is no `cluster` file), or if it does not list the node's own id;
otherwise it is migrated at the next write. Renaming keeps the data of someone who deleted `cluster` by mistake.

**Cost.** A new storage format, which earlier releases refuse.

**Tests.** `state_of_another_cluster_is_renamed_and_not_loaded`, `joiner_with_the_state_of_another_cluster_changes_nothing`, and
`plan_keys_and_removal_of_version_2_survive_the_migration` on a directory that the second release wrote.
