# Six streams of `windowed` once ended with an error

Status: not reproduced. Known as J99.

**Found by** a model-run tester, at cab0ca1. Its faults included TCP resets, and it recorded no error text. Every answer was a prefix of the reference's.

**Attempt.** Six chats ran on two stages of `synthetic:windowed` for 70 s, while all connections of a random node were reset every 0.5 to 4 s, 231 in all. All 132 answers completed, and equal requests had equal text.

**Possible causes** that the guarantees allow are ten breaks without a token between them, and a repair without a listed chain.
