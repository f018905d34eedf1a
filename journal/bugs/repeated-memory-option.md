# Repeating the first command undid `layerpool memory`

Id: F19. Status: fixed.

**Found by** model-run tests of the operator's commands and of the dashboard. After `memory 240MB`, a restart with the unchanged
`--memory 480MB` gave the cluster more than the owner allowed.

**Cause.** The option and the command wrote the same setting.

**Fix.** `memory` records the option that it replaces. `up` ignores that value, and says so. Any other `--memory` takes effect.

**Cost.** To return to the option's value, run `memory` again. A limit that an earlier release stored has no such record, so `--memory` still
replaces it once.

**Test.** `owner_commands::only_a_changed_memory_option_undoes_the_memory_command`.
