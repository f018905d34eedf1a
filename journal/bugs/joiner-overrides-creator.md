# A joiner's copy dropped the creator's sessions and context

Id: F18. Status: fixed.

**Found by** three model-run tests. A machine that joined with `--model COPY` while the creator was downloading or hashing requested that
model with the default options, and the creator then dropped its own request.

**Cause.** Any node with a source requested it while the cluster had no model.

**Fix.** A node whose source is no copy declares that in its first gossip record. A joiner requests its copy only if it knows every member's
record, none declares a request and none is preparing a model. A cluster that `up --new` created without a model still takes a joiner's.
The committed state does not say who requested a workload, so the creator could not simply overrule the joiner later.

**Cost.** The cluster waits for the creator's download, although a joiner has the files. If the creator never returns, `model set` supplies the model.

**Tests.** `model_changes::joiner_waits_for_the_request_of_a_creator_that_still_hashes` and
`cluster_without_a_model_takes_that_of_a_joiner_and_follows_its_edits`.
