# SmolVLM as GGUF read no images

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as a part of G71.

**How it showed.** With a `llama` file and an `idefics3` projector, `supports_images` was false, and an image got 400.

**Cause.** Only multimodal architectures looked for a projector, and that projector's key and tensor names were not translated.

**Fix.** A model whose vocabulary has Idefics' image token looks for one too, so another `llama` in that directory is unaffected. The scale factor and the projection get their common names. Files of older converters have the two feed-forward matrices swapped, which their shapes show, and no image size, for which the publishers' four tiles are assumed.

**Check.** No published file and no converter was at hand. SmolVLM-256M's real weights were written with the `gguf` package's writer and name tables. llama.cpp read the text in a picture from those files, and layerpool gave the same tokens, with log-probabilities within 0.001 of those from the safetensors.

**Cost.** None. A model that was selected without its tower keeps its source, and reads images after `model set`. That was run with a data directory of 9a8a042d.

**Test.** `projector_of_smolvlm_is_applied_to_its_own_text_model` in crates/model/src/tests/architectures.rs.
