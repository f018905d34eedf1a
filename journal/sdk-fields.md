# The fields of the current SDKs

Unknown top-level parameters are refused, but unknown fields inside messages and tools are ignored, since clients send responses
back whole. So each new field that changes a prompt was silently wrong: a result with `status: "failed"` looked like a success. I read
the request types of openai 3.80 and anthropic 2.25, and recorded what Codex 0.183 sends. `crates/api/tests/http/sdk_fields.rs` has the tests.

| Field | Before | Now |
| --- | --- | --- |
| A result's `status` | Dropped | A prefix for a failed, running or incomplete one |
| `phase` | "Step 1" and "42" became "Step 142" | Separate messages, unless the first is incomplete |
| A system message's `clear_at`, `output_config` | Shown for ever; refused without content | Removed at the next user message; sets the effort |
| Anthropic's `defer_loading`; `allowed_callers` | The tool was shown | Hidden until a result refers to it; hidden without `direct` |
| `refusal`, `output_schema`, `reasoning.context: "current_turn"` | Dropped | Rendered; in the description; earlier reasoning is removed |
| A user's `name` | Most templates omit it | Prefixes the text if several users have different names |
| Audio, video and files in a result | Base64 in the prompt | A notice. In JSON text only that string is replaced, so numbers keep their digits |
| Claude Code's attribution line | 81 tokens of a follow-up were cached | 2,850 of 2,887 |
| `max_tokens: 0`, `prewarm` | Refused; generated | One token is sampled and discarded. The next request had 2,018 of 2,019 cached |
| `allowed_tools`, `between_tools`, `diagnostics`, a reference without `type` | Refused | Accepted |

Still ignored: `reasoning.context: "all_turns"`, where the template decides; OpenAI's `defer_loading`, whose search tool is refused; a tool's `async`; an
assistant's `name`. An omitted `strict` in `/v1/responses` stays false, although OpenAI tries strict mode, because a fixed order of properties can lose
optional arguments. Items and blocks of hosted tools, `configuration_update` and `tool_addition` are refused.

## Codex

I expected `namespace` to be all that was missing. With its default model name Codex sends no `tools` at all, but an
`additional_tools` item, and its only way to run a command is a `custom` tool that takes JavaScript. With another name it sends functions and a
`web_search` without external access. That one is ignored; a live search is still refused, since an answer without it would look searched.

A custom tool is a function of one string. Its grammar is in the description and is not enforced, since the string is JSON-escaped in most formats.

Codex ignores SSE comments and gives up after 300 s without an event. Streaming a call's arguments would have fixed only the long call, and
a streamed call cannot turn back into text. So a silent stream repeats `response.in_progress`. Before the first token it does so only each 240 s,
because the response has no fingerprint yet, and short waits should stay comments.

Both tool sets complete a loop against the scripted server in `tests/clients/codex.test.js`, and the default one did against a node with a
scripted model. No real weights have driven Codex.
