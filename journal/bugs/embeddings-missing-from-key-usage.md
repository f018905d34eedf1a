# Embeddings were missing from a key's usage

Status: fixed.

**Found by** a model-run tester, at aaf55d4e.

**How it showed.** `layerpool keys list` counted no request and no token for a key that had computed embeddings.

**Cause.** Usage was recorded at a generation's `Started` event, which an embedding request lacks.

**Fix.** A finished embedding request records its prompt.

**Cost.** None.

**Test.** `test_key_usage_includes_embeddings` in tests/clients/media/test_embeddings.py.
