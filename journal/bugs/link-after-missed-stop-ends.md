# A link ends if its machine hears of an earlier `share --stop` only afterwards

Id: control-1. Status: fixed by [committing before success](../durable-commands.md), which replaced the mechanisms and the tests below.

**Found by** a model-run test of the fix for [links of machines that are off](share-stop-misses-uncommitted-link.md).

**Symptom.** A machine was off during `share --stop`. It started before the voter, and `share` printed a link, which ended when the
voter started.

**Cause.** A link ends with every stop that its machine did not know of at its creation.

**Fix.** A restarted machine creates no link until it has confirmed its state.

**Open.** A running machine that is cut off can still miss a stop, and so can any machine while the stop is stored only on one that
is off. Only clocks could order the two commands, and with a wrong clock a stop would leave a link valid. So the link ends, and
`share` prints a new one. Without a quorum, `share` warns of this.

**Tests.** `node_that_missed_a_stop_shares_only_after_it_has_confirmed_its_state`; the expected failure
`link_outlasts_an_earlier_stop_that_its_node_has_missed`.
