# KV pages on disk

## Problem

On the 420 GB model a 30,000-token conversation resumed in 0.8 s from memory and in 285 s without it. Memory holds six contexts for 40 people, and every break of a chain emptied it.

## Files

A real layer has 4 KiB of KV a token, so one layer of a page is 260 KB. These figures are calculated, and only the last option was built.

| One file for each | Files for 30,000 tokens on a stage of 33 layers | Index for 500 GB | Other |
| --- | --- | --- | --- |
| Page and layer | 15,500 | 2 million entries, 400 MB | 33 syncs a page |
| Segment of a log | a few | as the next | Eviction and expiry need compaction, and deleted pages stay on disk until then |
| Page and range of layers | 470 | 58,000 entries, 12 MB | Each layer is still encrypted alone, so new cuts read parts of two files |

AES-GCM's tag is also the checksum, with the layer as associated data, so there is no second pass and no temporary file. The nonce is random, since rejected drafts make the unused part of a page differ
between two writes under one key.

## What the first design missed

- **A partial page leaked.** The last page of a conversation is stored too, or each restored turn would lose 32 tokens on average, 3% of a 1,000-token conversation. Its unused positions held the KV of
  whoever had used that memory before, and would have been encrypted under the new person's key. Pages are now zeroed when allocated.
- **A late write stored the wrong page.** Pinning a page until it is written would let a slow disk block admission. Checking the order of frames fails too, because decode frames overtake others as datagrams.
  Each allocation has a version instead. The scheduler's simulation catches the removal of that check with its first seed.
- **A torn file looked present** and would never have been rewritten. A computed page now replaces its file.
- **Syncing every 4 s was too rare.** In `short-power-loss`, on overloaded cores, streams that had just started took 8.0 s to resume: their prompts were younger than that interval. The interval is now 1 s, at the same
  number of syncs. The case then took 1.5 s, but on other, idle cores, so the gain of the change alone is not known.
- **The timeout of a restore included the wait for the compute thread.** When other programs left a node 11% of its core, streams took 54 s to resume. Whether they had timed out was not recorded, but a busy
  node could give up reading exactly when computing is slowest. That wait no longer counts.

## Moving pages

Receivers pull ciphertext by name, so a backup needs no key and a failed receiver costs the source nothing. Copying alone is too slow after a replan: 40 conversations are 4.8 GB a layer, 40 s at 1 Gbit/s,
while one conversation is 1 s. A request therefore also reads directly from earlier holders. Only the first stage looks a prompt up, and it asks another node only while that has pages which it has not copied, so
a cold prompt normally costs no round trip.

In the two minutes after a cold start the leader assigns no new backups. A stage lost in that time, directly after a drain, cost the last two pages.

## A working day

`testbed durability working-day --model synthetic:sparse --context 2048 --turns 240` on three one-core hosts, alternating with 4ac58ba (`--binary FILE --no-check`), three seeds. The new binary has the other
changes since then too, which hardly move the median.

| | Hits of an unlimited cache | Follow-up TTFT p50 | p95 |
| --- | --- | --- | --- |
| Memory only | 80.4, 72.5, 76.5% | 0.09, 0.10, 0.09 s | 1.04, 1.13, 0.93 s |
| With pages on disk | 100% | 0.10, 0.13, 0.11 s | 0.18, 0.26, 0.21 s |

That is 5.8, 4.3 and 4.4 times better at p95. A miss costs only a second in this small context.

One real-size layer on three cores (`--model synthetic:studio,layers=1 --context 16384 --turns 160`) had 126 follow-ups and 244,000 tokens, in one run each. The new build's 160 answers equalled the reference.

| | Hits of an unlimited cache | Follow-up TTFT p50 | p95 |
| --- | --- | --- | --- |
| Memory only | 84.5% | 1.08 s | 70.5 s |
| With pages on disk | 100% | 0.75 s | 1.83 s |

## Cost

Measured as CPU time by thread, with two real-size layers, one backup of each and a development build, since tokens/s on the shared machine varied by far more than 3%:

| Load | Compute | Encryption and disk | Copies and lookups | Share |
| --- | --- | --- | --- | --- |
| Prefill alone | 46.7 s | 0.60 s | 0.56 s | 2.5% |
| Six streams and short questions | 164.4 s | 0.75 s | 0.98 s | 1.1% |
| Six streams with [segments](resumed-streams.md), release build | 141.1 s | 1.00 s | 0.38 s | 1.0% |

This leaves out the compute thread's own zeroing and copying of each page, and the kernel's writeback. `--disk 1KB` on nodes that have the model file turns the writes off, for a comparison.

## Further measurements

With the command in [the manual](../docs/cache.md#measurements):

| Event | Result |
| --- | --- |
| A drain during a 25-minute answer (`synthetic:sparse`, slow links) | It completes |
| A retry regains 240 tokens | 5.0 to 5.6 times faster |
| Median first token with one slot free; none | 2.2 s; 1.6 to 2.8 s |

On separate machines with eight real-size layers, the cold 30,000 tokens took 79 s. A follow-up took 2.4% of that after a power cut, 3.4% after a drain
and 4.4% after the loss of a stage (one run each). Chat on six machines ran at 0.99, 1.03 and 1.04 times its rate without a disk budget; those answers were not checked.
