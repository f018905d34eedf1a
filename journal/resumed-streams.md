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

`killed-stage` then counted seven streams on a chain of six slots, since clients of different nodes are different users. It now sends all requests with one key.

On starved cores the same cases showed requests that waited 120 s in the surviving chain's queue while the repaired chain was idle. A queued request now asks other chains for a free slot every 10 s.

## What still costs time

A restarted stage has no partial pages, so each stream computes up to 63 tokens again. Writing them every 5 s would multiply the writes of decode by 13 at one token a second. A kill directly after six prompts
of 150 tokens were computed, and before all were written, took up to 7.1 s to resume on two real-size layers.
