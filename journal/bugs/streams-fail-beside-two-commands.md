# Streams failed during two concurrent commands

Status: partly fixed. A standby that needs a drained machine or a lowered budget cannot take over, and `stream_outlasts_the_loss_of_a_stage_after_the_drain_of_its_spare` is an expected failure. [A replaced model has no standby](replaced-model-has-no-standby.md) is a separate bug.

**Found by** a model-run tester of the fixes, at f79753b3. A second one found the absent router, the draining stage and the lowered budget at 9a8a042d.

**How it showed.** With no fault, a `drain` beside a `model set` failed two streams with `chain_failed`. Plan 7 followed the drain's pending plan 6 after 47 ms. In the same run, one stream failed during `pause` beside a change of context.
About 40 targeted trials passed. The simulator missed it because its streams moved in no time, and also onto draining chains, which a router does not use.
With both corrected, a `pause` beside `model set` failed 20 of the first 41 seeds, and a `drain` one of 60.

| Cause | Fix |
| --- | --- |
| A pending chain lost its record of waiting streams at its activation, before their routers had moved them. The next change drained it as empty | No optional change replaces it for 5 s after the activation |
| A router that was frozen or cut off was awaited only if it was a stage of a broken chain | The leader pings every node that may be a router of a removed chain, and awaits it for up to 60 s. It keeps its vote meanwhile, although it drains |
| Waiting streams were checked when a change was reviewed, and from the verdict before that step's handover. This explains the 47 ms; it was found by reading | They are read from the draft, and again before the commit |
| A paused stage gets no grace, so a draining chain was removed in the step that saw the pause, before its standby could be planned | The chain stays for up to 10 s if its streams' plan lists a standby |
| A draining machine was no host for the standby that another stage's loss needed, unless its chain already drained | It counts as available while its chain is broken and has streams |
| A machine that lowered its budget while it loaded the streams' next chain counted as having refused it | It keeps that chain, like one that has loaded |
| A standby for which streams waited was aborted in favor of a chain that their plan does not list, when that one recovered or the standby had a fault | It stays unless one of its predecessors is listed |
| A waiting change of model replaced such a standby when it had a fault, since it was no repair | A pending chain with streams is repaired first |
| The standby of a draining chain was planned for the requested workload, even while another served | It is planned for the served one |
| A lowered budget made a chain faulty while streams were still moving to it, so its replacement did not wait | It keeps that chain until they have arrived |

**Regression,** found by a tester of the fix. The wait of 60 s for a router outlasted the 40 s after which a command gives up, and nothing named the router. It now counts as an awaited machine, for status and for commands.

**Failed attempt.** Counting the moving streams as streams of the new chain for those 5 s. When takeovers follow each other faster, streams that have long ended are passed on for ever, and their plan never leaves the history.

**Cost.** After streams have moved, an optional change starts up to 5 s later, or 60 s if a possible router is absent. Routers are known by one of 64 bits, so an unrelated machine can cause that wait. A drain takes one more plan after the loss of another stage.

**New routers and new leaders.** The leader learnt of a router up to 3 s after its first stream, and a new leader did not know the routers of a removed chain. A report that names a further router now leaves within 0.2 s. The entry that removes a chain lists its moving streams, at the cost of one more commit when they have arrived.
If the leader is itself a chain's only machine, no survivor could name its routers, so it commits each new one.

**Why the rest cannot be fixed.** A machine that has given up its layers may not take them back, nor one load beyond a lowered budget: its owner was promised that memory. The answer may use only the chains that its plan listed when it was committed, and listing one for each set of machines that might leave takes exponentially many, each with its copies on disk.

**A lead that was not reproduced.** A tester saw two answers fail once when a draining chain's first stage froze beside `model set --context`. `stream_outlasts_a_freeze_of_its_first_stage_beside_a_change_of_context` passed 400 seeds on the unchanged code. A freeze of over 35 s after the new context serves does fail them, which was [the replaced model's bug](replaced-model-has-no-standby.md).

**Tests.** crates/control/src/simulation/scenarios/concurrent_commands.rs. Its first three scenarios passed seeds 0 to 1059. The one with three commands and a fault found the last rows in 12 of 3,000 seeds, and then passed them all.
