# A comment on a hidden layer of a PDF is read

Status: open. No fix was attempted.

**Found by** a model-run tester, at abf0dd45.

**How it shows.** An annotation whose `/OC` names a layer that is switched off reaches the model as `[Comment: ...]`. Page text on that layer is omitted.

**Cause.** The interpreter applies layers to a page's content, and the reader of annotations does not look at them.

**Test.** `test_comment_on_a_hidden_layer_is_omitted` in tests/clients/media/test_documents.py is the expected failure.
