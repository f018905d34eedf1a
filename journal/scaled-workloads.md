# Workloads on scaled-down models

These figures come from 8 or 9 cores of shared AMD EPYC virtual machines (AVX-512),
running a whole [testbed](../docs/testbed.md) fleet, so the studio has half its cores and all hosts share one memory bus. A
core's read bandwidth varied between 9 and 34 GB/s from minute to minute: compare within a table, not between them.
Figures are for commit `55df319` unless labelled. Output equalled the reference, except that one failover run at `f8f9066` was ended before that check. Commands need root.

## Speculative decoding

Tokens/s per session with speculation, as a multiple of that without, counting prefill, at temperature 0.8. These are medians of three
runs with the lowest and highest, at commit `a8fb5f9`:

| Task | Sessions | SmolLM2 360M, Q8_0 (dense) | Granite 1B, Q4_K_M (experts) |
| --- | --- | --- | --- |
| Quote a text | 1 | 4.37 (3.29 to 4.50) | 1.88 (1.80 to 1.90) |
| | 6 | 2.06 (1.88 to 2.39) | 1.56 (1.30 to 2.03) |
| Edit code | 1 | 1.78 (1.67 to 2.30) | 0.90 (0.86 to 1.08) |
| | 6 | 1.63 (1.34 to 1.98) | 1.09 (1.08 to 1.24) |
| Rewrite a text | 1 | 1.23 (1.17 to 1.33) | 0.83 (0.77 to 1.03) |
| | 6 | 1.38 (1.09 to 1.49) | 1.12 (1.10 to 1.27) |
| Free chat | 1 | 1.19 (0.96 to 1.58) | 1.02 (0.93 to 1.19) |
| | 6 | 1.11 (0.92 to 1.18) | 1.03 (0.95 to 1.10) |

A ratio is noisy to about 20%: Granite's free chat drafts almost nothing, and ranges from 0.93 to 1.19. With six sessions every median is
above 1, so speculation is on by default. A lone session on the mixture of experts may lose a little when it edits or rewrites.

## A large vocabulary

No real model with a larger vocabulary was available. This one has an output head of 124 MB, a third of what its layers read for a token:

```sh
layerpool model synth moe --vocabulary 151936 --output moe-151k.gguf
testbed bench --model moe-151k.gguf --core-divisor 2 --extra-budget 20M --scenarios chat,decode-one,decode-all --tokens 720 --decode-tokens 64
```

At commit `f8f9066`, each of six chats got 16.8, 13.4 and 15.7 tokens/s. Decode alone ran at 36, 40 and 43 for one session, and 34, 21 and 21 for each of six.
The planner gave the workstation with the head 23 layers, and the other 29. The added tokens are padding, so the tokenizer is not exercised.

## A follow-up turn in a context of 30,000 tokens

```sh
testbed bench --sessions 1 --context 32768 --scenarios follow-up --rounds 1 --during-backups OPTIONS
```

| Options | Cold TTFT | Follow-up TTFT | Share (goal: 2%) |
| --- | --- | --- | --- |
| `--model moe.gguf --core-divisor 2 --model-size 4.5G`, two runs at commit `f8f9066` | 144, 145 s | 1.22, 1.43 s | 0.84, 0.98% |
| `--model granite-1b-q4_k_m.gguf --fleet fleets/four-desktops.toml --extra-budget 500M --bytes-per-token 5.55`, with its own chat template | 95 s | 0.35 s | 0.37% |

## One to 24 sessions

`moe` on the studio without its laptops, planned for 24 sessions, without speculation. One run each:

```sh
LAYERPOOL_SPECULATION=off testbed up --fleet WIRED.toml --model moe.gguf --core-divisor 2 --sessions 24 --model-size 6G -- \
  taskset -c 0-7 testbed measure 127.0.0.1:7180 --model moe.gguf --scenarios chat,decode-all --decode-tokens 32 \
  --users $N --tokens $((240 + 60 * N)) --seed $N
```

