# A request lost its position in the queue whenever its chain changed

Status: fixed. Known as J43.

**Found by** a fault campaign with `compressed`, and again by a model's reading of its first fix.

**How it showed.** A request waited 100 to 110 s while eight or nine later ones to the same node started, and two timed out.

**Cause.** A request without a token returns to its router when its chain breaks or drains, and then joined the end of the next queue.

**A failed fix** ordered the queue by the age in each submission, and tested that on the scheduler alone. The router reset the age of every request without a token, so it was always zero.

**Fix.** The router sends the time since such a request arrived. A stream's rank still counts from its submission to its chain.

**Cost.** None.

**Test.** `request_that_reaches_a_chain_late_precedes_later_requests_in_its_queue` in crates/pipeline/tests/ring/moves.rs, which uses the real router. Without the fix, the request is sixth.
