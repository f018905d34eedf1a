# A restarted source does not reopen the file of a replaced model

Id: F75 (a remainder). Status: open.

**Found by** a model's reading of the code; it has not been reproduced.

**How it would show.** After a change of model, an answer still runs on the old chain, and the stage that has the old model's
file restarts. It needs other nodes' copies of its layers. Without them, the stream fails after 60 s.

**Cause.** `adopt_served_source` replaces the stored source as soon as the new model serves, and a restart opens only the stored and the pending sources.

**Why it is open.** No fix was built. The settings would have to keep a source until its last chain has drained.

**No test.** The simulator has no model files. On real processes the outcome depends on a race with the backup copies, and the failure takes a minute.
