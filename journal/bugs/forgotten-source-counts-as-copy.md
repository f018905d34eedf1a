# A source that a restart would forget counted as a copy

Id: upgrade-2. Status: fixed.

**Found by** a model-run test of upgrades, hubs and removals.

**How it showed.** A desktop had opened a model in a refused `model set`, or served it before a change. A laptop set that model and was removed without `--force`.
After the desktop's next restart, no node had the shards.

**Cause.** The store kept every source that the process had opened, and counted each as durable. A start opens only those in the settings.

**Fix.** A source that is not in the settings is detached, like a deleted file: it still delivers shards, they count as no copy, and the node stores those that it needs.
A copy that `up --join --model` names beside a source that is in use is now stored too.

**Cost.** Such a node needs disk space for its shards. The optional field `additional_copy` in settings.json.

**Test.** `model_changes::source_that_a_restart_would_forget_counts_as_no_copy`.
