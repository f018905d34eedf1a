# A PDF's shaded cells and the levels of its lists were not read

Status: fixed. The color of a cell that has text is still not read.

**Found by** a model-run tester, at abf0dd45.

**How it showed.** A schedule whose cells are shaded gave only the names of its tasks. The items of a nested list had no indentation, so an item after an inner list read as one of it.

**Cause.** A filled rectangle counted as a background, and got no marker. A line of prose kept only the indentation of space glyphs, and drawn bullets are omitted.

**Fix.** [The text keeps its positions](../pdf-layout.md), and so its indentation. A fill beside text that contains none is written as `[Shaded #0000ff    ]` over its width, unless a fill of that color in its row has text, as in a striped table.

**Tests.** `test_pages_whose_layouts_mean_different_things_have_different_texts` and `test_empty_shaded_cell_is_below_its_heading_and_a_striped_row_has_no_marker` in tests/clients/media/test_documents.py.
