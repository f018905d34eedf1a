# A comment on a hidden layer of a PDF was read

Status: fixed.

**Found by** a model-run tester, at abf0dd45.

**How it showed.** An annotation whose `/OC` names a layer that is switched off reached the model as `[Comment: ...]`, although page text on that layer was omitted.

**Cause.** The interpreter applies layers to a page's content, and the reader of annotations did not look at them.

**Fix.** The interpreter is asked to draw a bar on the annotation's layer, so both follow one rule, also for a membership dictionary. Like page text, an annotation whose `/OC` is no reference stays visible.

**Test.** `test_comment_on_a_hidden_layer_is_omitted` in tests/clients/media/test_documents.py.
