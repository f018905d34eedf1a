# A long tool loop was flattened, and DeepSeek V4 got a wrong type and no effort

Status: fixed. The wording of the effort is [our own](publisher-wording-differs.md).

**Found by** a model-run tester, at aaf55d4e. Known as G39.

**How it showed.** With over 1,000 calls, gpt-oss got its history in Qwen's format. DeepSeek V4 saw a number with 17 digits as `string="true"`. Its checkpoints ignored `reasoning_effort: "high"` and refused `max`.

**Cause.** A template that ran out of fuel counted as one that refuses the history. Long numbers pass through a template as marked strings. The built-in template had no text for the effort.

**Fix.** Running out of fuel is a 400. The tests `string` and `number` see a marked number as a number. The template has a paragraph for `high` and one for `max`.

**Cost.** gpt-oss's template is quadratic, so such a loop is refused until the client shortens it. A DeepSeek V4 checkpoint gets the new template with its next `model set`.

**Tests.** `history_that_exhausts_the_fuel_is_refused_and_not_flattened`, `long_number_in_an_earlier_call_is_no_string` and `reasoning_effort_changes_the_prompt_only_with_thinking` in crates/chat/tests/chat.
