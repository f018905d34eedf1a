# A failed voter is not replaced while another runs another release

Status: open.

**Found by** a model's review of the journal (J45).

**How it shows.** With five voters, of which one runs another release and one has failed, the voter set stays as it is. A further loss then costs the quorum. With three voters, the quorum is already lost.

**Cause.** The leader freezes the voter set during an upgrade, so that the votes do not follow the machines that are upgraded last. A voter that restarts into the new release looks like a failed one.

**Not attempted.** Replacing only failed voters would move those votes after all whenever an upgrade includes a reboot.

**Test.** `failed_voter_is_replaced_while_another_runs_another_release` in the simulator is an expected failure.
