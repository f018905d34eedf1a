//! Exact arithmetic: a scalar definition and SIMD versions that equal it bit for bit.
