# Follow-ups went to the replica without their pages after a restart or a drain

Id: s3-history 1. Status: fixed.

**Found by** a model-run test of recorded histories.

**How it showed.** With two replica chains, about half of 16 conversations were computed again in full after a restart of all nodes, a
restart of one first stage, or the drain of a last stage. The pages were on the other chain's disks. The answers were exact.

**Cause.** A first stage's estimate knew only the pages in memory and the conversations that its own scheduler had run. A new scheduler
has neither, so all estimates were equal and the rendezvous hash decided, whereas the load had decided the first turn.

**Fix.** A first stage that does not know the conversation looks the prompt up in the index of its own stored pages, for layer 0. The stored
tokens count as cached. If those of a follow-up end in an unfinished page, an earlier prompt or answer ended there, and the chain holds the conversation.
Full pages alone may be a shared system prompt, so they only lower the estimated time.
A first version applied this to new conversations too, which then all preferred the chain that had once computed their shared prefix as a whole prompt.

**Cost.** With several chains, each estimate for an unknown conversation hashes the prompt once more, outside the stage's own task. The request for an estimate has one more field.
A new first stage that has not yet copied the pages does not report them.

**Tests.** `follow_ups_find_the_replica_with_their_stored_pages_after_a_restart` and
`new_conversations_use_both_replicas_although_one_has_stored_their_prefix_as_a_whole_prompt`.
