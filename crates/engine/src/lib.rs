//! The forward pass over a layer range, the paged KV cache, the sampler and the reference.
