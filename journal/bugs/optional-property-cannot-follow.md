# An optional property is lost if the model writes a later one first

Id: s4-clients 8. Status: a limit of llguidance that docs/api.md states. `constrained_properties_have_the_order_of_the_schema` replaces the expected failure, and also tests the workaround.

**Found by** a model-run test of the clients, with SmolLM2-135M.

**How it shows.** With the optional properties `city` and `name`, a model that copies `{"name": "Ada", "city": "Paris"}` returns `{"name": "Ada"}`. The answer matches the schema.
The optional arguments of a constrained call behave alike.

**Cause.** Constrained JSON has the schema's order, so `city` is masked after `name`.

**Failed attempt.** llguidance has no option for another order, so the object was expanded into an `anyOf` of its permutations and sent to `layerpool reference`.
With 2 and 3 properties, SmolLM2 then copied both. With 6, the schema had 150 KB and exceeded the worker's limits after one token. 400 tools with 3 properties
each exceeded the 256 KiB of schemas. Expanding only small objects would leave the bug in all others, and break the order that the manual promises.

**Not tried.** llguidance's parametric rules can track 64 properties in a grammar of linear size. Its JSON compiler does not use them, and its rules are private, so this needs a fork or another compiler for objects.

**Workaround.** Make the property required, and allow `null`.

**Test.** `optional_property_can_follow_a_later_one` in crates/model/tests/chat/calls.rs is the expected failure.
