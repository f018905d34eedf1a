# Damaged weights kept serving after the hub had replaced a member's file

Id: upgrade-7 (the remainder of F26). Status: fixed.

**Found by** a model-run test of upgrades, hubs and removals.

**How it showed.** A member ran `model set` offline, on a damaged file of a Hugging Face cache without checksums. Its next start downloaded the intact file, and the cluster kept the damaged shards.

**Cause.** A member's stored source got its earlier hash if 1% of samples matched. That shortcut is meant for copies.

**Fix.** It applies only to a source from an earlier release that may be a copy, and not if the hub has just verified the files. Other sources have cached hashes.

**Cost.** A member whose cache of hashes was deleted reads its source once.

**Test.** `hub_sources::cluster_follows_a_member_whose_unverified_weights_the_hub_has_replaced`.
