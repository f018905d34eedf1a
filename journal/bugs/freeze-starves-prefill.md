# After a freeze, new prompts got no compute for eleven times as long

Id: F67. Status: fixed.

**Found by** a model-run test under load. After a stage was frozen for 8 s, a short prompt needed up to 89 s.

**Cause.** The wall time of the step in which the freeze fell was charged to the prompts, which repay it at a tenth of the decode time.

**Fix.** A step is charged at most twice the largest recent charge, and 0.1 s in any case. A fixed bound on the debt was rejected: one layer of a
dense model's chunk can really take seconds, and the decode rows would lose their share. Such steps raise the limit within a few repetitions.

**Cost.** The first few long steps of a stage are undercharged.

**Test.** `a_freeze_during_a_prompt_step_is_not_charged_to_the_prompts`.
