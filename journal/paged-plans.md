# Plans with experts on disk

## Problem

The studio at night stopped if a workstation failed, although 94% of the model still fit. On 21 machines, one spare loaded all four layers of a lost machine while 19 waited, and no other machine had memory for one of them.

## Options

These were weighed by reasoning and by the planner's predictions. Only the last of each pair was built.

| Question | Rejected | Built |
| --- | --- | --- |
| Search | A second search over pinned bytes and cache sizes | The usual search, on hosts whose memory includes a part of their disks. A stage's excess costs its expected misses at the measured read rate |
| When | Disk as one more tier in every search | Only where no plan in memory has all slots, or for a takeover. A noisy disk measurement then never moves a healthy plan |
| Takeover | The best chain without the lost machine, which shifts many cuts | Survivors keep their layers, and each lost layer goes to the machine that is then least busy. A load of 6 s halves a candidate's value |
| Start | Page as soon as 75% of the memory is present | Not within 30 s of a first arrival, nor within 120 s of a power cut. A machine that flaps counts once |
| Return | Only for a gain, as other improvements | A chain in memory wins with 80% of the tokens. One with fewer bytes on disk needs 120% |

`plan` for 40 real-size layers on 20 machines with 1.5 GB/s disks predicts 2.07 tokens/s for each of six sessions. After any one loss, budgets of 29 GB keep 2.01 to 2.05.
Budgets of 14 GB, which hold two layers each, put 4.5 to 7.3 GB on disk and keep 0.67 to 0.96. Before, they had no standby with all slots.

## Standbys that were never ready

The full-size run showed no ready standby in 28 minutes. These causes were inferred from the code. Their gains were not measured separately.

- A slow stream stores one segment for each token, and listings were cut off below the segments of 40 streams. One missing segment makes the rest of its page useless. Listings now have only the changes.
- A backup copied from one source at a time, and each copy waits for two disks and a round trip. Four now overlap within the same rate.
- Under load, estimates of 2 Gbit/s links fell below the 600 Mbit/s that mark a wired link, so plans listed standbys for the loss of all those machines. An interface that was once wired now stays so.

A link whose first estimates are already low, with round trips of 2 ms, still counts as wireless until one estimate is high. That happened when 115 virtual machines started at once.

## A slow machine

Its replacement was the best plan without it, which once had new layers for all 20 stages. A candidate may now move 1.5 times the slow machine's layers, and a repair is tried if the best plan moves more.

## The return to memory

The first run of `evening-takeover` took over well, but then failed. The workstation returned, and the planner proposed the best new chain. The running streams' plan did not list it, so they
stayed on the disks for another 190 s, and the new chain waited for their memory. The simulator had missed that, since its test ended the stream before it checked for residence.
A preference for a former chain that the streams' plan lists had no effect in a second run, and was deleted. [The bug is open](bugs/streams-delay-return-to-memory.md).

At full size, a slow machine's replacement by a spare then waited 14 minutes for the running answers. Its standby was now a shared takeover, so the plan no longer listed the simple swap. That is inferred from the plans, and reproduced in the planner's tests.
A plan now lists both, and keeps copies only for the shared one. A loss selects by the load time, and a slowdown by speed.
