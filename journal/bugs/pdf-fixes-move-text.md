# Fixes of the PDF reader moved and dropped text, and formulas changed their value

Status: partly fixed. Matrices, binomials and displayed limits are read line by line, most with a note. An overline above a whole number is dropped. A fraction with the geometry of a total has only a note. Each has an expected failure. The rules below for lines, cells and marks are those of [the former layout](../pdf-layout.md).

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

**A fourth round** took the remainders and another tester's finds, with [a corpus](pdf-drawings-not-read.md) as the check.

| How it showed | Fix |
| --- | --- |
| Nested fractions, a root's index and a fraction in tall brackets lost their structure | Operands are read recursively: `(1/2)/3`, `root(3, 8)`, `(a/b)^2`. Other stacked parts of an operand are marked as unread |
| A fraction alone in its line, with other heights than TeX's, read as two lines | Mathematical letters or an inner formula prove it. Otherwise it has the geometry of a total, and for both a note at the top of the page quotes the two lines. A marker between them separated a name from its title |
| An index and an overline were lost, as in `an+1` and `0.3` | `a_(n+1)`, `0.overline(3)` |
| Wavy and dashed strike-outs were not marked | Both count |
| A day's large "12" beside its month read `12^March` | A raised word after a number is no exponent if it is capitalized or half its size |
| A small line chart read as ✓ | A stroked check mark has at most two straight lines |
| Touching lines of one CJK character read as vertical text | A column must be one text object, or have another to its left. Of a producer whose text objects are unknown, three characters suffice |
| Centered headings without borders left their columns | One heading for each column, centered between that column's edges, belongs to it |

The corpus undid three attempts: the marker of a bar followed every row of a ruled table, a rule above a margin note became an overline, and the logo of TeX became `T_(E)X`. It missed that a total below a rule of its width read `overline(4600)`, which a tester found: digits now have an overline only where they continue a number.

**Cost.** Tables of Chromium and LibreOffice with narrow gaps get tabs where they had spaces, so a seed gives other text for them. A signature or a total above a rule of its own width gets the note.

**Test.** `test_late_text_formulas_and_struck_text_keep_their_meaning`, `test_formulas_cells_and_icons_are_read_or_marked_as_chromium_shows_them` and the tests of vertical text, roots, fractions, labels, headings, late cells and a merged file in tests/clients/media/test_documents.py.

**A fifth round** took the remainders. 92 installed files, most of them manuals of TeX Live, and 60 of a tester were compared with abf0dd45, and only the intended lines changed.

| How it showed | Fix | Remainder |
| --- | --- | --- |
| The repair for totals dropped the overline of the Miller index `[1̄10]` | A digit that another one follows keeps it too | Above a whole number, as in `[1̄ 1 0]`, it has the geometry of a total |
| Rows in tall brackets, and the limits of `∑` or `∏`, were separate lines without a marker | The page gets a note | Their rows are not joined, which was not attempted. Other operators and brackets get no note |

The tests are `test_digit_beside_another_keeps_its_overline` and `test_stacked_formula_without_a_bar_has_a_note`.
