# The PDF reader did not interpret drawings

Status: partly fixed. A check box or rating that is a raster image or an icon of another shape is not read, also beside empty boxes that are, and some images with transparency hide nothing.

**Found by** the author of earlier fixes, and a model-run tester. Known as the remainder of G32 and G33.

**How it showed.** A printed form's drawn check marks left no trace. Text below an image or a rounded shape was read. A table row whose cell wraps left the columns of its heading. An index below an exponent started a new line.

**Cause.** The reader saw glyphs, clips and rectangles.

**Fix.**

- `marks.rs` classifies small paths as boxes, circles, check marks and crosses. One that is level with text, and touches no other shape, becomes a symbol such as ☑, ☐, ◉ or ✗. A form field above it takes precedence.
- Any opaque filled path of up to 64 elements covers text, and so does an image, where its mask is opaque. Some scanners put the transcript below the scan. So if the image fills half of the page or covers all of its text, and has the resolution to show it, the text stays and the page says so.
- `wrapped_rows.rs` finds a row by its drawing order: the text moves up where the next cell starts. The cells must be aligned at the top, the middle or the bottom, and a neighboring row must have the same columns. `rules.rs` separates cells at ruled lines, which also join a centered heading to its left-aligned values.
- An index with an exponent becomes `x_1^2`.

**Failed attempts**, found by comparing the output of about 120 files before and after each change. They came from Chromium, LibreOffice, pdfTeX and Ghostscript, with 23 manuals of TeX Live and Debian.

- Stripes of a drawn tiger became check marks. A mark must now touch no other shape.
- The last two lines of one column of prose and all of the next passed as a row with bottom alignment. A row may now cut a block only at its tallest cell.
- Joined cells hid a page's space glyphs from the count that decides what a gap means, so later rows lost their tabs.
- The last ruled column had no right edge, and took a value from the column beside it.

**What remains.** Reading a box of pixels needs image recognition, and marking each small image would mark every bullet and icon. An image with a color key, or with a mask of over a million pixels, covers nothing. A cell with several lines of numbers keeps its lines.

**Cost.** Squares and circles of diagrams can become symbols. A small scan whose transcript is ordinary text below it loses that text if the page has other text.

**Test.** The tests of marks, covers, cells and indices in tests/clients/media/test_documents.py. The tests of a check box that is an image and of a color key are expected failures.
