# A restart deleted last copies to make room for a tokenizer

Status: fixed. Known as G7.

**Found by** a model-run tester.

**How it showed.** A node with a full disk had the only copy of the default model. After `model add` elsewhere and a restart, it deleted layers, and the model never served again.

**Cause.** Pins were set only from a confirmed state, but tokenizers were fetched from the stored one. Without pins, a fetch took every other file for that of a former model.

**Fix.** The store evicts nothing from its start until it has the pins of a confirmed state, nor while that state is unconfirmed again. It also waits for the manifest of a retained model that a peer announces, since models can share files.

**Cost.** A fetch that needs room waits for the confirmation.

**Test.** `fetch_evicts_nothing_until_the_current_models_are_known` in crates/store/tests/exchange/copies.rs. The harness of that suite now sets empty pins at the start, which its tests of eviction had assumed. No assertion changed.
