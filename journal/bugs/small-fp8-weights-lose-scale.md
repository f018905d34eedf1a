# Very small FP8 weights lost their scale

Status: fixed.

**Found by** a model-run tester, at aaf55d4e. Known as a part of G42.

**How it showed.** An FP8 matrix with weights of about 1e-5 gave an error of 33% against Transformers. No published checkpoint is known to have one.

**Cause.** `quantize_block` rounds the Q8_0 scale to F16, where it is subnormal or zero, and computes the codes from the unrounded scale. INT4's scales are rounded likewise.

**Fix.** If the scales of a whole FP8 matrix allow no weight of 2e-3, each block's scale is rounded up before its codes are computed. That holds down to 3e-6. A matrix below that, or an INT4 matrix below 3e-5, is refused by name when it is first read.

**Rejected.** Rounding every block so would change the bytes of real checkpoints, whose files would then no longer supply a selected model. For the same reason, and so that no checkpoint with a decayed expert is refused, an expert's matrix counts only if another of that expert has weights above 8 to compensate.

**Cost.** None for other matrices: the row of scales that is read anyway rules them out. An affected model gets other bytes. Its hashes may be cached, so touch its files and repeat `model set`.

**Test.** `small_fp8_weights_keep_their_values` and `weights_below_every_scale_are_refused_except_in_an_unused_expert` in crates/model/src/tests/safetensors.rs.
