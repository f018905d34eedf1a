# A hub's reply changed the served weights

Status: fixed.

**Found by** model-run tests on a mock hub, after reports from users of other servers.

| Trigger | Result | Cause | Fix |
| --- | --- | --- | --- |
| `:Q4_K_M` starts offline with only `UD-Q4_K_M` cached, and restarts online | Other weights | Only the commit was pinned | An opened model names its commit and file, and the committed selection keeps that name |
| `HF_HUB_OFFLINE=1` | Requests, and other weights | The variable was not read | The one function that sends requests refuses them |
| A gated repository is listed without a token, and its download is later damaged | The damage was served | The masked checksums were stored, and a file without a checksum passed any verification | Missing checksums are requested at each use. A download without one records its own |
| A complete cache, and a hub that answers 503 | Service after 128 s | The list was awaited before the cache was tried | An outage is awaited only if the cache lacks the model |
| A safetensors index assigns a tensor to an overlay file | "repeats the tensor" | The index only named files | It selects among the copies |

A first version also refused an index entry whose tensor is in no file. Such directories loaded before, so only a superseded copy without a replacement is refused.

**Cost.** With a mirror that publishes no checksums, each opening sends one small request for each model file.

**Tests.** crates/hub/src/tests/pinning.rs, and `index_selects_among_the_copies_of_a_tensor`.
