# An idle replica that was replaced no longer protected the answers of another

Status: fixed.

**Found by** a model-run tester, at abf0dd45.

**How it showed.** Of two replicas without spares, one had a long answer. `model set --sessions 1` replaced the other, and a stage of the first was then killed or paused. The answer failed, although its plan listed the former replica, whose machines ran.

**Cause.** A chain that left service stayed available only for streams of its own. A draining chain also awaited a takeover only if it had a standby of its own, so a pause ended its streams at once.

**Fix.** A chain that has served beside a replica stays listed until the streams of its plans have ended. A draining chain awaits such a former chain like a standby.

**Cost.** Later plans list such a chain and its standbys for longer, and for one plan even without a stream.

**Test.** `stream_on_an_added_chain_outlasts_a_loss_after_the_idle_first_chain_was_replaced`, which fails without either half of the fix.
