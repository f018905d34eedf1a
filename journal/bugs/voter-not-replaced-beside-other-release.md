# A failed voter was not replaced while another ran another release

Status: fixed.

**Found by** a model's review of the journal (J45).

**How it showed.** With five voters, of which one ran another release and one had failed, the voter set stayed as it was. A further loss then cost the quorum. With three voters, the quorum is already lost.

**Cause.** The leader froze the voter set during an upgrade, so that the votes do not follow the machines that are upgraded last. A voter that restarts into the new release looks like a failed one.

**Fix.** During an upgrade, a voter that has not shown another release is replaced after 90 s, one for one. The other voters stay.

**Cost.** A machine that takes longer to reboot into the new release loses its vote, so that release needs one more machine for its quorum.

**Test.** `failed_voter_is_replaced_while_another_runs_another_release` in the simulator.
