# A benchmark that can show the gain of drafts

## Problem

Random weights cannot be drafted, a drafter that knows the answer proves nothing, and no real model of 420 GB runs here.
`scripts/benchmark-chat` uses Granite 3.1 1B (24 layers, 8 of 32 experts), enlarged without a change of its function. A model wrote the prompts and ran the measurements.

## Decisions

| Question | Choice | Reason |
| --- | --- | --- |
| Width | Query heads and hidden units are repeated, with output scales of zero | Log-probabilities stay exact, so the 1.4 GB original is the reference. llama.cpp gave the same greedy text at factor 2 and 48 layers |
| Depth | Three copies without output follow each layer | Their norm weights differ slightly, since a node keeps equal shards once |
| Default factor | 5: 27 GB, and 79 MB for a row in a layer | The smallest at which the engine chooses the workspaces of real-size layers. A real row reads 418 MB, which is factor 27 |
| Lengths | `real-chat` at a context of 8,192, so a quarter of the real ones | Granite activates 25% of its experts against 5.8%, so an expert gets as many rows of a prompt as at real size |
| Fleets | Derived from any real fleet file | Budgets depend on the factor and on each executable's accounting. Half a layer of slack, the first version, would not have stayed exact once plans reserved a grammar worker |
| Acceptance | Model and drafter both sample after the recorded text, with the request's seed | It needs no drafter in the product, and does not depend on the sampler that wrote the text |

Acceptance with Gumbel-max on eight answers (850 tokens, written at temperature 0.6). The last three were quantized from Q8_0, and the script starts from BF16.

| Temperature | Q2_K, **weak** | Q3_K_S | Q3_K_M, **strong** | Q3_K_L | Q4_0 |
| --- | --- | --- | --- | --- | --- |
| 0.6 | 0.49 | 0.67 | 0.77 | 0.78 | 0.80 |
| 1 | 0.47 | 0.66 | 0.76 | 0.77 | 0.78 |

Q3_K_S was expected to reach 0.75. Q3_K_M does, and has replaced it in the script. Requests keep `top_k` 40 and `top_p` 0.95.

## What one machine can show

574afca on 20 one-thread stages at factor 5, decoding without speculation, on an idle 32-core VM with AVX2. One run each, from the stages' counters.

| Sessions | A token's computation, ms | Its whole trip | Tokens/s each | In all |
| --- | --- | --- | --- | --- |
| 6 | 691 | 759 | 1.32 | 7.9 |
| 18 | 1,373 | 1,883 | 0.53 | 9.6 |

**Three times the rows in flight gave 1.21 times the tokens.** A thread reads 16 GB/s alone and 11 GB/s in the first row, which points to the shared memory bus.
So this machine cannot show a gain of 2 with six chats; that needs separate machines. These two runs' answers are unchecked, for the reason below.

## Baselines

Six chats at temperature 0.6 and **factor 1**, with `--requests 12 --history-tokens 4000`, alternating on that type of VM. Every answer equalled the reference.
"Corrected" is ce431c1 with the attention and sampler of 72e61ef, before any tuning of its prefetches.

| Fleet, seed | Executable | Tokens/s | After the first token | TTFT p50; p95, s | p99 gap, s | Acceptance of Q3_K_S; Q2_K | Utilization | Of the roofline |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Twenty, 1 | 574afca | 3.43 | 4.33 | 2.4; 8.5 | 0.33 | 0.63; 0.44 | 38% | 16% |
| | Corrected (a) | 2.70 | 3.03 | 2.1; 8.7 | 0.87 | 0.68; 0.45 | 30% | 9% |
| Twenty, 2 | 574afca (a) | 3.27 | 3.90 | 2.3; 11.9 | 0.58 | 0.67; 0.46 | 34% | 16% |
| | Corrected | 3.61 | 4.28 | 1.4; 8.9 | 0.34 | 0.63; 0.43 | 32% | 17% |
| Twenty, 3 | 574afca (b) | 5.37 | 5.96 | 2.0; 9.0 | 0.58 | 0.80; 0.68 | 26% | 18% |
| | Corrected | 3.75 | 4.23 | 1.5; 9.2 | 0.37 | 0.67; 0.44 | 33% | 12% |
| Studio, 1 | 574afca | 4.51 | 5.91 | 1.5; 11.9 | 0.31 | 0.63; 0.44 | 53% | 16% |
| Studio, 2 | 574afca (a) | 4.90 | 6.25 | 1.2; 11.5 | 0.31 | 0.67; 0.46 | 51% | 16% |
| | Corrected | 4.64 | 5.92 | 1.1; 12.0 | 0.28 | 0.63; 0.43 | 50% | 14% |
| Studio, 3 | 574afca (b) | 7.86 | 9.17 | 1.4; 10.1 | 0.42 | 0.80; 0.68 | 43% | 24% |

(a) The VM's CPUs waited 155 to 257 s for their host during that executable's turn. (b) Two answers missed their stop token; see below.

