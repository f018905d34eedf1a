# Some cut calls were not continued, and a completed message was

Status: partly fixed.

**Found by** a model-run tester, at aaf55d4e. Known as G37.

**How it showed.** The continuation of gpt-oss's call was text. A message with one whole call and a cut one started a new turn. A final item with `status: "completed"` was extended.

**Cause.** The fragment was rendered as escaped text in the `final` channel. Any message with calls was excluded. The status was used only for merging.

**Fix.** The prompt ends with the reply as the model wrote it: reasoning, text, whole calls and the fragment, whose markers are control tokens again, also for Kimi and DeepSeek. Later prompts omit the fragment. A completed item is continued only on request.

A model-run tester found three remainders, which are fixed:

- A whole response had the cut second call in the text before the first, as a completed item. It now follows the calls, as in a stream (`whole_response_with_a_cut_second_call_is_continued` in crates/api/tests/http).
- One line feed preceded each earlier call of the continued message. A probe now finds the template's own separators.
- Later prompts kept the fragment if it spelled a value differently (`True`, `\u00e9`, `1e3`), or had no marker, as in Llama 3. The comparison now ignores spellings (`fragment_of_a_continued_call_is_omitted_whatever_its_spelling`).

**Remainder.** gpt-oss's commentary reaches the client as text, so a continuation cannot tell it from an answer, and continues it in the `final` channel, where the call is never made. `cut_commentary_is_continued_in_its_channel` is the expected failure. A cut directly after a whole call starts a new turn, so a second call is not made either. In `/v1/messages`, the fragment stays in later prompts unless its parts are joined, as the manual asks. No fix of these was tried.

**Cost.** None.

**Tests.** The tests `cut_*` and `markers_of_a_continued_call_are_control_tokens` in crates/chat/tests/chat/histories.rs; `completed_final_message_is_not_continued_by_default` and `message_with_a_call_and_the_start_of_another_is_continued` in crates/api/tests/http/histories.rs.
