# Fixes of the PDF reader moved and dropped text, and formulas changed their value

Status: partly fixed. A fraction that is alone in its line, with other heights than TeX's, reads as two lines: accepting it also took totals and signatures for fractions. Nested fractions and the index of a root lose their structure too, which was not attempted. `test_displayed_fraction_with_other_heights_than_those_of_tex_is_read` is an expected failure.

**Found by** a model-run tester, at 9a8a042d. The first six rows are regressions from the fixes of G30, G32 and G33.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A sentence of the next column answered a question | Any line that ends with `?` took a short paragraph on its baseline | A sentence joins only a field's label, or a block of labels |
| "1" and "250" of two cards became "1 250" | Text that joined from afar got a space | It gets a tab, unless it is a label's value |
| The two lines of a text area were reversed | The second moved into an earlier line | A line never passes the one that it continues |
| Columns of vertical text were interleaved | Chromium draws upright glyphs, each of which was a line | CJK glyphs that are one em below each other form a line |
| "Villa" on a curve lost a letter | Positions on different axes were compared | They are compared on one glyph's axes |
| An underlined name became a numerator | Any near baseline made a bar part of a formula | Both parts must be centered, and the bar at the height of a minus sign |
| `3<sup>1</sup>/<sub>2</sub>` became `3^1/2`, and 2 to the n+1 `2^n+1` | Only the start of an exponent was known | Raised digits before a small fraction's slash are a numerator, and an exponent with an operator is bracketed |
| `1/2a`, a displayed fraction on two lines, and a root sign in another line | Those were not handled | `1/(2a)`, `12/4` and `√(x + 1)` |
| Text that a drawn line strikes out read as valid | Only annotations were read | It is bracketed as `[Struck out: ...]` |

**Failed attempts.** Marking every raised letter turned the logo of LaTeX into `L^ATEX`; a letter that overlaps its base is now exempt. The edge of a covered frame struck out a sentence; only a line that is a path of its own now does.

**A second round.** Another model-run tester found these in the first version of those fixes and of [the drawings](pdf-drawings-not-read.md). All but the last were regressions, and none was released.

| How it showed | Fix |
| --- | --- |
| Boxes in a cell of two lines, or at a column's right edge, got another label | A mark joins the glyphs before lines are formed: before text that follows within an em, or else after the nearest text to its left. A cell with a form field keeps its lines |
| A thick ring read as an empty radio button, and a rating had only its empty dots | A thick frame is selected. A dark dot that is aligned with an empty box of its size is written too |
| A name above a rule and a title became a fraction | A fraction that is alone in its line must have TeX's heights |
| Lines of a cell formed new values, as "12 250" | `<br>` stays between digits, in a URL, where the next word would have fitted, and beside a cell with as many lines |
| Merging removed Ghostscript's name, and its digits joined again | `Tc` counts only for listed producers, or without a producer and without Ghostscript's prologue |
| A highlight or a dimension line struck out its label | A line that is drawn before its text must be dark and exactly as long |
| The text beside a drop cap became an exponent | A script has at least half the size of its base |
| LibreOffice Calc draws wrapped cells after the sheet, and they left their rows | `late_cells.rs` assigns their lines to the rows whose gaps they fill |

**A third round** found regressions of the second. A box over an em before its label went to the previous column; where marks lead, the nearest text within four ems now counts. Touching empty boxes and icons were written as selected; a mark now keeps its own symbol, and an unknown shape gets none, so a checked icon of an icon set can be omitted. A page's header passed as the heading of a late cell; that must now be near.

**Cost.** Tables of Chromium and LibreOffice with narrow gaps get tabs where they had spaces, so a seed gives other text for them. Lines of one CJK character with no space between them read as vertical text, and a small chart that falls and then rises reads as a check mark. Each has the geometry of the other, and an expected failure.

**Further remainders,** without a test: the centered headings of a table without borders get no tabs, and a small scan loses a transcript in the visible rendering mode if its page has other text.

**Test.** `test_late_text_formulas_and_struck_text_keep_their_meaning`, `test_upright_glyphs_below_each_other_are_vertical_text` and `test_root_and_displayed_fraction_keep_their_operands` in tests/clients/media/test_documents.py, and there the tests of labels, of cells that are drawn last and of a merged file.
