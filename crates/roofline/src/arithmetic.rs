//! Loops that only execute independent multiply-add instructions.

use layerpool_kernels::Isa;

#[derive(Clone, Copy)]
pub enum OperandType {
    Integer8,
    Integer16,
    Float32,
}

/// Repeats `$instruction`, in which `\r` stands for each of 12 destination registers, and gives the operations done.
macro_rules! repeat_instruction {
    ($operation_count:expr, $instruction:literal) => {{
        const REPEAT_COUNT: usize = 40;
        const LOOP_COUNT: usize = 500;
        for _ in 0..LOOP_COUNT {
            // SAFETY: the caller has checked the instruction set, and the instructions use only clobbered registers.
            unsafe {
                std::arch::asm!(
                    ".irp r,0,1,2,3,4,5,6,7,8,9,10,11,12,13",
                    #[cfg(target_arch = "x86_64")]
                    r"vpxor xmm\r, xmm\r, xmm\r",
                    #[cfg(target_arch = "aarch64")]
                    ".arch_extension dotprod\nmovi v\\r\\().4s, 0",
                    ".endr",
                    ".rept {}",
                    #[cfg(target_arch = "x86_64")]
                    ".irp r,0,1,2,3,4,5,6,7,8,9,10,11",
                    #[cfg(target_arch = "aarch64")]
                    ".irp r,v0.4s,v1.4s,v2.4s,v3.4s,v4.4s,v5.4s,v6.4s,v7.4s,v8.4s,v9.4s,v10.4s,v11.4s",
                    $instruction, ".endr", ".endr",
                    const REPEAT_COUNT, clobber_abi("C"), options(nomem, nostack)
                );
            }
        }
        LOOP_COUNT * REPEAT_COUNT * 12 * $operation_count
    }};
}

/// Returns the number of multiplications plus additions. Where no instruction does both, the loop has the fewest that
/// multiply and accumulate.
pub fn run_arithmetic_loop(isa: Isa, operand_type: OperandType) -> usize {
    use OperandType::*;
    assert!(isa.is_supported());
    #[cfg(target_arch = "x86_64")]
    match (isa, operand_type) {
        (Isa::Avx512, Integer8) => repeat_instruction!(128, r"vpdpbusd zmm\r, zmm12, zmm13"),
        (Isa::Avx512, Integer16) => repeat_instruction!(64, r"vpdpwssd zmm\r, zmm12, zmm13"),
        (Isa::Avx512, Float32) => repeat_instruction!(32, r"vfmadd231ps zmm\r, zmm12, zmm13"),
        (Isa::AvxVnni, Integer8) => repeat_instruction!(64, r"{{vex}} vpdpbusd ymm\r, ymm12, ymm13"),
        (Isa::AvxVnni, Integer16) => repeat_instruction!(32, r"{{vex}} vpdpwssd ymm\r, ymm12, ymm13"),
        (Isa::Avx2, Integer8) => repeat_instruction!(64, r"vpmaddubsw ymm14, ymm12, ymm13; vpaddw ymm\r, ymm\r, ymm14"),
        (Isa::Avx2, Integer16) => repeat_instruction!(32, r"vpmaddwd ymm14, ymm12, ymm13; vpaddd ymm\r, ymm\r, ymm14"),
        (Isa::Avx2 | Isa::AvxVnni, Float32) => repeat_instruction!(16, r"vfmadd231ps ymm\r, ymm12, ymm13"),
        _ => unreachable!("{isa} has no roofline"),
    }
    #[cfg(target_arch = "aarch64")]
    match (isa, operand_type) {
        (Isa::Neon, Integer8) => repeat_instruction!(32, r"sdot \r, v12.16b, v13.16b"),
        (Isa::Neon, Integer16) => repeat_instruction!(8, r"smlal \r, v12.4h, v13.4h"),
        (Isa::Neon, Float32) => repeat_instruction!(8, r"fmla \r, v12.4s, v13.4s"),
        _ => unreachable!("{isa} has no roofline"),
    }
}
