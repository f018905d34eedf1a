//! Shaped network namespaces, load, faults and benchmarks.
