# The pause dialog was skipped or wrong

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as G75.

**How it showed.** A machine with only an added model paused without a dialog, and failed its answer. The dialog offered a handover without a leader, hid that an added model would lose its room, counted answers that ran elsewhere, and predicted an outage for a minute after a standby was ready.

**Cause.** It knew only the default model's chains, and trusted a list that the leader refreshes once a minute.

**Fix.** It opens for an added stage too, and names the added models. It says "may interrupt" unless every answer passes this machine. Without a leader it offers no handover. Status does not list a machine as indispensable while its standby is ready.

**Cost.** None.

**Test.** The two tests of the pause dialog with an added model and without a leader in tests/clients/pages/dashboard.test.js; `loss_is_covered_only_while_a_quorum_would_remain`.
