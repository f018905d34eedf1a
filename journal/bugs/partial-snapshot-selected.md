# An incomplete Hugging Face snapshot was selected during a short outage of the hub

Status: partly fixed. Offline, or after an outage of over a minute, the snapshot is still selected. `partial_snapshot_does_not_serve_offline_without_its_settings` is the expected failure.

**Found by** a model-run tester, at abf0dd45.

**How it showed.** `hf download` had left out `generation_config.json`, and the hub answered 429 for 4 s at the first `up`. The model then served without that file's temperature and stop tokens. Without `chat_template.jinja`, every chat got 400.

**Cause.** The hub was awaited only if the cached files did not open as a model, and those files are optional.

**Fix.** If the cache's file list names a JSON file or a template that a cached checkpoint lacks, the first use waits up to a minute for the hub.
Another model-run tester found that it waited only after an HTTP status, and now it also does for a refused or closed connection (`first_use_of_a_partial_snapshot_awaits_a_hub_that_closes_its_connections`).

The first tester also emptied a cached template, as a power failure can. Offline it failed its checksum, but was then "downloaded" with the size on disk, which needs no request. Such a download is now compared with the file list too (`file_list_of_the_hugging_face_cache_rejects_an_emptied_file_offline`).

**Not tried.** Refusing such a snapshot would end the offline use of caches that serve today, also of models that are selected already. Transformers opens them offline too. A cache without a file list does not show what it lacks.

**Cost.** With an unreachable hub and without `HF_HUB_OFFLINE`, that first use takes a minute longer, also if the missing file is unused.

**Tests.** `first_use_awaits_the_hub_only_for_a_listed_setting_that_the_cache_lacks` and `later_use_of_a_partial_snapshot_does_not_await_the_hub` in crates/hub/src/tests/local_files.rs.
