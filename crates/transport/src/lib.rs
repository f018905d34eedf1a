//! Cluster identity, authenticated connections and datagrams.
