# A fair benchmark, against llama.cpp and at real size

## Problem

llama.cpp over RPC delivers about two tokens a second to each session, so a run that it can finish has only a few dozen
requests. The first benchmark stopped every server after the same number of output tokens, or at a time limit, and still
compared different work. The peer often reached the time limit. Without it, the requests in flight at the token limit depended
on the server's speed, and first turns with cold prompts made up much of the run. Runs of 800 tokens reported 2.4 to 5.8
uncached prompt tokens per output token for layerpool and 5.5 to 7.4 for the peer, and the ratios needed a correction by hand.

## The same requests

| Option | Verdict |
| --- | --- |
| Longer runs | Not built: a few hundred tokens of `dense` already take the peer minutes |
| A fixed number of requests for each user | Not built: lengths are heavy-tailed, so one user would run alone for much of the time |
| Keep finished users busy with their next turns | Not built: those prompts stall the peer's remaining timed requests for seconds, with work that is not counted |
| **An equal share of tokens for each user** | A user's last request is shortened to its share. A finished user regenerates its last answer, which keeps six in flight and needs no new prefill |

First turns are sent before the timing starts. A short script's new prompt tokens per output token still depend
on whether it has a pasted document, so 64 are drawn and the one closest to 2.5 is used.

With the first script (720 tokens, 2.54 new per output token), layerpool and one llama-server both reported 2.6431 uncached
tokens per output token and a mean prompt of 603.9 tokens. Over RPC the peer reported 2.76 to 2.82, and 2.6431 with the
similarity setting below. Its slots keep separate caches, so it computes a shared system prompt again unless it restores a
saved copy; that is the only difference that can remain.

## The peer's settings

`moe` in Q8_0, 720 tokens of the same script, on an 8-core VM, one run for each value. The RPC hosts had their full thread
counts and shared the cores, since only one works at a time. Tokens/s per session, and uncached prompt tokens per output token:

| Setting | RPC | One server, 8 threads | The same, Q4_K_M |
| --- | --- | --- | --- |
| Defaults, first and last run | 2.28, 2.24 (2.82) | 4.97, 5.96 (2.64) | 5.84, 6.28 (2.64) |
| `--ubatch-size 2048` (kept) | 2.30 (2.76) | 5.36 | 6.52 |
| `--slot-prompt-similarity 0.5` (kept) | 2.32 (2.64) | | |
| `--batch-size 128 --ubatch-size 128` | 2.17 (2.94) | 4.72 | 5.97 |
| `--batch-size 32` | | 4.18 | |
| `--cache-ram 0` | 2.02 (3.71) | 4.96 (3.48) | |
| `--kv-unified` | 1.72 (3.45) | 4.00 (3.32) | 4.89 (3.50) |
| `--flash-attn off` | 1.50 (2.99) | 3.89 | 4.88 |
| Four layers fewer on the second workstation | 2.20 (2.76) | | |

The defaults were already within the noise of the best. I had expected small batches to help, by letting decoding pass a long
prompt; they shorten the p99 gap (0.37 against 1.0 s with 32) and lower the rate. The split cannot improve: stages never work at
the same time, and the machines with the most cores are already full. Only Debian's build was tried.

## Backup copies were part of the figure

A new cluster copies every shard to a second disk during its first 40 to 70 s, at 5 to 12% of its cores, and a short run of
layerpool lay entirely inside that period. Timing now waits for the copies. Later rounds restart from the same data
directories, so they share one plan.

## The roofline

The old roofline was too easy: a `dense` run reached 103% of it. It already counted KV reads and the memory bus that all hosts
share. Its faults were these:

- The read loop used base pages and always four streams, while the weights are on huge pages. It now uses huge pages and the
  best of 1, 2, 4 and 8 streams.
- Bandwidth was measured once, though it drifts severalfold on a shared VM. Each round now measures it.
- It tried two placements. It now tries the one with the least total time for each possible time of the slowest stage.
- The output head was missing from the bus and from the slowest stage, and attention was priced as floats instead of 16-bit integers.

For given hardware rates it is an upper bound that no chain can reach: link latency, wake-ups and synchronization cost nothing, and in chat traffic
prompt rows read no weights of their own. Its weakness was the measurement: `dense` decode reached 81 to 140% of it.

