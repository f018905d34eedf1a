# When to replan

## Problem

A replan reloads shards and empties the prefix cache. Wi-Fi rates swing tenfold for up to a minute, and must cause none;
a lasting change worth 30% must cause exactly one within five minutes.

## Rules compared

24 simulated hours of the studio with one wired machine missing, so that the chain needs Wi-Fi. Each Wi-Fi link is at its
full rate or a tenth of it for 5 to 60 s at a time, and a third of the slow periods lose 5% of the packets. The simple rules
see the true links every 30 s.

| Rule | Replans, `moe` | Replans, `dense` |
| --- | --- | --- |
| No hysteresis | 2,485 | 1,578 |
| A margin of 20% | 1 | 385 |
| The margin in 3 checks in a row | 0 | 10 |
| The margin in 6 checks in a row | 0 | 0 |
| **A trial of 150 s (shipped)** | 0 | 0 |

These counts are from a cost model that charged 100 ms for each lost packet. Forward error correction later cut that to 30 ms;
the first row then became 2,586 and 1,578, and every other rule gave 0. How much hysteresis is needed depends on that cost.

With all wired machines present no rule replans, so that case proves nothing; the first version of the test had only such cases.

With wireless hops charged at half their rate, `dense` gives 1,578, 1,526, 86, 2 and 0 for the five rules.

Six checks in a row do nearly as well. The trial was kept for two reasons that this simulation does not measure. It follows
*one* candidate, whereas with several equal laptops some candidate wins every check. And it compares the candidate's worst
prediction with the current plan's best, so one good moment of the current plan ends it. It also measures the hops of both
every 10 s, because a single sample from a bad minute would otherwise stand for the whole trial.

## Machines that arrive one by one

A margin of 20% would leave a cluster that formed early up to 20% slow for good. A candidate with a node that the last
search could not know needs only 8%, and a better newcomer restarts the trial, so a morning's arrivals cause one replan
after the last. In 100 simulated start orders for each model the result was within 5% of the best plan, and the plans moved at
most 1.5 times the model.

## Penalties

A first design added one for each failure and halved the sum every five minutes. By arithmetic, a machine that is down one
minute in five then falls below any useful limit during every period. A failure now triples what is left before it adds one.

A node that failed once is kept out of speed-ups for 154 s, and the trial adds 150 s, which outlasts the period. It may
bring back missing slots at once, since a desktop that was switched off once should be used again without delay. A machine that
is both unreliable and needed for the slots therefore causes three replans instead of one: repair, restoration, repair.

Two would need the first restoration to wait more than four minutes. After one outage of a minute, an unreliable machine and
one that rebooted have the same history, so every reboot would then cost a slot for that long. We kept the three.

## Searching only after a change

A search every 30 s was about half of the idle leader's 1.8% of a core. Comparing the inputs for equality would skip nothing,
since some Wi-Fi estimate always moves. The leader instead keeps the best that each node has offered, and searches when one beats
its own record by 7%, when the chain slows by as much, and otherwise every ten minutes.

The first version remembered nodes alone and failed a scenario test. A node had looked fast during a search that a slow
measurement of its hop made fruitless, so its recovery was no record. Hops now have records too.

The leader then took 1.0% in a release build, with the planner at 0.1% of the profile's samples. A spare takes 0.3%, a stage 0.1%
more, and a voter 0.2% more; the leader pays for four voters' heartbeats every 150 ms. Half of its time is in the kernel, and a third
of that is the emulated network. [idle-cpu.md](idle-cpu.md) continues from there.

## Two wrong turns during loading

Shard transfers saturate the links that are being measured, so trials were first forbidden while a chain loads. The next
run then sat on a plan that needed over an hour to cross a 3 Mbit/s uplink. Now a loading chain is abandoned for a faster plan
that also loads in under half the remaining time. With a floor of 30 s of remaining time, that rule replaced a fresh repair
with a plan that moved more; the floor is two minutes.

## Access links behind a thin uplink

The next run showed a deeper cause. Each node measures its link against the best connected peers. When those were the two machines
behind the thin uplink, the three machines on the main switch all reported under 3 Mbit/s, no search tried the hops between them,
and so nothing disproved the estimate. The planner now asks for one hop in each direction between nodes that look slow,
and a hop five times faster than both estimates replaces them. It does this only in pools of up to 32 nodes.

## A collapse that was an outage

One run of `collapsed-link` lost a stream after 18 s, with the node reported absent. The fault was the testbed's. It changed the
shaper's rate in place, and a queued offload packet larger than the new burst can never be sent. With `iperf3` running, the link
carried 0 bytes/s after such a change, and 646 kB/s once the queue was deleted first. The case's limits are unchanged.

## Two failures on overloaded cores

About eight clusters were run at once on seven cores, to save time. Two cases failed there, and no logs were kept.

- `better-machine` saw no replan in eight minutes. Its four threads shared the four cores of the serving chain, so it was not better. On eight cores of its own the case passed.
- `noise` saw one replan, which added a third laptop for a predicted 2.2 instead of 1.9 tokens/s. That is probably under the 20% that a known node must bring, and over the 8% for one that was
  unmeasured when the first plan was committed. It was not repeated, so this is a guess.
