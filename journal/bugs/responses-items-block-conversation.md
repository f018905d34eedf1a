# A Codex sub-agent, or a stopped answer of Vercel's SDK, blocked its conversation

Status: fixed.

**Found by** a model-run tester, at aaf55d4e.

**How it showed.** Every later request got 400, for an item of type `agent_message` or with `item_not_found`.

**Cause.** That type was unknown. An item was cached only when it ended.

**Fix.** An `agent_message` is a user message, including the plain text in its `encrypted_content`. The encoder caches its open item, as `incomplete`, when it is dropped.

**Cost.** The cached item can have a few more tokens than the client has received.

**Tests.** `message_between_codex_agents_reaches_the_prompt` and `item_of_a_stopped_stream_can_be_referenced` in crates/api/tests/http/histories.rs.
