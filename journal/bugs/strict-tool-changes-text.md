# A strict tool changed text, reasoning and the calls of other tools

Status: fixed. Its regression has [a file of its own](call-in-reasoning-not-steered.md).

**Found by** a model-run tester, at aaf55d4e. Known as G24.

**How it showed.** Beside a strict tool, Qwen3.5 wrote `#include <functio.al>`. A marker in prose forced a call, an example or a draft got other arguments, and Llama could not start an answer with `{`.

**Cause.** The grammar excluded from free text whatever could start a call, and constrained all functions if one was strict. The parser had a second syntax for constrained output.

**Fix.** The mask applies only after the whole head of a constrained function's call, outside reasoning and Markdown code. Whitespace in a call's JSON, and Python's `True`, `False` and `None` between tags, are allowed. The parser reads every block as it does without a constraint, and validates each call of a constrained function, so a call that no mask has seen cannot be returned invalid. It uses the grammar's division of tagged arguments only if the free one is invalid, has been steered, or would swallow later calls.

**Failed attempt.** Always preferring the free division let a value with an unclosed tag swallow later calls in random walks through the mask.

**Cost.** An invalid call of a strict tool that ends the reasoning, follows an unclosed fence or has an unusual head was steered, and is now `invalid_tool_call`. The mask still demands a constrained call's closing delimiters, and JSON for a list. A seed gives other text under a constraint. With SmolLM2 on one core, 100 tokens beside five strict tools took 1.8 s before and after.

**Tests.** `valid_reply_is_unchanged_by_a_constraint` in crates/chat/tests/chat/constraints.rs: 840 seeded replies in 14 formats. Tests that asserted a mask in reasoning, or on a function that is not strict, now assert the error or any object, and the former expectations in reasoning are expected failures. The random walks accept the new whitespace, and an error for a call in unclosed reasoning.

**A second regression.** The new rules quoted a property name as JSON does, and Lark refuses a raw U+007F, so such a schema got 400. 27317f4f escapes it. `schema_can_have_a_delete_character` in calls.rs covers names, constants, patterns and descriptions in responses and in both kinds of call.
