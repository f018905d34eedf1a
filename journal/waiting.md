# Waiting between tokens, and why a layer was slower in a chain

## Problem

A `moe` layer took 40% longer in a chain than in one busy process, and a hop took half a millisecond on a link with a round trip
of 0.13 ms. The first test, of spinning for 50 ms, was inconclusive: equal on separate machines (23.3, 25.5, 21.9 tokens/s parked;
24.1, 22.0, 23.3 spinning) and 10% better on one (13.4, 12.5, 9.0; 14.4, 13.8, 10.2). I concluded that cold threads were not the cause.

## Method

A local patch wrote a timestamp for every batch and every hand-over of a frame, and read its switches from shared memory, so that
variants alternated every two seconds in one running cluster. The wired studio on 16 cores of a shared AMD EPYC (Zen 5) VM.

## There were four causes

| Cause | Evidence | Remedy |
| --- | --- | --- |
| Backup copies | For the first minute, which was all that a short run measured, network threads took 5 to 12% of all cores. A compute thread that they preempt in a task stalls its whole layer | The benchmark waits for the copies |
| Wired hops sent datagrams | Three of six did. Pings to a busy node exceeded the 3 ms that marked Wi-Fi. Six sessions decoded at 0.89 of their rate on TCP | A rate of 600 Mbit/s or more now marks a cable |
| Parked threads | A stage's first layer took 187 µs instead of 112, the caller needed 130 µs to wake instead of 9, and later layers were 10 to 20% slower | Spinning, below |
| One memory bus | Six sessions at 45 tokens/s read 113 GB/s, all that the VM gets. A layer takes 90 µs with one session and 118 with six | None: separate machines do not share it |

## Spinning and pinning

Median ratios to parked threads, six rounds:

| Variant | One session | Six sessions |
| --- | --- | --- |
| Only the first thread spins | 0.99 | 1.00 |
| Every thread pinned to a core | 1.10 | 0.92 |
| Only the workers pinned | 0.77 | 0.77 |
| All threads spin | 1.22 | 1.02 |
| All spin and are pinned | 1.24 | 1.02 |

Chat gains 6 to 11% (`batching.md`). The third row shows what two threads on one core cost, and how slowly this kernel separates
them. Each wake-up risks that placement; threads that never sleep keep their cores, so pinning adds nothing.

Spinning burns power, so it is limited. Threads spin only if the last idle period was shorter than 30 ms, and for no longer than
that. A full-size model, whose tokens are far slower, never spins, and would gain under 1% from it. A thread also parks as soon as
it has lost its core for 0.5 ms, since something else then needs that core.

## What remains of a hop

About 0.27 ms: 70 µs to wake the sending network thread, 160 µs in the kernel, the emulated switch and the receiver's wake-up, and
25 µs to the first layer. One network thread instead of two gained nothing (45 and 77 tokens/s against 48 and 80). Writing to the
socket from the compute thread would save the first part, but a thread of the lowest priority would then hold the lock that
heartbeats need.

## What remains of a layer

Timestamps of every task, for 95 µs on four threads at 800 positions: 58 µs in matrix tasks, which stream at the rate of a plain
read; 8 in attention; 14 in serial steps, none above 2; and 13 in starting and ending six phases. A profile of the serial steps is flat.
