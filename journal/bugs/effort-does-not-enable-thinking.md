# `reasoning_effort` alone did not turn thinking on

Status: fixed.

**Found by** a model-run tester, at 910bf054.

**How it showed.** With DeepSeek V3.1 and V4, whose templates do not think by default, `reasoning_effort: "high"` gave the same prompt as no effort.

**Cause.** Only the effort `none` was a switch, although OpenAI's protocols have no other.

**Fix.** There, an effort above `minimal` replaces the template's default. An explicit switch still wins.

**Cost.** Such requests now take the tokens of reasoning.

**Test.** `reasoning_effort_turns_thinking_on_in_openais_protocols` in crates/api/tests/http/histories.rs.
