# Text with rare combining marks got other tokens than in Transformers

Status: fixed.

**Found by** a model-run tester, as a lead: 51 of 1,561 embeddings of MiniLM differed.

**Cause.** Transformers' `tokenizers` has the categories of Unicode 8 and the normalization of Unicode 9. Later tables have over 400 more marks, which were stripped here, and more punctuation and format characters. Normalization form C, which Qwen applies, also ordered the later marks differently.

**Fix.** The tokenizers use the same two crates for these tables.

**Cost.** The embeddings of such text change, as do Qwen's tokens for a later mark beside another mark.

**Test.** `characters_have_the_categories_that_transformers_knows` in crates/model/src/tests/text_encoder.rs.
