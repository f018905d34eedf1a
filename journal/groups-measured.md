# Groups on separate machines

## Questions that one machine cannot answer

On one machine the members share a memory bus, and an exchange has no latency. So these need separate machines:

1. With a forced placement, how much faster than caa3220e's chain are six chats and one chat, when 20 one-thread machines exchange over a real network?
2. Which group size is best there, and where does a token's time then go?
3. What remains of that at full size, where eight threads make an exchange eight times as expensive in proportion?
