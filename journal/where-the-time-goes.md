# Where the main job's time goes

## Full size with drafts, beside caa3220e

One model-run measurement of each column, on the same 22 shared Zen 4 VMs with eight threads, 29 GB and round trips of 1 to 4 ms: `synthetic:studio`, and `testbed measure --scenarios real-chat --requests 18 --seed 7`.
Each chain had 21 stages, and the planner formed no group. The replay is a [benchmark-only drafter](drafts-at-full-size.md) with Granite's measured errors, on the 22nd machine. caa3220e cannot run it, so no column has caa3220e with a drafter.

| | caa3220e | 9e9df80f | 1aed8977 | 1aed8977 with the replay |
| --- | --- | --- | --- | --- |
| **Tokens/s per session** | **0.94** | **0.89** | **1.04** | **1.69** |
| 18 turns, request-seconds / 6 | 834 | 877 | 752 | 460 |
| The pooled roofline, which is reading, s; its share | 156; 19% | Not printed | 165; 22% | 165; 36% |
| Six histories, s | 416 | 323 | 283 | 293 |
| Gap between tokens, median; p99, s | 0.98; 1.22 | 1.01; 1.75 | 0.86; 1.40 | 0.35; 1.30 |
| First token, median; p95, s | 12.0; 130 | 10.2; 112 | 8.8; 96 | 11.2; 122 |
| A token, ms: computing; queueing; links | 768; 155; 55 | 879; 99; 56 | 789; 55; 48 | The counters include drafts |
| Busy in the chats | 33% | 35% | 37% | 67% |

Nine of 9e9df80f's 18 answers were compared with the reference, and equal it. All 18 of both later runs equal those of 9e9df80f, with their log-probabilities. caa3220e's were not checked.

Each machine's counters were read every 2 s. A machine has finished when it has done 99% of its computing.

| Phase | Took, s | Limit, s, and how counted | Half; 90%; last machine, s | Computing | Sending; disk | Waiting, and for what | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Join and load, 9e9df80f | 46 | Not counted, since no shard crossed a link | 38; 42; 42 | Not measured | | Not traced | No tail |
| Histories, 9e9df80f | 323 | 211: the busy time, evenly divided | 304; 316; 320 | 65% | 61 Mbit/s; 0.5% | 35%, for the busiest stage | More work: the last stage was 94% busy |
| Chats, 9e9df80f | 877 | About 170, from the next run's rates | Within 2 s | 35% | 16 Mbit/s; 1% | 65%, for the token to come round | Waiting for others |
| Chats with the replay, d246150f | 491 | 174 | Within 3 s | 63%, of which 12% in dropped drafts | 26 Mbit/s; 1% | 37%, for the trip after a rejected draft, and for the busiest stages | Stages of five layers were up to 82% busy, and those of two 32 to 35% |

- **Without a drafter, the ratios are 0.95 and 1.11,** which differ by about the machines' noise. Queueing fell from 16% of a token to 10% and 6%. In the first run the machines computed 14% longer, and one ran at 21 to 48% of its speed.
- **The engine has not become slower.** We suspected that, since an earlier pair showed the same. Twelve of these machines each ran both executables with two layers, in seven alternating rounds. The median ratio of the computing time was 1.01, both at short contexts and at 6,000 tokens. The machines themselves took 18 to 50 ms a token.
- **Drafts give 1.8 times the rate, and 36% of the roofline.** Half would need every stage about 92% busy. Unequal machines and the trip after each rejection stand in the way.
- **Widened Granite with its real drafter reached 34%** on 22 other machines, at 9e9df80f, and all its 18 answers equal the reference. A run without its drafter is not comparable: it had other text, in which answers looped, and repeated n-grams drafted 57% of its tokens.

## Full size at 7f06e9fb, beside caa3220e

One model-run pair with default settings, so without groups or a draft model: `synthetic:studio` on the same 20 shared Zen 4 VMs, each with eight threads and 29 GB, and `testbed measure --scenarios real-chat --requests 18 --seed 7`.
caa3220e ran first. The nodes measured 1,193 GB/s of reading, 29.7 TOP/s in matrices and 16.2 in attention, in all. Four answers of 7f06e9fb (854 tokens) equal the reference. Four further checks timed out, and the other answers were not checked.

