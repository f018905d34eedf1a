# `remove` and `leave` ignored a model that was still being distributed

Id: operator-11. Status: fixed.

**Found by** a model-run test of the operator's commands.

**How it showed.** A laptop ran `model set` and was removed, without `--force` or a warning, while a stage fetched from it.
The plan stayed pending with shards that no node had.

**Cause.** The last-copy check looked at the served model alone.

**Fix.** It covers the requested model too, so `remove` is refused and `leave` warns.

**Cost.** `remove` verifies both models during a change.

Gossip can be a second behind a request, which a test of this fix showed. So `remove` first synchronizes its state, and waits
until members have announced the requested model (orphaned-request-blocks-remove.md).

**Tests.** `model_changes::only_source_of_a_requested_model_is_not_removed` runs `remove` on real processes. `requested_model_is_checked_beside_the_served_one` in
crates/layerpool/src/node/admin/last_copies.rs checks the choice of models.
