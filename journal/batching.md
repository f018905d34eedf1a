# Batching and prompt chunks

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

At first every model ran one whole layer at a time. Decode rows chose the layer; a prompt chunk that waited at that layer
joined them while it had time credit. Dense models still run so.

| Separate A | Chat | Follow-up TTFT, s | Prefill | p99 gap beside a prefill, ms |
| --- | --- | --- | --- | --- |
| 136 rows, credit 1 (chosen) | 21.1, 18.0 | 0.64, 0.63 | 898, 803 | 88, 110 |
| 64 rows | 21.5, 21.4, 21.3 | 0.64, 0.57, 0.53 | 755, 825, 878 | 81, 73, 82 |
| 256 rows | 18.0, 19.8 | 0.88, 0.61 | 622, 704 | 124, 133 |
| Credit 0.3 | 20.5, 21.4, 20.7 | 0.72, 0.78, 0.64 | 713, 820, 863 | 101, 86, 77 |
| Credit 3 | 19.3, 18.3, 18.5 | 0.57, 0.55, 0.62 | 837, 789, 799 | 117, 124, 234 |

Long chunks and a large credit lose. 64 rows and a small credit look slightly better than the choice, within the noise. The
development profile makes arithmetic dearer and so favours short chunks, while a release build in one process takes 33 µs a
token and layer in 50-row chunks and 25 in 136-row ones.

## Prompts in steps

A trace of every batch showed that a `moe` chunk's layer takes 2.2 ms on a workstation and a decode row's 0.12 ms. A token that
arrived during a chunk waited for it, on up to six stages, and joining saved almost nothing: the two share 3% of their reads.

Real runs differ by more than most policies do, so a throwaway event simulation with the traced costs compared them first
(six sessions, layers 10/10/28/28/10/10, 60,000 tokens). The share is the time that prompts may take from waiting decode rows.

| Simulated `moe` | Tokens/s | p99 gap, ms | Median TTFT, ms | Workstations busy |
| --- | --- | --- | --- | --- |
| Whole layers, joined, share 1 (before) | 32.1 | 39 | 524 | 85% |
| The same with share 0.3; 3 | 33.3; 29.5 | 34; 54 | 550; 442 | 88%; 77% |
| The same with chunks of 32; 64; 256 rows | 30.7; 30.9; 31.5 | 36; 39; 42 | 543; 517; 567 | 94%; 90%; 79% |
| Steps of 0.2 ms, share 0.3 | 34.7 | 22 | 603 | 93% |
| Steps of 0.05; 0.2; 0.5 ms, share 0.1 | 34.8; 35.4; 35.4 | 20; 20; 21 | 676; 640; 625 | 95% |

So scheduling could give a tenth at most, steps need not be short, and 64-row chunks were a wrong guess. On `dense`, steps lost
(7.0 against 7.8), because there a chunk that joins a decode row gets its weights for free.

A layer now has attention steps of up to 64 rows and three steps of experts, with their buffers kept at the start of the
scratch memory. Calling the decode rows from inside the layer would have needed less engine code, but a reset could then arrive in
the middle of a batch. With steps the executor stays one loop, and a reset drops the suspended batch.

The wired studio on 16 cores of a busy machine, variants alternating every 12 s in one running cluster, four rounds:

| Chat on `moe` | Tokens/s | Median ratio | Median gap, ms | p99 gap, ms | Median TTFT, ms |
| --- | --- | --- | --- | --- | --- |
| Whole layers, parked threads | 26.4, 21.8, 23.0, 22.6 | 1 | 33 | 58 | 525 |
| Spinning alone (`waiting.md`) | 26.2, 24.0, 24.7, 23.8 | 1.06 | 30 | 51 | 536 |
| Steps alone | 24.0, 27.8, 23.2, 25.8 | 1.07 | 26 | 37 | 671 |
| Both (chosen) | 26.8, 24.7, 29.7, 28.0 | 1.19 | 22 | 36 | 646 |
| Both, share 0.1 | 25.4, 25.3, 27.6, 28.1 | 1.18 | 21 | 34 | 791 |

