# Drafts from a model's own prediction layer

## Problem

[Pipelined drafts](pipelined-drafts.md) need a drafter, and the large models ship one that we discarded. It is one more layer, whose input joins the last layer's output for
position `p - 1` with the token at `p`. It has its own KV, it needs the embedding table and the output head, and it can start only after a trip has ended.
A mistake in it changes no output, and shows only as lower acceptance.

## Decisions

| Question | Chosen | Rejected, none of them built |
| --- | --- | --- |
| Where it runs | On the last stage, which has the rows and the head | A spare machine: every prompt row would cross one more hop, and its pages would need their own cache |
| Its position for a key | `p`, the token's. The key then depends only on tokens up to `p`, like every other layer's, so the prefix cache, stored pages and preemption need no rule of their own | `p - 1`, as in vLLM. A confirmed page would be written again once the next token is known |
| Position 0, which has no key then | Masked in the kernel | A key from a zero state, which Transformers does not have |
| The first row after a cached prefix, whose predecessor was not computed | Its own row stands in | Storing a row with each page, or recomputing a position of a shared page |
| The drafts' own keys | Two private pages for each session, starting from a copy of its last page | The session's pages: they may not exist yet, or may be freed while a draft still runs |
| Prompt rows | Only the projection and the key | The whole layer, whose output nobody reads |
| The sampled token | A second sampler without the grammar repeats the selection | Waiting for the grammar's thread, which needs a path back to the compute thread |
| Identity | One more shard. A source with it also supplies the model without it, and its hashes are cached apart | Part of the head's shard: a repair could not give up its memory |

The last stage stores the layer's pages beside its own. A page that lacks them is read with zeros, which costs only acceptance.
DeepSeek V4's layer has only a sliding window, which no snapshot holds. After a cached prefix it starts empty, and is complete 128 rows later.
GLM-5.3-Flash's layer has one residual stream, and reads the mean of the model's four. Its indexer pools positions 0 to 3 where vLLM pools our 1 to 4, because a pool
that crossed a page boundary would need a snapshot. The layer has no RoPE, so below 2,052 positions the drafts are the same. The first pool stays selectable, and attention masks position 0 in it.
A file whose layer is incomplete or has an unknown tensor is served without it, as before.

The planner adds the layer wherever it fits. If it does not, a second search leaves room for it, and wins unless it is 5% slower without counting drafts. A repair does not leave room.
In the first upgrade from 574afca, `model set` gave a chain without the layer, because the leader planned before the source had announced the new shard. A chain that has room now gets it in place.

## Depth

The layer is applied to its own output, after its final norm. vLLM 47448 reports that recycling the output before that norm loses acceptance.

Each sample starts a run. It grows by one position in each idle step of the last stage, for all sessions in one batch, until the first stage would not issue a further draft.
Each draft is sent at once, so the works leave about one stage apart. When a draft is accepted, a new run starts from the true row. It repeats the drafts in flight without the head, and continues after them.
Waiting prompts keep two thirds of the stage's time. Where no stage is idle, the drafts that repay a row in the next work are computed before the completion instead.

A step's cost was the shortest time so far, and only a draft measured it. One delayed first step therefore stopped the drafts of a single stage for good. That was found by reading, and probably explains one failure
of `most_tokens_are_drafted`, which 18 runs on one overloaded core did not repeat. Each token without a draft now lowers the assumed cost by a fifth, until the next step.

## The head

For GLM-5.3 in Q4_K_M, a token reads 23.9 GB. One draft reads 408 MB of the layer and 781 MB of the head, which is 5.0% of a trip, or one stage of twenty. So drafts leave as fast as twenty stages take them.

A head over part of the vocabulary would be cheaper. We counted the tokens outside the lowest ids and outside every group of 32 ids that the text had used, after 1,000 tokens with SmolLM2's vocabulary:

| Lowest ids | Licences | This manual | Rust | A draft's bytes, at best |
| --- | --- | --- | --- | --- |
| A quarter | 5.2% | 6.4% | 3.7% | 0.51 |
| A half | 2.4% | 3.3% | 1.7% | 0.67 |

If those tokens are as predictable as others, the quarter lowers an acceptance of 0.78 to 0.74, and a run from 4.5 to 3.8 tokens, to save time that is mostly idle. Other scripts would lose far more. It was not built.

## Against Transformers

`compare_prediction_layers.py` compares three drafts deep with `MtpModel`, on random weights. The errors are at most 0.6% of the logits' deviation, against a limit of 2%.
The first run had up to 198%, from rounding that selected other experts or positions in the model itself, so all experts are active and Transformers follows the model's selections.
Transformers does not declare the layers of GLM-5 and Qwen3.5, so the script declares them. It has none for DeepSeek V4, so the script connects its modules as llama.cpp does. GLM-5's drafts run their indexer at every depth, where its configuration allows sharing the first selection.
GLM-5.3-Flash's modules are connected as in vLLM, with our pools, and have errors of 0.07 to 0.18%. They first had 108 to 220%, because the script's own norms lacked the model's epsilon.
Its GGUF names follow llama.cpp's source; the converter was not run on it.

`compare_acceptance.py` trains a DeepSeek V3 of 1.4 million parameters on this journal, serves passages of the manual on four nodes, and repeats each greedy draft in Transformers:

| Accepted drafts | Depth 1 | Depth 2 | Deeper |
| --- | --- | --- | --- |
| First turns | 387 of 473 | 183 of 372 | 100 of 270 |
| Follow-ups on a cached prefix | 426 of 495 | 225 of 420 | 141 of 342 |

All 2,372 verdicts were equal. The layer was trained for depth 1 only. No published weights were run.
