# BERT models whose norms are named `gamma` and `beta` were refused

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as a part of G71.

**How it showed.** `model add` of a model that sentence-transformers had made from bert-base-cased failed with a missing tensor.

**Cause.** Transformers renames these suffixes as it loads, and the reader did not.

**Fix.** Two more replacements of names.

**Cost.** None.

**Test.** `norms_may_be_named_gamma_and_beta` in crates/model/src/tests/text_encoder.rs.
