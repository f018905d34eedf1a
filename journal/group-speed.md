# The fixed cost of an exchange

## Problem

A group exchanges sums twice in each layer, and [those exchanges took back most of its gain](groups-measured.md). Part of their time is our own: threads that wake each other, and a memory bus that idles meanwhile. All runs are model-run.

## The compute thread does the member's I/O

A contribution woke a network thread on each side. The compute thread now writes and reads the member links itself, and network threads ask for short time slices. Together that cut the fixed cost of an exchange on loopback from 176 to 145 µs.
Between VMs an exchange takes 1.4 to 2.3 ms, so this matters only on a fast LAN.

## One machine cannot show the gain of groups

Twenty one-thread nodes ran `synthetic:studio,layers=20` on a 32-core Zen 3. In groups of 4, six chats got **0.80 tokens/s, against 0.87** for the chain of caa3220e.
All nodes share one memory bus of 87 GB/s, so members that read at the same time slow each other, and the slowest of four took 1.55 times their mean.

## Reading the next weights during an exchange: not kept

A waiting member read up to 16 MiB of its next block into the cache: the query matrix, or the router, since the experts are not known yet. The commit "Prefetch the next block's weights while a member waits for an exchange" has it, and the next removes it.
We timed one member of `synthetic:studio` on Zen 3, with one row at position 8,000 and a pause before each block. Cells are speeds of the computing alone, as medians of 66 to 235 alternating pairs.

| | Pause of 1.5 ms | Of 0.2 ms |
| --- | --- | --- |
| Prefetch instructions, eight threads, a group of 2; of 4 | 1.00; 0.99 | 1.02; 1.03 |
| The same, one thread, a group of 4 | 1.01 | 1.01 |
| Ordinary loads, a group of 4, eight threads; one | 1.01; 1.05 | 1.03; 1.02 |

We had expected 0.2 ms for each layer on eight threads, and got at most a fifth of that. An exchange lasts long enough to read 130 MB, but the caches keep little of it, probably because other VMs share the last level.
With the exchanges counted, the best case gains 3% of a token.

## The head, drafts and prediction layers

The last group divides the output head by its shares, which may be unequal. The pipeline's simulator covers that, speculative works and prediction layers in groups.
A head that is divided while the last layers are not would relieve a chain's last machine by up to 2.4 layers of `studio`. It needs a stage without layers in the plan, and was not built.
