# After an eviction or a restart, a follow-up that omits the answer's end computes up to 63 old tokens

Id: connectors-7, and a lead of the upgrade test. Status: open.

Found by model-run tests of connectors and of upgrades. After a stop string and an eviction, follow-ups computed 25 to 39
old tokens. A repeated prompt had 192 cached tokens after a restart, and 199 before. The text stays exact. docs/cache.md
promises that a follow-up computes only its new tokens, which holds if it contains the whole answer.

**Cause.** The name and the encryption key of a stored page are hashes of all its tokens, including those that the follow-up
omits. Memory matches any prefix of a page's rows. The disk cannot, since without those tokens the page can be neither
found nor decrypted.

**Suggested fix.** Also store the page under the tokens that the client keeps: those of the prompt, and those before the stop
string. Only the gateway knows the latter, so its cancellation must carry their count to the first stage. Each such page is
one more write for every request. This was not attempted.

**Test.** The expected failure `follow_up_that_omits_the_end_of_the_answer_reuses_the_stored_rows` in
crates/pipeline/src/scheduler/tests/reuse.rs.
