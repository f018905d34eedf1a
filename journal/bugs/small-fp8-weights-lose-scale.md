# Very small FP8 weights lose their scale

Status: open.

**Found by** a model-run tester, at aaf55d4e. Known as a part of G42.

**How it showed.** An FP8 matrix with weights of about 1e-5 gave an error of 33% against Transformers. No published checkpoint is known to have one.

**Cause.** `quantize_block` rounds the Q8_0 scale to F16, where it is subnormal or zero, and computes the codes from the unrounded scale. INT4's scales are rounded likewise.

**Not attempted yet.** Rounding the scale up before the codes are computed would hold down to weights of about 1e-6. It changes the bytes of every block below 0.008, so the files of a selected FP8 model would no longer supply its shards. It has to be limited to tiles whose largest weight is tiny. A refusal would also reject checkpoints with dead experts.

**Test.** `small_fp8_weights_keep_their_values` in crates/model/src/tests/safetensors.rs is an expected failure.
