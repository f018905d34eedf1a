# One algorithm for every instruction set

## The problem

A chain mixes CPUs, and the output must equal a single machine's bit for bit. Existing engines let the vector width,
the batch size and the thread count choose the order of floating-point sums. We need 15 tensor types on five
instruction sets, which as separate kernels would be 75 chances to differ.

## What we built

**Lanes are independent outputs.** A vector holds the same columns of 4, 8 or 16 matrix rows, so no sum ever crosses
lanes and the width cannot change a result. The few real reductions (norms, softmax) have 16 partial sums at every
width.

**The scalar definition is the one-lane instance of the same code.** Each kernel is generic over the `Simd` trait, and
an instruction set is a file of about 100 lines of one-line operations. The first run of all 15 types gave equal bits on
scalar, AVX2 and AVX-512, and so did the first run of NEON under emulation. AVX-VNNI was added later in about 30 lines,
and gave about 1.7 times the AVX2 rate for batches of Q8_0 (separate runs).

The weakness of sharing code is that a mistake in the algorithm is the same everywhere. So the tests also compare each
kernel with plain `f64` arithmetic, and the decoding of all 15 types was compared once with `gguf.quants.dequantize`
from the `gguf` Python package on 8,192 random values each: all were equal.

**The twelve quantized types are one format with parameters:** `weight = scale * subscale * (code - offset) + minimum *
subminimum`. One packing rule serves codes and subscales of 2 to 8 bits: the first fields take the low bits of a byte
each, and the others follow one another through the spare high bits. Unpacking 6-bit codes then averages 2.25
operations for each vector, where separate planes of 4 and 2 bits would take about 3.5. Packed size equals file size,
except for IQ4_XS (1.5% more).

**One input format.** llama.cpp gives the K types an input scale for each 256 columns, which would save about 1.5 of 11
multiply-port operations in Q4_K. We kept one scale for each 32 columns: a Q4_K_M layer mixes types, so its input is
quantized once, and the finer scale is more accurate. The alternative was counted, not built.

## What the compiler got wrong

- LLVM turned "broadcast from memory, then shift" into "load, shift, broadcast from a register", one more shuffle for each
  row and block. An empty `asm!` on the broadcast value stops it.
- With `pure` assembly, LLVM reordered the AVX2 attention tile and spilled its sums. Ordered (not `pure`) assembly made
  AVX2 attention 14 to 24% faster at long contexts.
- Removing `pure` from the empty barrier too was a mistake that reached the main branch for a few minutes: its unused
  calls were no longer deleted, and batched products lost 10% on AVX-512 and up to 23% on AVX2.
- The F16 tile on AVX2 kept six broadcasts live and spilled. Loading the weights first doubled it (43 to about 90 GOP/s).
- Byte loops were vectorized badly or not at all. Shifting and masking 64-bit words took the packing of Q2_K, Q3_K and
  Q5_K from 0.3-0.6 to 2.3-5.2 GB/s, in separate runs, and sped up input quantization by 1.4 to 1.5 times.

## Measuring on shared cores

Our machines are virtual, and a core's other hardware thread is usually busy. The same binary varied by a factor of two
between consecutive runs, which hid the regression above. Comparisons became repeatable to about 2% once each variant
was a shared library in one process, called in turn for 0.3 ms each, and we took the median of the ratios. The ratios in
the kernel journals come from that method unless they say otherwise. The `roofline` example alternates between a kernel
and its limits for the same reason.
