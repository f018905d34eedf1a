# An old answer without a standby was given up after 35 s

Status: fixed.

**Found by** a model's review of the history (H37). 574afca waited for half of the answer's age, up to 60 s.

**Cause.** Reports no longer carry the age of an answer since plans have standbys.

**Fix.** An answer that a repair would end usually predates a later plan, the one that listed the spare. The time since that plan stands in for its age.

**Cost.** If the machine stays away, service returns up to 25 s later. An answer of the newest plan still gets 35 s.

**Test.** `wait_for_an_exited_stage_follows_the_age_of_its_streams`. Its oldest answer has 130 s instead of 600, since the spares cause an improvement by then.
