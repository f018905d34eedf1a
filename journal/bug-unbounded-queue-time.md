# A queued request can get no token for over 120 s

Id: KB11. Status: open.

**Found by** a model-run fault campaign with six clusters on four cores; see [fault-checks.md](fault-checks.md).

**How it showed.** Three requests got neither a token nor an error for 120 s, the limit of the checker. The chain had three slots,
and 13 anonymous requests shared one turn with six named users. The queue advanced throughout.

**Cause.** A chain's queue is bounded in size and not in time, and a running answer is never preempted.

**Why it is open.** No fix was built. A timeout would fail requests that now complete, most of all behind long prompts.

**Test.** `queued_request_gets_a_token_or_an_error_within_two_minutes` in the scheduler's tests, which is expected to fail.
