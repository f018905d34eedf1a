# An optional property is lost if the model writes a later one first

Id: s4-clients 8. Status: open.

**Found by** a model-run test of the clients, with SmolLM2-135M.

**How it shows.** With the optional properties `city` and `name`, a model that copies `{"name": "Ada", "city": "Paris"}` returns `{"name": "Ada"}`. The answer matches the schema.
The optional arguments of a constrained call behave alike.

**Cause.** Constrained JSON has the schema's order, so `city` is masked after `name`.

**Not fixed,** and not attempted. The manual promises that order, so allowing another would break programs that rely on it. llguidance has no option for it either, and a grammar
for any order without repetition needs a rule for each subset of the properties.

**Workaround.** Make the property required, and allow `null`.

**Test.** `optional_property_can_follow_a_later_one` in crates/model/tests/chat/calls.rs is the expected failure.
