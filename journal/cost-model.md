# Predicting the main number

## Problem

One session pays the sum of all stages and hops, and many sessions are paced by the slowest stage. Six are in between, and
batching helps a dense model much more than a mixture of experts. The search evaluates thousands of chains, so the model
must also be cheap.

## The first form

Neither the sum nor the maximum covers both cases, and a simulation of the pipeline would be too slow and could not be
optimized exactly. The model treats each node and link as a server in a closed loop. A stage's time is linearized into a
part for each batch and a part for each token; at an arrival rate, a token's residence is that time divided by the stage's
idle fraction. The rate is `(sessions - 1) / cycle`, solved by bisection. With one stage this gives the exact time of a
full batch, and with one session the sum. At a fixed rate every term depends on one stage alone, which the
[search](placement-search.md) relies on.

## Its calibration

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

## Two classes of work

That form predicted `dense` with six sessions 30 to 46% too fast on 100 Mbit/s links and on Wi-Fi. The guess was contention
on the links, and it was wrong: they were 5% full. Those two fleets happen to have one or two dominant stages. Such a stage was
99% busy, and gave prompts half of its time, which is the scheduler's limit beside decode rows. So 3.4 of the six sessions
waited in their prompts, and the others were too few to batch.

A real run takes minutes and varies by 15%, which cannot tell formulas apart. They were compared with a throwaway event
simulation of the stages, one layer at a time, with known speeds: 240 random chains of 1 to 8 stages, for 1 to 24 sessions.
The scheduler changed in between, so there are two series. Regret is the simulated speed of the split that a formula picks among
eight, over the best one's, on 20 fleets.

| Scheduler | Formula | RMS error | Range | Over 20% | Worst regret |
| --- | --- | --- | --- | --- | --- |
| Rows batch where they meet | One class, fitted waiting fraction | 13.9% | -22 to +53% | 22 | 0.82 |
| | Two classes, a prompt queue at every stage, half a batch of waiting | 16.3% | -39 to +9% | 49 | |
| | Two classes, the stages share one prompt queue | 7.5% | -28 to +10% | 3 | 0.95 |
| Dense rows wait for each other; experts' prompts run in steps | One class | 12.7% | -25 to +45% | 24 | 0.78 |
| | Two classes, one queue | 13.4% | -37 to +9% | 26 | 0.89 |
| | **+ batches grow with load, up to half the sessions** | 7.0% | -18 to +18% | 0 | 0.91 |

The second row was exact for one stage and far too slow for several: chunks leave a stage evenly spaced, so a chain does
not queue at each stage as random arrivals would. The last row has no fitted queueing constant. Its regret includes the
simulation's own noise, of a few percent.

## Wi-Fi

A prompt row took about 1.3 ms longer on a chain with one Wi-Fi hop than on cables, which is 19 Mbit/s, while the probes of that
link read 31 to 78. Wireless hops are therefore charged half of their probed rate. The alternative, TCP's rate as a function of
loss, needs a loss of 0.5% to be measured, which 128 pings cannot do.

## Laptops for 24 sessions

With four wired machines of six cores in all and two one-core laptops, the planner used the laptops for 24 sessions.

| Chain | 24 sessions, tokens/s each | One session | Its p99 gap |
| --- | --- | --- | --- |
| With the laptops | 3.59, 3.83 | 13.1 | 132 ms |
| Wired only | 3.59 | 33.3 | 37 ms |

So it was the wrong choice there: at most 7% at full load, for 60% of a lone session's speed. Halving the wireless rate lowered
the predicted gain on the studio from 16 to 9% for 24 sessions, and removed the laptop that 12 sessions got for 1%. A rule that Wi-Fi
stages must gain 15% removed them for 24 too. It was reverted (commit "Revert the extra gain for Wi-Fi stages"), because it left 2 of
44 random fleets more than 2% below the optimum of the stated objective.

## Measuring the error

- A run of fixed duration had 1.7 to 4.3 prompt tokens for each output token, where the model assumes 2.5, and a slow cluster
  spent much of it on the six first prompts. The cases now use the benchmark's fixed script.
- The host moves a virtual machine's cores. Four threads read 56 GB/s in one measurement and 98 GB/s half a minute later, and the same
  `dense` chain computed a token in 103, 110 and 168 ms in three runs. No measurement before the load predicts that.
  [compute-speed.md](compute-speed.md) has what averaging gained.
- `dense` decode in a chain read its weights at 0.75 to 0.95 of the measured rate in six runs, and three predictions in a row were
  14 to 21% too high. The model now takes 0.87, and the charge for an expert went from 400 to 300 kB to keep `moe` nearly where it
  was. Both are fitted; the figures in the manual are from later runs with other seeds.
- In one process a `moe` layer needs no charge for starting its experts (predicted over measured 0.9 to 1.0 on one thread). In a chain
  on a shared machine it does, so the constant stands for a slowdown whose cause is still unknown.

## Removing the fitted constants

On a quiet 32-core machine, with two fleets at a time, the model above predicted `moe` 20 to 47% too slow on four of five fleets. The pipeline's counters showed no trace of the two read constants: four
two-core nodes that measured 21.6 GB/s decoded a token in 22 ms, which is their weights, attention and layer overhead at exactly the measured rates. A hop cost 0.3 to 0.5 ms with its wire time, not 0.7 without.
The constants had been fitted to backup copies, parked threads and datagrams on cables, which [waiting.md](waiting.md) has since found. They are gone, and the hop's is 0.3 ms.

| Errors for one session / six | Pair | Uniform | Mixed | Wi-Fi | Slow links |
| --- | --- | --- | --- | --- | --- |
| `moe`, fitted | +7 / -1% | -29 / -47% | -21 / -24% | -20 / -26% | -45 / -34% |
| `moe`, unfitted, from the same measured speeds | +42 / +32% | -3 / -27% | +7 / +2% | -9 / -3% | -26 / -10% |
| `dense`, fitted | -7 / -26% | -3 / -16% | -12 / -1% | | |
| `dense`, unfitted, likewise | +4 / -21% | +9 / -10% | 0 / +8% | | |
| `moe`, unfitted, new run with four fleets at a time | -1 / +7% | +16 / +39% | -29 / -33% | +46 / +8% | +4 / +50% |
| `dense`, likewise | -9 / -11% | +12 / +15% | +13% | -21% | +2% |

Running fleets side by side to save time was a mistake, because they share the memory bus. One core read 16 GB/s in one start and 10 in another, and one `moe` chain computed a token
in 19 ms and in 33 ms. The large errors have both signs on one fleet. Timing the real layer code at start would not help: the kernels' rates already add up to a layer's time, and what changes is the machine.

With one fleet at a time, 18 of 20 errors were within 20%, and 14 within 10%. The two others, -26 and -28%, are one start of `dense` beside other benchmarks, whose nodes measured 34 and 41 GB/s and then
read 49. The eight figures from an idle machine were between -16 and +2%.

## Laptops for a small gain

Two of four starts of the studio with `moe` and half its cores, on a busy machine, gave a laptop four layers although all links were measured correctly. The slower the cores, the less a wireless hop of 10 ms
counts, and relieving the workstations of two layers each then wins by a little. This is the 24-session case again.

The reverted rule changed the objective for every fleet. The new one belongs to the payback of transfers: a chain that must send layers over Wi-Fi has to be 15% faster than the best one without. Among nodes
that already have the shards, speed alone still decides, and that is what the comparison with exhaustive search covers. The value is a judgment: above the 9% that was predicted for 24 sessions and gained 0 to 7%.
