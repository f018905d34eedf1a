# Values in a PDF left their sentence, label or column

Status: fixed by [a reader that preserves positions](../pdf-layout.md). The fixes below were those of the former reader.

**Found by** a model-run tester, at aaf55d4e. Known as G32.

**How it showed.** Chromium's relatively positioned text came at the end of the page. A printed form gave all labels and then all values. Right-aligned numbers got other columns than their left-aligned headings.

**Cause.** A glyph could join only the one drawn before it, and cells shared a column only if they overlapped.

**Fix.** `late_text.rs` moves a line into an earlier one on its baseline if it fills a gap or touches it. From further away only a value joins a label, so that columns of text stay apart. A column of numbers without a heading joins the column to its left, if that has a heading and no number.

**Failed attempt.** The first version took every short line for a label, and any first row for headings. A model-run tester showed that it interleaved narrow columns and two addresses, reordered formulas, and fused debits with credits on a page without headings. Blocks are now classified by their lines.

**Headings,** of which a model-run tester found the first two at abf0dd45:

| How it showed | Cause | Fix |
| --- | --- | --- |
| In a ruled table, a centered heading of two lines left later values under no heading | A wrapped row needed text that overlaps the next row's | The columns between the rules count too |
| After a heading with `colspan`, each value read as that of the next heading | That row was written as prose | A heading belongs to the first column between its rules |
| The centered headings of two close tables without borders left their columns | The second table's headings counted as values of the first | A line that repeats the headings ends the table. [Different headings remain](pdf-fixes-move-text.md) |

Their tests are `test_centered_heading_of_two_lines_stays_above_its_values`, `test_headings_after_a_merged_one_stay_above_their_values` and `test_centered_headings_of_two_close_tables_keep_their_columns`.

Another model-run tester found that the headings `2026` and `Q1` counted as values, so their columns stayed empty. A number that is centered between rules is now a heading, unless a later rule divides its column. A heading without values no longer disables the fix for `colspan` (`test_years_and_a_heading_without_values_keep_their_columns`). Of that tester's 3,000 random tables from three producers, 48 had fewer misplaced cells and 3 had more, all 3 with merged cells. One of those had been exact.

**Failed attempt.** Aligning every centered cell of every row with its rules also repaired a second row of headings, but made 137 of those tables worse, and 194 better. That row could therefore still leave its values (`test_second_row_of_headings_stays_above_its_values`), and about 3 in 10 of the random tables, which favor merged and wrapped cells, had a misplaced or split cell.

**What that reader never fixed.** Three or more values in words that were drawn after all labels followed them, unless those ended with a colon. Prices with `float: right` are drawn before their labels, and preceded them. `test_three_values_in_words_stay_beside_labels_without_a_colon` and `test_floated_prices_stay_beside_their_labels` now pass.

**Test.** `test_text_is_read_as_it_is_drawn`, `test_text_is_read_as_chromium_shows_it` and `test_columns_of_prose_stay_apart` in tests/clients/media/test_documents.py.
