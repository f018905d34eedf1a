# A plan that changes soon after a cold start has no backups

Id: KB34. Status: fixed.

**Found by** a model-run test of stored pages.

**How it showed.** A stage was lost directly after a drain, soon after a power cut, and a follow-up computed the last two pages
again. Its output was exact.

**Cause.** For two minutes after a cold start, the leader reassigns backups only if every member is back. Its next pool report
can take another minute. Replica chains never copy pages.

**Fix.** The wait keeps the cluster from copying shards merely because a machine boots slowly. It now ends as soon as another plan activates, and that change already
causes a pool report within seconds. Replica chains serve different conversations and still do not copy from each other.

**Cost.** After such a change, backups may be copied that the late machine would have made unnecessary.

**Test.** `backups_follow_a_plan_that_changes_after_a_power_cut_while_a_member_is_off` in the simulator. It has no pages, so it checks the time of the assignment.
