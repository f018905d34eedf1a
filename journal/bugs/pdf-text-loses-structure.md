# A PDF's text reached the model reordered or incomplete

Status: fixed. Found by a model-run comparison with pypdf, on files from Chromium and ReportLab. Each appeared in two runs, and plain pages were right.

| Input | What the model got, without any error |
| --- | --- |
| Right-to-left text | Its letters in reverse order. pypdf keeps each word |
| A filled form | All labels, and then all values. A checked box is lost. pypdf omits the values |
| A damaged content stream | "[Page 2 has no text]" |
| Indented code; a table with empty cells | No indentation, which pypdf keeps; no sign of the empty cells |

**Cause.** Glyphs were written in the order in which they are drawn, and every gap became one separator. The interpreter skips what it cannot decode, as a viewer does.

**Fix.** [The text is built from positioned lines](../images.md#the-text-of-a-pdf), and damage that can be detected is a 400 that names the page.

**Tests.** `test_right_to_left_text_has_its_logical_order` and the three after it in tests/clients/media/test_documents.py.

**Fixed from the same check.** A superscript joined its number (10³ became 103), overprinted glyphs were doubled (125 became 112255), a truncated file was accepted,
and a text document in a tool result arrived as escaped JSON.
