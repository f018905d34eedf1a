# The compute pool

## Problem

One decode pass over a `moe` layer reads 4.2 MB in six parallel phases and takes about 90 µs on four cores, so a phase
lasts 5 to 30 µs. The pool must also cost nothing when idle, yield to the machine's owner, and keep working when its
threads are preempted or outnumber the cores (the demo runs 14 nodes on one machine).

All figures are from virtual machines on shared AMD EPYC (Zen 5) hosts. A cache line's round trip between two of the
virtual CPUs took 550 to 590 ns, several times that of a desktop, and memory bandwidth changed twofold within seconds.

## Design

- Each thread gets one contiguous range of tasks, so that it reads one stream of weights, and steals from the far end of
  another range when its own is empty. A range is one atomic word.
- The caller waits for tasks, not for threads. A worker touches the phase's closure only while it holds a task, so one that
  is parked or preempted between tasks delays nothing.
- A waiting thread spins for 20 µs, then yields between polls, then parks: a worker after 500 µs, the caller after 200 µs.
  The caller parks so that the system can move a preempted worker to its core.

## Measurements

`benchmark --model synthetic:tiny --threads 4 --sessions 1 --prefill --depth 500` on four cores, µs per layer, three
alternating runs. The first run fell into a period of heavy load on the host.

| Case | Runs |
| --- | --- |
| `--spin-microseconds 0` (park after 32 polls) | 173, 167, 187 |
| 50 | 121, 84, 77 |
| 500 (default) | 120, 77, 75 |
| 4, 8 and 16 threads on four cores | 115, 83, 85; 126, 100, 102; 134, 104, 108 |
| 1 and 4 threads on one core | 175, 181, 137; 248, 215, 183 |
| Lowest priority, a busy loop on one of the four cores, 3 and 4 threads | 122, 86, 87; 86, 100, 103 |

Parking at once costs a factor of two. Four times too many threads cost 20 to 40%.

**Stealing**, switched off in alternate batches of one process: 1 to 3% slower on a quiet host, and 15 to 18% slower on a
loaded one, where four virtual CPUs ran at very different speeds.

## Changes that gained nothing

Each was switched on for alternate batches of one process (`moe`, one row, 4 threads; noise about 1%).

| Change | Speed |
| --- | --- |
| Prefetch all other queues before stealing | 0.99 to 1.00, and 1.00 on 8 threads |
| The closure's address in the queue's cache line, and a prefetch of its captures | 1.00 |
| Steal from two neighbours only (8 threads) | 0.97 |
| Never steal a queue's last task | 0.99 |
| A smaller share for the caller, which has no time to prefetch | 1.00 |
| Tasks of 16 or 64 KiB instead of 32 | 0.99 to 1.00 |

I had counted seven dependent cache misses in a worker's start and expected several percent from removing three. Stealing
and the prefetching of `engine-decode.md` already absorb a late start.

## The owner's foreground job

Four Python loops ran on the four cores of a busy engine at the lowest priority. The figure is their share of CPU time;
their iteration counts varied twofold with the host's load even when they ran alone.

| Engine | CPU time of the loops |
| --- | --- |
| Threads at nice 19, same session as the loops | 94, 95, 94% |
| The same in a session of its own | 67, 68, 68% |
| Own session, whose group is at nice 12 | 95, 90, 92% |
| Own session, whose group is at nice 15 (chosen) | 89, 97, 97% |

A single loop kept 100% in every case. My wrong guess was that nice 19 suffices: with Linux's automatic grouping, sessions
share the CPUs equally and priorities count only inside one. [owner-controls.md](owner-controls.md) describes what replaced the following. A node that led its session lowered
the session's group too. It did not go to 19, because heartbeats run in the same group. A node started from a terminal
left that terminal's group alone, since the setting would outlive it.
