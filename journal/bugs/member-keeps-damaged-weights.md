# Damaged weights kept serving after the hub had replaced a member's file

Id: upgrade-7 (the remainder of F26). Status: fixed.

**Found by** a model-run test of upgrades, hubs and removals.

**How it showed.** A member ran `model set` offline, on a damaged file of a Hugging Face cache without checksums. Its next start downloaded the intact file, and the cluster kept the damaged shards.

**Cause.** A member's stored source got its earlier hash if 1% of samples matched. That shortcut is meant for copies.

**Fix.** It applies only to a source from an earlier release that may be a copy, and not if the hub has just verified the files. Other sources have cached hashes.

**Cost.** A member whose cache of hashes was deleted reads its source once.

## Its return

Known as G21. A model-run tester found it again.

**Cause.** Once only a command selected the model, the selection named the damaged hash, and the node merely warned that its file had changed. The test had been changed to assert that.

**Fix.** A node records which model its unverified files hold. When they fail a checksum that has become known, or when a commit's verified weights differ from the selected ones, it gossips the model as damaged.
No node routes a request to it from then on, and each stores that. The finder selects the verified files with the same options, also for an added model. Its revision directly follows the last one, so a merge prefers any later command.
The first fix looked only at a start, and a model-run verifier found that a repeated `model set` could also learn of the damage. Commands now report it too, and the node leaves the replacement to them while they run.

**Cost.** Requests fail until the intact file is downloaded and loaded. `settings.json` has two further keys, and a node's facts one. Each start reads a hub model's header once more.

**Tests.** `hub_sources::cluster_follows_a_member_whose_unverified_weights_the_hub_has_replaced` replaces `status_names_unverified_weights_that_differ_from_those_of_the_hub`, which asserted the bug.
`damaged_weights_answer_no_request_while_the_intact_file_is_unavailable` and `damage_that_a_repeated_command_finds_stops_the_answers` cover the time before the replacement.
