# Paths that pass pings and nothing else

## Problem

With large packets dropped, status still read "Serving" after 30 s without a token. Each link timed out, reopened with
small packets within 20 ms, and so was never down for the 3 s that fail a hop. At 100 kbit/s, or during a fetch, nothing
named the path either. Failures were forgotten after 30 s, so repairs could cycle through the same pairs.

## Decisions

- **A link proves that it carries full-size packets,** when it opens and every 5 s while idle. That costs 400 B/s a stage.
- **The receiver acknowledges bytes.** Timing the sender's writes was rejected: one decode frame fits the socket's buffer,
  and never blocks.
- **A slow link is reported and not closed,** so that it still serves where it is the only choice. The limit is absolute,
  400 kbit/s, under half of what TCP reaches on the worst Wi-Fi of the studio. Anything faster is left to voluntary replans.
- **The leader checks the other paths of both ends before it repairs.** Otherwise each wrong guess costs a plan and a load.
  In the simulator one plan sufficed in 300 of 300 seeds, with 5 and 14 machines.
- **A stalled fetch is confirmed by a path check,** because a hub that waits looks the same.

## What failed

- The hop's timer first ran only while the next node answered the leader. Behind a saturated 100 kbit/s link a node is dead
  and alive in turn, so the timer never expired. One sign of life now starts it for good.
- A stage that only the leader cannot reach looked frozen and was awaited for 35 s. If it is the hop's sender, its report is
  lost too. Gossip that does not suspect it now counts as the sign of life.
- A new leader took any published failure for one that had been awaited already, including its own measurement of a frozen
  node. It now does so only for the failures that it inherits.
- Failed paths at first outlasted every death, and so a killed node was reported as an MTU problem. They now do so only for a
  node that has just refuted a death.
