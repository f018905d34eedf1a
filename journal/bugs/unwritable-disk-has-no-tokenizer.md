# A node that could not write answered only 503 after `model set`

Status: fixed.

**Found by** a model-run tester.

**How it showed.** It was "fetching the model's tokenizer" for good, and status had no warning.

**Cause.** The tokenizer was built only from a stored manifest and shard, and the error was only logged.

**Fix.** After a failed write, the node reads the metadata from a peer into memory. It keeps trying to store the default model's, and status names the error.

**Cost.** Such a node needs a peer at each start.

**Test.** `disks::retained_models::node_that_cannot_store_a_tokenizer_answers_and_status_names_it`.
