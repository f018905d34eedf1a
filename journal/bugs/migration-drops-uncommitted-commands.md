# The migration dropped an uncommitted `up --model` and an uncommitted link

Status: fixed. Known as J7, and as H23, whose other parts are no loss: stored conversations are a cache of results that the new numerics make invalid.

**Found by** a model's review of this journal.

**How it showed.** After an upgrade from wire version 8, only a line in the log named the lost command.

**Cause.** The migration could not tell whether a later command had overtaken either.

**Fix.** The change of model names the request that it replaces. If the unconverted state still has that request, the change resumes against the converted
revision, so a later command on any machine still wins. The link is [imported with the stops that its node knew](imported-link-outlasts-stop.md).

**Cost.** One more write of `settings.json` in such a migration.

**Test.** `uncommitted_link_and_change_of_model_take_effect_after_the_migration` in crates/layerpool/tests/cli/data_directory/upgrade.rs.
