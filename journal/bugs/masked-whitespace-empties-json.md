# A response format turned indented JSON into `{}`

Status: fixed.

**Found by** a model-run tester, at 910bf054, with SmolLM2-135M.

**How it showed.** After indented examples, 6 of 6 answers were wrong and valid: `{}`, `[]`, `[""]`, or 1.5 for -1.5. A string ended where the model preferred a raw line feed or tab.

**Cause.** A response had to be on one line, so the likely line feed was masked. The best remaining token was often the closing bracket or quote.

**Fix.** A response has the whitespace of a call's arguments, and the parser removes each line break with its indentation. Within a string, the token of an escape gets the logit of the raw whitespace, also with its indentation. Where the vocabulary has no such token, the mask allows the raw whitespace, and the parser escapes it, in answers and in calls.

**Failed attempt.** Where the vocabulary has no token for the escape, a lone backslash got that logit. A model-run tester found that SmolLM2 then wrote `\"` for a tab, up to `max_tokens`. The matcher knows only the tokens, so it cannot force the letter after such a backslash.

**Second attempt, replaced.** Raw whitespace overrode the mask only with 75% of the probability, and only in an answer without tools, since the parser of calls took a raw line feed for a string that was never closed. It now reads on, and returns to that line feed only if the value does not become valid JSON. So the override and its switch in the grammar are gone.

With SmolLM2-135M at a temperature of 0.7, 35 of 36 answers ended within 200 tokens before and after, so allowed whitespace started no loop.

**Cost.** The removed whitespace counts as output tokens, and log-probabilities list it. A seed gives other text under a response format.

**Tests.** `model_can_indent_a_response_that_arrives_on_one_line` in crates/chat/tests/chat/calls.rs, and `escape_gets_the_logit_of_a_line_feed_or_a_tab_in_a_string` and the tests `raw_*` in spellings.rs.
