# Starved members were declared dead again and again

Id: KB31. Status: partly fixed.

**Found by** model-run scale tests, in which compilers took the cores of a tenth of the nodes.

**How it showed.** Live nodes were declared dead, gossip filled all cores, and the first chain took 107 s.

**Cause.** The failure detector learned nothing from a refutation. A starved member was accused at each stall, and every member received the accusation, the
death and the refutation. Also, a member that received late while its timers were punctual counted as healthy, and declared all others dead.

**Fix.** In a cluster of over 32, all timeouts for a process are four times as long for five minutes after it has refuted an accusation or answered late, and
it gets four times the retries before an accusation. Four refuting members within 20 s have that effect for all members, for 20 s.
At any size, the timeout of a death grows by four times the delay of the last two answers.

| 200 simulated members, of which 20 stall for up to 12 s at a time | False deaths after the first 30 s | Gossip of each member |
| --- | --- | --- |
| Before | All 20 | 9.5 kB/s |
| Longer timeouts alone | None | 5.5 kB/s |
| With the later accusation | None | 0.53 kB/s |

**Rejected.** Declaring no death while being accused: a member that only sends accuses all others for good, and would never be declared dead.

**An attempt that was undone.** A member's kernel accepts a TCP connection for a process that does not run, which tells a stall from a crash. In 8edbbd45, a node of a cluster of over 32 tried that before an accusation, and then waited 16 s.
A stall of 20 s then caused no death. But a frozen process looks the same, and page reads, shard downloads and routing without a leader all avoid a member only once it is suspect.
A model-run tester measured pauses of 6 to 9.2 s at a takeover with 36 members, instead of 4.6 to 6 s, where 8 s are promised. Lengthening the suspicion instead would make every member probe the suspect; that was not built.

**What remains.** A member's first long stall, and any stall beyond the longer timeouts, still lists it as dead until it answers.
With 150 real nodes on each core there were [no false deaths](starved-relay-cuts-off-cell.md), but no chain served within 200 s.

**Cost.** In a cluster of over 32, the crash of a slow member is known after about 40 s instead of 10, and so is any crash within 20 s of a healed partition. Repairs use the leader's own pings and do not
wait for that. But the leader there takes 24 s instead of 6 to blame a hop whose far end answers only other members.

**Tests.** `starved_members_stop_causing_deaths_and_gossip_and_a_crash_is_still_detected` and `member_that_receives_late_declares_no_death` in the gossip simulator.
For the remainder, `first_long_stall_of_a_member_causes_no_death` is expected to fail.
