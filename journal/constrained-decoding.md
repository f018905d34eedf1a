# Constrained decoding

The default calls of LangChain, pydantic-ai, `llm --schema` and the SDKs' `parse` helpers all got a 400. The mask has to
apply where the logits are, on the last stage, and must not disturb exactness.

## Where the state lives

The grammar travels as text in the sampling parameters, and the sampler compiles it. Its state is a function of the
accepted tokens. The sampler never sees a row after a rejected draft, and a resumed stream replays its tokens, so
neither feature needed code for grammars. The ring tests have a grammar that counts tokens for both.

The client's node compiles the grammar first, for a quick 400. A limit can still be reached in mid-output:

| Option | Outcome |
| --- | --- |
| Fail the stage's work | Ends every stream of the chain. Rejected |
| Emit a stop token | Cut JSON with `finish_reason: stop`. Rejected |
| Keep a second matcher on the client's node | One for each queued request, too. Rejected |
| Flag the token, and let the API end the request | One byte per token. Chosen |

## Text, not token ids

`</think>` is an added token in one vocabulary, a control token in another, and three tokens in a third. The token trie
therefore gets exactly the bytes that the stream decoder emits, and the grammar describes what the output parser sees.
Forced text is tokenized with the real tokenizer, so that a forced marker is its own token and is not spelled out.

One table of delimiters drives the writer, the parser and the grammar of twelve call formats. Two checks keep them in
step: 1,800 random walks through the masks must parse to valid arguments, and the calls that published templates write
must be accepted by the grammar. The walks found that trying only the first eight end markers of a block loses a call
whose argument quotes more of them. The parser now skips markers inside values.

Qwen3-Coder, GLM and MiniMax write strings without quotes, and llguidance applies patterns and lengths to JSON strings
only. Translating those keywords again would have duplicated its schema compiler. Such a string was generated with
quotes instead, until [one syntax tree](call-syntax.md) replaced that design.

## Cost

`cargo run --example time_grammar -- SmolLM3-3B` (128,256 tokens, development profile, a loaded machine):

| Schema | Compilation | Median mask |
| --- | --- | --- |
| The first one, which builds the tries | 0.5 to 0.6 s | |
| 20 properties | 2 to 4 ms | 0.04 to 0.08 ms |
| 200 properties | 5 to 7 ms | 0.04 to 0.08 ms |
| 1,000 optional properties | 112 ms | 0.7 ms |
| 20,000 constants | 59 to 83 ms | 0.1 ms |
| A free string | 2 to 4 ms | 0.07 ms |

A token of a real-size model takes more than 100 ms, so masks are not computed ahead. One slice of the vocabulary is used
instead of llguidance's four, since each slice keeps its own copies of the trie.

## What went wrong

The guess was that llguidance's own limits make any schema safe. Five inputs showed otherwise.

| Input | Effect | Fix |
| --- | --- | --- |
| `"minimum": "éé…"` | A panic, which llguidance catches itself. It reports its item limit in the same way. With `panic = "abort"`, either would kill the node | Unwind, and abort in a panic hook, which llguidance bypasses for its own panics |
| 2,000 chained references | Stack overflow | Compile on a thread with a large stack |
| A pattern of 80 kB | 8.9 s and 900 MB before the refusal | At most 2,048 bytes |
| 5,000 optional properties | 2.6 to 7.8 s before the refusal | At most 1,000 per object |
| A required property that refers to its parent | Accepted, and can never end | A search for such cycles |

Two limits remain. A string with a length bound needs new lexer states for each character, and reached the limit of
50,000 after 1,560 random tokens; the default of 250,000 would allow up to 500 MB per session. A pattern that forces a
million characters takes 2.4 s to reach the same limit, on the last stage if it is not at the start of the output.
That, and the first compilation, used to stop the stage's other sessions. Moving only the compiler to another thread would
have left the slow masks, so a session with a grammar now has its own sampling thread, which gets a copy of the logits.

Given the schema `{"type": "object"}` in its prompt, SmolLM2 answered with a schema. `json_object` now gets a plain sentence.
