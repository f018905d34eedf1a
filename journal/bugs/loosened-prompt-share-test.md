# The bound of a prompt's time share was raised

Id: KB46, in part. Status: fixed.

**Found by** a model's review of changed tests: `a_saturated_stage_gives_chunks_threads_in_place_of_time` required a share under 0.6, and then 0.65 ± 0.05.

**Cause.** Seven minutes earlier, the share of queued chunks had been changed on purpose to twice the decode rows' thread time (`prompt-time-share.md`).
No document promises a share, so the test can only check that rule.

**Why 0.6 is not restored.** The rule gives exactly 0.65. With one of two threads, nine rows in ten leave 2 x 0.5 - 0.5 = 0.5 of their time. The tenth tries both
threads, and leaves 2. A share under 0.6 would be a defect.

**Fix.** The tolerance covered the rows before the stage has chosen its thread count. The test now also measures after those, with a tolerance of 0.005
instead of 0.05. The old bound had no lower limit, so chunks that got no time at all passed it.
