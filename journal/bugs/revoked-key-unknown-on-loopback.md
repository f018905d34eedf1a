# A restored node accepted a revoked key on loopback

Status: fixed.

**Found by** a test that failed in one of two runs of CI.

**Cause.** The node's stored state preceded the key itself, and loopback takes an unknown key for none. Revocations once had a second file, which hid this.

**Fix.** Until its state is confirmed, a node answers 503 to an unknown `lp-` key on loopback too.

**Test.** `node_whose_stored_state_precedes_a_revoked_key_still_refuses_it` fails without the fix, with the same reply.
