//! The stage worker, the chain scheduler and request routing.
