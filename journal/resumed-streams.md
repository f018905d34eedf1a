# Streams that outlast an outage

## Problem

A stage that was frozen for 6 s failed every stream and emptied the cache. At real size an answer takes ten minutes.

## One way to continue

A request continues as a new session whose prompt includes its output so far, which the last stage replays into the sampler. That serves a broken link, a restarted stage, a preemption and a rejected draft.
The first stage holds suspended streams, because routers that resubmit would lose their order, and a draining chain would look empty meanwhile. Only when the first stage is lost does the router resubmit.

Memory survives a break unless a stage restarted. A flag in `Begin` for "I lost my pages" is unsafe: if that frame is lost, the next one says that all is intact. `Begin` sums a random number from each stage instead,
and the first stage compares the sum with the previous one.

## Retries

Sampling is a pure function, so a retry could simply be given its earlier tokens. They would then come from another epoch, so the new chain samples each again. Ordinary drafts have at most 11 rows and one step
in flight, and rows of a mixture of experts share few reads. The earlier output therefore travels as pipelined prompt chunks in which every row is sampled. After a mismatch, later chunks have already reached the
sampler, so the stream continues in a new session.

Reaching token 400 again was 13 times faster on `synthetic:sparse`. [The cache](../docs/cache.md) has the figure for real-size layers, where a model of two layers spends half of its arithmetic on the output head.

## Admission

Admitting everything that fits the pages would slow the six declared sessions. Always preempting would stop someone's answer for the whole of another's. A request goes beyond the slots only if another
user has at least two sessions more, and preempts only if its worst case does not fit. With a difference of one, two users would preempt each other in turn.

`killed-stage` then counted seven streams on a chain of six slots, since clients of different nodes are different users. One key for all requests made it pass, and left that case untested. It now has several users again, and
takes the number of streams that must fail from each first stage's count of started sessions.

On starved cores the same cases showed requests that waited 120 s in the surviving chain's queue while the repaired chain was idle. A queued request now asks other chains for a free slot every 10 s.

## A restarted stage

A kill directly after six prompts of 150 tokens took up to 7.1 s to resume on two real-size layers. Counting the rows showed 230 to 585 after a restart, and 6 after a freeze, which is the minimum.
The restarted stage had no partial pages. It also lacked the newest prompts, since a page was stored only after its confirmation, which arrives together with the first token.

Only the last option was built. The other figures are calculated for 96 layers.

| Option | |
| --- | --- |
| The predecessor keeps the activations, and only the restarted stage computes | On average 190 rows remain, which read every expert of up to 33 layers |
| Write the partial page every 5 s; after each token | 13; 64 times the writes of decode, at one token a second |
| Withhold a token until its rows are stored | A slow disk would slow every answer |
| Store a work's pages when it leaves the stage, and the new rows of a partial page as a *segment* | Decode writes each row twice |

Six streams, two real-size layers on one core each, the kill as soon as all have a token, and three seeds for each build. Times run from the stage's return to the slowest stream's second new token.

| Killed stage | Before: seconds | Rows | After: seconds | Rows |
| --- | --- | --- | --- | --- |
| First | 3.0, 4.7, 2.1 | 346, 585, 230 | 0.6, 0.6, 0.8 | 14, 10, 18 |
| Last | 3.5, 6.5, 5.4 | 354, 575, 444 | 1.2, 1.2, 0.7 | 11, 11, 11 |

The two changes were not timed separately. The details that mattered:

- The last stage copies its pages before the output head, into buffers that are already mapped. Otherwise the write would begin only after the token has left.
- Unconfirmed rows can be overwritten after an outage without a new allocation, so a late copy also checks the incarnation.
- A segment is an ordinary page file with fewer bytes, so budgets, expiry and `clear` apply. Backups do not copy segments, since no stream outlasts its chain.
- Segments are deleted when their page is confirmed, not when it is written: a stream may have to continue at its 63rd row. The first version lost that deletion with the work that carried it.
- At first every prompt got a segment. Files are the main cost of the cache for tiny models, so a prompt now gets one only if its last rows are estimated at 5 ms.

A first stage that restarts forgets the segments of requests that are not resumed; those expire like pages. After any restart all stages read their pages again, although only one has lost them.

## A drain during a long answer

`testbed durability drain --model synthetic:sparse --context 8192 --sessions 3 --answer-tokens 7800`, on links with 50 ms of delay. The answer completed 1,512 and 1,524 s after the start of the drain,
equal to the reference. Both times `drain` then used all of its 120 s for copying pages over those links.

## On separate machines

`testbed outage` with four real layers on four stages, six streams and the fault right after their first tokens (46a95a4). After a freeze of 30 s, all continued within 0.41 s.
After a kill, a start 20 s later and 15 s of loading, they continued within 1.15 s. All twelve answers equalled the reference.
