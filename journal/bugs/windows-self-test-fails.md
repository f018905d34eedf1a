# A node built with MinGW failed its self-test

Status: fixed. It was not run under Wine again.

**Found by** a model-run check of aaf55d4e under Wine.

**How it showed.** The node reported other hashes than the golden ones, and took no layers. With a fused `fmaf`, 21 answers equalled the reference.

**Cause.** Without the CPU's instruction enabled, as in the scalar kernels, `f32::mul_add` calls the C library's `fmaf`, which in MinGW rounds twice.

**Fix.** The scalar kernels call the `libm` crate. The loops that the compiler vectorizes go through `Simd::multiply_add_lane`, which is the instruction in every vector instruction set. Clippy refuses `mul_add` elsewhere in the kernels and the engine.

**Cost.** None. The golden hashes are unchanged.

**Test.** crates/kernels/tests/inexact_fmaf.rs links an `fmaf` that rounds twice, and runs the self-test. It failed before the fix.
