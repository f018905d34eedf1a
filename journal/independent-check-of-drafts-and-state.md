# An independent check of drafts, session state, images and upgrades

A model-run tester that wrote none of the product's code used the CLI and HTTP, on nodes in network namespaces. Most clusters shared one x86 core. Each row is one run.

## Finds

No answer differed from the reference.

| Find | Status |
| --- | --- |
| `planned-changes` exceeded the budget plus 30 MB twice in a row at c246e93, by 1.5 and 3.9 MB | Fixed by 18e33924 and f679a3cd. It then passed once, at 4a0aee3b |
| A PDF's numbers were changed, and a truncated file was accepted | Fixed by d488ef10, and verified on its author's build. [Other defects remain](bugs/pdf-text-loses-structure.md) |
| DeepSeek V4's built-in template ignored `reasoning_effort: "max"`, and words its tool instructions differently from llama.cpp's | Found by reading. The first is now refused |

**The memory.** A preloaded `mallinfo2` showed 8.4 MB that was allocated when the load began and never freed, which is the size of the erasure code's multiplication table.
Free heap in glibc's arenas was 8 MB on one core, where the case passed, and 13 to 17 MB on two. With a periodic `malloc_trim`, the sampled peak was 105 MB instead of 114.

**Wrong guesses.** One answer seemed too long, but the reference had a shorter context than the changed cluster. Removing `--draft` from the creator's command undid a `model set`, but a changed command is meant to select its model.

**Seen once, and not traced.** After the model and the draft model were exchanged, status warned that a layer which the new model lacks could not be backed up. A node whose executable was deleted after `layerpool upgrade` had started exited.

## Conversations under faults

Clients edited, regenerated, continued, cancelled and retried, with penalties, stop strings, schemas, `flex` and log-probabilities. Every few seconds a node was killed, frozen, cut off, paused or drained, or its pages were damaged.
The reference computed each answer without a cache. Every run had accepted drafts, and all but the trained model's had preemptions.

| Commit | Model | Also | Equal to the reference, of all with output | Moved between chains |
| --- | --- | --- | --- | --- |
| 841a7e9 | `recurrent` | Twelve users on two slots | 82 | 9 |
| 841a7e9 | `recurrent` | A draft model | 95 | 3 |
| 841a7e9 | `micro` | A draft model | 191 | 2 |
| c7f675e | `indexed` | A prediction layer; changes of draft model, sessions and context | 179, and the one above | 9 |
| c7f675e | A trained model | A prediction layer | 189 | 5 |
| c7f675e | `recurrent` | A draft model, 2% loss | 186 | 18 |
| cab0ca1 | `compressed` | A draft model | 182 | 5 |
| cab0ca1 | `windowed` | Six streams ended with an error; the faults included TCP resets | 117 | 27 |
| 4a0aee3 | Qwen3.5, one stage | Images that differ in one pixel | 847 | 0 |
| 4a0aee3 | Qwen3.5, three stages | The same, 3% loss | 126 | 0 |
| 4a0aee3 | Idefics3, one stage | Those images, a draft model | 235 | 3 |
| 4a0aee3 | `recurrent` | Two chains on demand, a draft model, 3% loss | 189 | 2 |

## Overlapping faults

All four protocols, with a draft model. The checker also covered epochs, listed chains, explicit ends, budgets, cache scopes and revocations.

| Commit | Preset | Faults and commands | Requests | Compared | Violations |
| --- | --- | --- | --- | --- | --- |
| c7f675e | `recurrent` | 25 | 558 | 481 | 0 |
| 4a0aee3 | `indexed` | 25 | 495 | 461 | 0 |
| 31cd96b | `hybrid` | 12 | 470 | 442 | 0 |
| b48f694 | `compressed` | 12 | 400 | 355 | 0 |

`testbed faults` passed 12 faults with `--draft`, and 8 with `--during-changes`.

## Other implementations and upgrades

| Check | Result |
| --- | --- |
| Qwen3.5, dense and with experts, against Transformers: random weights, published head sizes, up to 6,000 and 700 tokens | The top 20 log-probabilities differ by 0.01% of their deviation |
| DeepSeek V4 likewise, with 3 of 8 experts, up to 3,000 tokens | 0.05% |
| 36 variants of JPEG, PNG and WebP, against Pillow's decoding | Equal log-probabilities. One level in an eighth of the samples changes them |
| `layerpool upgrade` to the same build under two long answers, six times: with a kill, `pause`, Ctrl-C or a gateway that is left out | Every answer completed, and the cluster served afterwards |
| Three nodes of 574afca are upgraded, and get a draft model and a prediction layer | Answers are exact; a key and a revocation remain |

## Changed tests

Most changes were as strict. These were weaker:

- The expected failure that bounded the plans of a needed machine which fails every five minutes was deleted. Its replacement bounds none.
- The break-even speed of a laptop may now be anywhere from 1.51 to 2.2.
- `loss-during-drain` runs only as many answers as its smallest standby has slots, on three nodes instead of four.

By their authors' notes, new checks were eased after they first failed: DeepSeek V4's FP8 case has a smaller model, the comparisons of GLM-5.3-Flash's multimodal layout and of prediction layers activate all experts,
the ring's prediction test accepts any cached count above zero, and the simulated gain of a draft model is 2.0 instead of 2.3.

## Not tried

Anything after b48f694, which includes added models, embeddings and DeepSeek V4's prediction layer. The replacement of a slow stage, real weights, delayed links outside the testbed, full disks and power loss with session state, tool calls of the new formats, GLM-5.3-Flash against another implementation, and upgrades from the first two releases.
No run verified that the QUIC tunnel carried its lossy links.
