# Batching, prompt chunks and waiting

## Problem

The first stages batched whatever waited. On six separate machines, six `moe` sessions decoded at 20 tokens/s each against
35 for one, while no stage was busy even half of the time. A token's compute time had doubled, from 17 to 33 ms: sessions
that once met in a queue left it together, and soon all six travelled in two groups. A `moe` batch costs about 0.65 of a row
for each further row, so a group is slow and leaves five stages idle.

## Set-ups

- **Separate:** two 4-core and four 2-core VMs (AVX-512), about 9 ms of network in each token. Series A used the development
  profile, series B a release build. Variants alternated every 45 to 50 s, set by a local patch.
- **Shared:** the studio with half its cores on one 8-core VM, with a forced placement; one run on each of three VMs.

All figures are tokens/s per session on `moe`. Hosts were shared, and equal runs differ by 10 to 15%.

## The batch limit

| Decode rows per batch | Separate A, decode | Separate A, chat | Separate B, chat | Shared, chat |
| --- | --- | --- | --- | --- |
| Whatever waits | 20.7, 16.1 | 16.5, 14.3 | | 14.9, 11.8, 9.4 |
| 2 | 24.0, 26.4, 22.4 | 16.3, 18.6, 17.0 | 23.5, 22.3, 21.6, 20.2 | 14.9, 12.2, 10.1 |
| 1, as the first rule chose | 32.8, 30.6 | 21.1, 18.0 | 23.3, 25.5, 21.9 | 13.4, 12.5, 9.0 |

No constant is right: a dense model wants larger batches, and so do 24 sessions. The first stage therefore picks the size
that minimizes the cycle, which is at least one group's trip and at least all groups' passes of the slowest stage.

The first version of that rule ignored prompts. It chose 1 everywhere and gained nothing on the full studio on one machine
(`baseline.md`), where prompts keep the workstations 85% busy. Stages now stretch their time by the share that prompts take.
By calculation that selects 2 in the shared set-up and 1 in the separate one. Its gain was not measured by itself, and the
limit was not varied on `dense`.

## Prompt chunks and priority

Stages run one layer at a time. Decode rows choose the layer; a prompt chunk that waits at that layer joins them while it has
time credit. So a chunk can be long enough to share expert reads, and still delays a token by about one layer per stage.

| Separate A | Chat | Follow-up TTFT, s | Prefill | p99 gap beside a prefill, ms |
| --- | --- | --- | --- | --- |
| 136 rows, credit 1 (chosen) | 21.1, 18.0 | 0.64, 0.63 | 898, 803 | 88, 110 |
| 64 rows | 21.5, 21.4, 21.3 | 0.64, 0.57, 0.53 | 755, 825, 878 | 81, 73, 82 |
| 256 rows | 18.0, 19.8 | 0.88, 0.61 | 622, 704 | 124, 133 |
| Credit 0.3 | 20.5, 21.4, 20.7 | 0.72, 0.78, 0.64 | 713, 820, 863 | 101, 86, 77 |
| Credit 3 | 19.3, 18.3, 18.5 | 0.57, 0.55, 0.62 | 837, 789, 799 | 117, 124, 234 |

Long chunks and a large credit lose. 64 rows and a small credit look slightly better than the choice, within the noise. The
development profile makes arithmetic dearer and so favours short chunks, while a release build in one process takes 33 µs a
token and layer in 50-row chunks and 25 in 136-row ones. 64 rows deserve a quieter test.

## Spinning between tokens

A stage's threads park 200 to 500 µs after their last work. The guess was that waking cold threads explains why a layer takes
about 40% longer in a chain than in one busy process.

| Chat | Separate B | Shared |
| --- | --- | --- |
| Park | 23.3, 25.5, 21.9 | 13.4, 12.5, 9.0 |
| Spin for 50 ms | 24.1, 22.0, 23.3 | 14.4, 13.8, 10.2 |

The guess was wrong for separate machines, where a token's compute time did not change. Spinning gains about 10% only where
all nodes share one kernel. It would keep every core of a colleague's machine busy throughout a chat, so threads park.

## Open

On the studio on one machine, the time of a token outside the stages rose from 2 to 4 ms between `97cd6af` and `49219a6`.
The cause is unknown. One candidate is that wired hops under load pass the 3 ms threshold of `lossy-hops.md`.
