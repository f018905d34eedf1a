# An optional property is lost if the model writes a later one first

Id: s4-clients 8. Status: fixed, except for the objects of an `enum` with more than 2,048 names (`very_large_enum_has_the_names_of_its_objects_in_any_order` is the expected failure). Known as G36, J11 and H10.

**Found by** a model-run test of the clients, with SmolLM2-135M.

**How it shows.** With the optional properties `city` and `name`, a model that copies `{"name": "Ada", "city": "Paris"}` returns `{"name": "Ada"}`. The answer matches the schema.
The optional arguments of a constrained call behave alike.

**Cause.** Constrained JSON has the schema's order, so `city` is masked after `name`.

**Failed attempt.** llguidance has no option for another order, so the object was expanded into an `anyOf` of its permutations and sent to `layerpool reference`.
With 2 and 3 properties, SmolLM2 then copied both. With 6, the schema had 150 KB and exceeded the worker's limits after one token. 400 tools with 3 properties
each exceeded the 256 KiB of schemas. Expanding only small objects would leave the bug in all others, and break the order that the manual promises.

**Fix.** crates/chat/src/json_rules.rs writes the rules for objects and arrays, and leaves the scalars to llguidance. A parametric rule records the properties that have come, in 64 bits. A call's arguments have any order, in JSON and between tags. In a response, required properties keep the schema's order, on which clients rely to make a model reason first, and optional ones can come anywhere. With more than 64 properties, the state cannot record the last optional ones, and [more than 64 required ones](required-arguments-swapped.md) keep their order in a call too. A reply that repeats one had passed, and its client kept only one value; it now fails (`declared_property_that_the_mask_cannot_record_is_not_returned_twice`).
600 answers and calls of a synthetic model under random schemas were all valid for the Python package `jsonschema`.

The rules also cover `patternProperties`, `minProperties`, `maxProperties` and `prefixItems`. An undeclared name has a terminal for each set of patterns that it can match (crates/chat/src/search_patterns.rs), and the top 16 bits of the state count the properties that are not required. A first version counted in a rule of its own, with which valid objects were masked; the count now changes on entry to the property's rule.

A model-run tester found that a percent-encoded `$ref`, or a count such as `2.0`, left the whole schema to llguidance, and changed the type of a tagged argument. Both are now read as JSON Schema defines them.

A reference to an `$anchor` or an `$id` had also left the schema to llguidance. crates/chat/src/schema_references.rs now resolves it with the `referencing` crate, and copies its target into `$defs`. That also gives a tagged argument behind it its type.
An object that is a constant has rules with its names in any order, up to 2,048 names in one `enum`. With more than four patterns, an undeclared name could match only one; the mask now applies one of those that match, and the validation all.

**Cost.** A grammar is larger, so its limit is now 1 MiB. A request with 500 strict tools took 1.5 s instead of 1.1 s, and one with an `enum` of 1,024 objects 2.5 s instead of 1.2 s (a development build against a release, on busy cores). An optional property whose bounds contradict each other is now refused.

**Tests.** `optional_property_can_follow_a_later_one` and `required_properties_of_a_response_have_the_order_of_the_schema` in crates/chat/tests/chat/calls.rs replace a test that asserted the bug, and constraints.rs has more. `properties_have_any_order_beside_patterns_and_counts_and_in_tuples` and `reference_can_be_percent_encoded_and_a_count_can_have_a_fraction` cover the later keywords, as do `optional_property_can_follow_a_later_one_behind_an_anchor_or_an_id`, `object_that_is_a_constant_has_its_names_in_any_order` and `undeclared_name_can_match_several_of_many_patterns`.