The undisturbed runs decode equally fast, at mean contexts of only 500 to 1,000 tokens. The nodes measured attention at 0.78 of their matrix rate before the correction, and 0.62 after it.
At factor 5 with full histories, one studio run of the corrected build finished: 1.13 tokens/s, TTFT 8.5 and 45 s, p99 gap 1.06 s, 57% utilization and 27% of the roofline.
A token's trip took 673 ms there, and 647 ms with 574afca. Both planners used the four large laptops.

## Wrong guesses

- **The time of a run.** It was estimated from a Zen 5 thread, and the VM's arithmetic was 2.6 times slower. At factor 5 the histories alone took 126 to 158 s, and five of five runs
  on twenty hosts hit a timeout of six minutes. That cost an hour, and is why the baselines use factor 1. Time one case first, and allow ten minutes for each.
- **The stop token prevents repetition.** With seed 3, two answers of twelve ran to the limit, and n-grams supplied 31% of the tokens at an acceptance of 0.997; otherwise they supply under 2%.
  Such answers are now left out of the rates, latencies and drafters' acceptance. They still count in the stages' counters and the roofline.
- **Text identifies its tokens.** The decode scenario requests no log-probabilities, and its check failed in both runs above. A local run showed why: "TD" was sampled as two tokens. Such answers are now generated again.
- **A sentence has 28 tokens.** Granite's had 42, so prompts ask for short ones.

## Open

- Not measured: 1, 3 and 24 chats, temperature 1, and three pairs at factor 5. `--draft` has never been passed to an executable that has it.
- Executables with different samplers write different answers, so 12 requests differ in their prompt ratio (2.1 to 6.0). Use more, and read the rate after the first token too.
- The head costs 0.7 layers at factor 5, against 2.4 in the real model. TCP's timers do not scale with the links. At factor 5 the twenty hosts' links fall below the rate that counts as wired.
- `simulate-chain --one-machine` scales a fleet in the same way, but assumes a thread of 25 GB/s and 400 GOP/s: it predicts 8.3 and 15.0 tokens/s for the two fleets above.
  With the nodes' measured rates in a fleet file it predicts 5.4 for the twenty, against 3.6 and 3.75. With the read rate under load, 10.5 GB/s, it predicts 3.97, but that rate was taken from the same runs.
  It needs options for a thread's rates and for a bandwidth that all stages share.
- On separate machines, each runs `bench-model widen --compact` on the original, which takes a third of the space, and passes the result to `start_stage.py`.
  `testbed measure --scenarios real-chat --documents` sends the same traffic. The widening also accepts a smaller original in Q5_0 or Q4_0. None of this has been tried there.

## Separate machines

**The question,** which one machine cannot answer because its stages share a memory bus: what does a real draft model gain on 20 stages that each have their own, with six chats and with one?

Each fleet had 20 two-core VMs with budgets of five layers, and a client on another. The original was Q5_0 at factor 8 (27.8 GB), and the drafter Q3_K_M. A run has 18 requests with six chats and 6 with one, at temperature 0.6.
Each executable ran once on each fleet, and every answer equalled its reference. Cells give 574afca first.

| Fleet; build | Chats | Tokens/s | Ratio | After the first token | TTFT p50, s | p95 | p99 gap | Utilization, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| AVX2, the drafter on a 21st, `--history-tokens 4000`; 841a7e9 | 6 | 1.68, 2.11 | 1.25 | 2.01, 2.61 | 4.0, 4.3 | 35, 27 | 0.70, 0.71 | 39, 66 |
| | 1 | 2.16, 4.20 | 1.94 | 2.41, 6.65 | 1.3, 2.4 | 12, 12 | 0.48, 0.52 | 8, 31 |
| AVX-512, seed 2; 4a0aee3 | 6 | 2.35, 3.06 | 1.30 | 2.53, 3.52 | 1.9, 2.5 | 11, 11 | 0.63, 0.68 | 31, 53 |
| | 1 | 2.72, 7.04 | 2.59 | 2.90, 9.13 | 1.1, 1.3 | 6.9, 7.7 | 0.48, 0.45 | 7, 30 |
| Seed 3 | 6 | 2.34, 3.52 | 1.51 | 2.55, 4.16 | 2.1, 2.3 | 15, 19 | 0.61, 0.56 | 40, 67 |
| | 1 | 2.62, 5.89 | 2.25 | 2.84, 7.37 | 1.6, 1.9 | 7.7, 6.0 | 0.61, 0.43 | 7, 33 |
| Seed 4 | 6 | 1.89, 2.73 | 1.44 | 2.13, 3.22 | 2.3, 2.6 | 26, 19 | 1.55, 0.80 | 35, 60 |
| | 1 | 2.26, 3.83 | 1.69 | 2.50, 5.09 | 1.3, 1.5 | 5.3, 7.1 | 0.53, 0.60 | 8, 25 |

