//! Discovery, gossip and link probing.
