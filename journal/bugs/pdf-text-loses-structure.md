# A PDF's text can reach the model reordered or incomplete

Status: open. Found by a model-run comparison with pypdf, on files from Chromium and ReportLab. Each appeared in two runs, and plain pages were right.

| Input | What the model gets, without any error |
| --- | --- |
| Right-to-left text | Its letters in reverse order. pypdf keeps each word |
| A filled form | All labels, and then all values. A checked box is lost. pypdf omits the values |
| A damaged content stream | "[Page 2 has no text]" |
| Indented code; a table with empty cells | No indentation, which pypdf keeps; no sign of the empty cells |

**Cause.** `crates/media/src/pdf.rs` emits glyphs in the order in which they are drawn, and reduces every gap to one separator. Its interpreter returns no error for a stream that it cannot decode.

**Remedy.** Send such a document as text, or its pages as images.

**Fixed from the same check.** A superscript joined its number (10³ became 103), overprinted glyphs were doubled (125 became 112255), a truncated file was accepted,
and a text document in a tool result arrived as escaped JSON.
