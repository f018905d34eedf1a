# Some cut calls were not continued, and a completed message was

Status: partly fixed. A fragment that a client joins with its own whole call is continued again.

**Found by** a model-run tester, at aaf55d4e. Known as G37.

**How it showed.** The continuation of gpt-oss's call was text. A message with one whole call and a cut one started a new turn. A final item with `status: "completed"` was extended.

**Cause.** The fragment was rendered as escaped text in the `final` channel. Any message with calls was excluded. The status was used only for merging.

**Fix.** The prompt ends with the reply as the model wrote it: reasoning, text, whole calls and the fragment, whose markers are control tokens again, also for Kimi and DeepSeek. Later prompts omit the fragment. A completed item is continued only on request.

A model-run tester found three remainders, which are fixed:

- A whole response had the cut second call in the text before the first, as a completed item. It now follows the calls, as in a stream (`whole_response_with_a_cut_second_call_is_continued` in crates/api/tests/http).
- One line feed preceded each earlier call of the continued message. A probe now finds the template's own separators.
- Later prompts kept the fragment if it spelled a value differently (`True`, `\u00e9`, `1e3`), or had no marker, as in Llama 3. The comparison now ignores spellings (`fragment_of_a_continued_call_is_omitted_whatever_its_spelling`).

**Commentary.** gpt-oss's commentary reaches the client as text, so a continuation took it for an answer and continued the `final` channel, where no call is made. A node keeps no state, so only the text can carry the channel. If the request has tools, a text that is cut in or after commentary now ends with a marker. The continuation reopens that channel, and no prompt has the marker (`cut_commentary_is_continued_in_its_channel`).
Withholding cut commentary was rejected, since a limit below its length would never advance. So was returning it as reasoning, which takes it from the answer.
Without the marker, cut commentary and a cut answer are the same message, so one of them is continued in the wrong channel. The marker was `<|cut_commentary|>`, which users saw, and is now U+2063 and U+2060, which Unicode defines as invisible (`cut_commentary_shows_only_the_text_of_the_model`). The former expected failure asked for no marker at all, which contradicts the test of the continuation. Remembering cut texts in the node was rejected: after a restart, or on another gateway, the call would be lost without an error.

**After a whole call.** Such a message started a new turn, without a result. Its prompt now ends after the call, also if the start of the next marker follows. In the formats whose block has several calls, a block that is cut before its end marker is text, so that the model can still add to it.
A call that follows a cut one in a later message completes it, so the protocols no longer merge the two first (`reply_that_is_cut_anywhere_after_its_first_call_is_continued_with_the_second`; `reply_that_is_cut_directly_after_a_call_is_continued` in crates/api/tests/http).
An earlier tester's sweep cut a reply of Qwen3, DeepSeek, Mistral and gpt-oss at every token, in three protocols. Every continuation made the remaining calls.

Within one message, a fragment beside whole calls starts a further call. One whose call has arrived is the same message, so no server can tell them apart, and the manual asks to drop it. `fragment_that_is_joined_with_its_whole_call_is_not_continued_again` is the expected failure.

**Cost.** Cut commentary has two characters that the model did not write. A final message with calls and no results gets the rest of that reply, which can be empty, instead of a new turn. With DeepSeek, Kimi and MiniMax, a limit just before a block's end marker returns its calls as text.

**Tests.** The tests `cut_*` and `markers_of_a_continued_call_are_control_tokens` in crates/chat/tests/chat/histories.rs; `completed_final_message_is_not_continued_by_default` and `message_with_a_call_and_the_start_of_another_is_continued` in crates/api/tests/http/histories.rs.
