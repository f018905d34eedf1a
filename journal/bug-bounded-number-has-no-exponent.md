# A bound on a number masks its exponent

Id: s4-clients 5. Status: open.

**Found by** a model-run test of the clients, with SmolLM2-135M.

**How it shows.** Under `{"type": "number", "minimum": 0}` a model that copies `1e-05` writes the mantissa, `e` is masked, and the answer has another value. It matches the
schema. With `exclusiveMinimum: 0`, `0.50` became `0.50000000000000001`.

**Cause.** llguidance compiles a range to a regular expression over plain decimals (`rx_float_range`), and has an exponent only without bounds.

**Not fixed.** llguidance has no option for it, and no keyword describes the spelling of a number, so a rewritten schema cannot allow it either. A fix needs a fork of its JSON
compiler, which was not attempted. Dropping the bounds of a schema that is not strict would admit values outside them, such as 85 for a probability, which the bounds prevent today.

**Workaround.** Omit the bounds of such a number, and check it in the client.

**Test.** `bounded_number_can_have_an_exponent` in crates/model/tests/chat/calls.rs is the expected failure.
