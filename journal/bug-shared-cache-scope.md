# People who share a cache scope can probe each other's prompts

Id: KB18. Status: open.

**Found by** a model's review of the manual and the journal.

**How it shows.** Users of one share link behind one NAT, or of a relay that sets no `user`, share a scope. `cached_tokens`
then confirms a guess of another person's prompt, with ten requests for each digit. Someone who has a node's disk and the
scope can confirm an unfinished page token by token.

**Cause.** The scope is derived from the key, the client's address and the labels that the client chooses to send.

**Why it is open.** No fix was built. It needs a credential for each client of a link; hiding `cached_tokens` would leave the timing.

**Test.** `clients_of_one_link_behind_one_address_have_different_cache_scopes` in crates/api/tests/http/access.rs, which is
expected to fail. It shows the shared scope, not the probe.
