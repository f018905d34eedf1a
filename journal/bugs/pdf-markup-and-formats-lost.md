# Strike-outs, rich comments and formatted values of PDFs were lost

Status: fixed.

**Found by** a model-run tester of the clients, at aaf55d4e.

**How it showed.** "Delivery is not free" showed no trace of its struck-out "not". A field that shows 15% gave 0.15, or nothing without a value. A comment with only rich text, and the `ActualText` of outlines, were dropped.

**Cause.** Annotations were described by `Contents` and `V` alone, and `ActualText` needed a glyph.

**Fix.** A strike-out names the text in its areas. A field with a format action or without a value adds its appearance's text. Rich text is parsed as XML. `ActualText` takes the bounds of its drawings.

**Cost.** One dependency, roxmltree.

**Test.** `test_markup_and_other_encodings_of_values_are_read`, `test_field_gives_its_formatted_value_in_the_font_of_its_form` and the case "outlines" in tests/clients/media/test_documents.py.
