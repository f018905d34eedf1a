# A PDF with a damaged object stream gave other text

Status: fixed for compressed objects. An uncompressed one has no checksum, so a changed byte can give another valid file, which no reader can detect.

**Found by** its author, by corrupting files at random. Known as J14 and H12.

**How it showed.** Five of 100 corruptions of a form gave other text without an error.

**Cause.** Only the streams of pages and fonts were checked. The parser returns the part of an object stream that precedes an error.

**Fix.** Every object stream must match its zlib checksum.

**Cost.** All objects are parsed once.

**Test.** `test_damaged_object_stream_is_refused` in tests/clients/media/test_documents.py.
