# `testbed scale` aborted after a quick repair

Id: KB56. Status: fixed.

**Found by** a model-run `testbed scale`.

**How it showed.** In `one-death` the chain was repaired after 5.5 s, and the run ended with "no node has logged the death".

**Cause.** The test was wrong. It restarted the killed node once the chain served. Repairs do not wait for gossip, which needs about 8 s for a death at
1,000 nodes, so rightly no node had declared one. The check exists to prove that deaths reach the logs in which the test looks for false ones.

**Fix.** Killed nodes stay off until an untouched node lists all of them as dead, which must happen within 60 s of the recovery. The check of the logs is unchanged.

**Cost.** A few seconds for each phase. No program changed.

**Test.** `testbed scale --phases one-death`. The abort depended on timing, and was not reproduced.
