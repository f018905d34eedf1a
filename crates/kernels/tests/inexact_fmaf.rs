//! The kernels in a program whose C library is like MinGW's. It is a program of its own, since it replaces a symbol.

#![cfg(target_os = "linux")]

use layerpool_kernels::{Isa, run_self_test};

/// Rounds the product, and then the sum.
#[unsafe(no_mangle)]
extern "C" fn fmaf(a: f32, b: f32, c: f32) -> f32 {
    a * b + c
}

#[test]
fn self_test_passes_with_an_fmaf_that_rounds_twice() {
    for isa in Isa::list_supported() {
        run_self_test(isa).unwrap();
    }
}
