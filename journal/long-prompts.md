# Long prompts in a long chain

## Problem

At full size, six histories took 659 s on machines that were 52% busy, and a pasted document waited 221 s. The window held six batches for any
length of chain, because every stage reserved memory for all of it. Six pastes beside 36 short chats all ended together, and late.

**Every figure here is simulated unless it says measured.** "Full size" is `synthetic:studio` on 20 machines of eight threads at 6.5 GB/s and 125 GOP/s each, with seeds 7 to 9 and 18 requests.

## The window

| Design | Verdict |
| --- | --- |
| Every stage reserves a window that grows with the chain | On paper: 0.7 GB for 20 stages and 3 GB for 96. The planner's overhead would depend on the length, and tight plans would no longer fit |
| Shorter chunks in the same window | That was the earlier behaviour. Each chunk reads all experts again, so the stages look busier than their progress |
| A full stage drops the chunk, and the scheduler repeats it | On paper: it loses work whenever a machine is slow |
| **Credits on each link** | Chosen. A stage holds at most its six batches, so no plan changes |

A chunk carries a permit that releases its rows when the last copy is dropped, so verdicts, resets and groups need no code of their own. With a slow stage, chunks now wait in
the link before it. A short prompt would wait there for each of them, so it may overtake, within room that long prompts leave.

| Full size, each step added to the previous | Histories, s; busy | 24,000 tokens alone, s | p95 first token, s | Tokens/s |
| --- | --- | --- | --- | --- |
| caa3220e | | 397 | 227 | 0.813 |
| Long prompts one after another, and no shortening of chunks for the window | 756; 48% | 397 | 242 | 0.815 |
| **A window of 1.25 chunks for each stage, plus two** | 456; 80% | 282 | 175 | 0.824 |
| **One session may fill it** (tried with 1.5 for each stage) | 442; 82% | 282 | 174 | 0.823 |
| **Chunks of equal time,** shorter at later positions | 442; 83% | 269 | 174 | 0.823 |
| Not chosen: `STAGE_IMBALANCE` 0.5 and `MAX_LOAD` 0.3, so shorter chunks | 456; 85% | 271 | 168 | 0.822 |
| Not chosen: twice the window, with nearly as short chunks | 451; 85% | 271 | 168 | 0.821 |

Measured on one machine, with 20 one-thread nodes of one real-size layer each: six prompts of 34,500 tokens in all took **335 s at 83% busy, against 383 s at 75%** for caa3220e. That is one run each, and the
builds also differ in their numerics. Both runs reached their time limit before the comparison with the reference. The same traffic at half the length on 20 nodes of `synthetic:moe` had 10 of 13 answers compared, and those were equal.

## What stands in the way

The aims were 90% and half of the p95. No chunk overtakes another of its prompt, so a pipeline takes the busiest stage's work plus one longest chunk for each other stage: about 60 s of the histories' 442.
Shorter chunks trade that for reads of the experts. With six prompts of 16,000 tokens, the busiest stages exceed 90%.

The p95 is a document of 10,000 to 12,000 tokens. That of seed 7 has 73 s of arithmetic, evenly divided, and about 95 s beside the other chats; it takes 150 s. Groups shorten the pipeline, but their faster
chats take more of the time: on 20 one-thread machines, groups of four give 0.97 tokens/s and a p95 of 426 s, against 0.46 and 368 s in the chain. The rest is the stages' share of time for prompts.

## The order of prompts

Overdue long prompts took turns, so each ended with the last. With one chunk each in flight, none had the backlog for which a stage raises the prompts' share either.
Now the shortest long prompt runs alone, and gets one chunk after each two chunks' rows of short prompts.

| Six pastes of 4,000 tokens beside 36 chats, `synthetic:moe` on three threads | First and last paste, s | Chats' first token p50, s | Tokens/s meanwhile |
| --- | --- | --- | --- |
| Earlier order | 143; 163 | 5.8 | 245 |
| After one chunk of short prompts | 24; 108 | 8.9 | 212 |
| **After two** | 29; 146 | 8.1 | 225 |
| After four | 44; 230 | 5.9 | 264 |
| Measured, caa3220e, one run of 70 s | 48; 65 | 2.3 | 522 |
| Measured, after two | 14; the fifth after 55, the sixth not within 70 | 3.7 | 477 |

On three real-size layers, the last paste ends after 395 s instead of 809 (with one chunk), and the chats' first token after 7 s instead of 42.

## Groups

The depth of the pipeline is the number of groups, and a group's speed is that of its slowest member for its share. Counting one chunk for each group was wrong: see `group-execution.md`.
The batch policy needed no change. Its limit of one row gave 0.99 tokens/s in groups of four, and fixed limits of two and three gave 0.97; in groups of ten, 1.07 against 1.05 and 1.03.

`simulate-chain` runs the product's queues and exchanges in groups. It assumes 2 ns for each value of a sum, ignores contention at a receiver's link, and has not been compared with a measured group.
The planner's first token is within 9% of it in groups of two and four, and up to 25% too late in groups of five. Adding only the links' time was 28% too early on fast machines.
