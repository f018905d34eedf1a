# The terminal chat's prompt blocked its connections

Id: clients-1, clients-5 and clients-12. Status: fixed.

Found by a model-run test of the clients. After Ctrl-C the request kept its slot and kept generating. A first message
after 60 s failed with "no node answers". A chat that read a pipe ignored SIGINT after its first answer.

**Cause.** `readline` blocked the runtime's only thread. So nothing closed the dropped response's socket, noticed that
the node had closed an idle one, or received the signal.

**Fix.** The prompt is read on another thread. While a pipe is read, SIGINT ends the command with status 1.

**Cost.** None.

**Test.** `interrupt_closes_the_connection_of_the_answer`,
`connection_that_the_node_closes_during_the_prompt_is_not_reused` and `interrupt_ends_a_chat_that_waits_for_a_pipe` in
crates/layerpool/tests/commands/chat.rs.
