# A requested model without a source made `remove` refuse every machine

Id: s3-operator-4 (a regression). Status: fixed.

**Found by** a model-run test of the operator's commands.

**How it showed.** The machine that ran `model set B` died during the distribution, and was removed with `--force`. `remove` of a spare without any shard of B then failed, since no other
machine had B. Status also said that the intact file of the served model had changed.

**Cause.** A request can arrive before its source's gossip, so any machine counted as a holder of shards that nobody announced, without a time limit. Status compared each node's source
with the requested model alone.

**Fix.** `remove` waits up to 10 s for members to announce the requested model, and then goes by the announcements. A source that supplies the served model is not reported.

**Cost.** Each `remove` takes 10 s longer until the request ends. A source whose gossip is over 10 s late is not protected. `model set` without a source
[needed another fix](options-inherit-orphaned-request.md).

**Test.** `model_changes::lost_source_of_a_requested_model_does_not_block_other_removals`.
