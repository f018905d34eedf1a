//! Checks the kernels against known hashes.

use crate::Isa;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the {isa} kernel for {kernel} gave hash {actual:#018x}; expected {expected:#018x}")]
pub struct SelfTestError {
    pub isa: Isa,
    pub kernel: String,
    pub actual: u64,
    pub expected: u64,
}

/// Runs every kernel on seeded data and compares the results with known hashes. Takes a few milliseconds.
pub fn run_self_test(isa: Isa) -> Result<(), SelfTestError> {
    todo!()
}
