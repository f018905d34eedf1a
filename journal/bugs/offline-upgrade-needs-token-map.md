# After an upgrade without the hub, a cached model did not open

Id: s3-break-api-1 (a regression). Status: fixed by [serving the cached weights](offline-upgrade-serves-nothing.md). The fix below and its test were removed, since it let a hub's reply change the metadata.

**Found by** a model-run test of recent changes to the API and the model reader.

**How it showed.** A hub model's `tokenizer_config.json` had no `bos_token` key, and its repository had a `special_tokens_map.json`. After an upgrade the hub was unreachable or
answered 401, and nothing served, with every weight on disk.

**Cause.** This release [reads that map](boundary-tokens-missing.md), which no earlier one downloaded, and the source waited for it.

**Fix.** If the tokenizer and the weights are cached and the map never was, it is requested once. If that fails, the model opens without it, and the log warns. The next start that
reaches the hub downloads it, and the cluster reloads the model if the hash changes. A map that has been verified once stays required.

**Cost.** Until then, prompts lack the tokens that only the map names, as in earlier releases, and status does not say so. A hub that drops packets delays each opening by the
connection timeout of 10 s.

**Test.** `hub::model_that_was_cached_without_its_token_map_opens_offline` in crates/model.
