//! Instruction sets and their run-time detection.

use std::fmt;
use std::str::FromStr;

/// An instruction set with kernels. Passing one that this CPU lacks to a kernel panics; parsing refuses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Isa {
    Scalar,
    /// AVX2 with FMA and F16C.
    Avx2,
    /// The same with 256-bit dot products, as on Intel Core CPUs since Alder Lake.
    AvxVnni,
    /// AVX-512 F, BW, DQ, VL and VNNI.
    Avx512,
    /// NEON with the dot-product extension.
    Neon,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum IsaError {
    #[error("unknown instruction set {0:?}; expected scalar, avx2, avxvnni, avx512 or neon")]
    Unknown(String),
    #[error("this CPU does not support the {0} kernels; the fastest that it supports is {best}", best = Isa::detect_best())]
    Unsupported(Isa),
}

impl Isa {
    /// Slowest first.
    const ALL: [Isa; 5] = [Isa::Scalar, Isa::Neon, Isa::Avx2, Isa::AvxVnni, Isa::Avx512];

    pub fn detect_best() -> Isa {
        Isa::list_supported().last().unwrap_or(Isa::Scalar)
    }

    /// The instruction sets of this CPU, slowest first.
    pub fn list_supported() -> impl Iterator<Item = Isa> {
        Isa::ALL.into_iter().filter(|isa| isa.is_supported())
    }

    #[inline]
    pub fn is_supported(self) -> bool {
        match self {
            Isa::Scalar => true,
            #[cfg(target_arch = "x86_64")]
            Isa::Avx2 => {
                is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma") && is_x86_feature_detected!("f16c")
            }
            #[cfg(target_arch = "x86_64")]
            Isa::AvxVnni => Isa::Avx2.is_supported() && is_x86_feature_detected!("avxvnni"),
            #[cfg(target_arch = "x86_64")]
            Isa::Avx512 => {
                is_x86_feature_detected!("avx512f")
                    && is_x86_feature_detected!("avx512bw")
                    && is_x86_feature_detected!("avx512dq")
                    && is_x86_feature_detected!("avx512vl")
                    && is_x86_feature_detected!("avx512vnni")
            }
            #[cfg(target_arch = "aarch64")]
            Isa::Neon => std::arch::is_aarch64_feature_detected!("dotprod"),
            _ => false,
        }
    }

    pub fn get_name(self) -> &'static str {
        match self {
            Isa::Scalar => "scalar",
            Isa::Avx2 => "avx2",
            Isa::AvxVnni => "avxvnni",
            Isa::Avx512 => "avx512",
            Isa::Neon => "neon",
        }
    }
}

impl fmt::Display for Isa {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(self.get_name())
    }
}

impl FromStr for Isa {
    type Err = IsaError;

    /// Ignores letter case, surrounding white space and hyphens (`AVX-512`).
    fn from_str(text: &str) -> Result<Isa, IsaError> {
        let name = text.trim().replace('-', "");
        let isa = Isa::ALL.into_iter().find(|isa| isa.get_name().eq_ignore_ascii_case(&name));
        let isa = isa.ok_or_else(|| IsaError::Unknown(text.to_owned()))?;
        if isa.is_supported() { Ok(isa) } else { Err(IsaError::Unsupported(isa)) }
    }
}
