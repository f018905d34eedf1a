# The case `corrupt-last-copy` failed in its set-up

Id: a failure in CI. Status: fixed.

**Symptom.** Once, the case ended with "the case needs a shard that only the creator has".

**Cause,** by inference, since that run's files were not kept. The case damaged only the spare's copies. Until the spare joins, the
other stage is the only backup, and copies the creator's layers. In eight further runs it held 57 to 83 of the 96 layers. With all of them,
the repair rightly succeeds.

**Fix.** The case damages both machines' copies of the creator's layers. Its checks are unchanged. A first version damaged all of their layers; a second reader
found that weaker, since the refusal could then come from the surviving stage's own shards.

**Cost.** None.
