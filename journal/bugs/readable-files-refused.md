# A padded JPEG, a padded PDF and a form with a button were refused

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as a part of G71.

**How it showed.** Each got 400 as damaged or truncated, although Pillow or Poppler reads it.

**Cause.** The JPEG decoder's strict mode also refuses padding between headers. The search for `%%EOF` counted zero bytes. An appearance did not inherit the form's default resources.

**Fix.** Headers are read leniently and pixels strictly. Padding is skipped, and `DR` is used.

**Cost.** None.

**Test.** `test_orientation_is_read_wherever_pillow_reads_it` in test_images.py, and the tests of bytes around a PDF and of a form's font in tests/clients/media/test_documents.py.
