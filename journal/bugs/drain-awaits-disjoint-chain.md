# `drain` and `memory` waited for a long answer beside an idle standby

Status: fixed.

**Found by** a model-run tester, at 910bf054.

**How it showed.** The planned chain did not need the old one's memory, so it activated at once. The old one then kept its owner's memory until its answer ended, although the manual promises a takeover after 60 s.

**Cause.** That takeover existed only for a chain whose memory a pending one awaits.

**Fix.** After 60 s of such a drain, the answers move to a serving chain of their plan. If it lists none, one of its standbys finishes them as a draining chain, [as for a replaced model](replaced-model-has-no-standby.md).

**Changed test.** The scenario of an answer of three hours required that a drain on five machines lasts those three hours. It now keeps its assertions with a change of context, and the drain has those of the case with four machines.

**Test.** `owner_gets_the_memory_of_a_long_stream_whose_successor_is_on_another_machine` in the simulator.
