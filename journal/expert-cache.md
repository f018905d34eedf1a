# A cache of experts over verified shards

## Problem

A takeover loaded four real-size layers for 70 s before its first token, and a pool that was 6% short served nothing. Experts are 96% of the `studio` model, and a token reads 6% of them.
[paged-plans.md](paged-plans.md) has the planner's side.

## Design

These options were weighed by reasoning. Only the last column was built.

| Question | Rejected | Built |
| --- | --- | --- |
| Who caches | `mmap` and the operating system: outside the budget, unverified, and not in the kernels' packed format | Slots in the layer's own buffer, filled by uncached reads. A cache with all slots has the layout of a resident layer |
| Verification | The manifest's chunks of 4 MiB at each read | The first read of a chunk keeps 32 nodes of its BLAKE3 tree, and later reads verify blocks of up to 128 KiB |
| Eviction | Least recently used: one prompt reads every expert and would evict all | Least used, with counts halved every 256 passes. A pass computes its least used experts first, and their slots take its misses |
| Order | Wait for all of a batch's experts | Waves of whichever experts are loaded, since the terms are [integers](exact-terms.md) |
| A shrinking cache | Wait for the reads into its last slots. This was the first version, and a hung disk then kept the memory | Cancel them. A read checks a generation under a lock before each write |

## Borrowing KV memory

The full-size run used 3 to 19% of its KV. A stage with experts on disk therefore leaves its KV unwritten, and each layer lends the part above the highest written page to its own cache.
The loan shrinks in 32 steps, one step ahead of the writes. If a suspended prompt holds slots then, the stage finishes that pass first.

The prefix cache kept idle pages until none was empty, so any long run would have ended the loan. A chain with experts on disk now evicts idle pages beyond a quarter.

On two `studio` layers with six slots of 32,768 tokens, 25% short, the plan puts 2.68 GB on disk. With the loan, 1.20 GB are. The loan does not grow again after a peak: stages are not told of freed pages, and pages would have to move.

## Measurements

All are on an idle machine with 4 cores for everything, and a virtual disk of 1.8 to 2.8 GB/s. The weights are in a GGUF file. The **limit** is the longer of the resident time and the missed bytes at the rate
of unverified random reads, measured before and after each case. No design reaches it for one row, which knows its experts only after attention. Ranges are of three runs.

Two `studio` layers (8.7 GB, uniform routing), with `examples/expert_cache.rs`:

| Short | Batch | Resident, ms | Misses | Read, MB | Time, ms | Of the limit |
| --- | --- | --- | --- | --- | --- | --- |
| 10% | 1 row | 11 to 13 | 9.6% | 46 | 34 to 43 | 1.51 to 1.98 |
| 10% | 6 rows | 43 to 50 | 10% | 251 | 145 to 190 | 1.16 to 1.49 |
| 10% | 512 rows | 1,171 to 1,243 | 10.8% | 902 | 1,383 to 1,413 | 1.11 to 1.19 |
| 25% | 1 row | 11 to 13 | 23% | 112 | 58 to 81 | 1.15 to 1.40 |
| 25% | 6 rows | 43 to 50 | 26% | 645 | 307 to 377 | 1.01 to 1.18 |
| 25% | 512 rows | 1,171 to 1,243 | 26.6% | 2,226 | 1,851 to 2,022 | 1.58 to 1.67 |

A prompt reads exactly the bytes that have no memory. What it loses is the cores' time for reading, hashing and packing them.
A full cache took 0.996 to 1.052 of the time of a layer without one (median 1.011, alternating batches).

The same file through one node's HTTP API, with six slots of 32,768 tokens. `layerpool memory` lowered the budget to 75% of the need, and a cgroup enforced that plus 64 MiB.
All log-probabilities equalled those of the resident run.

| Load | Resident, tokens/s | 25% short, tokens/s | Misses | Of the limit |
| --- | --- | --- | --- | --- |
| One chat | 44 to 67 | 24 to 29 | 9% | 1.84 to 2.01 |
| Six chats | 62 to 113 | 29 to 35 | 10% | 1.41 to 1.95 |
| A prompt of 1,500 tokens | 379 to 402 | 296 to 307 | 14% | 1.28 to 1.36 |

The process had 7.77 GB of a budget of 8.28 GB, and the cgroup 60 MB of file cache.

After a restart, the pinned weights took 0.9 to 1.7 s, and the caches filled at 1.1 to 1.8 GB/s. The first ten tokens took 224 to 276 ms each, since nearly all their experts came from the disk.
The next ten took 67 to 98 ms, and the caches were full 3.2 to 3.8 s after the node had begun to serve.

### Granite's routing

Granite 3.1 1B in Q4_0 has 24 layers of 32 experts of 0.9 MB, and read the project's manual. With 25% short, one row misses only 6% of its experts, and six rows 13 to 18%.
Resident times were 5 to 8, 14 to 22 and 315 to 550 ms. Each row of this table adds one change, and has the milliseconds of three runs:

| Version | One row | Six rows | 256 rows |
| --- | --- | --- | --- |
| At first | 18.9, 19.1, 15.8 | 66, 86, 80 | 573, 625, 451 |
| Short time slices for the reading threads | 19.5, 18.6, 15.8 | 85, 55, 93 | 617, 443, 517 |
| Reads of 512 KiB instead of 128 KiB | 21.8, 16.3, 16.2 | 80, 73, 78 | 637, 489, 452 |
| A third of the slots read ahead instead of a sixth | 17.9, 16.0, 16.5 | 65, 68, 72 | 492, 414, 461 |

The first two changes were wrong guesses: that reads wait for a core, and that they wait for each other. Only the last was kept, and was not timed without them. It changes nothing for real-size layers, which read 12 experts ahead.

**One row misses the target, at 2.3 to 2.6 times its limit.** About eleven reads of 0.9 MB each follow a router and cost about 0.9 ms, of which the disk's rate explains 0.45 ms, and hardly any computation overlaps them.
Against the sum of the resident and the disk time, it is 1.3 to 1.5. Six rows reach 1.5 to 2.0 of the limit, and a prompt up to 1.5.

Through the API, with six slots of 2,048 tokens and 25% short under a cgroup, the plan put 386 MB on disk. The loan covered all of it for six short chats and a prompt of about 1,700 tokens:
no expert was missed, and the speed was the resident one. Status predicted 12 to 16% of it, since it assumes full contexts and uniform routing.

## Faults found

- A node whose metadata shard was deleted gave up its layers for 30 s instead of fetching it again. The case `damaged-experts` found that; the earlier test had damaged only layers.
- After damage to all 34 shards of a stage, each load found one of them, and the next began again. One load now reads the pinned weights of all. Two random campaigns on cores that were overloaded tenfold
  exceeded the 90 s for a recovery, one of them during these loads, with no wrong token.
- The first version of `testbed placement paged-memory` did not end the loan, because its six prompts finished one after another. It now repeats them, so that all run at once.
- A layer's cache began to fill while other layers' pinned weights were still loading from the same disk. Fills now wait for them. The gain was not measured.
- A test of Ctrl-C on one of two needed machines failed, because the other one now replaces the chain alone. Tests about missing memory or fewer slots declare a slow disk.

## Not done

- One row's reads start only after its router. Applying the next layer's router early could hide at most the resident time, and wrong guesses would cost the disk's time.
- A stage that waits for its disk reports no speed, so a disk that has become slow without stalling is not replaced.
- All layers give the same fraction of their experts, however skewed each one's routing is.
