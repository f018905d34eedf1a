//! The forward pass over a layer range, the paged KV cache, the sampler and the reference.
//!
//! No result depends on the thread count, the instruction set, the other rows of a batch, the chunking of a prompt
//! or the split into stages: threads divide outputs, and every sum has an order fixed by position or index.

mod arena;
mod batch;
mod encoder;
mod error;
mod expert_cache;
mod head;
mod kv_cache;
mod kv_rows;
mod layer;
mod layout;
mod pool;
mod product;
mod profile;
mod reference;
mod rows;
mod sampler;
mod shard;
mod shard_memory;
mod slices;
mod speed;
mod stage;
mod state_cache;
mod streaming_reference;
mod term_sums;
mod workspace;

pub use batch::Segment;
pub use encoder::{EncoderPass, text::TextEncoder, vision::ImageEncoder};
pub use error::EngineError;
pub use expert_cache::{ExpertCache, ExpertReader, ExpertSource, RangeOpener};
pub use kv_cache::PageAccess;
pub use kv_rows::KvRowLayout;
pub use layerpool_grammar::GrammarCompiler;
pub use layerpool_kernels::Isa;
pub use layerpool_types::MAX_LOGIT_ROWS;
pub use pool::{ComputePool, DEFAULT_SPIN_DURATION, MAX_THREAD_COUNT, TaskCounter};
pub use profile::{MAX_CONCURRENT_LOAD_COUNT, build_profile, list_workspace_rows};
pub use reference::{Reference, load_all_shards};
pub use sampler::Sampler;
pub use shard::{LoadedShard, load_pinned_weights, load_selected_bytes, load_shard, select_share_bytes};
pub use speed::{SpeedMeasurement, combine_measured_speeds, measure_speed};
pub use stage::{DraftState, ImageRows, OwnedSegment, StageModel};
pub use streaming_reference::{RecordedAnswer, StreamingReference, divide_answers};
pub use term_sums::{Block, TermSums};
