# An intact copy was matched with an older, damaged manifest

Id: operator-1, and a lead. Status: fixed.

**Found by** a model's reading of the code, and a model-run test of the operator's commands. The cluster had once served a file that differs
from the intact one in a chunk that the samples do not read. A member's intact copy then got the damaged file's hash. It was not used, or
that hash was requested again, and every node answered from the damaged weights.

**Cause.** The copy was compared with every stored manifest, in the order of their hashes, and the first match counted as its hash.

**Fix.** A copy is compared with the served and the requested model only, and again whenever they change. A member's stored source is compared
with the hash that it last had. A new request always hashes its source whole. If a copy passes the samples and fails when a shard is read,
status names it.

**Cost.** A member with a copy reads about 1% of it at a change to a model of the same shape.

**Test.** `model_changes::restarted_copy_is_matched_with_the_current_manifest`.
