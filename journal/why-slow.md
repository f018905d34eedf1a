# Why is it slow?

## The problem

With one node on scalar kernels, a prompt of 470 tokens took 72 s, while status showed nothing and `doctor` found no problem. A work carried only the sum of its stages' times, and only the first stage's node had that.
Status said "loading plan 2" for 13 minutes while the plan waited for two answers. A stage without room for pages gave no warning.

## Getting each machine's times

These options were compared by reasoning.

| Option | Verdict |
| --- | --- |
| A work carries one entry for each stage | Rejected: a decode frame would grow with the chain, on the path of every token |
| Gossip | Rejected: facts that change every few seconds reach all members, although few look |
| The asked node queries the stages | Rejected: it would have to ask every member for first tokens |
| **Samples go to the collector of the request list** | Built. A node sends one datagram every 2 s while it has tokens, and a viewer needs no further fetch |

A sample covers the last minute of work, and lasts five minutes, since people ask after the answer.

## What is measured, and what is estimated

- Computing, queueing and a group's exchanges are measured in each stage, for the works that a session waits for.
- Only the sum of the hops is measured, since the machines' clocks differ. It is divided by the hops' estimates.
- The disk gets the share of a token's computation that it has of all the node's work.
- The limit is that of one machine with the sum of the measured rates, which computes the works in flight as one batch. Its clock runs only while a token is in the chain, so an idle minute does not lower the share. Unlike the testbed's roofline, it gives no credit for prompts.

The stages' parts are measured apart from the round trip, so the test compares their sum with it, and the rate with the client's.

## A first run

Three stages of four layers shared a busy machine, and the second had scalar kernels. Status on the third showed 1.1, 18.6 and 1.1 ms of computing. All parts added up to 23.4 ms, as did the round trip.
`doctor` named the slow machine, and the advice was to end the forced placement. The figures were not compared on groups, with drafts or with experts on disk, nor timed on 1,000 nodes.
