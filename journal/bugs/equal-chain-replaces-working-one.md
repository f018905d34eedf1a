# Short connection resets replaced a working chain by an equal one

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as G68.

**How it showed.** With `--placement`, a machine reset its connections for 20 ms every 3 s. At the sixth break, a new plan committed the same stages, which ended the answer.

**Cause.** A hop that keeps breaking counts as failed. The only possible repair had the same layout, and got a new epoch that the answer's plan did not list.

**Fix.** The leader does not replace a chain that has streams and a failed hop by an equal one. The stages reconnect by themselves.

**Cost.** None.

**Test.** `chain_with_a_stream_is_not_replaced_by_an_equal_one` in the simulator.
