# A vocabulary with a repeated token got another hash

Id: break2-memory 3. Status: fixed.

**Found by** a model-run comparison of manifests between builds, after the [change to the tokenizer's parser](tokenizer-memory-unbudgeted.md).

**How it showed.** A `tokenizer.json` that has one text twice, with two ids, had another manifest than in the release.

**Cause.** The release read the tokens into a hash map, which keeps the last id of a text. The lists that replaced it kept both.
Likewise, of two texts with one id, the last in the file was selected instead of the last in the map's order.

**Fix.** The parser looks for repeated texts and ids in a sorted list of indexes. If it finds one, it passes the tokens through that map.

**Cost.** Two sorts and 4 bytes for each token while the file is read. Only a malformed file needs the map's memory.

**Test.** `repeated_text_or_id_in_the_vocabulary_gives_the_manifest_of_its_map` in `crates/model/src/tests/safetensors.rs`.
