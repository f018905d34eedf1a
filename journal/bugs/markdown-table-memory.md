# One Markdown request allocated gigabytes

Id: F49. Status: fixed.

Found by a model-run test of access control. 70 tables with 512 columns and rows of one cell, 251 kB in all, took more
than 2.5 GB and aborted the node.

**Cause.** `pulldown-cmark` pads each table's short rows with up to 2^18 cells, with no limit for a document, and does
so before its first event. Only the body's size was limited.

**Fix.** `markdown/size.rs` computes an upper bound of the tree's size before the parse: punctuation characters, line
ends, and the cells of every possible table. Beyond 65,536 the route answers 413, and the page shows the answer as plain
text. Trees are built on one thread, so the allocator keeps only one peak.

**Rejected.** Counting elements during the conversion: the library's own tree is complete by then.

**Cost.** An answer with more markup, such as a table of 10 columns and 2,000 rows, is not formatted.

**Tests.** `padded_cells_and_dense_markup_are_refused` and `long_ordinary_answers_are_accepted` in
`crates/api/src/markdown/tests.rs`; "an answer beyond the limits of the Markdown route is shown as plain text" in
`tests/clients/pages/chat.test.js`.
