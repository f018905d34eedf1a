//! What a record of the store means. Its encoding is a stored format.

use crate::caller::Caller;
use crate::error::ApiError;
use crate::protocols::{BatchEndpoint, EarlierModel};
use axum::http::StatusCode;
use layerpool_jobs::{Content, Rank, Record, StoreError, Version};
use layerpool_types::{JobId, ModelNameHash};
use serde::{Deserialize, Serialize};
use std::time::UNIX_EPOCH;

/// How long a job or a file is kept, unless its owner asks for less.
pub const RETENTION_SECONDS: u64 = 30 * 86_400;
pub const RESPONSE_PREFIX: &str = "resp_";
pub const FILE_PREFIX: &str = "file-";
pub const BATCH_PREFIX: &str = "batch_";
pub const ANSWER_PREFIX: &str = "";
const TIME_BYTES: usize = 6;

/// A decoded record.
#[derive(Clone)]
pub struct Job {
    pub id: JobId,
    pub rank: Rank,
    pub details: Details,
    pub contents: Contents,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Details {
    /// From `Caller::derive_job_caller`.
    pub caller: Caller,
    pub created_unix_seconds: u64,
    pub expires_unix_seconds: u64,
    pub end: Option<End>,
    pub kind: Kind,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct End {
    pub unix_seconds: u64,
    pub outcome: Outcome,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Outcome {
    Completed,
    Cancelled,
    /// With the JSON of an HTTP error.
    Failed(String),
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Kind {
    Response(ResponseDetails),
    File { name: String },
    Batch(BatchDetails),
    ChatAnswer,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ResponseDetails {
    /// A JSON number.
    pub seed: String,
    pub model: EarlierModel,
    pub is_stored: bool,
    /// Of the attempts that may have shown output to a client.
    pub attempt_count: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct BatchDetails {
    pub endpoint: BatchEndpoint,
    pub model: Option<EarlierModel>,
    /// The added models at its creation. No other model answers a line that names one.
    pub added_names: Vec<ModelNameHash>,
    pub deadline_unix_seconds: u64,
    pub output_retention_seconds: u64,
    pub request_count: u32,
    pub progress: BatchProgress,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct BatchProgress {
    pub completed_count: u32,
    /// Includes `expired_count`.
    pub failed_count: u32,
    pub expired_count: u32,
    pub input_tokens: u64,
    pub cached_tokens: u64,
    pub output_tokens: u64,
    pub reasoning_tokens: u64,
}

#[derive(Clone, Default, PartialEq, Eq)]
pub struct Contents {
    /// The fields of the JSON object that never change.
    pub description: Content,
    /// A request's body or a batch's lines, until the job ends. A file's bytes.
    pub input: Content,
    /// A response's JSON, a batch's output file, or an encrypted answer.
    pub output: Content,
    /// A batch's error file.
    pub errors: Content,
    /// A response's stream events. For a batch, the index of each request that has a result, as a little-endian `u32`.
    pub log: Content,
}

/// Ids sort by their time, so a list can continue after one that has been deleted.
pub fn generate_id() -> JobId {
    let milliseconds = (UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64).to_be_bytes();
    let mut id = JobId(rand::random());
    id.0[..TIME_BYTES].copy_from_slice(&milliseconds[milliseconds.len() - TIME_BYTES..]);
    id
}

impl Job {
    /// It expires after `lifetime_seconds`, or earlier.
    pub fn new(id: JobId, caller: &Caller, kind: Kind, contents: Contents, lifetime_seconds: u64) -> Self {
        let created_unix_seconds = crate::get_unix_seconds();
        let rank = if matches!(kind, Kind::Response(_) | Kind::Batch(_)) { Rank::Active } else { Rank::Final(0) };
        let expires_unix_seconds = created_unix_seconds + lifetime_seconds;
        let details = Details {
            caller: caller.derive_job_caller(id),
            created_unix_seconds,
            expires_unix_seconds,
            end: None,
            kind,
        };
        Self { id, rank, details, contents }
    }

    /// `None` for a deleted record.
    pub fn decode_record(record: &Record) -> Option<Self> {
        let [description, input, output, errors, log] = record.contents.clone().try_into().ok()?;
        let contents = Contents { description, input, output, errors, log };
        Some(Self {
            id: record.id,
            rank: record.version.rank,
            details: postcard::from_bytes(&record.details).ok()?,
            contents,
        })
    }

    pub fn encode_new_record(self, owner: [u8; 32]) -> Record {
        let (purge_unix_seconds, account) = (self.details.expires_unix_seconds, self.details.caller.get_queue_key());
        let (version, contents, details) = Default::default();
        let empty_record = Record { id: self.id, version, purge_unix_seconds, account, owner, contents, details };
        self.encode_record(&empty_record)
    }

    /// The successor of `earlier`.
    pub fn encode_record(self, earlier: &Record) -> Record {
        let Contents { description, input, output, errors, log } = self.contents;
        Record {
            version: Version { rank: self.rank, ..earlier.version },
            contents: vec![description, input, output, errors, log],
            details: postcard::to_stdvec(&self.details).expect("plain data always serializes"),
            ..*earlier
        }
    }

    pub fn is_expired(&self) -> bool {
        crate::get_unix_seconds() >= self.details.expires_unix_seconds
    }

    pub fn get_outcome(&self) -> Option<&Outcome> {
        self.details.end.as_ref().map(|end| &end.outcome)
    }

    /// Returns `None` if the job has ended before.
    pub fn end_job(mut self, outcome: Outcome) -> Option<Self> {
        /// For a response with `store: false`.
        const UNSTORED_RETENTION_SECONDS: u64 = 3600;
        let unix_seconds = crate::get_unix_seconds();
        let retention_seconds = match &self.details.kind {
            _ if self.rank != Rank::Active => return None,
            Kind::Response(ResponseDetails { is_stored: false, .. }) => UNSTORED_RETENTION_SECONDS,
            _ => RETENTION_SECONDS,
        };
        self.details.expires_unix_seconds = self.details.expires_unix_seconds.min(unix_seconds + retention_seconds);
        (self.rank, self.details.end) = (Rank::Final(0), Some(End { unix_seconds, outcome }));
        self.contents.input = Content::default();
        Some(self)
    }
}

impl Outcome {
    pub fn from_error(error: &ApiError) -> Self {
        Self::Failed(error.build_body().to_string())
    }
}

impl From<StoreError> for ApiError {
    fn from(error: StoreError) -> Self {
        let (status, code) = match error {
            StoreError::Unavailable | StoreError::PartMissing => (StatusCode::SERVICE_UNAVAILABLE, "unavailable"),
            StoreError::DiskFailed(_) => (StatusCode::INSUFFICIENT_STORAGE, "insufficient_storage"),
            StoreError::LimitExceeded(_) => (StatusCode::FORBIDDEN, "quota_exceeded"),
        };
        Self::new(status, code, error.to_string())
    }
}

impl Kind {
    /// What precedes the id in a client's name for the job.
    pub fn get_prefix(&self) -> &'static str {
        match self {
            Self::Response(_) => RESPONSE_PREFIX,
            Self::File { .. } => FILE_PREFIX,
            Self::Batch(_) => BATCH_PREFIX,
            Self::ChatAnswer => ANSWER_PREFIX,
        }
    }
}
