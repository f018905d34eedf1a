# A seed of the stage simulation did not replay

Status: fixed. Users were not affected.

**Found by** CI: `shared_passes_change_no_output_with_experts_state_or_a_prediction_layer` failed once, because none of its six seeds had merged a pass for deepseek4. No output differed.

**Cause.** A step ran background tasks for 50 µs of real time, so the number of steps, and with it all later random draws, depended on the machine's speed. Of 24 runs, no two were equal. `seed_replays_exactly` did not show it.

**Fix.** The executor's context runs those tasks, and the simulation's runs 12 in each step, which gives about the former virtual durations. One task a step also passed, but took six times the virtual time and merged few passes. Seeds and assertions are unchanged, and 16 runs are now equal. [A second reader](../changed-tests.md) found it as strict.

**Test.** `seed_with_background_passes_replays_exactly`.
