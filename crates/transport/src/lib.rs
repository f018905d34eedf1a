//! Cluster identity, authenticated connections and datagrams. This crate knows no message contents.
//!
//! A node is its Ed25519 key. Connections are TLS 1.3 with raw public keys on both sides, and datagrams are encrypted
//! under a key that only their two nodes can derive. A key belongs to the cluster if the committed [`Admission`] lists
//! it or if it comes with a token made from the join secret, and never once it is revoked.

mod address_book;
mod admission;
mod buffered_socket;
mod clock;
mod connection;
mod credentials;
mod datagram;
mod endpoint;
mod error;
#[cfg(any(test, fuzzing))]
pub mod fuzzing;
mod handshake;
mod identity;
mod interfaces;
mod join_code;
mod link_local;
mod message;
mod pairing;
mod pending_handshakes;
mod service;
mod storage;
pub mod testing;
mod tls;
mod tunnel;

pub use address_book::Path;
pub use admission::Admission;
pub use clock::{Clock, compute_next_tick};
pub use connection::Connection;
pub use credentials::{ClusterCredentials, ClusterSecret};
pub use datagram::{Datagram, MAX_DATAGRAM_PAYLOAD_BYTES};
pub use endpoint::Transport;
pub use error::{ConnectError, Incompatibility};
pub use identity::Identity;
pub use interfaces::{Interface, list_interfaces};
pub use join_code::{JoinCode, JoinCodeError};
pub use link_local::{MultiLinkListener, connect_on_any_link};
pub use message::{read_message, write_message};
pub use pairing::{PairingCode, PairingCodeError};
pub use service::{Service, TrafficCounts};
pub use storage::{read_state_file, write_state_file};

/// Nodes talk only to nodes of the same wire version. Increment it with any incompatible change to any message.
pub const WIRE_VERSION: u8 = 13;

/// The default TCP and UDP port of a node.
pub const DEFAULT_PORT: u16 = 7181;
