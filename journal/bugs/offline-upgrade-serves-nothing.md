# An upgrade without the hub served nothing, although all weights were cached

Status: fixed. Known as G66.

**Found by** a model-run tester.

**How it showed.** A model that 4ac58ba had downloaded did not open, since newer releases also read `special_tokens_map.json`.

**Cause.** A source supplied weights only if every file that this release reads could be opened.

**Fix.** If a hub source cannot be read, the node compares the cached files alone with the selected model, and supplies the shards whose hashes match. A command that selects a model still needs every file.

**Cost.** Until the next start with the hub, the stored settings are compared only with the cached files.

**Test.** `hub_sources::cached_weights_serve_without_the_hub_although_an_optional_file_is_not_cached`.
