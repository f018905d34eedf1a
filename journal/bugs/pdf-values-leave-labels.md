# Values in a PDF left their sentence, label or column

Status: fixed. [Drawings and wrapped cells](pdf-drawings-not-read.md) and [this fix's regressions](pdf-fixes-move-text.md) have files of their own.

**Found by** a model-run tester, at aaf55d4e. Known as G32.

**How it showed.** Chromium's relatively positioned text came at the end of the page. A printed form gave all labels and then all values. Right-aligned numbers got other columns than their left-aligned headings.

**Cause.** A glyph could join only the one drawn before it, and cells shared a column only if they overlapped.

**Fix.** `late_text.rs` moves a line into an earlier one on its baseline if it fills a gap or touches it. From further away only a value joins a label, so that columns of text stay apart. A column of numbers without a heading joins the column to its left, if that has a heading and no number.

**Failed attempt.** The first version took every short line for a label, and any first row for headings. A model-run tester showed that it interleaved narrow columns and two addresses, reordered formulas, and fused debits with credits on a page without headings. Blocks are now classified by their lines.

**Cost.** None. Three or more values in words still follow their labels, unless those end with a colon.

**Test.** `test_text_is_read_as_it_is_drawn`, `test_text_is_read_as_chromium_shows_it` and `test_columns_of_prose_stay_apart` in tests/clients/media/test_documents.py.
