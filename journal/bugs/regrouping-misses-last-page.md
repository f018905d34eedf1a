# A follow-up after a change of groups can compute its unfinished page again

Status: open at 92aaead9. The answers equal the reference.

**Found by** a model-run test, in four of four repetitions, with 2 or 6 s between the answers and the change.

**How it shows.** Serve `synthetic:sparse,layers=8` on the group `n-1, n-0, n-2` with the shares 5, 1 and 3, and complete three conversations.
Restart `n-0` with a placement of three layers on `n-3, n-2` (1, 7) and five on `n-0, n-1, n-4` (2, 1, 2).
The follow-ups have 64, 320 and 704 cached tokens, where 72, 375 and 742 had been computed. Two further changes of groups kept the unfinished pages, and so did one run of `indexed`.

**Without the trigger.** A change from three single stages to five on the same nodes found all of those tokens, in two of two runs. The cause was not traced.
