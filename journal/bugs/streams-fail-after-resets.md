# Repeated connection resets ended streams that were advancing

Status: fixed. Known as J99.

**Found by** a model-run tester, at cab0ca1, with `windowed`. It recorded no error text, so that its six streams had these causes is inferred.

**How it showed.** Four stages filled their machines, and one reset its TCP connections to the previous one for up to 0.5 s, every 0.3 to 4 s. Answers got tokens between the resets, and then ended with `chain_failed`. Status called the chain broken meanwhile.

**Failed attempts to reproduce it.** Two or three stages have no other order that avoids a hop, and a listed standby takes the streams. Ten such runs, with about 480 resets, lost none.

**Causes.**

1. A hop with three breaks in 20 s counted as down. The repair put the same machines in another order, which the streams' plan did not list.
2. With that fixed, two of three runs still failed. A reset also refuses new connections for a moment. A stage that asked the client's node about its stream took the refusal for an exit, and released the lease. The leader then saw no stream, and removed the chain.

**Fix.** Such a hop is reported as `Unstable`, which makes the chain faulty but not interrupted. It is replaced as in a planned change: its answers finish there or move, and new ones belong to the new plan. A break during that change gets 10 s from the latest link. A refusal ends a lease only after 3 s, and only once gossip suspects that node: a model-run tester still lost answers to 5 s of resets.

**Cost.** A new value in the stages' reports. A drain waits 3 s longer for the streams of a client's node that has exited.

**Tests.** `stream_outlasts_the_replacement_of_a_chain_whose_hop_keeps_breaking` in the simulator, and `only_a_lasting_refusal_denies_the_streams` in crates/pipeline.
