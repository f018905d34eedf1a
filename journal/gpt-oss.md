# gpt-oss: windows, sinks and Harmony

## The problem

gpt-oss needed four things that no supported model had: a sliding window in every second layer, attention sinks, experts with biases and a clamped gate, and its own message format.

## Attention

- **A window is a mask and a range of chunks.** A row reads only the one or two chunks that its window touches. A wholly masked chunk would have no maximum, so a block of queries ends wherever their first chunk changes.
- **A window is a ring of three pages in the [session's state](session-state.md).** At first its pages were kept, so that prefix reuse needed no change, and half of the cache was never read again.
  Six sessions of 32,768 tokens now reserve 7.6 GB instead of 14.7. In return, a request continues only from a snapshot, and below about 1,200 tokens a slot takes more memory than before.
- **A sink enters the final division.** As the initial state of the softmax, it would have been counted twice when threads divide a context and merge their parts.

## Harmony

The other families enclose reasoning and calls in markers, which one table describes. In Harmony a reply is a sequence of messages, and a call's recipient may precede or follow its channel.
Translating it into `<think>` and `<tool_call>` would have given those texts a meaning that the model does not give them, so it has its own parser and grammar, built from the same constants.

The published template renders only a message's first call, and names every result after the latest call. Unchanged, it would drop parallel calls and give their results to the wrong function, so each call gets its own message.
`<|end|>` was among the texts that always end a generation, which would have ended every reply after its reasoning.

## Checks

| Against | Result |
| --- | --- |
| Transformers, float weights | logit errors of 0.15 to 0.23% |
| Transformers, MXFP4 weights | 7%; 310% with exchanged nibbles |
| llama.cpp 9222, F32, without YaRN | a median divergence of 2e-8 |
| Transformers, the published template | 15 of 15 conversations, with parallel calls separated as above |

We first supported only MXFP4 safetensors, and the comparison failed with 7 to 13%. Products with quantized weights round their inputs to 8 bits, and the same models with float weights agree. So float experts are read too, and meet the
2% limit. MXFP4 [later met it too](deepseek-v4.md#two-weak-comparisons). Float experts are transposed through small reads, whose speed at real size was not measured.

Not run: real weights and the real vocabulary. Other entries have its [speed](real-shape-rooflines.md) and its [fault tests](deepseek-v4.md#faults).
