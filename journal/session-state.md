# Session state and snapshots

Three of four layers of Qwen3.5 keep a matrix for each head instead of a key for each position. Everything that reuses
work had assumed that a position can be shared, overwritten or dropped alone: prefixes, stored pages, preemption, drafts and takeovers.

| Qwen3.5-397B | A layer | The model |
| --- | --- | --- |
| KV of a token | 2,056 bytes | 31 kB |
| A snapshot: the matrices, and three rows for the convolution | 4.3 MB | 195 MB, or the KV of 6,300 tokens |
| A running session's state | 5.9 MB | 267 MB |

So snapshots must be few, and only three sessions share a slot, not eight.

## The delta rule

Transformers and llama.cpp prefill in chunks, with matrix products whose rounding depends on where a chunk starts. We run
the recurrence row by row, with value columns in the lanes, so no split changes a bit. A tile of 32 columns stays in
the first-level cache for 32 rows. The kernel takes a decay for each key channel, which Kimi delta attention needs; Qwen's is repeated.

## Rejected drafts

| Option | Cost for 32 unconfirmed rows, in each layer |
| --- | --- |
| A copy of the state after each | 134 MB |
| Log the layer's inputs | 0.5 MB, but a replay reads the projections' weights again |
| **Log the projections, and let the state lag** | 1.7 MB, and an accepted row passes the rule twice |

The state stays before the first unconfirmed row. A segment replays the logged rows that precede it, and computes
its own unconfirmed outputs on a copy of one tile. A rejection needs no message, because the next segment's position implies it.

## Where snapshots are taken

Only at page boundaries, so that a page's key names one, and in the middle of a segment. Ending chunks at snapshots would have added a pass over the weights for each.

| Position | Serves |
| --- | --- |
| At least eight tokens before a prompt's end | A follow-up whose template drops the last answer's reasoning, a retry |
| Every 64 output tokens; on disk, the last two that are 0.5 s apart, and the answer's last | A follow-up that keeps the answer, preemption, link resets, takeovers |
| Where a prompt leaves cached pages, or another running prompt | Shared system prompts |
| Every 1,024 tokens | Edited histories, interrupted prefills |

Memory evicts first those that a later snapshot of the same run has superseded. A snapshot is stored like a page, under its own key, so
backups, encryption and eviction needed no change. A restore tries the first, second, fourth and eighth best position, and so on, since each miss costs a trip around the ring.
A stored page lists only the layers that have KV: padding the others would have quadrupled it.
Snapshots do not share a pool with pages, which would need compaction of blocks of two sizes that differ on each stage.

With `testbed durability follow-ups --model synthetic:qwen,layers=4,experts=32` on three one-core hosts, 30,000 tokens took 218 s. A follow-up took 1.0% of that from memory, 1.3% after eviction,
1.2 and 0.9% after restarts, 1.1% after a drain and 1.0% after the loss of a stage (one run; every answer equalled the reference).

## GLM-5.3-Flash

It composes the delta rule with hyper-connections and sparse latent attention, which has no RoPE here. Its indexer keeps one key for four positions, through
the pooling of DeepSeek V4. Unlike there, a row then attends to the positions of its pools and of its unfinished pool. The indexer expands pools to
positions in place, so attention only had to learn that a selection's length depends on the position. No pool crosses a page boundary, so these layers have a state and no snapshot.
We refuse a decay without a lower bound, and an indexer that drops the unfinished pool, whose first rows would attend to nothing.

The follow-ups above, with `synthetic:glm-flash,layers=4,experts=32`, took 0.8 to 1.2% of 139 s without the prediction layer. Our own time limit ended that run before its answers were compared.
With the layer in the model and busier cores, they took 0.6 to 2.0% of 194 s, and every answer equalled the reference.

## Speed

The engine's benchmark with `--layers-only --prefill 512`, on three cores of a busy VM, one run each. The layers have half their experts, so each gets twice its rows.

| Shape | Decode, of the memory roofline: AVX-512; AVX2 | Prefill, of the arithmetic one |
| --- | --- | --- |
| Qwen3.5-397B | 83%; 83% | 51%; 48% |
| GLM-5.3-Flash | 80%; 80% | 48%; 52% |
| GLM-5.3, which has no state | 84%; 80% | 55%; 43% |

Prefill misses its target of 60%, as it does without recurrent layers. We did not profile it.

## What the checks found

- llama.cpp's current converter fuses `attn_qkv` with `attn_gate`, and `ssm_beta` with `ssm_alpha`. We had read its code and missed that; running it showed it.
  It also reorders the value heads, which is now a setting of the model instead of a permutation of quantized columns.
- The mock chain found a snapshot that stayed referenced if the chain broke during its read, and stored snapshots that interruptions left behind.
- With 4 of 16 experts, a second indexer's selections differed from Transformers' in over 1% of the rows, by 0.06 deviations. With all experts active they agree. We
  attribute that to near-ties between experts, which a recurrent layer carries into every later row.

| Against | Result |
| --- | --- |
| Transformers: dense and sparse, text-only and multimodal layouts | logit errors of 0.01 to 0.03% |
| The multimodal two, through llama.cpp's converter | 0.01% |
| llama.cpp 9222, F32 | a median divergence of 3e-9 |
| GLM-5.3-Flash: Transformers; through the converter. llama.cpp 9222 cannot run it | 0.01 to 0.08%; 0.05% |
| Three templates of each model, from `trl` and llama.cpp | every case of `compare_templates.py` |

`testbed faults` with eight faults and the case `stored-pages` pass with both small presets. `killed-stage` passed with `hybrid`, and failed in its one complete run with `recurrent`, on four cores: a stream that had moved
paused again and moved to the other chain, which the case does not allow. All 134 answers were complete and equalled the reference.
It passed, with 126 requests on two cores, once a preempted stream moved only before its first token on a chain.

Not run: real weights and the real vocabulary, which the model cache refused.
