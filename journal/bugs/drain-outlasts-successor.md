# A draining chain took no request while a replanned successor fetched

Id: none. Status: fixed.

**Found by** the simulation of faults during changes of plan, in 3 of its first 300 seeds.

**How it showed.** A chain drained because its successor needed its memory. A short fault, or a second `model set`, then replaced
that successor with one that had to fetch shards. The old chain was intact and ran an answer, but no new request was served for
the whole fetch, which can take hours.

**Cause.** A drain was final, although its reason had gone.

**Fix.** If no pending chain has had all its shards for 10 s, and no chain of the newest plan is active, a linked draining chain
becomes active again. It drains as usual once its successor is ready. The 10 s keep a stage's restart from undoing a drain.

**Cost.** Requests that start meanwhile prolong the later drain. If the old chain was idle and is already gone, service still waits for the fetch.

**Test.** `draining_chain_takes_requests_while_the_replacement_of_its_successor_fetches` and `change_faults.rs` in the simulator.
