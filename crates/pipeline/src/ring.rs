//! The frames of a chain, and the links that carry them from stage to stage.

pub mod datagram_relay;
pub mod erasure;
pub mod flow_control;
pub mod frame;
pub mod heartbeat;
pub mod hop_health;
pub mod inline_task;
pub mod link;
mod loss_detector;
pub mod member_link;
pub mod resequencer;
