# The layout of a PDF's text: positions instead of structure

## The problem

The reader kept lines in drawing order, and inferred from them which text was a label, a value, a wrapped cell or a heading. Five rounds of fixes grew it from 782 to 4,165 lines,
and values still [left their labels](bugs/pdf-values-leave-labels.md). That reader is `crates/media/src/pdf` at caa3220e.

## The two readers

Both share what decides which glyphs are visible, and the reading of formulas, marks and damage. The new layout:

1. `phrases.rs` joins glyphs that are drawn one after another.
2. `columns/` finds gutters between columns of prose, where the drawing order moves up between two blocks of wrapped sentences.
3. `rows.rs` puts everything on one baseline into one row, whenever it was drawn. Fields, comments and check boxes join the row beside them.
4. `grid.rs` writes each cell at its position with spaces. A text that needs more room moves everything to its right, in all rows. A vertical rule is `|`, and a horizontal one a blank line.

## Method

`crates/media/tools/compare_pdf_readers.py` prints random invoices, forms, tables and papers of two or three columns with Chromium 156, LibreOffice Writer and Calc, ReportLab and pdfLaTeX.
Tables vary in rules, alignments, wrapped and empty cells and merged headings; forms use floats, tab stops, inputs and values that are drawn last.
A value is misplaced if the nearest label is another row's, or if it is below another heading: by its field among tabs, or else by its characters' position. A sentence is broken unless it is contiguous.

The generator and the judge were written before the new reader, and not changed. It was tuned on 114 documents (`--count 6`), and then run once on 190 others (`--seed heldout --count 10`).
Those come from the same generator, so they do not show how it does on other layouts. Tokens are Granite 3.1's.

| Held out | Inferred structure | `pdftotext -layout` | Positions |
| --- | --- | --- | --- |
| Misplaced in invoices, of 915 values | 30 | 38 | 0 |
| In forms, of 531 | 15 | 0 | 0 |
| In tables, of 1,358 | 90 | 35 | 3 |
| In papers, of 287 | 2 | 0 | 0 |
| **Misplaced, of 3,091** | **137** | **73** | **3** |
| Broken sentences, of 3,328 | 0 | 2,353 | 2 |
| Tokens of invoices | 16,115 | 16,515 | 18,310 |
| Of forms | 14,050 | 14,266 | 14,746 |
| Of tables | 15,427 | 16,329 | 19,066 |
| Of papers | 58,845 | 58,710 | 59,950 |

On the tuning set, the three misplaced 136, 42 and 7 of 1,764 values. Five of those 7 are the judge's: a producer had broken a heading within a word.
On 24 manuals and newsletters of LaTeX from Debian, most with two columns, the new text has 1% more tokens (SmolLM2's).

The judge is a program. No model that can read a table was available, so it is not measured whether one reads aligned spaces as well as tabs.

## What each change gained

| Change | Effect |
| --- | --- |
| Positions, rules and gutters alone | 136 to 20 misplaced on the tuning set |
| `headings.rs`, and the inner rules after a row's last value | 20 to 7 |
| Half-line rows join the line above | A value beside two lines is on a line of its label. The judge had accepted both |
| Columns of one width need only two wrapped lines each, and a full-width line ends them | The first pages of four newsletters, with a list of contents in one column, were no longer interleaved |

**Wrong guesses.** Positions alone were expected to suffice. But a spreadsheet puts a number nearer to the next heading than to its own, and two existing tests of the former reader failed.
`headings.rs` is the one rule that moves text: numbers go below a heading if the table has as many columns as headings.
The generated papers had no broken sentence from the start, while real ones had: a generator of prose writes no list of contents.

## The existing tests

Of the 96 cases, the former reader passed 79 and had 17 expected failures. The new one fixes seven of those, and the other ten are about formulas, pixels and damage.
Cases that compared tabs now compare positions, through `convert_to_rows`. These had their expected text changed:

- The lines of a wrapped cell stay lines, between those of its neighbors. The former reader joined them.
- Two short blocks side by side, such as a question and a note, share their lines. `test_column_of_prose_is_no_late_cell`, whose column had two lines, is replaced by a paper with a table and by a table with a long cell.

## Time and memory

CPU seconds and peak MB, the least of three runs. The former reader is a release build, and the new one an optimized development build.

| Input | Inferred structure | Positions |
| --- | --- | --- |
| Two columns, 20 and 200 pages | 0.29 and 2.71 s; 21 and 24 MB | 0.28 and 2.68 s; 12 and 15 MB |
| A ruled table, 20 and 200 pages | 0.13 and 0.95 s; 18 and 24 MB | 0.13 and 1.28 s; 11 and 16 MB |
| One page of 500 and 5,000 lines in two columns | 0.18 and 2.98 s; 42 and 278 MB | 0.20 and 1.33 s; 26 and 175 MB |
| One page of 500 and 5,000 ruled rows | 0.10 and 9.6 s; 29 and 141 MB | 0.08 and 6.4 s; 17 and 87 MB |

Both are linear in pages, and up to ten times a page's usual 50 lines. At a hundred times, five times the height that the format allows, ruled rows are quadratic in both.

## Sidebars

The first rule for gutters needed wrapped sentences on both sides, so the sidebar of a CV alternated with its prose, which the former reader had kept apart.
`columns/sidebars.rs` applies where that rule finds nothing. It separates two blocks that are drawn one after the other, in either order, if all of these hold:

| Condition | What it keeps in rows |
| --- | --- |
| One block has three lines directly below each other | Dates and single values beside a paragraph |
| Its lines would interrupt at least two, and 40%, of the full wrapped lines beside them | Labels that are drawn before all their values |
| No adjacent row has text on both sides of the gutter | A table's cell with a list, beside a cell of prose |

| Input | Before | After |
| --- | --- | --- |
| Sidebars from Chromium that stay contiguous: left, right, two floats, and drawn last | 0 of 5 | 5 of 5 |
| Misplaced values and broken sentences, held out | 3 and 2 | 3 and 2, with equal token counts |
| Pages of the 24 manuals and newsletters that change | | 5, all in the manual of `multicol` |
| Pairs of adjacent words in the former reader's text that those 5 pages lack | 256 | 48 |

The thresholds were chosen once and not tuned, and the conditions were not measured separately. The corpus has no sidebar, so it shows only that tables are unchanged. Sidebars of other producers were not tried.

## Decision

Positions are kept, and the former layout is deleted. The reader has 3,865 lines: formulas, marks and visibility are most of them.

## Remainders

- Columns stay side by side, as with `pdftotext`, if one starts with a note that reaches into the other. Eight pages of the manual of `multicol` still lack more than 12 of the former reader's word pairs.
- A sidebar stays beside its prose if it interrupts few sentences, or if a header or footer within four font sizes has text on both sides of the gutter, as a table's row has. A table of one row without headings can be read as a sidebar and its prose.
- A displayed formula keeps the positions of its parts, so its limits are on lines of their own.
- Text of another direction, such as a rotated heading, follows the page.
