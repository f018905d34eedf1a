# Fixes of the PDF reader moved and dropped text, and formulas changed their value

Status: fixed.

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

**Cost.** Tables of Chromium and LibreOffice with narrow gaps get tabs where they had spaces, so a seed gives other text for them.

**Test.** `test_late_text_formulas_and_struck_text_keep_their_meaning`, `test_upright_glyphs_below_each_other_are_vertical_text` and `test_root_and_displayed_fraction_keep_their_operands` in tests/clients/media/test_documents.py.
