# Waiting for a stage or replacing it

[Standby chains](standby-chains.md) have since replaced the rules below that depend on the age of an answer.

## Problem

A spare with the layers on disk took over half a second after a stage fell silent. On the 420 GB model an answer takes
ten minutes, so a freeze of 6 s cost six answers to save two seconds. A drain that had to free memory killed requests
after 600 s, and a draining chain was dropped at its first hiccup.

## Options

| Rule | Outcome |
| --- | --- |
| Always wait 30 s | Not built: an idle cluster, or a killed stage of a small model, would lose its takeover in 2 s |
| Wait for 1,000 tokens at the predicted speed | Not built: it also waits when nothing runs |
| Wait half the age of the oldest running answer | `spare-takeover` took 2.45 s, of a limit of 3 s, waiting for a process that could not have restarted yet |
| The same, but no wait under 5 s, and 35 s at least unless the process has exited | Chosen |

A refused connection shows that the process has exited. Silence may be a freeze or a cable, after which the stage resumes
with everything loaded. The minimum was 32 s at first, counted from a detection after 4.5 s. A new leader detects the
loss of the old one after 1 s, which left a margin of 3 s.

The age does not travel in the report to the leader, because the stage that fails is often both the first stage and the
leader. The first stage sends it to every voter.

In the simulator, a stage that is frozen, cut off or down for 6 to 30 s kept its plan beside ready spares in 300 of 300
seeds. Repairs after an exit commit after 0, 20 and 60 s for answers of 8, 40 and 600 s.

A replaced chain stays committed, so that its repair can be cancelled. Streams stop waiting at the commit all the same,
since the decision must give them a bound.

`cut-off-stage` once failed with an error after 45.2 s, of 43 s. The leader had handed over to a more suitable voter 1 s
before the end of the wait, and a new leader observes a fault for 5 s. A leader now stays while it awaits a stage.

## Drains

The limit was the time for 1,000 tokens, which ignored the prompt. It is now two hours, or 30 minutes where new requests
wait. The cost is real: one long request can hold the others back for that long. Postponing such a drain to an idle moment
was rejected, because a busy cluster has none.

## Fixed timeouts against layers of 4.4 GB

These were calculated, not run at that size.

| Timeout | Finding |
| --- | --- |
| A redirect's target stays busy: 60 s | Eight uploads share 1 Gbit/s for 281 s. It now grows with size and rate |
| A sender remembers a recipient: 300 s | It expired during the transfer. It now counts from the last byte |
| A download without a holder retries after 0.3 s | Each retry hashed the partial file. The verified length is now remembered |
| Eviction | It freed the blocks on a network thread, under the index lock. The last handle is now closed on a blocking thread, outside it |
| Buffer I/O: 20 s | A buffer is at most 512 KiB; fine |
| Confirming a copy: 108 s; a stalled load: 472 s | Both already scale |
| One layer's batch: 60 s | A late chunk of a 30,000-token prompt takes about 1.5 s on one thread, and 25 s at a CPU share of 6%. A core three times slower would exceed it, so it now [counts from the latest task](bugs/slow-layer-drops-links.md) |

## A restart under young answers

Half the age of a young answer ended before a stage could restart, so its streams failed although a real-size spare takes longer to load than the restart.
Running answers now wait 35 s for an exited stage too. The exception is a repair that serves before any restart could: answers under 10 s, no transfer, all slots, and under 5 s of loading.
In the simulator, repairs after an exit commit after 0, 35, 50 and 60 s for answers of 8, 12, 100 and 600 s. The price is that a stage which stays down costs 35 s of service instead of 10.
