# What the bug fixes cost in speed

`testbed bench --model moe.gguf --isolation loopback --scenarios chat --rounds 1 --during-backups` on an otherwise idle 32-core AMD EPYC VM, alternating
three times. All answers equalled the reference.

| Commit | Tokens/s per session | p95 time to the first token, s | Compute per decoded token, ms |
| --- | --- | --- | --- |
| `c50e309` | 24.4, 22.6, 21.3 | 3.0, 4.2, 5.4 | 19.5, 20.2, 20.6 |
| `44c3997` | 18.5, 19.0, 21.0 | 3.8, 4.8, 5.1 | 24.0, 23.1, 20.5 |

The ratio of the medians is 0.84, and the pairs give 0.76, 0.84 and 0.99. The VM's memory bandwidth varied by a quarter between runs, so the size of the loss is
uncertain. It was not traced to one fix. The changes on this path are the [fixed mmap threshold](bugs/page-buffers-stay-resident.md), the
[references to single KV pages](bugs/aliased-kv-references.md) and the allocator's check for a [heap limit](bugs/schema-unbounded-cost.md). Nothing was tuned.

A second comparison, after more fixes, did not repeat that loss. Its ratio of the medians is 0.98, within the range of `c50e309`:

| Commit | Tokens/s per session | p95 time to the first token, s | Compute per decoded token, ms |
| --- | --- | --- | --- |
| `c50e309` | 20.1, 19.1, 21.8 | 3.0, 2.9, 3.9 | 23.1, 25.4, 20.5 |
| `3e41041` | 19.8, 19.5, 20.7 | 3.1, 4.2, 3.6 | 24.3, 22.0, 23.3 |

A third gave 1.02, also within that range:

| Commit | Tokens/s per session | p95 time to the first token, s | Compute per decoded token, ms |
| --- | --- | --- | --- |
| `c50e309` | 22.1, 17.9, 20.7 | 3.3, 4.8, 3.7 | 22.0, 24.6, 22.3 |
| `fb60404` | 19.9, 21.1, 21.0 | 3.3, 2.9, 3.7 | 24.6, 22.7, 21.3 |

A fourth gave 1.02 again. Its wire time per decoded token was 1.6 to 1.7 ms instead of 1.2 to 1.3 ms, which was not traced:

| Commit | Tokens/s per session | p95 time to the first token, s | Compute per decoded token, ms |
| --- | --- | --- | --- |
| `c50e309` | 20.0, 22.3, 20.1 | 3.3, 3.3, 4.5 | 23.5, 21.9, 22.4 |
| `1229260` | 20.5, 20.7, 20.5 | 3.9, 3.5, 3.4 | 22.5, 21.7, 23.4 |

An exit by SIGTERM takes 0.3 s instead of 0.01 s, so stopping the nodes one after another can move an idle chain to a ready spare.

## From aaf55d4e to 1961a1c4

`testbed bench --model moe.gguf --cores 0-23 --servers layerpool --scenarios chat --rounds 1 --during-backups`, with shaped links, on an otherwise idle 32-core AMD EPYC VM, alternating three times.
Each run has 18 requests, which all equalled the reference. The last two rows are whole requests of 400 tokens to `layerpool reference --model synthetic:micro --threads 1`, with their prompts of 31 and 444 tokens.

| Measure | `aaf55d4e` | `1961a1c4` | Ratio of the medians |
| --- | --- | --- | --- |
| Tokens/s per session | 15.7, 17.1, 17.3 | 16.6, 16.7, 18.4 | 0.98 |
| Median time to the first token, s | 0.88, 0.84, 0.84 | 0.82, 0.70, 0.71 | 0.85 |
| The same for follow-ups | 1.02, 0.88, 0.94 | 1.03, 1.09, 0.90 | 1.09 |
| p95 time to the first token, s | 4.9, 3.9, 3.9 | 5.0, 4.7, 4.4 | 1.20 |
| p99 gap, ms | 92, 81, 76 | 81, 72, 73 | 0.90 |
| Start until serving, s | 28.5, 30.2, 29.4 | 27.5, 33.8, 31.2 | 1.06 |
| `micro`, ms per token | 0.58, 0.58, 0.58 | 0.64, 0.64, 0.60 | 1.09 |
| `micro` with a strict schema | 1.53, 1.86, 1.49 | 1.83, 2.36, 1.78 | 1.20 |

