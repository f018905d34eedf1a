# The PDF reader changed exponents and fractions, and read invisible text

Status: fixed. [Text below an image](pdf-drawings-not-read.md) and [further formulas](pdf-fixes-move-text.md) have files of their own.

**Found by** a model-run tester, at aaf55d4e. Known as G33.

**How it showed.** 10 to the power of -3 became "10-3", and three and a half "3^1". Text in bitmap fonts became U+FFFD with status 200. Text outside the page was read.

**Cause.** Only a raised digit after a digit was marked. One readable character made a page count as text. Clips and page boxes were ignored.

**Fix.** Smaller raised digits, signs and letters after a number get `^`. Glyphs above and below a tight bar within a line become `a/b`. A page whose glyphs mostly name no character is marked, and a file with only such pages is refused. Guessing from the codes was rejected, since TeX's text and math fonts use the same codes. `visibility.rs` drops glyphs outside the clip or crop box, and white or invisible ones with nothing behind them. A scan's transcript has its image behind it. A model-run tester showed that the first version dropped white text on a vertical stroke, on another glyph and in a stamp; all three now count as backdrops.

**Cost.** A footnote mark reads as `^1`.

**Test.** The tests of drawn text, of invisible text and of a font without characters in tests/clients/media/test_documents.py.
