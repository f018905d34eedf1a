# Slots that did not return

## Problem

In 2 of 42 fault campaigns a cluster stayed at four or five of six slots with every machine back, and status gave no reason.
The 100-node test stayed at 49 of 50 slots in three runs of eight while ten nodes were dead. Both causes had been guessed.

## Tracing

A temporary build logged every restoration that was not proposed, with both plans, their speeds and their hops.

| Run | Result | Cause |
| --- | --- | --- |
| Four identical nodes, six clusters on four cores | 1 of 7 clusters stayed at five slots | One node had measured 0.38 GB/s of memory bandwidth, and its twins 11 to 19. Six slots put 21 layers on it and five put 12, so six scored 69 against 84. A restoration had to score higher, and the measurement is stored for an hour |
| 100 nodes, ten dead | 3 of 4 runs stayed at 49 slots | In one, the only spare was a Wi-Fi laptop: four slots scored 125 and three 171 |
| | | In the other two **no larger plan was found at all**. A restoration tried only the chain with the fewest slots and the spares, of which 0 and 2 were left |

So the guess about the measurement was right, and the guess about the laptop explained one failure in three.

## Options

| Option | Verdict |
| --- | --- |
| Only measure speed better | Needed for placement, but a slot would still depend on a prediction being right |
| Keep the comparison for plans that add a Wi-Fi node | Rejected. A first plan has all slots whatever its speed, so the slot count would depend on the cluster's history. In nine simulated losses in the studio the comparison never refused a restoration, not even one from 161 to 140 tokens/s |
| **Restore whenever the slots fit** | Chosen. The cost is the second row above: one chain of twelve is predicted at 125 instead of 232 tokens/s until a wired node returns |

A restoration now tries the spares alone, then each intact chain with the spares, then the smallest chain with each other one.
It stops there, because rebuilding every chain for one slot would empty every prefix cache; status says so if that is the obstacle.
Each attempt first asks for one more slot only, so that a pool that is really full fails quickly.

With both changes the 100-node test had all 50 slots after 21 to 24 s in five runs of five, on a fleet that had meanwhile been changed
to longer chains. With a third of 1,000 simulated nodes gone for good, the failed search takes 0.35 s and is repeated every 10 s.

A repair may still give up slots, to serve sooner. The restoration then loads while the repair serves.

## Reasons in status

The planner used to drop its error when a chain served and memory sufficed. It now returns a reason in every case: missing memory
or disk, a failed connection, repeated failures, a transfer that waits for the lost machine, or fragmentation. To tell repeated
failures from the others, it repeats the failed search without the penalty limit, and names the nodes that make the difference.

## Why no test saw it

The simulator called a cluster recovered once it had *any* slot, and gave all nodes one speed. It now requires all slots within
the longest penalty. `slots_return_with_a_node_whose_speed_or_link_measured_slow` and
`a_slot_that_its_own_chain_cannot_hold_returns_on_another_chain_or_on_both_together` cover the two causes.

## The exception for Wi-Fi

After the loss of a workstation, five slots on the large laptops are predicted at 50 tokens/s in all, and six, which need small laptops too, at 25. So the second option above returned in a narrow form.
A single chain is not replaced by one that adds wireless nodes and scores lower, while a node with more memory than any of them is unavailable. With every machine present all slots still
return, and so they do in a pool of replicas, where one slow chain affects few sessions.

An independent fault run broke the first version within the hour. A wiped workstation had rejoined under a new key, so its former identity was an absent large node for good, and a desktop was
excluded by its penalty. Status asked to switch on a machine that was on. The exception now does not apply if the slots would fit with a penalized node.

## A machine that is down one minute in five

If the last slots need it, it causes three replans: a repair, a restoration and a repair. Two are impossible, since a restoration is always followed by a repair. One would need every returning machine to prove
itself for over four minutes, because its first outage looks like any reboot. That would withhold slots after each ordinary restart to save two replans in a rare case, so it was not built.
