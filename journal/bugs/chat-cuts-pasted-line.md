# `layerpool chat` cut a line that was pasted during an answer

Id: connectors-2. Status: fixed.

Found by a model-run test of the clients.

**Symptom.** Of 5,014 pasted characters, 4,094 were sent, without their tabs. A cut inside a character ended the program.

**Cause.** Between two prompts the terminal was in canonical mode, which limits a line, and did not mark pastes. Any decoding
error was fatal.

**Fix.** The terminal stays out of canonical mode, and marks pastes during an answer too. Invalid input gets a notice. With
redirected output the editor uses the terminal, and with `TERM=dumb` Ctrl-C ends the prompt; these two have no test.

**Regressions,** found by a model-run test of this fix. After Ctrl-Z the shell restored canonical mode, which cut the end marker of a
paste and locked the prompt; the mode is now applied every 100 ms of an answer. After a paste of over 4 kB the terminal holds back
all input, so Ctrl-C did not stop the answer and then ended the program. It now only discards the paste.

A third test found two more (s3-clients 1 and 2). After Ctrl-Z at the prompt, the editor's thread restored its mode before the main
thread had stopped the process, so the shell's canonical mode stayed and cut pastes. The editor now runs on the main thread. And
control characters were echoed unescaped, so a cursor key during an answer overwrote its lines; they are shown as text again.
With the connections on another thread, two tests then failed in some runs: a Ctrl-C between two waits had no listener. One listener now lasts.
After Ctrl-Z and `bg`, applying the mode stopped the job again; a background job now leaves it.
A fourth test (s4-clients 4) found that after Ctrl-Z and `fg` a paste during that answer was sent line by line, because the shell turns
bracketed paste off. It is now turned on again whenever the mode was found undone.

**Cost.** A backspace during an answer takes effect, but shows as `^?` until the next prompt. A paste shows its markers there.

**Tests.** `long_paste_during_an_answer_is_sent_whole`, `line_that_is_not_utf8_does_not_end_the_conversation`.
The regressions: `terminal_mode_that_a_shell_has_reset_is_applied_again`, `interrupt_that_a_long_paste_has_delayed_does_not_end_the_conversation`,
`prompt_leaves_canonical_mode_after_a_suspension`, `cursor_key_during_an_answer_is_echoed_as_text`, `answer_continues_in_a_background_job`,
`bracketed_paste_is_enabled_again_after_a_suspension`.

## Reading during an answer

Ctrl-C stayed delayed, and Escape consumed the next key, as long as input waited in the terminal.

| Option | Outcome |
| --- | --- |
| Keep rustyline running, and print through it | Not built. It prints only whole lines |
| A pseudo-terminal between the terminal and rustyline | Not built. With redirected output, rustyline opens `/dev/tty` itself |
| **Decode the keys ourselves, and pass an unfinished line to the next prompt** | 90 lines. A line with a key other than Backspace or Ctrl-U is offered for editing instead of being sent |

rustyline has a private buffer of 1 kB. A paste of several lines in a terminal without paste markers left its next lines there, and a line that was typed during the answer overtook them (J22, H29).
The buffer has no accessor, so after each line the editor now runs with a read timeout until it is empty, and its lines join the one queue. They are shown twice.
That could cut a paste, and [a pseudo-terminal has replaced it](chat-prompt-keeps-color-codes.md).
The test is `line_that_is_typed_during_an_answer_follows_a_paste_without_markers`.

A later model-run tester found that CRLF in a paste during an answer became two line ends, and that a terminal with `TERM=dumb` silently cut a line at 4,095 bytes.
The terminal now swaps CR and LF; turning `ICRNL` off instead echoed Enter as `^M`. A shell that restores no mode after Ctrl-Z keeps that swap, so `answer_continues_in_a_background_job` now ends its shell with Enter instead of LF.
A line that was cut is refused with a notice, since only the canonical mode lets such a terminal edit lines.
The editor also dropped the tabs of a paste without markers. The tests are `each_line_end_of_a_paste_during_an_answer_is_one_line_feed`, `line_that_a_plain_terminal_has_cut_is_not_sent` and `paste_without_markers_keeps_its_tabs`.

**Tests.** `long_paste_is_read_during_the_answer`, `line_that_starts_during_an_answer_is_completed_at_the_prompt` and `lines_of_a_long_paste_without_markers_keep_their_order`.
`interrupt_after_a_long_paste_stops_the_answer_and_discards_the_paste` replaces the test of the delayed Ctrl-C.

**A line just after Ctrl-C was lost.** CI found it, and `interrupted_turns_stay_in_the_history` then failed in 3% of its runs on loaded cores. The signal reaches the chat through another thread,
so the chat could first read the next line, and then discard it with the input before Ctrl-C. The signal's handler now sets a flag that suspends reading.
