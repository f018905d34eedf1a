# `resume` was confirmed, and the machine left for good

Id: operator-5. Status: fixed.

**Found by** a model-run test of the operator's commands. A `resume` while `leave` waited for page copies answered "Resumed", and the node was
then removed.

**Cause.** `leave` checked for a cancellation only before that wait. The same held during the commit of the removal, which can take 20 s.

**Fix.** A resume ends the wait for page copies. The last check and the start of the removal are one step under the lock that `resume` takes,
and from then on `resume` is refused.

**Cost.** A new refusal. After a `leave` whose outcome is unknown, `resume` is accepted again, although the removal may still commit.

**Test.** `owner_commands::resume_is_not_confirmed_if_the_machine_leaves`.