| | caa3220e | 7f06e9fb | Limit |
| --- | --- | --- | --- |
| Six histories, s | 502 | **324** | Not counted |
| 18 turns, request-seconds / 6 | 1,216 | 1,290 | 170: the pooled roofline, which is reading here; arithmetic takes 115 |
| **Tokens/s per session** | **0.64** (14%) | **0.60** (13%) | 4.6 |
| Gap between tokens, median; p99, s | 1.40; 2.37 | 1.51; 2.28 | |
| First token, median; p95, s | 12.2; 195 | 16.6; 224 | |
| A token, ms: computing; queueing; links | 1,092; 265; 80 | 1,197; 270; 78 | |
| Busy in the chats: the median machine; 90%; the busiest | 27; 44; 55% | 27; 40; 72% | |
| One chat before the histories, tokens/s | 0.91 | 0.91 | |

The times at which single machines finished each phase were not recorded.

- **The main job did not become faster:** its ratio is 0.94, and its first tokens came later. The machines still wait for 70% of the time, for the token to come round.
- **The machines' noise exceeds that difference.** Status named several machines at 25 to 45% of their planned speed in both runs. The busiest machine of the second run was at 25%, and caa3220e reached its fourth plan. One pair cannot exclude a regression.
- **Stages compute a token in 1.1 s, where their measured read rates allow about 0.7 s.** Slow machines probably explain part of that; it was not traced.
- **The histories are 1.55 times as fast,** which we attribute to the [larger window](long-prompts.md).
- **Groups do not remove the waiting on this network,** whose round trips take 2 to 4 ms: see [their measurements](groups-measured.md). Drafts need no exchange, so they are the next thing to measure here.

## Full size at caa3220e

One model-run measurement of caa3220e with default settings: `synthetic:studio` (420 GB, 96 layers, six sessions of 32,768 tokens) on 21 separate VMs, each with 8 Zen 3 cores (AVX2) and a budget of 29 GB.
Links gave about 1.8 Gbit/s and round trips of 2 ms. The nodes measured 1,201 GB/s of reading, 17.6 TOP/s in matrices and 10.0 in attention, in all. Each machine generated its own shards.
The traffic was `testbed measure --scenarios real-chat --requests 18 --seed 7`. The four shortest answers (1,464 tokens) equal the reference; the other 14 were not checked.

Computing is the stages' own busy time. Disks were busy for under 2% of the time in the histories and chats, and links for under 3%; both overlap the other columns.

| Phase | Took, s | Limit, s, and how counted | Half; 90%; last machine, s | Computing | Waiting, and for what | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- |
| Join and load, after 38 s of hashing | 83 | Not counted, since no shard crossed a link | 68; 71; 82 | 21% of the cores | Not traced; the plan was committed after 16 s | Not traced |
| Six histories, 50,068 tokens | 659 | 340: the stages' busy time, evenly divided | 638; 658; 658 | 52% | 48%, for chunks | Waiting for others: the end of the chain |
| 18 chat turns, six at a time | 990 (request-seconds / 6) | 198: the pooled roofline, which is arithmetic here; reading takes 178 | All within 1 s, but for one that was replaced | 34% | 66%, for the token to come round | Waiting for others |
| A machine dies under 40 chats | 118 without a token (the median stream; the longest 141) | About 5, calculated: 2 to notice, and 17 GB from four disks at 1 to 2.6 GB/s each (two single readings) | Ready after 0; 0; 72 | 28% | 70 s for one machine to generate and load four layers, then about 50 s of recomputation on all | More work, on a machine that had been replaced as slow |

| Single requests, six chats | Median | Slowest |
| --- | --- | --- |
| **Tokens/s per session: 0.79, or 20% of the limit** | | 0.33 |
| Gap between tokens | 1.10 s: 863 ms computing, 212 queueing, 58 on links | 1.66 s (p99) |
| First token | 12.8 s | 221 s (p95), a pasted document |

With 40 chats of 100-byte prompts, the cluster gave 21.5 tokens/s in all, with stages 78% busy. The first token took 61 s (median) where the arithmetic for all 40 takes 22 s. No stream failed in the loss.
That rate and the loss both fell into a pending replacement of a slow machine, committed two minutes before the loss. These machines' disks cannot hold a second copy of this model, so only generated shards let it be repaired.

### What it shows

