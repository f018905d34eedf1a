# An upgrade that repeats `--memory` undoes an earlier `layerpool memory`

Id: s4-upgrade 3, the remainder of [F19](repeated-memory-option.md). Status: fixed.

**Found by** a model-run test of upgrades. After `memory 300MB` on the earlier release, this release's first start with the original
`--memory 1G` returned to 1 GB, as each such restart of the earlier release did.

**Cause.** Earlier releases stored the option and the command in one setting. A stored limit that differs from `--memory` therefore
means either a `memory` command or a changed option.

**Failed attempt.** Keeping a lower stored limit if the settings lack `is_memory_replaced`. The limit stayed at 300 MB, but an upgrade
that raised `--memory` from 1 GB to 2 GB stayed at 1 GB.

**Fix.** No rule can tell the two apart, so the migration keeps the lower value, which exceeds nothing that the owner has declared. It logs both
values and the `memory` command that selects the other. That is the failed attempt, with the missing warning. Refusing to start was rejected: a service would
restart forever.

**Tests.** `upgrade_with_the_first_memory_option_keeps_the_limit_of_the_memory_command`, `ambiguous_memory_limit_becomes_the_lower_value`.
