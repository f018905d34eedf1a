# `leave` failed every stream of the machine's share link

Id: operator-4. Status: fixed.

**Found by** a model-run test of the operator's commands. A laptop without layers had run `share`. When it left, streams with the link's key on
other machines ended with `sharing_ended`, and `leave` did not mention the link.

**Cause.** `leave` commits the same removal as `remove`, and the link of a removed machine counts as revoked, since its disk has the key.

**Fix.** The link of a machine that removed itself refuses new requests, and its open ones finish. `share --stop` still ends them. `leave` says
that the link has ended. Keeping the link was rejected, because the machine that left still has its key.

**Cost.** A request that the departed machine had open with that key runs to its end.

**Test.** `sharing::link_of_a_machine_that_leaves_refuses_only_new_requests`.
