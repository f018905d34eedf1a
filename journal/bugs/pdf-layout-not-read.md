# A PDF's shaded cells and the levels of its lists are not read

Status: open. No fix was attempted.

**Found by** a model-run tester, at abf0dd45.

**How it shows.** A schedule whose cells are shaded gives only the names of its tasks. The items of a nested list have no indentation, so an item after an inner list reads as one of it.

**Cause.** A filled rectangle counts as a background, and gets no marker. A line of prose keeps only the indentation of space glyphs, and drawn bullets are omitted.

**Why it is open.** A marker for each shaded cell would also mark striped rows, and indentation by position would indent centered and quoted text. Either changes the text of many files that are read correctly.

**Test.** `test_pages_whose_layouts_mean_different_things_have_different_texts` in tests/clients/media/test_documents.py is the expected failure.
