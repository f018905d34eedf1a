# What was taken from existing tools, and what was not

The facts below come from a survey of the tools' sources that preceded this project. Only llama.cpp was run.

| Tool | Taken | Rejected, and why |
| --- | --- | --- |
| exo | One command on each machine; an OpenAI API and a dashboard on every node; prefill chunks that overlap across stages | Shares in proportion to memory ignore KV, speed and links. Enumerating cycles of the peer graph does not reach 14 nodes. An identity derived from the version merges strangers and splits upgrades. An election without a quorum or a stored plan cannot keep two plans apart |
| llama.cpp RPC | GGUF; its engine as the yardstick for speed and, within a tolerance, for output | One host drives every tensor operation, so stages never work at the same time and any failure aborts all sessions. Its sums depend on threads, batch and instruction set: with 600-token prompts, 1 of 6 greedy outputs was the same alone and beside five others |
| prima.cpp | Time the real kernels, count KV in a layer's size, leave out machines that slow the ring | An integer program does not scale to 1,000 nodes, and its link cost is zero. Paging weights through the operating system turns a shortage into silent slowness, outside any budget. We first rejected all paging for that, wrongly: [experts on disk](expert-cache.md) stay within the budget, and status states their cost |
| distributed-llama | Nothing | Tensor parallelism needs equal machines and a synchronization in every layer, which Wi-Fi cannot carry |
| Petals | Probe only likely successors | Replaying stored activations into a replacement keeps a stream alive, but costs memory at every boundary (about 1 GB for one 32k session at the studio's scale). Exact output gives the same text from a retry with the same seed, at the price of a prefill. Servers that choose layers alone give no committed plan |
| Parallax | Several replica pipelines from one pool | Fixed memory fractions and speeds from a table of chip names |
| mesh-llm | An exact dynamic program for the cuts of a given order; the last stage returns tokens to the first; absolute positions in frames; hashed per-layer files | Trying every subset of nodes. A plan accepted by a majority of its own stages, since two disjoint plans can each get one. Two minutes of heartbeat eviction as the only failure detector |
| cake | Both ends prove a shared secret | Unencrypted links, a cache check that only tests that files exist, one request at a time |
| memberlist | SWIM with suspicion, a state exchange, and slowing one's own accusations under load | Gossip as the failure detector of streams: it takes 12 s or more at 1,000 nodes, so chain links have their own heartbeat |
| SGLang, RepOps | Sampling noise from (seed, position); fixed reduction orders | Their slowdown of 30% or more. With SIMD lanes as independent outputs, exactness costs no speed |

None of them combines discovery, measured links, KV-aware fitting, a durable plan and the same bits on every placement.
