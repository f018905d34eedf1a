# `model add` behind a firewall replaced a serving model by one that nobody could fetch

Status: fixed.

**Found by** a model-run tester, at abf0dd45.

**How it showed.** A member whose inbound connections are blocked ran `model add FILE` with the name of a serving model. It exited with 0, and the name then answered 503 for good, with a text that blamed memory and disks.
`model set FILE` there was refused, but told the user to switch that machine on.

**Cause.** The leader neither places on a blocked member nor counts it as a source. The command's check did both, and status attributed every other failed placement to a shortfall.

**Fix.** The check ignores the memory of blocked members, and refuses a replacement if only they have one of its shards. Status and both commands name the firewall. A new name is still added, and waits.

**Cost.** The check knows only the shards that members announce, so unannounced ones of a former model do not count.

**Test.** `model_that_only_a_machine_behind_a_firewall_has_replaces_none`.
