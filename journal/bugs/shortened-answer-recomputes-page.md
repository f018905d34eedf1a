# After an eviction or a restart, a follow-up that omitted the answer's end computed up to 63 old tokens

Id: connectors-7, and a lead of the upgrade test. Status: a documented limit, which an ordinary test now asserts.

Found by model-run tests of connectors and of upgrades. After a stop string and an eviction, follow-ups computed 25 to 39
old tokens. A repeated prompt had 192 cached tokens after a restart, and 199 before. The text stayed exact.

**Cause.** The name and the encryption key of a stored page are hashes of all its tokens, including those that the follow-up
omits. Memory matches any prefix of a page's rows. The disk cannot, since without those tokens the page can be neither
found nor decrypted.

**Fix.** The page is also stored under the tokens that clients keep. The last chunk of a prompt stores it under the prompt
without its last token. At a stop string, the API sends the tokens before it to the chain's first stage, which stores their
last page if that scope has them in memory. Keys, files and lookups are unchanged, so earlier pages stay usable.

**What remains.** A prompt that differs at another position, such as an edited message or a template that removes earlier
reasoning, is computed from the start of that page. An index of each page's tokens would match any prefix, but it must be
readable with the preceding pages' key alone, so a disk and a scope would reveal the text without any guess. A copy for each
prefix would multiply the writes by 64. Neither was built. The message at a stop string is not repeated after an outage.

**Cost.** One more page is written for each prompt beyond 64 tokens, and one for each stop string that matches: by calculation
65 MB each for the 420 GB model with its backup. The request protocol has one more message.

**Tests.** `follow_up_that_omits_the_end_of_the_answer_reuses_the_stored_rows`, `repeated_prompt_computes_one_token_after_a_restart`,
`prefix_is_stored_only_if_its_own_scope_has_all_of_it_in_memory` and `backend_stores_the_tokens_before_a_stop_string`.
`edited_prompt_reuses_the_stored_pages_before_the_edit` asserts the limit.

A model-run test measured the cost for conversations of three short turns: 21.3 MB of pages in place of 13.3 MB for 80 of them.
Of 130, the oldest 20 were evicted at the limit on pages, where none had been.
