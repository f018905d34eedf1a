# An optional property is lost if the model writes a later one first

Id: s4-clients 8. Status: partly fixed. Known as G36, J11 and H10.

**Found by** a model-run test of the clients, with SmolLM2-135M.

**How it shows.** With the optional properties `city` and `name`, a model that copies `{"name": "Ada", "city": "Paris"}` returns `{"name": "Ada"}`. The answer matches the schema.
The optional arguments of a constrained call behave alike.

**Cause.** Constrained JSON has the schema's order, so `city` is masked after `name`.

**Failed attempt.** llguidance has no option for another order, so the object was expanded into an `anyOf` of its permutations and sent to `layerpool reference`.
With 2 and 3 properties, SmolLM2 then copied both. With 6, the schema had 150 KB and exceeded the worker's limits after one token. 400 tools with 3 properties
each exceeded the 256 KiB of schemas. Expanding only small objects would leave the bug in all others, and break the order that the manual promises.

**Fix.** crates/chat/src/json_rules.rs writes the rules for objects and arrays, and leaves the scalars to llguidance. A parametric rule records the properties that have come, in 64 bits. A call's arguments have any order, in JSON and between tags. In a response, required properties keep the schema's order, on which clients rely to make a model reason first, and optional ones can come anywhere. With more than 64 properties, required ones keep their order in a call too, and the last optional ones can repeat.
600 answers and calls of a synthetic model under random schemas were all valid for the Python package `jsonschema`.

**Remainder.** An object with `patternProperties`, `minProperties` or `maxProperties`, one within `prefixItems`, and a schema whose references are no JSON pointers are still compiled by llguidance, in the schema's order.

**Cost.** A grammar is larger, so its limit is now 1 MiB. A request with 500 strict tools took 1.5 s instead of 1.1 s. An optional property whose bounds contradict each other is now refused.

**Tests.** `optional_property_can_follow_a_later_one` and `required_properties_of_a_response_have_the_order_of_the_schema` in crates/chat/tests/chat/calls.rs replace a test that asserted the bug, and constraints.rs has more. `optional_property_can_follow_a_later_one_beside_pattern_properties` is the expected failure.
