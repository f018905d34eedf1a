# The orientation of some images was ignored

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as G40.

**How it showed.** A PNG with `eXIf` after its pixels, a WebP with the prefix `Exif`, and an orientation of the type LONG reached the model on their side.

**Cause.** The `image` crate reads only the commonest layout.

**Fix.** `orientation.rs` parses EXIF with kamadak-exif, reads a PNG to its end, and like Pillow also takes ImageMagick's text profile and XMP.

**Cost.** Stored pages of conversations with images are computed again, and seeds give other text for such files.

**Test.** `test_orientation_is_read_wherever_pillow_reads_it` in tests/clients/media/test_images.py.
