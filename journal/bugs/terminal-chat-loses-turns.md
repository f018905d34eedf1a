# The terminal chat sent another conversation than it showed

Id: clients-2 and clients-3. Status: fixed.

Found by a model-run test of the clients. After Ctrl-C, the next message was sent without the interrupted question, and
after an interrupted `/retry` without the whole turn. Of several lines typed during an answer, only the first was sent.

**Cause.** A partial answer was discarded, and a new message replaced any unanswered question. rustyline drops its input
buffer after each line.

**Fix.** A partial answer and an interrupted question stay in the history, and a `/retry` that yields no text restores
the earlier answer. A question that was refused is still replaced, now with a notice. rustyline's feature `buffer-redux`
keeps the buffer.

**Cost.** One more dependency.

**Test.** `interrupted_turns_stay_in_the_history` and `lines_that_are_typed_during_an_answer_are_all_sent` in
crates/layerpool/tests/commands/chat.rs.
