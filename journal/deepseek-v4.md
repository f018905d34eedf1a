# DeepSeek V4

## The problem

Little of V3's layer remains. Four residual streams are mixed before each block. Attention reads a window of 128 positions, and one key for each 4 or 128 earlier
positions, of which an indexer selects 512. Three layers take their experts from a table of tokens. The checkpoint is FP8 and FP4, and has no template.

## Decisions

| Question | Chosen | Rejected, none of them built |
| --- | --- | --- |
| What crosses a hop | All streams and the token, as one row of 65.5 kB. No code outside the engine changed | A field for tokens in each frame |
| When streams are mixed | Before the block, which then adds its output to each stream with a gain | After it, as Transformers does: a copy of the streams would live through attention, 35 MB for a chunk |
| The 24 mixing weights of 16,384 columns | One matrix for each stream, whose products are added in order. The packed layout already allows that | One task, which reads 2 MB on one core twice a layer. Dot products, which reread the matrix for each row |
| The window and unfinished pools | Rings of records by position, in the [session's state](session-state.md). A rewind needs nothing | Pages: the compressors' inputs alone are 10 kB for each position and layer. A running softmax, which a rejected draft would have to undo |
| Pooled keys | 16 records in a page, or one. A pool of 128 leaves every second page's record empty | Pages of their own, with a second page table |
| Two sets of keys in one softmax | The gathering kernel of [sparse attention](sparse-attention.md) takes the window's records after the pooled ones | Two passes, merged afterwards |
| Pooled index keys | Records, transposed as latent keys are | Transposed pages, whose lines need 64 keys |
| FP8 | Rounded to Q8_0 while it is read, as llama.cpp's converter does | BF16: exact for this model, but twice the bytes and operations |
| The table of experts | Its integer bits under the type F32, checked as the file is hashed | An integer type in every kernel's dispatch |

A session keeps 7.1 kB for each token, and a snapshot has 12 MB. Nearly half of that is the inputs of half-finished pools of 128. Storing their partial softmax
instead would save that, and was not built.

## Calls

A parameter's tag states whether its value is a string. Where the schema allows both, as for a nullable string, that statement decides, which no other tagged format can.
Where it contradicts the schema, a grammar masks it, and free output is converted by the schema as before.

Our template for checkpoints follows DeepSeek's encoder in its structure, and words the instructions for tools itself. With tools its prompt therefore differs from that of a
GGUF file's template, and it lacks the paragraph for the highest effort, which it refuses. How much that wording matters to the real model is unknown.

## Checks

| Against | Logit error before position 300; from 512 |
| --- | --- |
| Transformers, three streams, a window of 20, 40 selected keys. It makes its own selections | 0.19%; 0.43% |
| The same, with default settings | 0.17%; 0.17% |
| The published layout in FP8 and FP4, with our weights as floats | 0.07%; 0.07% |
| That checkpoint through llama.cpp's converter | 0.07%; 0.07% |

The last row first had 4.5%, and we guessed that the converter kept the FP8 weights unrounded. Without rounding it had 5.4%. The cause was ties: an FP8 weight is often
exactly half of its block's largest, and multiplying by a reciprocal rounds it the other way than dividing.

With 8-bit inputs the first version of that case had 20 and 27%, above the limit of 20% that only guards against a wrong layout. It now has three layers, 200 selected keys and FP8 weights of half
the size, and 13%. The two templates that llama.cpp ships for this model and ours pass all 17 cases each of `compare_templates.py`.

Not run: real weights, the real vocabulary, and llama.cpp itself, whose packaged build predates the model.

## Two weak comparisons

MXFP4 had a limit of 20%, because products with quantized weights round their inputs. Emulating that rounding cannot help, since any small difference
flips other roundings. So the check also runs our decoded weights as floats, at the usual 2%: gpt-oss has 0.17%.

For GLM, Transformers preferred our selection within 2% of the scores' deviation, and only the logits' median was checked. We first tried to remove that. With one indexer on exact inputs,
five of 900 rows differed, by at most 0.02% of a deviation, and that alone raised the median error to 3.7%. So selections are now compared directly: within 0.05% of a deviation in
every row of the first indexer, and within 0.5% in 99% of all rows. Transformers then continues with ours.

## Faults

Eight nodes on two cores, which overloads them. A campaign has eight faults.

| Test | Preset | Result |
| --- | --- | --- |
| Campaign | `indexed` | Passed |
| Campaign | `windowed` | 6.8 MB above the memory limit. It passed after erasure coding lost its table of 8 MB |
| Campaign | `compressed` | Two timeouts in one run, and 3.4 and 1.2 MB above the limit in two more. It passed after the same change |
| `stored-pages` | `windowed` | Passed |
| `stored-pages` | `compressed` | Failed while the case expected reuse between snapshots, and then passed |
| `killed-stage` | `windowed` | A stream moved twice. It passed once a preempted stream moved only before its first token on a chain |
| `killed-stage` | `compressed` | Passed, with 126 requests in seven minutes |

In the two runs after the timeouts the chain answered throughout, but a request waited 100 to 110 s while eight or nine later ones to the same node started.
A request that had not started lost its position in the queue whenever the chain changed. It now keeps its first arrival time, which a test of the scheduler checks.
A later campaign had no timeout in 279 requests. The timeouts had shown in one run of four, so that alone is weak evidence. [The fix had no effect](bugs/queue-position-lost.md) until the router sent that time.
Campaigns with `recurrent` at eeb1596, and with `hybrid`, `indexed` and `windowed` at d8a1753, also passed, with 261 to 281 requests each.

## Follow-ups

With `testbed durability follow-ups --model synthetic:deepseek4,layers=4,experts=32`, three hosts on two cores, 30,000 tokens took 131 s. A follow-up took 0.9% of that from memory and after eviction,
1.0 and 0.8% after restarts, 1.0% after a drain and 0.8% after the loss of a stage (one run; every answer equalled the reference).
