# A copy was matched with an older manifest

Id: a lead. Status: fixed.

**Found by** a model's reading of the code, and then reproduced. Two models differ in one byte that the samples do not read. A member's copy
of the current one was registered for the older one, so the member fetched the whole model.

**Cause.** The copy was compared with every stored manifest, in the order of their hashes, and the first match won. No wrong answer was possible,
since each shard is verified when it is read.

**Fix.** The copy is compared with the served and the requested model only, and again whenever they change.

**Cost.** A member with a copy reads about 1% of it at a change to a model of the same shape.

**Test.** `model_changes::restarted_copy_is_matched_with_the_current_manifest`.
