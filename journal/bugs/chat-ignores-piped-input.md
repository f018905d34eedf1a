# `layerpool chat MESSAGE` ignored piped input

Status: fixed.

**Found by** a model-run tester.

**How it showed.** `cat report.txt | layerpool chat Summarize` sent only "Summarize", and the model answered without the text.

**Cause.** With a message, standard input was not read.

**Fix.** Input that is no terminal precedes the message. `ssh` and test runners pass a pipe that they never write or close, and their commands must not hang. So after 10 s without a byte the message is sent alone, with a notice, and input that starts during the answer ends the command with an error.

**Cost.** Such a parent waits 10 s, and in a shell's `while read` loop the command takes the loop's input. `</dev/null` avoids both.

**Tests.** `piped_input_precedes_the_message` and `idle_input_only_delays_the_message_and_late_input_is_an_error` in crates/layerpool/tests/cli/commands/chat.rs.
