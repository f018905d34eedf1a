# Undoing an edit of a model's metadata was ignored

Id: F25. Status: fixed.

**Found by** two model-run tests. After a chat template or a RoPE setting had been edited and restored, the cluster kept answering with the
abandoned one, or stopped if the source was the only holder.

**Cause.** A source counted as unchanged if the store had its manifest, and manifests are never deleted.

**Fix.** The settings record the hashes that the source has had since the cluster last agreed with it. The cluster follows the source if its
model is one of them, so an edit of a source that `model set` has superseded changes nothing. A hub source is followed also when its verified
weights have changed. A local file with other weights may be damaged or half copied, so status names it and `model set` adopts it.

**Cost.** New optional fields in `settings.json`. At the first start after the upgrade no hash is recorded, and the earlier rule applies once:
a cluster that is already stuck on an abandoned edit needs `model set SOURCE`.

**Test.** `model_changes::edit_of_the_metadata_and_its_reversal_are_followed_and_other_weights_are_named`.
