# Predicting the main number

## Problem

One session pays the sum of all stages and hops, and many sessions are paced by the slowest stage. Six are in between, and
batching helps a dense model much more than a mixture of experts. The search evaluates thousands of chains, so the model
must also be cheap.

## The form

Neither the sum nor the maximum covers both cases, and a simulation of the pipeline would be too slow and could not be
optimized exactly. The model treats each node and link as a server in a closed loop. A stage's time is linearized into a
part for each batch and a part for each token; at an arrival rate, a token's residence is that time divided by the stage's
idle fraction. The rate is `(sessions - 1) / cycle`, solved by bisection. With one stage this gives the exact time of a
full batch, and with one session the sum. At a fixed rate every term depends on one stage alone, which the
[search](placement-search.md) relies on.

## Calibration

Errors of predicted against measured tokens/s on four equal two-core nodes, for one session / six. Each figure is one run of 40
to 90 s on a virtual machine, and the pipeline and engine changed between the rows too, so the steps are not isolated.

| Model | `moe` | `dense` |
| --- | --- | --- |
| First version, nothing fitted | +38% / +71% | -33% / -23% |
| + prompt chunks overlap across stages; experts and shared matrices are timed in turn; decode attention is read plus arithmetic | +43% / +35% | +11% / +25% |
| + three fitted constants, on new traffic | -10% / +9% | 0% / -5% |

The pipeline's own counters showed where the rest was:

- **A hop cost 0.8 to 1 ms, not the assumed 0.1 ms.** Between tokens the cores are idle and have to wake up.
- **Dense decode matched the measured read rate, and `moe` decode took 27 ms instead of 20.** The difference shrank with more
  threads, so it behaves like further bytes. It is charged as 400 kB for each selected expert. That adds
  two thirds to this model's experts of 630 kB, and is negligible for real ones. The cause, cold starts of small matrices, is a guess.
- **Six sessions waited longer than assumed.** The share of a batch that a row loses went from a quarter to 0.7, scaled so
  that a chain of one stage loses nothing.

The constants come from virtual machines and the development build. They have not been checked on physical machines.

## What is still wrong

- `dense` with six sessions is predicted too fast where a link is slow or lossy. The median gap between tokens is as
  expected there, so the time goes to prompts, whose chunks are 262 kB. The model has no term for a chunk that delays decode
  rows on a link.
- The input is noisy. Equal nodes on one virtual machine measured 36 and 61 GB/s in the same minute, and were given 43 and
  53 layers. Feeding the stages' real times back into the planner would remove that, and is not built.
- The main number is itself noisy in short runs, because one pasted document moves it. Three splits of the studio that differ by
  at most two layers a node measured 7.9, 7.9 and 8.7 tokens/s.
