# An interrupted first download served without the token map

Id: s3-break-last-3 (a regression). Status: fixed.

**Found by** a model-run test of the latest fixes.

**How it showed.** Only `special_tokens_map.json` named a model's BOS. The hub answered 503 for that file while the weights completed, and the node restarted during the outage.
It then served prompts without BOS.

**Cause.** Cached weights without the map [count as an earlier release's download](offline-upgrade-needs-token-map.md), and all files were downloaded in parallel.

**Fix.** The map is downloaded before the other files, so this release never leaves weights without it.

**Cost.** The weights wait for one small file.

**Test.** `hub::model_whose_first_download_failed_for_its_token_map_requires_that_map` in crates/model.
