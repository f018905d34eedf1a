# An automatic reload outranked a confirmed `model set` in a merge

Id: s3-operator-2 (a regression). Status: fixed.

**Found by** a model-run test of the operator's commands.

**How it showed.** A pair's voter was off, and the member ran `recover` and `model set B`. The voter then started alone, and its model A had another hash, through an upgrade or
an edit. After the merge both served A, although B was the only command.

**Cause.** A changed source was requested like a `model set`, so it got the present time, and the merge took it for the later command.

**Fix.** A reload is a request of its own kind. It keeps the time of the request that it replaces, and the state records that request. A merge keeps the reload, served or not, only if
the surviving history still has exactly that request, or [other options for its model](merge-discards-reload.md). Discarding every reload would have left the former metadata in use for good.

**Failed attempt.** The first version took a state from before a second reload, back to the former content, for the newer one. An existing test on real processes showed it.

**Cost.** A new message, and a new last variant of `WorkloadRole`. It first recorded [only the latest reload](merge-discards-repeated-reload.md).
Commands of earlier releases have no time, so between such a command and a reload the surviving history decides.

**Tests.** `reload_survives_a_merge_unless_the_other_history_has_set_a_model` in the control simulator, and `reload_replaces_only_the_request_that_it_has_reloaded`.
