# A damaged PDF gave other text

Status: partly fixed: for compressed objects, fonts' widths and fields with an appearance. No complete fix is possible for uncompressed objects.

**Found by** its author, by corrupting files at random. Known as J14 and H12.

**How it showed.** Five of 100 corruptions of a form gave other text without an error.

**Cause.** Only the streams of pages and fonts were checked. The parser returns the part of an object stream, or of an array, that precedes an error.

**Fix.** Every object stream must match its zlib checksum. Then 1,500 bytes outside the streams of files from Chromium, LibreOffice and Ghostscript were changed, one at a time, and 37 changes gave other text. About half broke a font's map of characters, whose text is then marked with U+FFFD. The others broke its widths, which moved, split or clipped words. Widths with a byte that belongs to no number are now refused.

A text field has a second copy of its value, its appearance, which is usually compressed. If that shows other text, the model gets both: `[price: 720, shown as 120]`.

**Why the rest remains.** An uncompressed object has no checksum, and a comment or a field without an appearance has no second copy. With one digit changed, `/V(120)` gives exactly the file that its producer writes for the value 720, so a reader that refused it would refuse a valid file.

**Cost.** All objects are parsed once.

**Test.** `test_damaged_object_stream_is_refused`, `test_value_that_differs_from_its_appearance_is_given_with_it` and `test_damaged_widths_of_a_font_are_refused` in tests/clients/media/test_documents.py. `test_changed_byte_of_an_uncompressed_value_is_refused` is an expected failure.