The price is a first token that comes about a quarter later. A step costs 5% more for each prompt row than a whole layer.

These runs let the chunks of two prompts share a batch of up to 256 rows. Eight more rounds compared that with a limit of 136 (ratio
1.03) and with chunks of 256 rows (1.01, although a prompt row became 12 to 17% cheaper). Both are within the noise, so 136 stays.

## Batches that fell apart

With a limit of two or more, most `dense` passes still had one row: 74% of a workstation's time, against 15% in batches. The rows
of a batch leave a stage as separate frames. The next stage started on the first, which then chose every layer, so the second
trailed it for good. The simulation had the same defect, which I had read as "the limit does not matter".

The oldest row now waits for others to catch up if they are at most `remaining layers x (1 - 2 x marginal cost)` behind, which
is where the sum of both completion times falls. That never holds for `moe`, where the simulation lost a tenth by always waiting.

| `dense`, six sessions decoding | Tokens/s each | Median ratio |
| --- | --- | --- |
| No catching up | 6.6, 6.0, 5.9, 6.6 | 1 |
| Catching up, the first rule's limit (1 or 2) | 8.9, 7.0, 6.6, 3.1 | 1.14 |
| Limit 2; 3; 6 | 8.0, 6.7, 7.4, 2.5; 9.6, 7.4, 7.5, 2.8; 8.3, 7.3, 8.2, 3.9 | 1.17; 1.25; 1.24 |

The host withheld CPU time during the last round. The rule's smooth maximum is now a hypotenuse instead of a fourth-power norm,
which selects 3 here.

## Filling the chain with one prompt

2,048 rows are 15 chunks, and the chain needs three or four chunk times to fill and drain, so the slowest stage cannot be busy much more than
80% of the time. Eight noisy rounds (the first variant alone ranged from 810 to 1,770 tokens/s):

| Chunks | Median ratio of the rate | First workstation busy |
| --- | --- | --- |
| 136 rows | 1 | 79% |
| 100; 256 rows | 1.00; 1.10 | 82%; 71% |
| 136, tapered to 32 at both ends (chosen for a prompt that is alone) | 1.11 | 84% |
| 192; 256, tapered | 1.21; 1.21 | 80%; 76% |

Busy time and rate pull in opposite directions: shorter chunks keep a stage busy by reading its experts more often.

## Longer chunks for very long prompts (built and removed)

In one process, on layers of the full-size model and eight AVX-512 threads, 256 rows ran 20 to 25% faster per row than 144 at 1,000 positions, and 6 to 29%
faster at 12,000. A dense layer of 900 MB gained 8 to 31% from 128 rows instead of 32. With AVX2, which is bound by arithmetic, experts gained nothing.

So chunks grew to as much as a thirty-second of their prompt, up to four times the usual length. On the wired studio, with variants alternating in one running cluster:

| Prompt | Rows in a chunk | Median ratio of the rate | Busiest stage |
| --- | --- | --- | --- |
| `moe`, 4,000 tokens (a sixteenth of the prompt) | 250 instead of 136 | 1.01 | 82% instead of 88% |
| `moe`, 8,300 tokens | 246 instead of 136 | 0.98; beside five decoding sessions, about 1.04 | |
| `dense`, 4,000 tokens | 125 instead of 32 | 0.92 | 88% instead of 93% |

At this scale a row became at most 10% cheaper, and filling and draining the chain took that back. A full-size chain might gain a tenth, but that could not be
measured. The commit "Give very long prompts longer chunks" has the code, and the next one removes it.

## Two lanes on one stage (not built)

Four threads run a decode layer in about 100 µs and two in 155, so a workstation would finish more work as two halves. A fluid
simulation gave 10% at that ratio on one machine, 3% with the hop times of separate machines, and nothing where threads scale
well, as they do on a full-size layer. It needs concurrent batches on one KV cache, which did not seem worth that.
