# One waiting `flex` request blocked `memory`, `drain` and `model set`

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as G55.

**How it showed.** While others chatted, a lowered budget had not applied after 100 s and 472 answers.

**Cause.** The request had a lease of the old plan, so the chain kept admitting others until that lease would end. Those kept the request from running.

**Fix.** The lease of a request without output follows the newest plan. A `flex` stream that has output cannot change its plan, and would block the change in the same way.
It becomes an ordinary request once its plan is not the newest, or its chain drains.

**Cost.** Such a stream no longer yields to all others.

**Tests.** `waiting_flex_request_delays_no_planned_change` in crates/pipeline/src/stage/protocol/tests.rs. `last_stage_knows_the_streams_during_an_outage_of_the_first` expected a request
without a token to hold its plan. Its request now has a token, and its assertions are unchanged.
