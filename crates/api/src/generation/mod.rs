//! One request, whatever its protocol.
//!
//! It is tokenized (`crate::request`), again if the model changes while it waits (`resubmission`). Its tokens are turned into
//! text (`completion`), and a protocol's encoder writes the text into a streamed or whole response (`response`).

mod choices;
mod completion;
mod fragments;
mod relay;
mod response;
mod resubmission;
mod stop;

pub use choices::Choices;
pub use completion::{Completion, Output, StopReason, ToolCall, Update};
pub use fragments::{ElementBuilder, Fragment, FragmentList};
pub use response::{Encoder, StreamFormat, build_response, collect_response};
pub use resubmission::{BodyParser, Resubmission};
