# The first template of Qwen3-Instruct-2507 counted as a reasoning template

Id: s3-clients, first minor find. Status: partly fixed. Known as J20 and H20. With this template the prompt is Transformers'. A request that turns thinking off bans the token `<think>` instead of closing a block, which serves both kinds of model, at the cost that an answer must spell that tag in pieces (`request_decides_whether_a_model_with_the_instruct_template_thinks`). Nothing in the files of the two kinds differs, so `/v1/models` reports `null` for both, where it had claimed `false` (`model_with_the_first_instruct_template_of_qwen3_has_unknown_thinking` in crates/api/tests/http). A client must allow that value. The sections below describe earlier designs.

Found by a model-run test of clients, which compared prompts with Transformers' for published templates.

**How it showed.** `thinks_by_default` was true, and with thinking off, as in every default `/v1/messages` request, the prompt ended with
`<think>\n\n</think>`, which Transformers does not write for this model. Its later template and Qwen3-Coder's never mention the tags and were right.

**Cause.** Any template that mentioned a tag and had no switch counted as one of a model that always thinks, as DeepSeek-R1-0528's must.
This one is Qwen3's without the switch, so it retains the code that renders earlier reasoning.

**Fix.** A template of Qwen3's family (it has the variable `last_query_index`) belongs to a thinking model only if it has a switch or writes
`<think>` in the prompt of a first question. A reply that starts with `<think>` is still parsed as reasoning.

**Rejected.** A rule without the family: R1-0528's template also has no switch and no tag in its prompt, and that model thinks.

**Regression.** A model-run test showed that thinking could no longer be turned off for a thinking model with such a template (s3-break-last-2).
A model whose name contains "think" now counts as one again.

**Cost.** For such a model with another name, thinking cannot be turned off. Its prompt is Transformers'. No hash changes.

**Second regression,** found by a model that read that change. `NoThink`, `non-thinking` and an owner such as `deepthink/` also counted, so those models got the
empty block. The owner is now ignored, and so is a name with "no", "non", "not" or "without" as the word before "think", or "off" or "disabled" after it.

**Check.** Of the 118 published templates that `trl` 1.21 has, only this one changed in its flags or in the prompt of a first question.

**Test.** `qwen3_template_without_a_switch_or_an_open_block_does_not_think` in crates/chat/tests/chat/prompts.rs.

**Remainder.** Thinking is reported as null instead of its true value. Only the name could tell, which failed twice above. `published_instruct_model_of_qwen3_reports_that_it_does_not_think` is the expected failure.
