# Keeping a chain's stages in step

## Problem

A stage's KV cache is valid only if the stage has seen every frame. A restart or a reset connection loses frames, and
the next token would be wrong with no sign of it. Streams must end with an error within 1 s of a kill and 6 s of a
pause, and the same chain must serve again without the leader.

## Options

1. **A session around the ring.** The first stage dials the second with a new incarnation, which dials the third, and any
   failure closes all links. Rejected on paper: no stage dials while its predecessor is down, so the leader learns of
   one failed hop at a time, and of none when the first stage dies.
2. **Acknowledge and resend frames across reconnections.** It keeps streams alive through a reset, but not through a
   restart, which is the common failure. It needs a resend buffer at each hop, inside the memory budget.
3. **Permanent links, with the incarnation in frames (chosen).** Each stage always dials its successor. A stage whose
   inbound link ends or is replaced forgets its sessions and sends `Broken` onwards; the first stage answers with one
   `Begin`. `Begin` is never repeated, so a restarted stage cannot adopt an incarnation under which work has run.

Option 3 needs no retry timer: a frame is lost only on a link that fails, and that link's receiver sends `Broken` when
it returns.

## Where that argument failed

It holds for connections. Once decode frames also travelled as datagrams (`lossy-hops.md`), the fault campaign hung a
chain in four runs, each after a data directory was copied and started elsewhere. The copy had the stage's key, received
the datagrams, acknowledged them and dropped them, while the connection to the real stage stayed healthy. The first
guesses, a lost `Broken` or the handover of links to a better path, were wrong.

- Only a stage that holds the frame's incarnation acknowledges it now. A copy never does.
- As a backstop, the first stage sends an `Audit` after work that has been in flight for 2 s. Each stage marks it if it
  holds that work, and two unmarked returns end the incarnation. A plain timeout was rejected: one chunk of a 400 GB
  model at a long context can legitimately take minutes.

## Progress

A progress counter in each heartbeat would let the neighbour judge a stuck compute thread. The stage can judge that
itself with less code: after 60 s in one layer it drops its links and refuses new ones, which looks like a death.

## Pages

The first stage shares or reuses a KV page only after the last stage has confirmed it. That costs nothing for follow-up
turns, and lets every stage reorder sessions freely. A partly shared page is appended to in place if it is idle and
copied otherwise, so a follow-up or a regeneration reuses every computed token instead of a multiple of 64. The test
runs the scheduler against a mock chain whose cells hold a hash of their whole prefix, so any stale page fails it.

## Routing among replicas

Routers share no state. Each asks up to 12 chains, in rendezvous order of the conversation, for an offer. Two first
attempts were wrong:

- "The longest cached prefix wins" kept a new request queued for 31 s beside a free slot, because 16 tokens of the chat
  template matched. Pages now record the conversation that wrote them, and only that counts as holding the prefix.
- A chain's speed was a moving average that began with its first, cold sample. An idle chain with a bad sample was never
  chosen and so never measured again: 18 of 18 requests went to the other chain. An idle chain now offers no speed.

## Prompts age

The scheduler and every stage first ran the prompt with the fewest rows left, which minimizes the mean wait. A soak at
full CPU load showed its cost: while short prompts kept arriving, one of 500 tokens got no token for 120 s. A deadline for
the whole prompt would end that, but an overdue document would then block all short prompts until its end. Instead a
*chunk* goes next once four chunks of other prompts have overtaken it, so a long prompt keeps about a fifth of the prompt
time. The effect on the main number was not measured by itself.
