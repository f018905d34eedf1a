# A state that only an outdated member had confirmed deleted a model's last shards

Status: fixed.

**Found by** a model-run tester, at 910bf054.

**How it showed.** A laptop missed a `model set`. After a power cut, the machine with the model's only copy started without its `control.redb`, beside that laptop. It adopted the laptop's state, and deleted a third of the shards as those of a former model. A `recover` on the laptop had the same effect.

**Cause.** Eviction began once the state was confirmed, for which one member's word suffices without a leader. A recovered history, or that of a sole voter, can be as old.

**Fix.** Nothing is evicted, and no source with weights is closed, until a leader has confirmed the state. After a recovery or with a sole voter, the shards of former models go only when a fetch or a lowered budget needs their space, as long as a member is absent.

**Cost.** Without a leader, a restarted machine with a full disk cannot fetch. Former shards take space from cached conversations for longer.

**Test.** `state_of_an_outdated_member_evicts_no_last_copy`.
