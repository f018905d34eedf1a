# The CPU time of an idle node

An idle node should take under 0.5% of a core. The studio's leader took 1.0%, and its voters and stages 0.4 to 0.7%.

## The cost is waking up

No function stood out in a profile: half of the time is in the kernel, and the rest is spread thinly. But time was proportional to
wake-ups (`/proc/PID/task/*/schedstat`), at about 130 µs each on a busy VM. `strace` showed more of them than there are events, because
tokio's timer wheel wakes twice for a timer of a second: at the start of its 64 ms slot, and then at its time. Its second worker adds some.

One run of each, with all 14 nodes on two cores of a busy machine, and without the compute and planner threads:

| | Spare | Stage that votes | Leader, not a stage |
| --- | --- | --- | --- |
| Before | 0.24%, 18 wake-ups/s | 0.52%, 38 | 1.6%, 60 (under `perf`) |
| Heartbeats once a second | 0.23%, 19 | 0.37%, 31 | 0.51%, 41 |
| And periodic tasks at the ticks of one clock, and a slower terminal status | 0.18%, 13 | 0.30%, 24 | 0.48%, 32 |

## Slow heartbeats without slow elections

We had assumed that one heartbeat a second means elections a second later, which would break the takeover time. But an election is urgent
only when some node needs the leader, and that node notices by itself: its report goes unanswered. After 0.2 s it tells the voters. They
ask the leader for heartbeats every 150 ms and count the election timeout from the unanswered report. A false alarm costs one round trip.

| Option | Why not |
| --- | --- |
| Elect when a connection to the leader closes | Control messages are datagrams, and a paused or cut-off leader closes nothing |
| Elect when gossip suspects the leader | It takes 1.2 s after a probe that comes about once a second |
| Heartbeats without acknowledgements | The leader needs them for check-quorum and to replace lagging voters |
| One runtime thread | The second keeps heartbeats going while the first encrypts shards |

These were rejected on reasoning, not built. `leader-takeover` took 1.75 s on a quiet machine and 2.09 s on a busy one, against 1.9 s before.

## Result, and what is left

On a quiet machine, in two windows of 100 s, the leader took 0.33 and 0.32%, the other wired machines 0.15 to 0.26%, and laptops 0.10 to 0.13%.

Those windows held no search for a better plan. On the two busy cores, over 11 minutes, the leader took 0.78%: 0.34% as above, and 0.42% in the
planner. One search took about 0.45 s there, with budgets that let every machine hold most of the model, so that is about six. One every ten minutes is
unconditional, and noisy estimates cause the others ([replan-policy.md](replan-policy.md)). We did not measure that long on a quiet machine. So the
leader's long-run mean is at least 0.4%, and can exceed the goal where measurements are noisy. Every other node stayed under 0.3% in that run.
