# People who share a cache scope could probe each other's prompts

Status: fixed.

**Found by** a model's review of the manual and the journal (KB18), and shown by a model-run tester at aaf55d4e. Known as G43.

**How it showed.** Clients of one share link behind one address share a scope. `cached_tokens` confirmed each digit of another client's six-digit code, in 60 requests.

**Cause.** A request reused any common prefix within its scope. Nothing tells such clients apart that the other cannot copy.

**Fix.** A link's request without a `cache_salt` reuses another prompt's KV only up to a *checkpoint*: the end of an earlier request's last message, or of its whole answer.
A guess that is partly right then computes the same rows as one that is wholly wrong, also after a guessable first turn. The rule covers each way in which a prefix saves time:

- Pages in memory record their checkpoints, and the hash of the prompt that wrote them. An equal prompt may reuse them all, so a retry keeps an interrupted prefill.
- On disk, a checkpoint is a file of one byte beside the first stage's pages. Its lookup touches no page, and tries every position of the prompt.
- Snapshots, the wait for a concurrent prompt, the ends of tiles, the draft model's cache and the estimates that select a replica obey the same limit. Beyond a checkpoint, a retry uses only the snapshots at multiples of 1,024,
  which it has computed itself. Retry drafts already needed an equal prompt.

The end of the last message is found as the suffix that the prompt shares with one for another message, since a follow-up may lack the tokens that open the reasoning.

**What a client can still confirm** is a guess of a whole prompt, a whole answer or a whole attached file.

**Rejected.** A scope for each connection ends the caching of follow-ups, and hiding `cached_tokens` leaves the timing. A hash of each message in its tokens' spare bits leaves answers and raw prompts open.

**Cost.** In a shared scope, each new conversation computes its system prompt, an edit computes from the previous turn, and so does a prefill whose first stage restarts. Conversations that
such clients began before the upgrade are computed once more. Each turn stores two further small files. Other scopes, including the chat page's, are unchanged.

**Tests.** crates/pipeline/src/scheduler/tests/checkpoints.rs. `clients_of_one_link_behind_one_address_cannot_confirm_a_part_of_a_prompt` and `follow_up_in_a_shared_scope_is_cached_after_a_restart`
in crates/layerpool/tests/cluster/access/keys.rs replace two cases of `cached_tokens_reveal_a_prompt_only_to_its_sender_on_any_node`, which required the leak.
`clients_of_one_link_behind_one_address_reuse_only_whole_prompts_without_a_cache_salt` in crates/api/tests/http/access.rs replaces the test that asserted it.
