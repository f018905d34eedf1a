# One long answer blocked new requests during a change

Id: KB12. Status: partly fixed. It remains for a change to another model (J81, H38).

**Found by** a model's review of the journal, after a stream of 32,000 tokens had failed in a drain.

**How it showed.** If the new chain needed the old one's memory, new requests queued until the last answer ended, for up to 30
minutes. Answers that still ran then failed, as did those of any other drain after 2 hours.

**Cause.** A draining chain took no request, although its memory stayed taken and most of its slots were idle.

**Fix.** After 60 s of such a drain the leader makes the chain active again, until the answers from before the drain have
ended, however long they take. Then it drains for good. A drain that blocks nothing has no timeout while an answer runs.
In a first version a new leader began the 60 s again, which the simulation found; every node now records when a drain starts.

**What remains.** An answer that starts during that reactivation blocks new requests once the earlier ones have ended, and fails
after 30 minutes of that. Moving it to the new chain is possible with stored pages, but breaks the first promise: a request is
computed under one epoch. The two chains do not fit together, so the change needs a moment with no answer. Where long answers
keep overlapping, that moment comes only by refusing new ones or by ending old ones, and the length of an answer is not known when
it is admitted. Repeating the reactivation would keep a busy cluster from ever changing, and an owner from getting the memory back.

**Cost.** In a busy cluster with answers of over a minute, a change takes about two answers' time in place of one.

**Test.** `new_requests_are_served_within_two_minutes_of_the_start_of_a_drain` and
`stream_of_three_hours_outlasts_a_change_and_later_streams_do_not_postpone_it_again` in the simulator. For the remainder,
`stream_that_starts_during_a_reactivation_blocks_no_request_for_two_minutes` is expected to fail.

**With [standby chains](../standby-chains.md).** The claim above that the remainder is necessary was wrong for other changes. Answers that start while the old chain awaits its earlier ones belong to the new plan, which lists both chains, so they move. `planned_change_blocks_requests_only_for_a_reload_while_long_streams_keep_starting` covers that. The limit for another model is documented, and `stream_that_starts_during_a_reactivation_blocks_requests_for_thirty_minutes_at_most` asserts it.

**Another context.** Stored pages depend only on the model and the tokens, so those answers can move too. Once the old chain is reactivated, the leader activates the new chain's plan, which lists the chains of both contexts.
New answers belong to it, and move when the earlier ones have ended. Two things make that safe:

- From then on, the API and the first stage limit a request to the shorter of the two contexts, so that each answer fits the new chain.
- The change becomes final when answers wait for the new chain, and not only when it serves. A withdrawal would end them.

The ordinary drain is still tried for 60 s first. Moving at once would block nobody, but would make every change of context final before its chain has loaded.

`stream_that_starts_during_a_reactivation_moves_to_the_chain_of_another_context` covers both directions and a later command. On three real nodes, an answer moved between contexts of 30,000 and 32,768 in each direction and equalled the reference, and the longest request took 60 s.
The scenarios of the remainder, and two that need a final drain, now change the model instead of the context.

**For another model no fix is possible.** An answer cannot continue on other weights, and the memory holds one model. So the change needs a moment without answers, and an answer that is running then either delays the new model's requests or ends.
