# Without a leader, status said that a paused stage is loading

Id: the remainder of core-4. Status: fixed.

Found by a model-run test of recorded histories: "Waiting for the machines of plan 1 to load their layers".

**Cause.** The committed state still said that the chain serves, and every stage without layers counted as reloading.

**Fix.** The explanation names a stage that is paused or short of memory, and says if there is no leader.

**Cost.** None.

**Test.** `paused_stage_is_named_while_no_leader_records_it` in crates/layerpool/src/node/status.rs.
