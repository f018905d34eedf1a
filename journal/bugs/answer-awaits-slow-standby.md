# An answer keeps waiting for a standby after its lost machine has returned

Status: open. The answer does not fail.

**How it showed.** `LAYERPOOL_SEEDS=730199..730200` fails `long_answer_and_service_outlast_a_short_fault_during_any_change`, as one of 200 new seeds. A machine is cut off for 29 s while
the answer waits for a restoration to load. A standby replaces that pending chain, and is still pending 30 s after the machine's return.

**Cause.** Inferred from the plans: a pending chain that is replaced is removed, so it cannot recover as an active one does, and nothing abandons the standby's slow transfer.
It is not known whether the seed passed before transfers started without a wait.
