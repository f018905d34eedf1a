# A check of the path to a frozen stage delayed its standby

Status: fixed.

**Found by** the restored simulator scenario of a drafter's machine (H60).

**How it showed.** The standby was committed 8.2 s after a freeze, instead of about 5 s.

**Cause, by reading and by the timing.** A failed measurement makes both ends of its hop suspects, and a repair waits for the running checks of a suspect. The one to the frozen machine can only time out, after 3 s.

**Fix.** A repair does not wait for a check that has a silent end.

**Test.** `stream_that_began_before_the_draft_model_moves_to_the_machine_of_its_drafter`.
