# Some cut calls were not continued, and a completed message was

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as G37.

**How it showed.** The continuation of gpt-oss's call was text. A message with one whole call and a cut one started a new turn. A final item with `status: "completed"` was extended.

**Cause.** The fragment was rendered as escaped text in the `final` channel. Any message with calls was excluded. The status was used only for merging.

**Fix.** The prompt ends with the reply as the model wrote it: reasoning, text, whole calls and the fragment, whose markers are control tokens again, also for Kimi and DeepSeek. Later prompts omit the fragment. A completed item is continued only on request.

**Cost.** None.

**Tests.** The tests `cut_*` and `markers_of_a_continued_call_are_control_tokens` in crates/chat/tests/chat/histories.rs; `completed_final_message_is_not_continued_by_default` and `message_with_a_call_and_the_start_of_another_is_continued` in crates/api/tests/http/histories.rs.
