# The scenario of commands on slow disks fails for some seeds

Status: open, and not traced.

**How it showed.** In the control simulator, `commands_commit_while_every_quorum_has_a_slow_disk` fails with seeds 298 and 414 of 800. The default seeds pass.
With [another planner](../busiest-stage.md), four seeds fail, of which 39 is a default one.
