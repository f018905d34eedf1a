# Three protocols, and histories that templates refuse

Plain chat worked, but pydantic-ai, OpenAI Agents and Vercel's SDK call `/v1/responses` by default, and got a 404. Each
protocol is now a parser into one request and an encoder of one output. The loop that sends keep-alives and errors is
shared, so no protocol can end a stream silently.

## What only the real clients showed

- **`/v1/responses` cannot be wholly stateless.** Vercel's SDK assumes `store: true`, and sends earlier text back as an
  `item_reference`. Putting the text into the id fails for streams, whose id precedes the text. Dropping the reference
  would silently change the conversation. A node keeps 4 MiB of recent items instead, and a miss is a 400 with the remedy.
- That SDK shows only reasoning summaries, so the reasoning is sent as one.
- OpenAI's Python SDK raises on a stream event only if it has a field `error`, which the documented event lacks. Ours has both shapes.
- Anthropic's tool runner asks for a server-side thread, and goes on without one only after the error code
  `thread_unsupported_request`.
- With SmolLM3-3B and thinking on, OpenAI Agents repeated one strict call until its turn limit, in 3 of 3 runs. The mask
  was suspected, but `<tool_call>` was also the most likely token of the unmasked logits, with four spellings of the
  result. Turning thinking off was not enough: the template shows a result as a plain user message, and after a result in
  prose the call had a probability of 0.49 with the grammar and 0.50 without. That test and Vercel's, which also gave no
  answer, now turn thinking off and return JSON.

At ten times the size: 38 kB and 374 kB were counted in 5.7 and 63 ms. With a scripted backend,
41 messages and 410 streamed tokens took 8 to 14 ms in the three protocols, and ten times as many took 152 to 171 ms (best
of five, development profile, a loaded machine).

## A final assistant message

| Default | For | Against |
| --- | --- | --- |
| Start a new message | OpenAI and vLLM do | "1, 2, 3, 4," restarts at 1 |
| Continue it | Anthropic and llama.cpp do | A history that ends with a finished answer gets little or no text |

It is continued, except with a response schema or a forced call, where it can only be a finished answer.

## Probing templates

Searching a template's source for `tools` or `tojson` guessed wrong: DeepSeek V3 renders calls only beside null content,
and R1-0528 fails on null content. A template now renders a dozen small conversations when it is loaded, and what it
drops is written into the messages. If it raises an error on a real history, that history is flattened to alternating
text and rendered again. This one retry covers Mistral's alternation, Llama's single call and MiniMax's orphaned results.

Tools were refused for a template without them. They are now described in a system message, since constrained decoding
makes forced calls work even with 135M parameters, and pydantic-ai gets its structured output through a tool.

`compare_templates.py` with 50 published templates first passed 764 of 774 cases:

- R1's distilled models keep only the last system message. The probe had used one.
- Recent Mistral templates accept two leading system messages but no later one. They were merged needlessly.
- Kimi K2 prints a call's id and not its name, so the probe saw no call. Ids are now rewritten before probing too.
- Qwen3-Coder's first template writes lists as Python literals. Such an argument is still returned as a string unless
  the tool is strict, and the comparison skips that case.

All 773 remaining cases pass; 530 prompts have Transformers' tokens, and in the others Transformers fails or omits a part,
or the case checks a call's grammar. MiniMax-M2's template was llama.cpp's copy, and Kimi's that of K2 Thinking.

minijinja still differs from Jinja in ways that none of these templates reached: no `%` on strings, `center` or
`wordcount`; an error for `'x' | int`; and a no-break space inside a printed dictionary is not escaped.