In the last three fleets one machine had 3.6 GB more, under both executables. Status showed an acceptance of 0.74, 0.78 and 0.72. The first fleet led to [three changes of the policy](draft-models.md).

- **The busiest stage limits six chats.** It was 84 to 96% busy, while the mean was 53 to 67%. The planner placed the drafter differently each time: beside seven layers (1.30), alone (1.51), and beside one layer (1.44).
  The first is a mistake, probably from one noisy measurement of speed, since another machine got a single layer.
- **A trip's computation took 5 to 26% longer than with 574afca.** The 16-bit attention, the placements and the VMs' noise were not separated.
- The drafter is cheap here: it reads about 3% of the model's bytes for a token.
- Not measured: temperature 1, the weak drafter, 3 and 24 chats, the studio, this build without a drafter, and 72e61ef.
- `testbed` counts accepted drafts twice in its share of drafted output since 43d76e6, so it printed 39 to 44% for 64 to 79%.

## After tuning

**The questions,** again for stages with a memory bus each: how does a stage's time divide among needed rows, accepted and dropped drafts and prompts; what do the changes of the scheduler, the planner
and the kernels gain; and how does llama.cpp RPC with the same draft model compare?
No single machine holds `synthetic:studio` or `synthetic:glm`, so their main numbers need 20 too.

Fleets are as above, at temperature 0.6, with one run of each build in the order shown. Fleet A had Zen 5 and 18 or 6 requests; the others had Zen 3 and 30 or 10.
"Planner" is f003d44 with [the unmerged planner](busiest-stage.md). Every checked answer equalled the reference.

| Fleet, seed | Build | Chats | Tokens/s | Ratio | TTFT p50; p95, s | p99 gap, s | Mean; highest utilization, % | A trip's computation, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A, 2 | eeb1596 | 6 | 4.65 | 1.82 | 1.9; 8.6 | 0.46 | 65; 94 | 240 |
| | | 1 | 7.01 | 2.56 | 1.2; 6.7 | 0.46 | 28; 42 | 264 |
| | 574afca | 6 | 2.55 | | 1.7; 7.8 | 0.55 | 30; 40 | 251 |
| | | 1 | 2.74 | | 1.0; 6.3 | 0.43 | 7; 10 | 285 |
| B, 3 | 574afca | 6 | 1.36 | | 4.0; 37 | 1.55 | 35; 48 | 401 |
| | | 1 | 1.92 | | 1.8; 21 | 0.78 | 7; 11 | 428 |
| | Planner | 6 | 1.43 | 1.06 | 5.3; 59 | 1.51 | 54; 81 | 512 |
| | 3734aaf | 6 | 2.04 | 1.50 | 4.1; 48 | 0.83 | 66; 96 | 445 |
| | | 1 | 3.25 | 1.69 | 2.3; 16 | 0.78 | 27; 70 | 481 |
| C, 4 | 574afca | 6 | 1.50 | | 4.3; 20 | 0.85 | 36; 45 | 425 |
| | Planner | 6 | 1.56 | 1.04 | 6.8; 27 | 1.31 | 53; 75 | 521 |
| | 8f59124 | 6 | 1.37 | 0.91 | 6.2; 27 | 1.36 | 51; 96 | 519 |
| | 3734aaf, unchecked | 6 | 1.69 | 1.12 | 5.8; 21 | 1.03 | 50; 77 | 502 |

- With the shipped planner, the machine with the drafter's memory was the busiest, at 77 to 96%, in every run with six chats. The other planner gave the drafter its own machine and that one six or seven layers.
- Builds and the VMs' drift are not separated: each ran once, up to 45 minutes after 574afca. A third Zen 3 fleet lost three VMs, and gave no ratio.
- On A, dropped works took 26 s of the first stage and 1 s of the last, against 19 to 28 s of accepted ones on each.
- **The studio's shaped hosts** on one Zen 3 gave 0.78, 0.73 and 0.79 of 574afca at 876a489, and 0.78, 0.88 and 1.04 at e02f4ec, which the manual cites. [The policy](loaded-chains.md) changed again afterwards.
  With that change and the other planner, 13 stages gave 0.85, 0.99 and 0.85. The last of those runs issued no draft, which is not traced.
- **The peers** ran on another fleet against f003d44, whose drafter's machine was 99% busy: at factor 3 the drafter is expensive. 3bcd3d8 needed twice the budgets and has no `reference --check`, so its answers are unchecked.
  llama.cpp ran with `--ubatch-size 512` and a five-core server, and computed 5 prompt tokens a second. A first attempt at factor 5 lost its 8 GB server.
- **The whole models** ran at 8f59124. A trip computed for 929 ms on `studio` and 564 on `glm`. `fleets/twenty-machines.toml` describes faster machines.
- Not measured: temperature 1, the weak drafter, 3 and 24 chats, one chat in the studio, and 72e61ef.
