# Placement on real processes and in simulation

## Runs with the first cost model

These precede [observed traffic and real-size predictions](real-size-predictions.md).

In simulation, with `cargo test -p layerpool-planner NAME -- --nocapture`:

| Test and environment | Result |
| --- | --- |
| `exhaustive`, `LAYERPOOL_FIRST_SEED=4000000 LAYERPOOL_FLEET_COUNT=1300` | On all 1,018 feasible fleets of up to 8 nodes a plan is found, within 0.5% of the best chain with one range per node |
| `noise`, `LAYERPOOL_NOISE_HOURS=24` | No replan in 24 hours of Wi-Fi that swings tenfold, on links that the chain needs. Without hysteresis: 2,031 for `moe`, 1,574 for `dense`. It takes seven minutes with `--release` |
| `five_minutes_end`, `LAYERPOOL_ORDER_COUNT=40` | The studio's machines start over five minutes, in 40 orders for each model: at least 0.95 of the best speed, at most 1.23 times the model transferred |
| `large_pools` | 1,000 nodes and 500 sessions: 84 chains on 821 nodes in 0.52 s. 10,000 nodes and 5,000 sessions: 4.0 s (one run, on one core) |

On real processes in shaped namespaces, with `testbed placement --model moe.gguf CASE` as root, and a release build. Each figure is
one run on a 32-core virtual machine (AMD EPYC, Zen 5) whose other cores were busy. Cases marked ¹ shared three to seven cores with
several other clusters.

| Case | Result |
| --- | --- |
| `worth-proportional --core-divisor 2 --seed 24 --tokens 360 --rounds 1` ¹ | 5.2 times the speed of a memory-proportional split over all 14 machines. The laptops share cores with other machines here, which flatters the ratio. A first attempt ended when the forced chain lost a node |
| `worth-hand-made --core-divisor 2 --seed 24 --tokens 900 --rounds 5` | 18.4 tokens/s against 17.4, 17.1 and 16.9 for three hand-made splits. The best of them has the planner's layer counts, so the 5% between them is noise |
| `traps` ¹ | Leaves out a large but slow machine, two behind a 3 Mbit/s uplink and a 100 Mbit/s port; puts a slow upload last; uses a host's cable instead of its Wi-Fi. For the port and the cable, the serving plan was the second |
| `memory --model synthetic:micro --context 32768` ¹ | Under cgroup limits of the smallest budgets that fit plus 64 MiB, seven simultaneous requests on six slots each reached 32,768 tokens, before and after a replan. Nothing was killed or refused |
| `pressure --model tiny.gguf` ¹ | A program grew to 70% of a member's limit. The node freed its layers, the chain was repaired, and nothing was killed |
| `noise` ¹ | **One replan** in 15 minutes, where the goal is none, and no failed request. It added a third laptop, probably as a late arrival; six machines shared three busy cores |
| `collapsed-link` ¹, `better-machine` | One replan each, serving after 239 s and 164 s, with no failed stream. When the better machine shared four cores with the chain, there was no replan |
| `busy-owner --model tiny.gguf` | The owner's programs fill one stage's cores. One replan, serving after 286 s, with no failed stream |
| `unreliable` ¹, `unreliable-needed` ¹, with `tiny.gguf` | In three periods of one minute down and four up: one replan, and three if the last slots need that machine. It then stays out |
| `movement` ¹ | The repair moved 26 layers for 24 lost ones |
| `formation --core-divisor 2` ¹ | The best plan's predicted speed. Its four plans needed 1.84 times the model, and with backup copies 2.29 times arrived. Two of the plans came from a node that seemed absent on the overloaded cores |
| `probes-wifi --tokens 6000` ¹ | The p99 gap of all tokens is 1.04 times that of those away from any probe. The same periods at other times give 0.93 to 1.19, so no effect is visible. [networking.md](../docs/networking.md) has the probes' accuracy |
| `transfer`, with a model file | See [performance.md](../docs/performance.md) |

`cargo test -p layerpool --test model_sources -- --ignored three_layers` checks the memory accounting on layers of 4.4 GB: the stages
peaked at 5,461 of 5,800 MB. [workloads.md](../docs/workloads.md) has the time of a repair under load.

The error of the predicted tokens/s against the measured, one fleet at a time on eight cores, with `--seed 25 --rounds 1` and
`--tokens 1800`, or 720 for `dense`. The goal is 20%, which 18 of the 20 figures meet. Those marked ² are from an otherwise idle machine.

| Fleet | `moe`, one session | `moe`, six | `dense`, one | `dense`, six |
| --- | --- | --- | --- | --- |
| `predict-pair` | +2% | +2% | **-26%** | **-28%** |
| `predict-uniform` | +8% | +6% | -10% | -2% |
| `predict-mixed` | +3% | +17% | +2% ² | -2% ² |
| `predict-wifi` | +9% | -12% | -8% ² | -16% ² |
| `predict-slow-links` | -2% ² | 0% ² | -5% ² | -11% ² |

In the two misses the nodes had measured 34 and 41 GB/s, and then read their weights at 49. A prediction is only as steady as the
machine: with four fleets at once on one memory bus, errors ranged from -33 to +50%. No figure is from physical machines.

## Runs with observed traffic

`noise --model tiny.gguf --context 512`, one run of a development build on seven cores that other programs kept busy: no replan in 15 minutes, and none of 107 requests
failed. The chain needed one laptop. The other cases were not repeated.

## Runs with the objective of expected tokens

One run each of a release build, on four to eight cores of a busy virtual machine, with `tiny.gguf --context 512` unless stated.

| Case | Result |
| --- | --- |
| `noise`, `synthetic:moe,layers=48`, four cores of its own | No replan in 15 minutes on a chain that needs a laptop. None of 924 requests failed |
| `collapsed-link`, `better-machine`, `busy-owner`, `busy-session` | One replan each, serving after 185, 182, 186 and 210 s, with no failed stream |
| `unreliable`, `unreliable-needed` | One and three replans. A first pair of runs is void, since the binary was replaced meanwhile and the node stayed absent |
| `movement`, `pressure`, `traps` | Passed. The repair moved exactly the lost layers |
| `formation --core-divisor 2` | Passed: 1.00 of the best predicted speed, and plans for 0.92 times the model |
| `predict-pair`, `-uniform`, `-mixed`, `-wifi`, with `moe,layers=48` | One session: +16, +4, +7 and +15%. Six: **+41, +49, +48** and +15%, so three cases **failed** |

The cause of the three misses was not found. With the uniform fleet's mean speeds in a file, the cost model before and after this change differs by 1%, and is within 8% of the simulation.
A token computed for 8.4 ms among six sessions and 5.9 alone, on a memory bus that all nodes and other programs shared. `predict-slow-links` was stopped while it loaded.
The `worth`, `probes`, `memory`, `transfer` and `predict-random` cases were not repeated.

In simulation, 24 hours of noise caused no replan in any of four cases, and 3,000 seeds of the control simulator passed. On 395 random fleets, each plan was within 0.7% of the fastest
chain or had more expected tokens.
