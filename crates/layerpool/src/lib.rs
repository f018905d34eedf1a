//! Pools the memory of machines on a LAN to serve one language model.
