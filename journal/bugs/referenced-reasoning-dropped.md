# An `item_reference` to missing reasoning was ignored

Status: fixed.

**Found by** a model-run tester, as a lead.

**How it showed.** In a tool loop, Vercel's SDK sends the calls whole and the reasoning as a reference. After an eviction or a restart, or on another node, the model got the calls without their reasoning, with status 200.

**Cause.** A missing item was an error unless its id started with `rs`. Most templates omit the reasoning of earlier turns, but not that of the current one.

**Fix.** Every missing item gets 400 `item_not_found`, which names the remedy.

Another model-run tester followed that remedy, `store: false`, and Vercel's SDK then dropped every reasoning item, since none had `encrypted_content`. An item that is not stored now has a constant there, which a node does not read.

**Cost.** Such a tool loop fails after a restart unless `store` is false, as a conversation with an earlier answer already did.

**Test.** `referenced_reasoning_reaches_the_prompt_or_is_refused` in crates/api/tests/http/protocols.rs.
