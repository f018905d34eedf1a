# A merge requested content that the model file no longer had

Ids: s3-break-final-1 and s3-break-final-2. Status: fixed.

**Found by** a model-run test of the merge of reloads.

**How it showed.** The source reloaded an edited file and stopped, the other machine ran `recover`, and the file was edited again before the source returned.
The template from before both edits kept serving, and a plan stayed loading, also after a restart of the source. The former template also stayed if two
other machines had each run `recover` and had merged before the source returned.

**Cause.** The source compared its file with the request once, at its start, and then forgot its earlier hashes. In the first case the merge committed the first edit afterwards.
In the second it dropped the reload, since it took the source's history for one that was merged already.

**Fix.** The merge's ordering is unchanged: each earlier correction of it had left another case. The source keeps its last 64 former hashes in `settings.json`, and reloads whenever one
is requested for 3 s (layerpool/src/node/source/former_models.rs). It does not if the state has a command or reload for that hash which the source did not know when it left the hash, or if
another member's source has the hash. A later `model set` and another source's reload are such records. So is the source's own reload, which therefore cannot repeat in one history.

**Cost.** The former content can answer for those 3 s and the reload, and for as long as the source is off. The delay lets a merge in progress commit its sessions and context.
A merge records no command. If the discarded side ran `model set` with a backup of the former content, on a machine that is off and unknown to the source, and the source
never saw that command, the source's content can replace it.

**Tests.** The three in crates/layerpool/tests/operations/merged_reloads.rs. The first two fail without the fix, and the third guards a later `model set`.
