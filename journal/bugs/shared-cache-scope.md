# People who share a cache scope can probe each other's prompts

Id: KB18. Status: partly fixed. The rest is a documented limit, which an ordinary test now asserts.

**Found by** a model's review of the manual and the journal.

**How it shows.** Users of one share link behind one NAT, or of a relay that sets no `user`, share a scope. `cached_tokens`
then confirms a guess of another person's prompt, with ten requests for each digit. Someone who has a node's disk and the
scope can confirm an unfinished page token by token.

**Cause.** The scope is derived from the key, the client's address and the labels that the client chooses to send.

**Fix.** The chat page sends a `cache_salt` of 128 random bits, which its browser profile keeps in `localStorage`. Another
person cannot enter that scope, and no node stores the salt, so a disk and the link do not suffice either.

**Cost.** The page's conversations are computed once more after the upgrade, and two browsers of one person share no prefix.

**Open.** Two API clients with one key and one address send nothing that tells them apart and that the other cannot copy:
a scope by `User-Agent` would stop no probe. A scope for each connection would end the caching of follow-ups, SDKs return no
cookies, and hiding `cached_tokens` would leave the timing. What remains is a credential for each client, which personal keys
and a secret `cache_salt` already are. Whoever holds a scope can compute its page keys, since a follow-up must find its pages
from the scope and the text alone.

**Tests.** "each browser profile has a cache salt of its own, which all its tabs send" in tests/clients/pages/drafts_and_keys.test.js.
`clients_of_one_link_behind_one_address_have_different_cache_scopes` in crates/api/tests/http/access.rs is expected to fail. It
shows the shared scope of API clients, not the probe.
