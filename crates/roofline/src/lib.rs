//! The hardware's limits, for benchmarks: loops that only read memory or only multiply. A node does not use this crate.

mod arithmetic;
mod memory;
mod rate;

pub use arithmetic::{OperandType, run_arithmetic_loop};
pub use layerpool_kernels::Isa;
pub use memory::{ColdMemory, READ_PATTERNS, ReadPattern};
pub use rate::{ThreadGroup, measure_rate};
