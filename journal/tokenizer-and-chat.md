# Tokenizer, chat templates and output parsing

## Problem

Every node tokenizes, for GGUF and safetensors models alike, within a small fixed memory overhead. Ids must equal those
that the model was trained on, and a user's text must not be able to end its turn.

## Tokenizer

The `tokenizers` crate has no GGUF loader, so every node would have had to hold and parse a generated `tokenizer.json`.
We wrote BPE instead, on `regex-automata` and `aho-corasick`, and did not benchmark that crate.

- SentencePiece's scores are converted to ranked pairs when the model is read, so there is one merge loop.
- The models' patterns have a single lookahead, `\s+(?!\S)`. It is compiled as a second pattern whose match is shortened
  by a character, so matching never backtracks. A property test compares this with a backtracking engine.
- Merging uses a heap. A megabyte of one letter or of spaces, which is a single word, takes 0.7-1.3 s.

Timings for 33,000-34,000 tokens, five alternating runs, on a machine with a load average of 40-47 on 32 cores:

| Vocabulary | First version | With a hash table for whole words | Transformers 5.27 |
| --- | --- | --- | --- |
| Qwen, 151,000 (no whole-word lookup) | 15-16 ms | 14-20 ms | 214-496 ms |
| Llama 3, 128,000 | 40-44 ms | 12-14 ms | 192-242 ms |

The first version found whole words by binary search, to save memory. That was a wrong guess: the search cost twice as
much as everything else, and a table of ids is nearly as small. A chat of 2,001 messages renders and encodes in
15-27 ms with Qwen's and DeepSeek's templates, and one of 19,999 messages in 160-300 ms.

A GGUF file follows llama.cpp and a directory follows Transformers. They differ slightly by design: only
`tokenizer.json` asks for Unicode normalization.

## Keeping a user's text out of the control tokens

Tokenizing each message apart from the template would break templates that trim, split or serialize the content, and
merges across the boundary. Instead, the first character of any control-token text in the request is replaced by an
escape sequence, the template is rendered, the result is split at the control tokens that remain, and the pieces are
unescaped. A marker placed *before* the text was rejected on paper: a template's `split` can separate the two, and the
marker would then neutralize one of the template's own tokens.

DeepSeek's `<｜User｜>` has to be protected whether or not its files mark it as special, so added tokens of the form
`<|…|>` count as control tokens.

## What only real inputs showed

- Qwen3-Coder's template failed on every chat without tools: minijinja can iterate over `none`, and Jinja cannot.
  Nine of 50 Qwen cases failed until the `iterable` test was replaced.
- Granite 3.1's template tells the model to write `<|tool_call|>`. The real model wrote `<tool_call>`, in Q8_0 and in
  BF16, so the first parser returned its call as text. It now accepts both.
- Granite's template ignores `tool_calls` in the history, and DeepSeek's never list the tools. Both are supplied.
  DeepSeek's added system message has not been tried on real weights.
