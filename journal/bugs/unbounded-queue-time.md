# A queued request could get no token for over 120 s

Id: KB11. Status: fixed for the unfair turn. The absence of a limit in seconds is documented behaviour, and since [admission by pages](../admission.md) requests queue only when the pages or 48 sessions are in use.

**Found by** a model-run fault campaign with six clusters on four cores; see [fault-checks.md](../fault-checks.md).

**How it showed.** Three requests got neither a token nor an error for 120 s, the limit of the checker. The chain had three slots,
and 13 anonymous requests shared one turn with six named users. The queue advanced throughout.

**Cause.** The scopes of one key take turns, and all requests without a `user` are one scope. The last of 13 therefore waited for 13 turns of each named
user, and for more with every further name.

**Fix.** A key's oldest request gets at least every third of that key's turns. A request behind n earlier ones of its key thus starts within 3(n + 1) of them,
and each other key gets one turn in between, as before. Requests that start at once because someone holds two sessions more take no turn.

**Why there is no limit in seconds.** A request waits only while every slot runs, and its stream reports `queue-position` at each change and `keep-alive` every 10 s. For a token
within 120 s, all 128 queued prompts would have to be computed in that time, and one long prompt alone can take minutes. Rotating the slots would not add
computation. It would move the wait into the middle of every answer, and add the reading of evicted pages.

The checker also accepts an error, so a queue timeout would meet its limit. That was possible, as a second reader noted, and we declined it: it would fail
batches that complete today, and a retry would queue last. A client that has a deadline can disconnect, which removes its request at once.

**Cost.** Beside another scope's backlog, a key's other scopes get two thirds of its turns at least, instead of all but one in each round.

**Tests.** In `unlabelled_requests_start_within_three_turns_each_beside_scopes_that_always_have_a_request`, the last of 13 started as the 79th without the fix, and must now be among the first 39.
`queued_request_has_no_timeout_and_is_told_its_position` replaces an expected failure.
`oldest_item_gets_every_third_turn_of_its_user_and_none_of_other_users` checks the order and the reported positions.
