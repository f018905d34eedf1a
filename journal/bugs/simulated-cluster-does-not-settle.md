# Two simulated clusters served but did not settle

Id: none. Status: open, and not traced.

**Found by** the simulator's seeds 630000 to 649999, at 90bed23.

**How it shows.** Seeds 638606 and 643061 end with "no recovery". Both combine a removal, a partition, an old disk and an emptied disk. No safety invariant failed, and two nodes reported all six slots.

- In 638606 a third machine reports that it was removed. The simulated operator may have looked for removed machines before that removal committed. This seed passes at 1683de6.
- 643061 fails at 1683de6 too.

No fix was tried, and neither has been tried on real processes.

**Test.** `cluster_settles_after_a_removal_an_old_disk_and_an_empty_disk` is the expected failure.
