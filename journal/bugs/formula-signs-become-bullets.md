# The chat page showed a formula's minus signs as bullets

Status: fixed.

**Found by** a model-run tester, at 910bf054.

**How it showed.** In a displayed formula over several lines, `- 3x^2` became a list item and `> y` a quotation. Code without a fence lost its indentation.

**Cause.** The Markdown parser knows no formulas, and drops the indentation of a paragraph's later lines.

**Fix.** A list or quotation that starts after an open `\[`, `$$` or `\begin` in its paragraph is text, if that delimiter starts its line. Without this condition a price such as "($$)" hid the next list. Outside lists and quotations, lines keep their indentation.

**Test.** `displayed_formula_keeps_its_signs_and_unfenced_code_its_indentation` in crates/api/src/markdown/tests.rs.
