# `model set` refused a hub model that fitted

Id: none. Status: fixed.

**Found by** the test of [another fix](damaged-download-becomes-relay.md). With a context of 512 tokens, `model set hf:...` reported that
the pool's memory was short, although the model fitted.

**Cause.** The check before the download used the default context of 32,768 tokens, and the change itself the cluster's context.

**Fix.** The check uses the options that the change will have. So does the wait before the download of a changed `up --model`.

**Cost.** None.

**Test.** `hub_sources::member_replaces_its_damaged_download` sets a hub model that fits only with the cluster's context.
