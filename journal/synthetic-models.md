# Synthetic models that behave like real ones

## Problem

Every test and benchmark runs on seeded weights, so their defects become the benchmark's. Plain random weights can
overflow or fade over 96 layers, can send every token to the same experts (which makes batching look far better than it
is), and emit bytes that do not encode to the same tokens again (which defeats the prefix cache).

## Decision

- **Scale.** The embedding has unit variance, and each update is scaled by `1 / sqrt(layer count)`. After 96 layers of
  `moe` the residual stream has an RMS of 1.82.
- **Printable output.** Channel 0 is constant, and the head uses it to suppress all other tokens. The rows that would
  write it are zero, and the F32 norms hide it from the layers. Both survive `llama-quantize`: 400 sampled tokens of `moe`
  in Q4_K_M were all printable.
- **Vocabulary.** GPT-2 style bytes with one merge that ASCII never uses. A SentencePiece byte vocabulary was rejected,
  because its encoder rewrites a space as `▁`, which is three other bytes. After a first turn of 39 + 200 tokens, the
  follow-up reported 238 cached tokens, which is all that had been computed.
- **No stored file.** A counter-based generator computes any row from the seed, and the GGUF reader parses the resulting
  virtual file. Writing `moe` first took 11.6 s to memory-backed storage and 17 s to disk; the former was mostly kernel time.
  Without the file, opening takes 14 ms and hashing 0.6 s on 8 threads. The cost is a slower source: one core
  generates and hashes `moe` in 4.3-4.8 s, and reads and hashes the cached file in 1.0-1.4 s. Use the file when measuring transfers.

## Routing, and a wrong guess

Six sessions should select at least 18 distinct experts in a layer; uniform routing gives 20.7. The guess was that flat
attention would add the same vector to all tokens and collapse the routing, so attention scores were given a deviation of 2.5.
Varying it on a narrow model (hidden 128, 4 of 68 experts, 32 tokens) showed that it hardly matters:

| Score deviation | 0.3 | 1.0 | 2.5 | 5.0 |
| --- | --- | --- | --- | --- |
| Distinct experts, mean | 19.8 | 20.0 | 20.2 | 20.3 |
| Distinct experts, lowest layer | 18.8 | 19.2 | 19.4 | 19.6 |
| Final RMS | 1.88 | 1.89 | 2.04 | 2.25 |

The likelier cause of uniform routing is the small updates, which leave the current token prominent in the router's input.
The deviation stays at 2.5, so that attention does not average out over a long context. On `moe` itself, with 256
sampled tokens for each session, the mean is 20.2 and the lowest layer has 19.9.

Greedy output does fall into short cycles, most of all in `micro`. Benchmarks should sample.

## llama.cpp

It refused the first small `qwen2` model, because it requires that architecture's heads together to be as wide as the
residual stream. The other five architectures loaded unchanged.
