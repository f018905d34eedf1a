# A constrained tagged call lost the arguments that `additionalProperties` allows

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as G25.

**How it showed.** A function whose parameters are a map was called with `{}`.

**Cause.** The grammar had rules only for the names in `properties`.

**Fix.** A schema that has `additionalProperties` or `patternProperties`, or no `properties`, gets a rule for any other name, with the type that it states. A schema that declares `properties` and is silent about others stays closed.

**Cost.** None.

**Tests.** `tagged_call_has_the_undeclared_arguments_that_its_schema_allows` and `valid_reply_is_unchanged_by_a_constraint` in crates/chat/tests/chat/constraints.rs.
