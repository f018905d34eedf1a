# The PDF reader joined words of one character, and then split spaced words

Status: partly fixed. Digits whose spacing a file leaves ambiguous are marked.

**Found by** a model-run tester, at aaf55d4e. Known as G31.

**How it showed.** "Sizes 2 4 6" from pdfTeX became "Sizes 246". After the first fix, a number with `Tc` of 0.25 em became "1 2 0 4 5 0". Chromium's `letter-spacing` of 0.2 em had always given "C o d e A B 1 2".

**Cause.** The smallest gap of a run counted as letter spacing, also if every gap was a word space. Positions alone cannot tell the two apart, and the interpreter reports nothing else.

**Fix.** By positions, a gap of 0.21 em or more is letter spacing only if the run has space glyphs, or has three or more letters, no digit, and gaps under 0.3 em. Five glyphs that start with letters may have 0.35 em. `spacing.rs` adds what the operators say, as marked content that the interpreter passes on. Chromium and LibreOffice write every space as a glyph, so the median gap within one of their text objects is spacing. In files of programs that lay out text themselves, so is a `Tc` of 0.15 to 0.6 em on a string of three or more bytes.

Cells without padding joined "4" and "1800" across a border of one pixel. A number that starts a text object 0.04 em or more after the previous one is now a word of its own, unless its neighbors have the same spacing.

**The ambiguous case.** groff writes the list "1 2 3 4 5 6" as `2.5 0 (123456) ashow`, which is also how PostScript spaces one number. Ghostscript turns `ashow` into `Tc`, so one file stands for both texts. Other programs convert or merge such output, so an unknown producer counts as one of them. Those files are read as they look: a split keeps every digit apart, and a join would invent a number. Text in a form XObject is also judged by positions alone. In both cases, a note at the top of the page quotes each run of three or more evenly spaced digits, and says that it may be one number or several.

**Cost.** Each page's operators are parsed once more.

**Test.** The case "word gaps" of `test_text_is_read_as_it_is_drawn`, and the tests of spaced digits, of letter spacing and of Ghostscript in tests/clients/media/test_documents.py.

**Remainder.** The digits still read as separate numbers, with a note. `test_number_that_ghostscript_spaces_keeps_its_value` is the expected failure. It cannot pass together with the test of the list, whose file has the same operators.
