# Sparse attention for GLM-5.3

## The problem

GLM-5.3 has DeepSeek's latent attention, but a token attends to only 2,048 positions. An indexer selects them in 21 of the 78 layers, and the others reuse the last
selection, also on another machine. Until then all layers had one kind of cache, and a hop carried only the residual stream.

## Decisions

| Question | Chosen | Rejected, none of them built |
| --- | --- | --- |
| How a selection crosses a hop | As 2,048 more words of the row. Frames and budgets already depend only on the row's size. A hop has a third more bytes | A second field in each frame. Cuts only at indexer layers, which would place four layers at a time. A coded selection of under 3 KB |
| How attention skips | One record for each position, gathered by a list | The transposed pages: at 30,000 positions, 7% of the positions touch 68% of their cache lines |
| Top-k memory | A buffer of twice k candidates with a threshold, for each task | A score for each position: 4 MB for each row at the model's context limit |
| Stored pages | Every layer is padded to the largest, which takes 15% more disk | Layers of different sizes in the page store. Recurrent models will need that |

A candidate is one integer of its score and its position, so ties go to the earlier position and no division among threads changes a selection.
`CacheKind` says for each layer what it keeps and reads, and the engine's cache and the planner's profile derive from it. Several residual streams can widen the row in the same way.

## Comparing with Transformers

The first comparison failed: 3.8% beyond position 512 with 100 selected positions, against a limit of 2%, and 0.9 and 2.0% with 300. Selection is discontinuous, and with random weights the
indexer is unrelated to attention, so the position at the boundary matters as much as any other. Transformers differs from *itself* by 1.3% when one matrix is rounded to F16.

The check, [later made stricter](deepseek-v4.md#two-weak-comparisons), added 2% of the scores' deviation to the positions that layerpool selected, and let Transformers select. The errors are then 0.2 to 0.3%, and 0.4% with a bonus of 0.1%.
Planted defects still fail: 375% without the ReLU, 381% without the norm's bias, and 251% without its mean.

A case with YaRN had 4.6% before any selection. Its error jumped at position 6, where two experts' scores differed by 0.0002, so that case activates all experts.
llama.cpp 9222 has no indexer, and checks the rest of a GGUF file. It first diverged by 0.09 with YaRN, whose `yarn_log_multiplier` its loader for this architecture does not read, and by 7e-8 without.

Published GGUF files omit which layers have an indexer, and some repeat its tensors in all. The rule that restores DeepSeek's expert groups would also have matched GLM's 256 experts.

## Speed

Four layers of the real shape with 16 experts, two busy AVX-512 cores, one run: 64 prompt rows take 133 ms a layer at position 64, 177 at 1,900 and 201 at 30,000. One row takes 16 to 19 ms at each of them.
Decode read at 40 to 59% of the best plain read with either instruction set, also at position 64, while other programs loaded the memory bus. [Later figures](real-shape-rooflines.md) also miss the target of 80%.

## What the prediction layer needs

By llama.cpp's source, it is layer 78: `eh_proj` of the normalized embedding of the next token joined with the normalized output of `output_norm`, then an ordinary layer, `shared_head_norm` and the output head.
So the last stage needs the embedding, one more shard and one more layer of cache, filled for every prompt row. Its result feeds the next draft. The configuration has `index_share_for_mtp_iteration`, while llama.cpp attends densely there.

## Faults

With `--preset indexed`, two campaigns of eight faults and `stored-pages` passed. `stored-pages` and `killed-stage` first failed, with fleets whose budgets did not count the index keys.
`killed-stage` then timed out while filling the slots, as it did with the default preset on the same loaded machine. On four cores of its own it later passed, with 126 requests in five and a half minutes.
The timeout did not recur, so a shortage of CPU time is only its likely cause.
