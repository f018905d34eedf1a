# Status did not name a requested model's file that had changed

Id: s3-break-store-3 (a regression). Status: fixed.

**Found by** a model-run test of recent changes to the store and the model's source.

**How it showed.** The file of `model set B` was truncated while its plan loaded. The error and status said only that no node had a shard.

**Cause.** The diagnosis read only the source of the served model, since a new source replaces that one in the settings only once it is served.

**Fix.** A node that has a pending source for the requested model reports that source.

**Cost.** None.

**Test.** `model_changes::status_names_the_changed_file_of_a_requested_model`.
