# No test paused a gateway before the model had a second copy

Id: KB44. Status: fixed.

**Found by** a model's review of changed tests. The test of the share link's name once paused the creator while it had the only copy of the model, and got
an error instead of an answer. It then waited for the backups first.

**Cause.** The wait is right: no machine can answer without the weights. But other promises hold in that window, and nothing checked them through a gateway.

**Fix.** A second test keeps the window open, with links on which a copy takes minutes, and pauses the creator. The name must move to another gateway, which accepts
the link's key. Every request there must end with a 503 or an error event, which must come to name the missing shard, and `/health` must fail. Once the creator is back, the
same request must give the same text as before. The product needed no change.

**Failed attempt.** The test first started all three machines together. In three of six runs the first plan chose another one, which fetched the whole model and
rightly answered. The creator now serves before the others start, and the test asserts that they have no full copy; six of six runs passed.

**Cost.** About a minute of one test, mostly waiting.

**Test.** `gateway_names_the_cause_while_the_only_copy_is_away_and_serves_after_its_return` in crates/layerpool/tests/access/sharing.rs.
It fails if the planner's error no longer says that no present node has the shard.
