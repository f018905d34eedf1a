# Without a leader, a stream waited 10 minutes for a paused stage

Id: core-4. Status: fixed.

**Found by** a model-run test of the core's promises.

**How it showed.** With the only voter off, a stage's owner ran `pause` during a stream. The stream got only keep-alives for
600 s, instead of an error after 60 s.

**Cause.** The routing table called a stage absent only if its chain was broken. Without a leader, only a dead stage marks a
chain as broken.

**Fix.** Without a leader, the routing table follows gossip for every chain, so a stage that is paused or under memory
pressure is absent.

**Cost.** Without a leader, the table is rebuilt at each change of a member.

**Test.** `paused_stage_is_absent_without_a_leader` in crates/layerpool/src/node/routes.rs.
