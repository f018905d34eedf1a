# SmolVLM as GGUF reads no images

Status: open.

**Found by** a model-run tester, at aaf55d4e. Known as a part of G71.

**How it showed.** With a `llama` file and an `idefics3` projector, `supports_images` is false, and an image gets 400.

**Cause.** Only multimodal architectures look for a projector, and that projector's key and tensor names are not translated.

**Not attempted.** No file from llama.cpp's converter was at hand to check the result against.

**Test.** `projector_of_smolvlm_is_applied_or_refused` in crates/model/src/tests/architectures.rs is an expected failure.