### Why the read loop was slower than the kernels

A C program timed 19 access patterns in turn, 15 samples of 10 ms each, on a busy Zen 5 VM:

| Suspect | Measured | Verdict |
| --- | --- | --- |
| Equal work for each thread, so that the slowest sets the time | Four threads, one stream: 44 GB/s by the slowest, 59 in sum (medians) | **The main cause.** The vCPUs differ, and the engine gives a faster thread more tasks |
| No software prefetch | One thread: 9.8 GB/s without, 11.5 to 13.0 with; four threads: 58.9 and 55.3 to 59.9 | A cause on few cores |
| Drift | One thread, one pattern: median 9.8 GB/s, best 22.3, within three seconds | A cause: the loop ran half a minute before the scenario |
| The number of streams | 9.2 to 9.8 GB/s for 1 to 8 | None here; it matters on Zen 3 (`kernels-matrix.md`) |

The kernel benchmark still showed 98 to 136% of the best loop, steadily within a process. On the same buffer the kernel read 24.5 GB/s and the loop 25.5,
whatever the data or the order, so the two buffers must have differed, probably in the host's page size or memory node. That benchmark now uses one buffer for both.
The testbed cannot read a node's weights, so this error remains there.

All threads now read for the same time, in five patterns, directly before and after each timed scenario, and each host's best sample
counts. On a drifting machine that is well above what the host sustains, so shares there are understated. The AVX2 arithmetic loop
was too slow as well: it had two multiplications for 32 products, where the kernels of narrow types need one. The testbed and the
benchmarks of the engine and the kernels each had their own loops, and now share the `roofline` crate.

On the Zen 3 VM, the bound for one session of `moe` is now 119 to 163 tokens/s (it was 110 to 137), and the share 35 to 48% (it was 43 to 66%). `dense`, which had never been
measured there, reached only 38 to 41%. Its stages read about 27 GB/s, where the loop's best samples read 45 to 57 on two cores and 71 to 76 on four. Several streams in the
kernels are the next thing to try on that CPU, but explain at most a quarter (`kernels-matrix.md`).

## Real size

A `moe` token reads 4 MB of a layer and a real one 418 MB, and the first script's prompts averaged 600 tokens. Tuning on them said nothing about
long prompts or long contexts.

### The traffic

At 3 tokens/s, four minutes hold about twelve requests. These options were reasoned about, and only the last was built:

| Option | Verdict |
| --- | --- |
| Measure for a fixed time | A server that delays a document finishes more short turns instead, and scores higher |
| Equal shares of tokens, as above | One document outlasts another user's whole share. Its competitors would then only decode |
| Count only the time with six in flight | It drops the slowest requests' ends, where starvation shows |
| **One queue of turns for all users, which continues untimed** | The mix is fixed and every timed request meets the whole mix. By Little's law the figure is the throughput of that mix, divided by six |

Conversations start with histories of 1,000 to 24,000 tokens in equal ratios. Evenly spaced ages would cost twice the prefill. A run of twelve
requests has about 12,000 new prompt tokens, so it cannot hold a document of 24,000, and its p95 is its maximum. Pages on disk outlive a restart, so
a repeated seed could skip its prefill unnoticed; such a run fails.

### Starting 420 GB

- Generating Q8_0 blocks took 0.38 s of CPU time for `tiny`. I guessed that the conversion of each scale to 16 bits was the cost; a table of scales alone gave 0.37 s.
  Writing whole words into blocks of a fixed size gave 0.086 s, which is 4.9 GB/s, with the same bytes. Q4_K and Q6_K blocks are drawn field by field.
- A joining machine with `--model` hashed the whole model, and then replaced the cluster's sessions and placement with its own defaults. It now
  takes the cluster's manifest if its metadata and one chunk of each tensor match. Every chunk is still verified as it loads.
- Generating shards on any node that sees a synthetic model was rejected: tests of shard transfer would then transfer nothing.

### Checking

Generating from streamed layers would load the whole model for each token. With the answer known, each layer is loaded once for all positions, and the
check costs a prefill. Sorted sequences share one KV cache, each overwriting what follows its common prefix, so a conversation is computed once.
Machines divide the work by conversation. Dividing by layer would balance better, but needs the network that is under test.
