# A superseded model was downloaded again

Id: upgrade-6. Status: fixed.

**Found by** a model-run test of upgrades, hubs and removals.

**How it showed.** After `model set` on another machine, the user deleted the creator's download of the former model. Its next start downloaded it again.

**Cause.** A start opened the stored source whether or not the cluster used it.

**Fix.** A source whose hash is neither served, requested nor draining is opened only if its files are present or relayed.

**Cost.** None.

**Test.** `hub_sources::superseded_model_is_not_downloaded_again`.
