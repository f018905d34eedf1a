# A leader that can send but not receive is replaced late

Id: KB37 (the first part). Status: fixed.

**Found by** a model-run fault test, after which the manual's 2 s became 4 s for this case.

**How it shows.** The next leader commits after 3.3 s in the simulator, and after 4.1 s in one real run. Repairs and commands wait meanwhile.

**Cause.** The followers still get heartbeats, so no election starts until the leader steps down after `QUORUM_TIMEOUT`, 2.5 s.

**Fix.** Each heartbeat says for how long no quorum has answered. The followers count their election timeout from then, as they do
from an overdue heartbeat. The leader repeats an unanswered heartbeat every 150 ms, so one lost packet deposes nobody.

**Regression,** found by a model-run test of this fix. Replies that took 300 ms deposed the leader, which went idle without
withdrawing the silence. It now sends the next heartbeat after 150 ms (`leader_withdraws_its_silence_at_the_next_heartbeat_after_a_late_reply`).

**Cost.** A leader whose replies are all delayed by 0.6 to 1 s is now replaced, where 2.5 s were tolerated. Wire version 7.

**Test.** `leader_that_can_only_send_is_replaced_within_two_seconds` in the simulator, for twelve phases of the heartbeat.
