# `model set SOURCE` ended a forced placement silently

Status: fixed.

**Found by** a model-run tester's reading of the code.

**How it showed.** After `up --placement FILE`, `model set --sessions N` kept the stages, but `model set SOURCE` left them to the planner, even for the same model. Neither its output nor the manual said so.

**Cause.** A placement lists the layers of one model, so only a command without a source inherits it.

**Fix.** The command and the manual say that the placement no longer applies. Inheriting it was rejected: this is the only way to end a placement without a restart, and a change that fits only elsewhere would be refused.

**Cost.** None.

**Test.** `model_set_reports_that_a_source_ends_a_forced_placement`.
