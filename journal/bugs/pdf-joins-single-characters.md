# The PDF reader joined words of one character

Status: fixed. Widely spaced digits of one number now separate, which positions alone cannot prevent.

**Found by** a model-run tester, at aaf55d4e. Known as G31.

**How it showed.** "Sizes 2 4 6" from pdfTeX became "Sizes 246".

**Cause.** The smallest gap of a run counted as letter spacing, also if every gap was a word space.

**Fix.** A gap of 0.21 em or more counts as letter spacing only if the run has space glyphs, or has three or more letters, no digit, and gaps under 0.3 em. Five glyphs that start with letters may have 0.35 em.

**Cost.** Digits that are spaced by over 0.21 em, in a run without a space, now read as separate numbers, as they look. A model-run tester showed that for a number with `Tc` of 0.25 em, whose glyphs have the same positions as TeX's list of digits.

**Test.** The case "word gaps" of `test_text_is_read_as_it_is_drawn` in tests/clients/media/test_documents.py.
