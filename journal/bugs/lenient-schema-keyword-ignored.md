# Output can violate an unsupported keyword of a schema that is not strict

Status: open.

**Found by** a model-run tester, at aaf55d4e. Known as H17.

**How it showed.** With `uniqueItems` and no `strict`, an answer can repeat an item, with status 200.

**Cause.** No grammar of this kind can express `uniqueItems`, `not` or a lookaround.

**Fix.** None. Refusing such a schema was [a bug](valid-chat-requests-refused.md), since pydantic writes these keywords. An error after sampling would discard an answer that the client, by omitting `strict`, has agreed to validate itself. Neither was built.

**Cost.** None.

**Tests.** `lenient_schema_enforces_unique_items` in crates/chat/tests/chat/constraints.rs is the expected failure.
