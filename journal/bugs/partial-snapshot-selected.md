# An incomplete Hugging Face snapshot was selected during a short outage of the hub

Status: fixed for a cache with a file list. One without a list does not show what it lacks.

**Found by** a model-run tester, at abf0dd45.

**How it showed.** `hf download` had left out `generation_config.json`, and the hub answered 429 for 4 s at the first `up`. The model then served without that file's temperature and stop tokens. Without `chat_template.jinja`, every chat got 400.

**Cause.** The hub was awaited only if the cached files did not open as a model, and those files are optional.

**First fix, replaced.** The first use waited up to a minute for the hub if the cache's file list named any absent JSON file or template, and then opened the model without it. That delayed models whose absent file was unused, and still selected the incomplete ones.

**Fix.** The model's reader sees the names of the absent settings, and opening one is an error. So only a file that this model uses counts, and it is awaited like missing weights. A selected model needs only its weights from the cache, so it keeps serving offline.

The first tester also emptied a cached template, as a power failure can. Offline it failed its checksum, but was then "downloaded" with the size on disk, which needs no request. Such a download is now compared with the file list too (`file_list_of_the_hugging_face_cache_rejects_an_emptied_file_offline`).

**Remainder.** Older versions of `hf` store no file list. Refusing each such cache without a `generation_config.json` would also refuse the complete downloads of the models that have none.

**Cost.** A new offline selection of such a snapshot is refused, although Transformers opens it. Naming the snapshot's directory still serves it.

**Tests.** `first_use_awaits_the_hub_only_for_a_listed_setting_that_the_cache_lacks` and the three tests `partial_snapshot_*` in crates/hub/src/tests/local_files.rs.
