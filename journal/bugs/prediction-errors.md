# Some predictions miss their goal of 20%

Id: KB33, KB46 (the planner's parts). Status: open.

**Found by** model-run placement cases, and a model's review of loosened tests.

**How it shows.** `predict-pair`, `-uniform` and `-mixed` were 41 to 49% too high for six sessions, and within 16% for one. The first token of one recorded prompt of 30,000 tokens is predicted 24% too late.

**Likely cause of the first.** A token computed for 8.4 ms among six sessions and 5.9 ms alone, which is 42% more and the whole error. With six sessions all stages compute at once, and the testbed's nodes share one
memory bus, whereas the cost model takes them for separate machines. No run on separate machines has checked this. A later `predict-uniform` beside compilers and other clusters
was 124% too high for one session and 241% for six, so it says nothing about the model; there too a token computed 46% longer among six. For the second, see [the guess](../real-size-predictions.md#first-tokens); a constant fitted to one run would fix only the test.

**Why no code changed.** One node on an idle core, with one layer of `synthetic:studio`, took 112 s for 32,000 tokens, and `plan` had predicted 125 s from that node's own measurements: 11% too late, in one run. So the model meets its goal at that length with today's inputs.
The recorded case has no such inputs. Its attention rate is converted from another kernel and head size, and its machines are gone, so only a fitted constant could pass it.
For the first error, nodes would have to know that they share a memory bus, and measure it together. Only the testbed runs several on one machine.

| Changed test, read by a model that wrote neither it nor the change | Verdict |
| --- | --- |
| The tolerance of 25% for that prompt | Loosened. It is 20% again, in a test that is expected to fail, and that really fails above 25% |
| The exhaustive test accepts a slower plan with more expected tokens | Looser, since the planner's own estimate judged it. The 60 default seeds have no such allowance again, and pass; the worst gap is 1.98% |
| The laptop scenario became a sweep of 20 speeds | Kept. The old one fixed the threshold at one speed, which no document promises. The sweep still requires that a faster plan is refused for a lone session's sake, and adds that no gain over 5% is |

**Test.** `recorded_runs_with_a_long_prompt_are_predicted_within_twenty_percent`, which is expected to fail. The first error needs real processes and minutes.

**The slower run with `--draft`.** Six chats on the studio's 14 hosts gave 0.78, 0.88 and 1.04 of 574afca, with all hosts on one memory bus. By [that run's record](../loaded-chains.md), it is this error and no defect of drafting:
the planner chose more stages, as for separate machines, and a trip computed for 580 to 675 ms instead of 445 to 500, while dropped works took 1 to 2% of the time. Separate machines gave 1.12 and 1.50. The policy has changed since, and the run was not repeated.
