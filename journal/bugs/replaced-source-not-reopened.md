# A restarted source does not reopen the file of a replaced model

Id: F75 (a remainder). Status: fixed.

**Found by** a model's reading of the code.

**How it showed.** After a change of model, an answer still runs on the old chain, and the stage that has the old model's
file restarts. It needs other nodes' copies of its layers. Without them, the stream fails after 60 s.

**Cause.** `adopt_served_source` replaces the stored source as soon as the new model serves, and a restart opens only the stored and the pending sources.

A member's copy was likewise compared only with the served and the requested model.

**Fix.** The settings keep up to three replaced sources if a chain of another model exists at the change. At a start, each draining model's manifest is compared by samples with those
sources and with the node's copy. A hub model that the user has deleted is not downloaded again.

**Cost.** The optional field `draining_sources` in settings.json.

**Test.** `interrupted_changes::restarted_stage_reopens_its_source_of_a_replaced_model`, on real processes.
Its first version changed to `synthetic:tiny` on a 500 MB node, and timed out. That was the test's mistake: the chains need 121 MB and 447 MB, so the new one waits for the
running answer, as docs/plans.md says. Run again by hand, it activated 4.9 s after the answer had ended. The test needs both chains loaded at once.
