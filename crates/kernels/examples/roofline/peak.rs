//! One core's arithmetic limits, measured with loops of independent multiply instructions and nothing else.

use layerpool_kernels::Isa;

use crate::measure_rate;

/// Multiplications plus additions per second, by operand type.
pub struct PeakRates {
    pub byte_rate: f64,
    pub pair_rate: f64,
    pub float_rate: f64,
}

/// Measures `$instruction`, in which `\r` stands for each of 12 destination registers.
macro_rules! measure_instruction {
    ($operation_count:expr, $zero_register:literal, $instruction:literal) => {{
        const REPEAT_COUNT: usize = 200;
        measure_rate((REPEAT_COUNT * 12 * $operation_count) as f64, || {
            // SAFETY: the caller has checked the instruction set, and the instructions use only clobbered registers.
            unsafe {
                std::arch::asm!(
                    ".irp r,0,1,2,3,4,5,6,7,8,9,10,11,12,13", $zero_register, ".endr",
                    ".rept {}", ".irp r,0,1,2,3,4,5,6,7,8,9,10,11", $instruction, ".endr", ".endr",
                    const REPEAT_COUNT, clobber_abi("C"), options(nomem, nostack)
                );
            }
        })
    }};
}

/// `None` for the scalar definition, which is not meant to be fast.
pub fn measure_peak_rates(isa: Isa) -> Option<PeakRates> {
    assert!(isa.is_supported());
    match isa {
        #[cfg(target_arch = "x86_64")]
        Isa::Avx512 => Some(PeakRates {
            byte_rate: measure_instruction!(128, r"vpxor xmm\r, xmm\r, xmm\r", r"vpdpbusd zmm\r, zmm12, zmm13"),
            pair_rate: measure_instruction!(64, r"vpxor xmm\r, xmm\r, xmm\r", r"vpdpwssd zmm\r, zmm12, zmm13"),
            float_rate: measure_instruction!(32, r"vpxor xmm\r, xmm\r, xmm\r", r"vfmadd231ps zmm\r, zmm12, zmm13"),
        }),
        #[cfg(target_arch = "x86_64")]
        Isa::Avx2 => Some(PeakRates {
            byte_rate: measure_instruction!(64, r"vpxor xmm\r, xmm\r, xmm\r", r"vpmaddubsw ymm\r, ymm12, ymm13"),
            pair_rate: measure_instruction!(32, r"vpxor xmm\r, xmm\r, xmm\r", r"vpmaddwd ymm\r, ymm12, ymm13"),
            float_rate: measure_instruction!(16, r"vpxor xmm\r, xmm\r, xmm\r", r"vfmadd231ps ymm\r, ymm12, ymm13"),
        }),
        #[cfg(target_arch = "aarch64")]
        Isa::Neon => Some(PeakRates {
            byte_rate: measure_instruction!(
                32,
                r"movi v\r\().4s, 0",
                ".arch_extension dotprod\nsdot v\\r\\().4s, v12.16b, v13.16b"
            ),
            pair_rate: measure_instruction!(8, r"movi v\r\().4s, 0", r"smlal v\r\().4s, v12.4h, v13.4h"),
            float_rate: measure_instruction!(8, r"movi v\r\().4s, 0", r"fmla v\r\().4s, v12.4s, v13.4s"),
        }),
        _ => None,
    }
}
