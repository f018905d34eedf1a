# An expired pause returned when the clock was set back

Id: core-3. Status: fixed.

**Found by** a model-run test with a stepped clock. After `pause 2s` had ended, a step back of one hour paused the node and stopped the cluster.

**Cause.** The pause's end stayed in the settings, and was compared with the wall clock every second.

**Fix.** The node clears the end once it has passed, and stores that in the background.

**Cost.** One write of the settings for each timed pause. A clock that jumps forward and back now ends a pause early.

**Test.** `owner_commands::expired_pause_is_cleared_so_that_no_clock_step_revives_it` checks the stored settings; it does not step the clock.
