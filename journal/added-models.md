# Added models and embeddings

A cluster served one model, so retrieval or a small vision model needed a second server. The default model must not pay for another one.

## Placement

| Option | Outcome |
| --- | --- |
| One search over all models | Not built. Repair, standbys, backups and model changes would each need priorities, and an omission would cost the default model |
| **Chains in a table of their own** | The default model's planner sees their memory as free. They are placed last in each step, so the entry that takes their memory also removes them |

Stages, routing and the cache are those of the default model. Reports travel in gossip. Placement is greedy: machines without the default model, then few, then fast ones.
It ignores link speed. An added model has no standby, so a lost machine ends its streams with a retryable error.
Its epochs exceed 1,000,000,000, and `/cluster/plans` does not list them.

The default model's decode speed (SmolLM2-135M), while a chat model and an embedding model run continuously on two other nodes. Each node has one core of one busy
machine, so they share its memory bandwidth. These are tokens a second, as the median and range of eight runs in turns:

| Requests for the added models go to | Idle | Busy | Cost |
| --- | --- | --- | --- |
| Their own nodes | 60.4 (50.6 to 63.5) | 58.0 (49.5 to 71.6) | 4%, within the noise |
| The default model's node | 57.2 (48.3 to 60.4) | 50.6 (45.4 to 56.2) | 12% |

A second measurement had 24 rounds in random order, a release build and each thread's CPU time. The median costs were 3.1% (quartiles -3 and 11%) and 10.2% (5 and 27%).
In the second case the compute thread's share of its core fell from 94.6 to 89.3%, because the network threads relayed the other requests; tokenizing took 0.6%. The rest is probably the shared memory bus.
So the target of 5% is missed where a one-core stage is also the busy clients' node. That is a twentieth of one core, and was left. Nodes with more cores, and separate machines, were not measured.

## A second copy

The machine with the source is often the idle one that also runs the model. Its loss then took the only copy, and the model never returned.

The leader could assign a backup, as for the default model, but that needs a further stored table. Instead every node derives from gossip which shards have one copy and which node
should fetch them, at background priority and within half of its free disk budget. Nodes that disagree make a third copy, which is harmless.

## Embeddings

An embedding model is a chain of one stage without layers, and runs on the vision towers' encoder. A vector does not depend on its batch,
so after a failure another machine computes only the missing ones. Token ids are refused, because clients send those of OpenAI's tokenizer.

all-MiniLM-L6-v2 on the same two exclusive cores of a busy AMD EPYC (Zen 5), with a development build and `llama-server`'s default batches
(`crates/model/tools/compare_embeddings.py`; tokens a second, median and range of three runs in turns):

| Inputs | layerpool | llama.cpp, F32 | llama.cpp, F16 |
| --- | --- | --- | --- |
| 479 sentences | 5,720 (5,559 to 6,340) | 2,347 (2,263 to 2,844) | 2,159 (1,967 to 2,192) |
| 94 passages | 6,332 (6,158 to 6,570) | 3,220 (3,066 to 3,500) | 2,672 (2,463 to 3,093) |
| 302 strings of unusual characters | 5,604 (5,301 to 5,774) | 2,378 (1,923 to 2,495) | 1,844 (1,439 to 1,946) |

Our lowest cosine similarity to sentence-transformers 6.4 was 0.9999999 in each row. No other embedding model was tried.
