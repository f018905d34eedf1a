# Programs in the node's session stalled every stream

Id: F68, KB9. Status: partly fixed: on Linux, for up to five busy threads a core.

**Found by** a placement run (`busy-owner.md`), and again by a model-run test of recorded histories.

**How it showed.** While programs in the node's own session or cgroup filled its cores, its chain delivered under 1% of its tokens.

**Cause.** Compute threads ran at nice 19, which has the weight 15 against 1,024. The throttle's floor of 6% only limits a thread,
and cannot get it more than the scheduler gives.

**Fix.** They run at nice 5, with the weight 335, and the throttle protects the owner as it does in other sessions. Loading, stored pages and slow grammars
get the same value, or computation would starve them. A node that was started with a higher nice value keeps it. Beside two loops a core, the chain of the
first case now keeps 4.6% of its rate instead of 0.33%.

**The remaining limit.** Beyond five busy threads a core, the share falls in proportion. Some such limit is necessary, since even normal priority gets under 6% beside 16.
Replacing starved threads by ones at normal priority was not built: the step that is running would still have to end first. A scheduling group of its own would remove the limit (J88), but an unprivileged process gets one only with a new session, which loses the terminal's Ctrl-C,
and only outside a control group with a CPU controller. The service has one. Windows and macOS are unchanged and were not measured.

Beside 20 busy processes on one core, a process got these shares in one run each:

| Nice 5 | Nice 1 | Nice 0 | Nice 5 in its own session |
| --- | --- | --- | --- |
| 1.7% | 4.1% | 5.1% | 50% |

So no priority that an unprivileged thread can have reaches 6% there, and a higher one takes more from the owner during loading. A session of its own applies to the whole process. A script that had started the node could then no longer end it with Ctrl-C or a signal to its group.

**A failed attempt** called `setsid` at the start of `up`. A debug build served `synthetic:micro` on one core beside 20 busy loops of the starting session, twice for 10 s each. Nice 0 was set from outside:

| | Nice 5 | Nice 0 | `setsid` |
| --- | --- | --- | --- |
| Chunks of the stream | 52, 57 | 154, 163 | 780, 670 |
| The node's share of its and the loops' CPU time | 2.1%, 2.1% | 5.1%, 4.8% | 24%, 26% |

It ends the starvation, but the whole node then took a quarter of the owner's core. The throttle does not cover its other threads, and their part was not measured. The node also left its process group, so neither Ctrl-C nor a signal to that group would reach it.
And the call fails in a group's leader, which every command of an interactive shell is. It was not kept.

**Cost.** Compute no longer has the lowest priority. What the throttle does not cover, namely loading, a job's first 250 ms and the rest of a running step, can take a quarter of a core from a program
in the node's session. One run each on three cores, with three compute threads, gave these shares of the loops' CPU time, and in parentheses the tokens in 6 s:

| Busy loops in the node's session | 0 | 1 | 2 | 3 | 12 |
| --- | --- | --- | --- | --- | --- |
| Nice 19 | (466) | 100% (351) | 91% (118) | 88% (69) | 100% (2) |
| Nice 5 | (505) | 100% (363) | 99% (66) | 95% (25) | 99% (12) |

**Tests.** `lowered_thread_keeps_a_share_beside_busy_threads_of_its_session`, which was the expected failure, and `higher_nice_value_is_kept`.
For the remaining limit, `lowered_thread_keeps_a_share_beside_twenty_busy_threads_of_its_session` is expected to fail.