| Sessions | Chat, tokens/s each | In all | Median gap | p99 gap | Follow-up TTFT | Decode alone, tokens/s each |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 34.2 | 34 | 23 ms | 36 ms | 0.48 s | 47 |
| 2 | 33.7 | 67 | 22 ms | 35 ms | 0.35 s | 54 |
| 6 | 19.9 | 119 | 32 ms | 44 ms | 0.63 s | 31 |
| 12 | 10.8 | 129 | 55 ms | 82 ms | 1.6 s | 21 |
| 24 | 5.3 | 128 | 80 ms | 150 ms | 5.5 s | 11 |

With 12 and 24 sessions each gets so few tokens that there were 3.5 and 3.9 uncached prompt tokens per output token, against 2.6 to 2.7 in the other rows.

With the laptops present, the planner adds some of them where it predicts a gain of 15%, which [slows a lone session](../docs/placement.md#limits).
Set `--sessions` to the usual load: further requests queue.

## Forty users on six slots

```sh
testbed load --model moe.gguf --core-divisor 2 --users 40 --think-time 30 --tokens 12000
```

In one run, 66% of prompt tokens were cached, the median TTFT was 1.0 s and the p95 TTFT 3.5 s. None of 146 requests failed.

The prefix cache is the slots' own KV memory, here 24,576 tokens for 40 conversations. Unassigned memory does not extend it.

## A node fails at peak load

```sh
testbed failover --model moe.gguf --core-divisor 2 --node NAME OPTIONS
```

Six users without think time; SIGKILL after one period, by default while backup copies are still being made; one run each. Streams that
have begun fail within 0.05 s. Other requests wait for the repair. Rates cover the period before the kill and the last one. The last two runs shared 7 cores with other programs.

| Killed, and options | Commit | First token again | Tokens/s of all users, before and after | Outcome |
| --- | --- | --- | --- | --- |
| `workstation-1 --restart-after 5 --periods 4` | `f8f9066` | 10 s | 72, 126 | The same plan |
| `desktop-0 --periods 5` | `f8f9066` | 12 s | 72, 76 | Its layers move to the workstations and one laptop |
| `workstation-1 --period 30 --periods 6` | `553379e` | **91 s** | 34, 30 | Three slots on the wired machines and the four large laptops |
| `workstation-1 --period 30 --periods 4 --after-backups` | `553379e` | 20 s | 34, 18 | Three slots. The backup copies had taken 933 s |

## An idle node

```sh
testbed up --model synthetic:micro --model-size 5M --extra-budget 30M --context 512 -- sh -c 'sleep 60; top -bcn 2 -d 100'
```

In two windows of 100 s on a quiet machine at commit `44b419a`, a spare laptop took 0.10 to 0.13% of a core, the wired stages and voters 0.15 to 0.26%,
and the leader, which was no stage, 0.33 and 0.32%. The goal is 0.5%.

No search of the planner fell into those windows. One takes up to 0.45 s on the leader, at least every 10 minutes and more often where estimates are noisy:
over 11 minutes with all 14 nodes on two busy cores, **the leader took 0.78%**, and every other node under 0.3%. In the first minute, measuring speeds and
links takes up to 0.8%, and 1.1% on the leader.

## Real models on a chain

```sh
testbed bench --model MODEL.gguf --fleet fleets/four-desktops.toml --extra-budget 400M --bytes-per-token 5.5 \
  --scenarios chat,decode-one,decode-all,prefill --tokens 900 --decode-tokens 64 --prefill-tokens 1024
```

On four stages of one core, each of six chats got 32 tokens/s from SmolLM2 and 23 to 27 from Granite, in three runs with 0.6 to 0.7 uncached prompt
tokens per output token. Prefill reached 1,125 to 1,383 and 897 to 1,104 tokens/s.
