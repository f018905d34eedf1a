//! The path of a request from the client's node to the first stage of a chain.

pub mod chain_selection;
pub mod name_resolver;
pub mod open_streams;
pub mod output_copies;
pub mod request_server;
pub mod retry_drafts;
pub mod router;
pub mod table;
pub mod tile_transfer;
