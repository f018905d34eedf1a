# Voters with slow disks split one election after another

Status: fixed.

**Found by** the control simulator: `commands_commit_while_every_quorum_has_a_slow_disk` failed with seeds 298, 414 and 900330.

**How it showed.** With writes of 0.5 s on every voter, four terms in a row elected nobody, and no command committed within 15 s.

**Cause.** A voter that granted a pre-vote postponed its own campaign by 100 ms, but the candidate asks for votes only after a write. The voter campaigned meanwhile, and a candidate counts only the votes of its first quorum of pre-votes.

**Fix.** After a term that elected nobody, the first pre-vote that a voter grants for a term postpones its campaign by 600 ms, doubled for each further such term.

**Cost.** If that candidate then fails, the next election starts that much later.

**Test.** `voters_with_slow_disks_do_not_split_one_term_after_another`. The scenario passes seeds 0 to 2039.
