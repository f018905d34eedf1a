# Beside many optional properties, two required arguments swapped their values

Status: fixed.

**Found by** a model-run tester, at abf0dd45.

**How it showed.** A function had the required `path_a` and `path_b`, and 63 optional properties. The model wrote `path_b` first, and the client got that value as `path_a`.

**Cause.** The 64 bits of the mask's state went to the optional properties first, so the required ones had the schema's order. The manual promises any order for up to 64 required ones.

**Fix.** The required properties get their bits first.

**Cost.** In such an object the mask records fewer optional properties. A reply that repeats one of the others fails its validation instead of being steered.

**Test.** `required_arguments_have_any_order_beside_many_optional_ones` in crates/chat/tests/chat/constraints.rs.
