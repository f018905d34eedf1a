# A node answered 503 "the cluster has no model yet" just after `upgrade`

Status: fixed.

**Found by** a model-run tester of the operator's tools, as a lead.

**How it showed.** Three requests of one run got that answer, or "fetching the model's tokenizer", at once.

**Cause.** A request waited for the tokenizer only while a chain was intact. Until gossip arrives, a restarted node takes every chain for broken.

**Fix.** It also waits if the tokenizer is on the disk. The first message appears only without a model.

**Test.** `request_to_a_node_that_has_just_restarted_waits_for_its_tokenizer` in crates/layerpool/tests/cluster/model_sources.rs.
