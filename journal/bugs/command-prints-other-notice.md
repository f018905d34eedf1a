# A command printed the notice of another that waited

Status: fixed.

**Found by** a model's reading.

**How it showed.** While one `model add` waited for an absent machine, another that was still reading its source printed "the change is in force" and "Ctrl-C ends the wait and keeps the change". It had committed nothing. On a terminal, any slow command did so.

**Cause.** The CLI took every such warning of status for its own.

**Fix.** The notice starts with its subcommand and source or name. The CLI adds the advice only to a notice that names its own, and on a terminal shows the others as ordinary warnings. Concurrent commands on one node with the same subcommand and source share their notices.

**Cost.** Status shows the source of a waiting command.

**Test.** `command_does_not_print_the_notice_of_another_that_waits` in crates/layerpool/tests/cluster/operations/absent_chains.rs, which failed without the fix.
