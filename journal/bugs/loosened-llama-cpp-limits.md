# The limits of the comparison with llama.cpp were raised

Id: KB40. Status: fixed.

**Found by** a model's review of changed tests. For Q8_0, the median divergence went from 5e-3 to 2e-2 and the mean from 2e-2 to 5e-2. For F32, the mean went from 1e-3 to 3e-3.

**Cause.** Rounding selects another expert at a few positions. All models got the limits that only mixtures of experts needed.

- In F32, llama.cpp's F16 cache did most of the rounding. With an F32 cache, the largest mean falls from 1.3e-3 to 3.0e-4.
- In Q8_0, the commit blamed the sum of both programs' rounding. With the build that CI uses it is nearly all the engine's: against llama.cpp on the dequantized
  file, `qwen3moe` has a median of 6.0e-3 instead of 6.4e-3. The [larger step](loosened-matrix-bounds.md) of its inputs is a real cost in accuracy.

**Fix.** llama.cpp gets an F32 cache, and every architecture has the original limits again. In Q8_0 they apply with all experts active, which computes the same products without
a selection. The largest median is then 2.8e-3, and the largest mean 3.3e-3. F32 checks the selection, with its tighter median of 3e-6.

Q8_0 with two of eight experts remains as a further case with the raised limits. It measures up to 6.5e-3 and 2.9e-2, and cannot meet the original ones without new numerics.

**Cost.** Five more comparisons in CI. No result bit changed.

**Test.** `synthetic_models_agree_with_llama_cpp`. With input steps that are 1.46 times too large, every Q8_0 case passes the raised limits, and two fail the restored ones.
