# After `model set --sessions`, an answer failed although its plan listed a ready standby

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as G56.

**How it showed.** A long answer ran while `model set` lowered or raised the sessions. A stage of its chain was then killed, and the answer ended with `chain_failed` after 35 s.

**Cause.** For a draining chain, the leader dropped each standby with more slots than the successor. A standby also took its machines back only from chains on demand, and not from a later replica.

**Fix.** A standby may have more slots than the chain that it replaces. It takes the machines of any later chains, whose own streams can use it too, if no other chain of the answer's plan is left.

**Cost.** Such a takeover lowers the slots until a restoration, and reloads the later chains' machines.

**Test.** `stream_continues_on_its_standby_after_a_change_of_sessions` in the simulator.
