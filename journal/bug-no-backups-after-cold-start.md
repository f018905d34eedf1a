# A plan that changes soon after a cold start has no backups

Id: KB34. Status: open.

**Found by** a model-run test of stored pages.

**How it showed.** A stage was lost directly after a drain, soon after a power cut, and a follow-up computed the last two pages
again. Its output was exact.

**Cause.** For two minutes after a cold start, the leader reassigns backups only if every member is back. Its next pool report
can take another minute. Replica chains never copy pages.

**Why it is open.** No fix was built. The wait keeps the cluster from copying shards merely because a machine boots slowly; it
need not apply once the plan has changed.

**Test.** `backups_follow_a_plan_that_changes_after_a_power_cut_while_a_member_is_off` in the simulator, which is expected to
fail. The simulator has no pages, so it shows the late assignment.
