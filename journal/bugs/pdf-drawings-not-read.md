# The PDF reader does not interpret drawings

Status: open.

**Found by** the author of those fixes, and a model-run tester. Known as the remainder of G32 and G33.

**How it showed.** A printed form's drawn check marks leave no trace. Text that an image or a shape other than a rectangle covers is read. A table row whose cell wraps can leave the columns of its heading. An index below an exponent starts a new line.

**Cause.** The reader sees glyphs, clips and rectangles, and renders nothing.

**Tried.** Treating images as covers would also hide the text that some scanners put below the page's image, which is that file's only text. Telling the two apart needs the pixels. Check marks and wrapped cells need a model of boxes and ruled lines, which was not attempted.

**Test.** Three expected failures in tests/clients/media/test_documents.py show the first three.
