//! The verified shard cache and shard transfer.
