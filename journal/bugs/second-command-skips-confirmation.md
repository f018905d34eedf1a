# A second command ended the wait for a cut-off chain with exit status 0

Status: fixed.

**Found by** a model-run tester, at abf0dd45.

**How it showed.** A machine with a whole chain was cut off, and a command about that model waited. After a second `model add`, a waiting `model add` or `model remove` exited with 0. So did `model set --sessions` after a waiting `model set`. The machine still answered with the former weights.

**Cause.** The wait also ends when a later command replaces the name, which the commands for added models checked only before it. A change of options did not wait at all, as if every earlier change had been confirmed.

**Fix.** The replacement is checked after the wait. Every `model set` of a cluster that has served waits for the chains of other default models.

**Cost.** While status warns of such a chain, a change of options takes effect and then waits too.

**Tests.** `model_add_that_is_replaced_while_it_awaits_an_absent_chain_fails` and `change_of_options_awaits_an_absent_chain_of_the_former_model`.
