# `model add` waited for ever once the quorum was lost

Status: fixed.

**Found by** a model-run tester, at 910bf054 (a remainder of G62).

**How it showed.** The model's machine and enough voters went off during its transfer. The command had not returned after 300 s, and status said that the model was loading on a dead machine.

**Cause.** Any chain that did not serve counted as loading, although none activates without a leader.

**Fix.** Without a quorum, such a model waits, and status names the voters to switch on. The command returns with that after 5 s.

**Test.** `model_add_returns_if_the_quorum_is_lost_while_the_model_loads`.