The main number is unchanged within the noise. The p95 and both `micro` rows were slower in every pair; a token costs about 0.05 ms more, and 0.3 ms under a schema. No difference was traced to a fix.

## From 910bf054 to 3f122c1b

The same `testbed bench` command, with shaped links, on an otherwise idle 32-core AMD EPYC VM, alternating three times. Each run has 18 requests, which all equalled the reference.
The last two rows are whole requests of 400 tokens to `layerpool reference --model synthetic:micro --threads 1`, with their prompts of 30 and 360 tokens. Each value is the median of seeds 1 to 5, after one untimed request.
The schema is an array of at least 50 objects, each with a string of up to 12 characters, an integer from 0 to 1,000 and a boolean. The previous section did not record its schema, so the two sections' last rows are not comparable.

| Measure | `910bf054` | `3f122c1b` | Ratio of the medians |
| --- | --- | --- | --- |
| Tokens/s per session | 15.5, 14.7, 15.5 | 14.8, 16.6, 16.2 | 1.05 |
| Median time to the first token, s | 0.85, 0.91, 0.91 | 1.08, 0.86, 0.77 | 0.95 |
| The same for follow-ups | 1.17, 1.20, 1.21 | 1.14, 1.04, 1.06 | 0.88 |
| p95 time to the first token, s | 3.8, 4.3, 4.6 | 4.9, 4.9, 4.9 | 1.14 |
| p99 gap, ms | 85, 85, 94 | 103, 84, 91 | 1.07 |
| Start until serving, s | 32.5, 26.6, 30.7 | 32.1, 35.6, 25.4 | 1.05 |
| `micro`, ms per token | 0.69, 0.66, 0.65 | 0.85, 0.73, 1.18 | 1.28 |
| `micro` with a strict schema | 2.16, 2.86, 1.71 | 1.53, 2.24, 2.41 | 1.04 |

The main number shows no loss. Its pairs give 0.96, 1.13 and 1.04, and the VM's memory bandwidth varied from 74 to 100 GB/s, so it shows no gain either.
Follow-ups were faster in every pair. The p95 and `micro` without a schema were slower in every pair, as in the previous comparison. The p95 rests on 18 requests a run, and the extra cost of a `micro` token is uncertain: 0.07 to 0.53 ms, for equal answers.
Under the schema the two commits' answers differ, and runs of one commit vary by more than half, so that row could hide a considerable change. No difference was traced to a fix.

## From abf0dd45 to 41a18c75

The same `testbed bench` command, with shaped links, on an otherwise idle 32-core AMD EPYC VM, alternating three times without a warm-up run. Each run has 18 requests, which all equalled the reference.
The `micro` rows follow the previous section's method, with prompts of 30 and 360 tokens. The message is `List items.`, with `ignore_eos` or with that schema, whose required properties are `name`, `count` and `active`.
The previous section did not record its message or property names, so its requests may differ from these. The two commits gave equal `micro` answers, also under the schema.

| Measure | `abf0dd45` | `41a18c75` | Ratio of the medians |
| --- | --- | --- | --- |
| Tokens/s per session | 16.2, 17.8, 16.2 | 18.5, 16.4, 18.3 | 1.13 |
| Median time to the first token, s | 0.83, 0.77, 0.89 | 0.72, 0.92, 0.87 | 1.04 |
| The same for follow-ups | 1.30, 0.98, 1.00 | 1.03, 1.15, 1.08 | 1.08 |
| p95 time to the first token, s | 4.1, 3.9, 5.1 | 3.7, 4.3, 3.7 | 0.91 |
| p99 gap, ms | 85, 72, 79 | 74, 87, 76 | 0.96 |
| Start until serving, s | 37.4, 26.1, 24.9 | 25.8, 31.1, 27.8 | 1.07 |
| `micro`, ms per token | 0.84, 0.69, 0.62 | 0.67, 0.62, 0.65 | 0.94 |
| `micro` with a strict schema | 1.75, 1.83, 1.59 | 1.44, 1.62, 1.85 | 0.93 |

The main number shows no loss. Its median is above the range of `abf0dd45`, but its pairs give 1.14, 0.92 and 1.13, and the VM's memory bandwidth varied from 87 to 107 GB/s, so a gain is not established.
In every row the two commits' ranges overlap, and neither commit was slower in all three pairs. The runs of `abf0dd45` alone differ by 10% or more in each row, so a smaller cost could be hidden. No difference was traced to a fix.
