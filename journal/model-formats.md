# One description for every model format

## Problem

Models arrive as GGUF (whole or split) or safetensors (whole or sharded), on disk or on a hub, in six architectures.
Handled naively, every combination leaks into the engine and the shard store: Hugging Face stores each expert as its own
tensor, Granite fuses the gate and up matrices, the GGUF converter permutes Llama's query rows, and DeepSeek has two
layouts of its latent projection.

## Decision

- **Bytes are extents.** An extent is a range of a file, of a hub URL or of computed data, or a concatenation of extents.
  A shard is an extent. Stacking 160 experts or separating Granite's matrices copies nothing, and a hub model is
  validated by the same code as a local one, through range requests.
- **`config.json` is translated to GGUF's keys,** so hyperparameters are interpreted once.
- **The engine sees no architecture.** RoPE scaling is reduced to a list of frequencies, and all scale factors to
  numbers. The frequencies travel in the metadata shard, so nodes cannot differ in them. An architecture is a table row.
- **Unknown tensors are refused.** Ignoring a bias would compute a different model and still produce fluent text.
- **Reads, not memory maps.** Mapped pages count as resident, and a file that is truncated under a map ends the process.
  With reads, the source of a 21 GB model peaked at 40 MB while it hashed and sent it.

Two conversions were avoided. Llama's safetensors rows are not permuted: the header names the other RoPE layout instead.
The one conversion that remains is DeepSeek's combined `attn_kv_b`, whose key half is transposed to F16 when it is read.

## Evidence

Random models of eight `model_type`s, saved by Transformers in 1 MB shards, agreed at the first run. The figure is the
median over 300 positions of the largest logit error, relative to the logits' deviation:

| llama | mistral | qwen2 | qwen3 | qwen3_moe | granitemoe | deepseek_v2 | deepseek_v3 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.0009 | 0.0010 | 0.0016 | 0.0006 | 0.0058 | 0.0001 | 0.0019 | 0.0011 |

A model split in four by `llama-gguf-split` has the same manifest hash as the whole file. One coverage-guided fuzz run
over the GGUF, safetensors, tokenizer, metadata and output parsers (1.87 million inputs in 612 s, 11,961 edges, seeded
with real headers) found no panic, timeout or oversized allocation.

## The hub

`up` is run on the first machine before any other has joined, so refusing a model that does not fit would refuse every
large model. The download waits instead: each second the creator runs the planner on the members' budgets, and starts
when a plan exists. `model set` has a formed pool, and refuses at once.

The aim for a creator that cannot store the model was to read the hub once per cluster, each node taking its own part.
It is not met. A plan names the model by its manifest, which needs the hash of every chunk before any layer is assigned,
and the hub publishes only whole-file hashes. Reading once would need a manifest that is completed after placement, a
second path through planning and verification. The creator therefore streams the model twice, to hash and to relay.

Each request to the hub is redirected to signed storage. Reusing the signed URL until it fails keeps a relay at one hub
request for each file, instead of one for each range.

## Buffers outside the budget

Hashing held a chunk of up to 4 MiB on each of eight threads, and a download 16 MiB for each of eight files: 128 MiB
that neither the planner nor the fixed overhead of 64 MiB covered. Charging them to the budget would have made
`model set` on a full node wait for memory that only the change itself frees. Instead an extent can stream a range
through 256 KiB, and a hub file does so from one response, so the requests stay as large as they were.

| Peak resident memory of a source with no layers (one run each) | Before (development build) | After (release build) |
| --- | --- | --- |
| Hashing `dense`, whose chunks have 1 MiB | 39 MB | 26 MB |
| Downloading and hashing SmolLM2-135M, one file | 74 MB | 55 MB |

A relay's read-ahead windows remain.

A large vocabulary was documented as taking 80 MB, which was true of GGUF only. Each of 300,000 tokens and merges was a
`String` (two for a merge in JSON), the merges were collected again as pairs, and `up` reads the header three times, on
threads whose freed memory stayed resident. Now strings share one allocation, merges are resolved as they are
visited, and the heap is trimmed after each reading. The three changes were measured only together.

| Peak resident memory with Qwen's 151,643 tokens, of a source with no layers (one run each) | Before (release build) | After (development build) |
| --- | --- | --- |
| GGUF | 88 MB | 37 MB |
| `tokenizer.json` of 11 MB | 134 MB | 62 MB |
| A byte-level vocabulary, for comparison | 22 MB | 26 MB |

## DeepSeek's cache is stored twice

Latent attention reads one vector as both key and value. A page pairs keys by dimension and values by position, since
each product sums over its pairs, so the two sections are transposes of each other, with separate roundings. One copy
would need a common scale and a transposition of every 64 x 64 panel at each read. It would change that architecture's
output bits and the profiles in stored plans, and save 12 of 430 GB for DeepSeek V3 with six sessions of 32k tokens. It
was not built, so its cost in attention time is unknown.

No layout with one copy keeps the bits. A key is rounded with the scale `norm / 32,700` and a value with
`largest element / 8,191`, so a key's step is `norm / (4 x largest element)` times a value's: about twice as coarse for a
Gaussian vector of 576 elements, and without bound when the rotary part dominates the norm. The value codes therefore
cannot be derived from the key codes. Keeping the `f32` vector and rounding it twice at each read takes 2,304 bytes, more
than both copies.

## Wrong guesses

- The first relay sent one range request for each read, on the assumption that the store reads whole chunks. It reads
  55 kB at a time for SmolLM2, and a local load reads less. The test that relays that model took 54 s, 107 s and once over
  200 s. With eight readahead windows of 256 KiB to 2 MiB it takes 10-14 s (eight runs, on a busy machine).
- Freed memory was assumed to return. After a 151,000-token vocabulary had been parsed on several threads, a node with
  93 MB assigned held 226 MB (GGUF) or 323 MB (`tokenizer.json`): glibc kept the freed strings in each thread's arena.
  One `malloc_trim` after the parse gave 133 MB and 138 MB. No test with a byte-level vocabulary could have shown this.
- `positioned-io`'s `RandomAccessFile` looked like the portable way to read at offsets, but its constructor advises the
  kernel that access is random, which disables readahead. Model files use the plain `File` implementation.