- **The machines mostly wait.** A token uses one machine at a time, so six chats use six of 21. That calls for [groups](groups-measured.md).
- **Long prompts leave half of the chain idle,** because the window has six batches for any length of chain.
- **Reading and arithmetic take turns.** Their sum, 376 s, allows about 2.1 tokens/s on machines that are always busy. To come within twice the limit therefore also needs batches or overlap.
- **Slow machines are normal.** Within 30 minutes, status named nine machines at 29 to 51% of their planned speed.
- **No standby was ready** at any of four readings in the 28 minutes after the first replacement.

## The studio with 12 layers, at 9a8a042d

The main job starts the studio's 14 machines, reads six conversations of up to 24,000 tokens, and serves six chats at a context of 32,768.

**This is not the full size.** Only one machine was available, with 32 AMD EPYC cores, 125 GB of memory and 56 GB of free disk. The model has real-size layers, but 12 of the 96: 54 GB instead of 420 GB.
The hosts share one memory bus and one disk, and links had their rates without delay or loss. The six wired hosts hold 1, 1, 4, 4, 1 and 1 layers, and no layer fits a laptop's scaled budget. It is one run of 9a8a042d, with nothing else on the machine.
Its answers were not compared with the reference.

```sh
sudo taskset -c 0-7 scripts/profile_main_job.py target/release DIR synthetic:studio,layers=12 32768 12 \
    --fleet FLEET --model-size 54.3GB --cores 8-31
```

FLEET is fleets/studio.toml with a `disk` of 170, 54 and 8 GB for workstations, desktops and laptops. The script samples each node's threads and sockets about seven times a second, which takes three cores.
A node counts as computing if a thread is runnable, else as on disk if one is blocked, else as sending if a TCP socket has unacknowledged bytes. So sending and disk time that overlap computation count as computing.

| Phase | Took, s | Limit, s | Half; 90%; last machine, s | Computing | Sending | Disk | Waiting, and for what | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Join, 14 machines | 1.8 | Not counted | 1.7; 1.8; 1.8 | 40% | 20% | 18% | 22%, not traced | No tail |
| Fetch and load, 6 stages, with the join | 93 | 43 | 90.7; 92.6; 92.6 | 59% | 4% | 5% | 33%, mostly for the source's first 19 s | More work: its shards include the embedding, 5.4 GB instead of 4.4 |
| Six histories, about 50,000 tokens | 171 | 117 | 165; 171; 171 | Workstations 96%, desktops 52% | 1%; 6% | 0%; 1% | 4%; 42%, for the workstations | Waiting for others: it is the last stage |
| Twelve chat turns, six at a time | 175 | 62 | 231; 232; 232, of 236 | Workstations 84%, the last stage 91%, other desktops 45% | 2% | 0% | 14%; 8%; 52%, for the other stages | Waiting for others: it is the last stage |
| **All** | **439** | **222** | | | | | | |

The chats' 175 s are their request-seconds divided by six. The last one ended after 236 s, with untimed turns keeping six in flight. Among six stages, 90% is the last one.

| Single requests | Median | Slowest 1% | Why |
| --- | --- | --- | --- |
| First token | 5.8 s | 68 s, the slowest of 12 | More work: a document of 7,835 uncached tokens, beside five chats |
| Gap between tokens | 0.27 s | 0.58 s | Not traced |
| Whole answer | 86 s | 120 s, the slowest of 12 | More work: 2,078 uncached tokens, and 339 of output |

Each session got 2.95 tokens/s.

### The limits

- **Fetch:** a desktop's 5.35 GB at 1 Gbit/s. The source's 37 GB at 10 Gbit/s take less.
- **Histories:** 473 TOP in matrices at the stages' summed 7.9 TOP/s, plus 237 TOP of attention at 4.2 TOP/s. The lengths are the first turns' cached tokens.
- **Chats:** the [pooled roofline](../docs/testbed.md#real-size), which is reading each decode row's weights and KV at the summed 321 GB/s. The arithmetic takes 32 s. The nodes measured those rates themselves, and one shared bus may not reach their sum.

### What it shows

- **The chats are furthest from their limit, at 2.8 times.** Three machines are busy and three wait for half of the time. A workstation has a layer for each core, and a desktop one for two cores, because memory decides the placement. The last desktop also has the output head.
- **The histories take 1.5 times their limit,** with the same imbalance.
- **The start takes 2.2 times its limit, in three steps that do not overlap.** No shard moves for 19 s, while the source hashes the model. Fetching then takes 60 s, and loading up to 13 s more. The source generates these weights as it sends them, which a real file would not need.
- No phase has a long tail among machines. Among requests, the tail is a long document's prefill.

Nothing was optimized after this run.
