# Some cut calls were not continued, and a completed message was

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as G37.

**How it showed.** The continuation of gpt-oss's call was text. A message with one whole call and a cut one started a new turn. A final item with `status: "completed"` was extended.

**Cause.** The fragment was rendered as escaped text in the `final` channel. Any message with calls was excluded. The status was used only for merging.

**Fix.** The prompt ends with the reply as the model wrote it: reasoning, text, whole calls and the fragment, whose markers are control tokens again, also for Kimi and DeepSeek. Later prompts omit the fragment. A completed item is continued only on request.

A model-run tester found three remainders, which are fixed:

- A whole response had the cut second call in the text before the first, as a completed item. It now follows the calls, as in a stream (`whole_response_with_a_cut_second_call_is_continued` in crates/api/tests/http).
- One line feed preceded each earlier call of the continued message. A probe now finds the template's own separators.
- Later prompts kept the fragment if it spelled a value differently (`True`, `\u00e9`, `1e3`), or had no marker, as in Llama 3. The comparison now ignores spellings (`fragment_of_a_continued_call_is_omitted_whatever_its_spelling`).

**Cost.** None.

**Tests.** The tests `cut_*` and `markers_of_a_continued_call_are_control_tokens` in crates/chat/tests/chat/histories.rs; `completed_final_message_is_not_continued_by_default` and `message_with_a_call_and_the_start_of_another_is_continued` in crates/api/tests/http/histories.rs.
