# Why a stage in a long chain is slower than its machine

## Question

At full size, stages compute one chat's token in 1,025 ms, where their measured read rates allow 670. One machine cannot show why: its stages share a memory bus, and its cores are never all idle.
Is the loss in waking threads after a second of idleness, in page tables for 21 GB, or in the hosts' other load? Four machines with five real-size layers each can tell these apart.

## Results

All runs are model-run, on four shared Zen 5 VMs with eight threads each and round trips of 1 to 2 ms, with `synthetic:studio,layers=20` and one chat. A token reads 9.4 GB.

| Case | Computing, ms a token | GB/s |
| --- | --- | --- |
| A bare read loop over 256 MB; over 20 GB, continuous or after 0.5 s of sleep | | 67 to 113; 53 to 111 |
| The chain, whose stages idle for 75 ms | 87, 103 | 108, 91 |
| Each thread pinned to a core | 101, 105 | 93, 90 |
| Links delayed, so that stages idle for 780 ms | 115, 121 | 82, 78 |
| The same, pinned | 110, 123 | 85, 76 |

**A stage reads as fast as a bare loop on its machine.** Threads waited for a core for 1 to 2% of the busy time, and the weights were in huge pages. A long idle period costs about 15%, with or without pinning.
So we attribute the earlier loss to the hosts' other load: the same loop varies twofold within seconds. Our guess that woken threads share a core was wrong.

## Spinning during an exchange

One group of the same four machines takes 88 to 130 ms a token, where the chain takes 97 to 123. Its members compute for 19 to 45 ms, and each of 41 blocks takes the slowest member's time plus the network's.
A bare exchange of 5 kB takes 0.85 ms between two of them and 1.0 among four, by TCP or UDP. When all eight cores spin, its p99 rises from 2 to 10 ms, so we expected a gain from leaving cores to the network's threads.

| Policy, alternating in one process | Ms a token | Default beside it |
| --- | --- | --- |
| One; three; seven workers park after 20 µs (three rounds) | 87; 96; 102 | 94 |
| The first thread blocks while it waits | 96 | 94 |
| Waiting threads sleep for 20 µs instead of yielding | 105 | 94 |
| One; two workers park while the first thread waits (ten rounds) | 110; 111 | 109 |

None was kept. The first result did not survive more rounds.
