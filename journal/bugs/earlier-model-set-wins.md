# An earlier `model set` replaced or rolled back a later one

Id: F17. Status: fixed.

**Found by** model-run tests of the operator's commands and of the control plane. A `model set` that was still downloading or hashing, even
after Ctrl-C, replaced a model that a later command had confirmed. If it was refused, it restored the model from before both.

**Cause.** The compare-and-swap took its expected value at each retry, and the rollback was an unconditional second `set_model` from a view
that preceded the download.

**Fix.** A command reads the request's revision at its start, and the leader applies it only to that revision. The revision is the state
index of the row, which also advances when a command repeats the current workload: "keep this model" must defeat an abandoned download too.
An update of the profile is no command, and refuses none. The rollback is one conditional command at the leader, which requests the served
workload. On one node, a change waits for those that started after it, so the later one wins even if its source is slower. The requests of `up`
use the same condition.

**Cost.** A new refusal. Of two overlapping commands on different machines, the first to commit wins, and the other must be repeated, with its
hashes cached. `model set` needs a quorum before it reads the source. An abandoned download still runs to its end.

**Tests.** `model_changes::change_that_still_reads_its_source_yields_to_a_later_one`, and the simulation's
`earlier_command_is_refused_after_a_later_one_even_if_that_changed_nothing`.
