# Shard files that were absent at the start are not noticed when they return

Id: break3-models-3. Status: open.

Found by a model-run test of the fix for [reconnected drives](bug-returned-shards-forgotten.md).

**Symptom.** The only copies were copied back 5 s after the node had started. A minute later, status still said that no node had them.

**Cause,** by reading. Only files that disappear while the node runs are looked for again.

**Why it is open.** No fix was attempted, and it has no test yet. The candidate is to look for every shard of a known manifest.
