# Freed page buffers stayed resident

Id: F53. Status: fixed.

**Found by** a model-run test of the cache.

**How it showed.** Reading stored pages took 190 to 400 MB beyond the budget, and kept it.

**Cause.** Each read and write allocates a buffer of a page. After the first is freed, glibc raises its threshold for
`mmap` to that size, and keeps later buffers in the arena of each of the 12 disk threads.

**Fix.** The program fixes the threshold at 256 KiB with `mallopt`, so that every larger buffer returns to the system.

**Cost.** Each such allocation now takes a system call and page faults. The effect on speed was not measured.

**Test.** `large_buffer_is_mapped_after_a_larger_one_was_freed` in `crates/platform/src/heap.rs`. It covers the setting, and
[another test](ordinary-load-exceeds-overhead.md) covers its call in `main`.
