# A leader behind a new firewall commits no large command

Status: open, and not attempted.

**Found by** CI: `node_whose_firewall_starts_later_still_learns_new_plans` failed in one of three full runs, and in 3 of 14 copies that ran at once on overloaded cores.
`model set` ended with "no leader committed the command within 20 s".

**Cause, from the logs.** In all three failures the first leader had given up its vote just before, probably because its link was measured as slow. In one, the log shows that the machine which then gets the firewall had become the leader.
A workload is too large for a datagram, and that machine accepts no connection. The choice of voters is unchanged since 9a8a042d, where the test was not repeated.

**What to do.** A leader whose inbound connections are blocked should hand over at once, or fetch the command over a connection of its own.

**Test.** That test, which is unchanged and fails only if that machine leads. A passing run is therefore no evidence of a fix. No expected failure forces the case.
