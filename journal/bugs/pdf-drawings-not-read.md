# The PDF reader did not interpret drawings

Status: partly fixed. A check box of pixels has a marker and no state, and a small scan has a marker in place of a transcript that is ordinary text below it. Both need image recognition: a scan differs only in its pixels from a picture that hides the text. The selection of a printed list box has no marker, like [other shading](pdf-layout-not-read.md). White text that inverts its backdrop is dropped. Each has an expected failure.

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

**Markers.** Reading a box of pixels needs image recognition, so the first fix omitted every image and unknown shape. It also omitted a scan below a stamped header, and outlined text. `graphics.rs` now leaves a marker for each:

- `[Unread symbol N]` in its line, for a graphic of a letter's size. Equal graphics have one number, so a checked box of pixels differs from an empty one, and a gold star from a gray one.
- `[Unread image]` or `[Unread drawing]` in a line of its own, which is added after the layout and so cannot change it. Rules, boxes, bullets and shadows get none. Bars that share an axis are a drawing.
- A color key or a stencil is decoded. An image over text whose opacity is unknown, such as one with a mask of over a million pixels, gives the page a note.

**Later finds** of model-run testers:

| How it showed | Cause | Fix |
| --- | --- | --- |
| A box beside a cell of three lines split it | It joined the middle line | A box that is drawn directly before or after lines on which it is centered stays there. By geometry alone, the checked middle line of a list is the same |
| A row's last boxes followed the next line's first | Marks between two labels were ordered by their left edges | Those of the earlier label come first |
| A box at a column's edge went to the next column | That label was nearer | The drawing order decides |
| A scale below its labels left no trace | A mark needed level text | Such marks get a line of their own |
| White text within a border was read | A path's whole bounds counted as a backdrop | A stroke counts by segment, and a fill by its outline. A white fill removes the backdrop, and text in the color of any fill is hidden |
| The filled squares of a rating were omitted | Only dots were written | They are `■` |

**Method.** About 300 files were compared with 910bf054 after each change: those of three testers, 120 installed manuals, and new ones for each case. Every difference in the small files was read, and a sample of those in the manuals. That undid one attempt: an icon beside a page's footer split the word "TeX", so a mark now never enters a word.

Another tester then found a regression: dark text on a white area above a fill of its color was dropped, if that area was translucent, stroked or narrower than the glyph. Any paint between the two now keeps the text. Headings also went to other columns if one column was empty and another had none, so a heading must now be centered between its column's edges.

**Patterns and blending.** An image in a tiling pattern, as Chromium writes an SVG pattern or a repeated background, had no marker. A fill whose tile is larger than a symbol now counts as an image with transparency. Counting it as an opaque one also marked three of six gradients behind text, so a background with text above it has no marker unless it fills half of the page (`test_image_in_a_tiling_pattern_is_marked`).
A model-run tester found that white text with `mix-blend-mode: difference`, which shows as black, is dropped. Reading all white text of such a group was undone: another tester showed that it also read transparent text, and white text without paint from outside the group below it (`test_invisible_text_in_a_blended_group_is_omitted`). `test_white_text_that_inverts_its_backdrop_is_read` is the expected failure.

**Cost.** Icons, logos and figures add markers, and squares and circles of diagrams can become symbols. A small scan whose transcript is ordinary text below it has a marker instead of that text, if the page has other text.

**Test.** The tests of marks, covers, cells, indices, images, figures and backdrops in tests/clients/media/test_documents.py.
