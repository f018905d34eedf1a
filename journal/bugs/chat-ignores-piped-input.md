# `layerpool chat MESSAGE` ignores piped input

Status: as specified. An attempt to read that input was undone.

**Found by** a model-run tester. `cat report.txt | layerpool chat Summarize` sends only "Summarize". No document had promised more, and the manual now says so.

**The attempt.** Input that was no terminal preceded the message. `ssh` and test runners pass a pipe that they never write or close, so after 10 s without a byte the message was sent alone.

**Why it was undone.** It broke scripts that worked. The command consumed the input of a `while read` loop and of a piped script, an idle pipe cost 10 s, and a producer that was slower than that still lost its text.

**Test.** `message_leaves_standard_input_to_the_shell` in crates/layerpool/tests/cli/commands/chat.rs.
