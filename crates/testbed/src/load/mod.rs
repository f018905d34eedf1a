//! The load generator: closed-loop users whose every request is recorded.

mod conversations;
mod prose;
mod record;
mod schedule;
mod script;
mod summary;
mod traffic;

use crate::Endpoint;
use anyhow::Result;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::io::Write;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

pub use conversations::{ConversationLoad, TurnQueue};
pub use prose::Prose;
pub use record::{ChainUse, ChatClient, Outcome, RequestRecord, TurnKind, Usage, get_unix_time};
pub use schedule::{ScheduleOptions, Turn, TurnSchedule};
pub use script::ChatScript;
pub use summary::{Distribution, LoadSummary};
pub use traffic::{ChatUser, create_chat_request, create_message, create_single_turn_request, generate_text};

/// A user waits this long after a failed request.
const RETRY_DELAY: Duration = Duration::from_millis(200);

#[derive(Clone, Debug, clap::Args)]
pub struct LoadOptions {
    /// The number of users, each with at most one request in flight
    #[arg(long = "users", value_name = "N", default_value_t = 6)]
    pub user_count: usize,
    /// Stop after this time
    #[arg(long = "duration", value_name = "SECONDS", default_value_t = 600)]
    pub duration_seconds: u64,
    /// Stop after this many output tokens in all
    #[arg(long = "tokens", value_name = "N", default_value_t = 3000)]
    pub token_limit: u64,
    /// The mean of the exponentially distributed pause between a reply and the next request
    #[arg(long = "think-time", value_name = "SECONDS", default_value_t = 0.0)]
    pub think_seconds: f64,
    /// Lengthen every answer by this many tokens
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub extra_answer_tokens: usize,
    /// Give a request up after this time without an event
    #[arg(long = "event-timeout", value_name = "SECONDS", default_value_t = 600)]
    pub event_timeout_seconds: u64,
    /// Request log-probabilities, which makes the comparison with the reference exact to the bit
    #[arg(long = "logprobs")]
    pub requests_logprobs: bool,
}

impl LoadOptions {
    /// Load without think time or token limit, with log-probabilities.
    pub fn new(user_count: usize, duration_seconds: u64) -> Self {
        Self {
            user_count,
            duration_seconds,
            token_limit: u64::MAX,
            think_seconds: 0.0,
            extra_answer_tokens: 0,
            event_timeout_seconds: 120,
            requests_logprobs: true,
        }
    }

    /// The number of requests in flight at which the main number is measured. With think time that number varies, so
    /// every request-second counts.
    pub fn get_measured_concurrency(&self) -> usize {
        if self.think_seconds > 0.0 { 1 } else { self.user_count }
    }
}

/// Users who are sending requests. Dropping it cancels them.
pub struct RunningLoad {
    users: JoinSet<()>,
    shared: Arc<SharedState>,
}

struct SharedState {
    options: LoadOptions,
    records: Mutex<Vec<RequestRecord>>,
    token_count: AtomicU64,
    /// Users send no further request.
    draining: CancellationToken,
    /// Users also close their open streams.
    cancellation: CancellationToken,
}

impl RunningLoad {
    /// User `i` sends to `endpoints[i % endpoints.len()]`.
    pub fn start_users(endpoints: &[Endpoint], options: &LoadOptions, context_tokens: u32, seed: u64) -> Self {
        let cancellation = CancellationToken::new();
        let shared = Arc::new(SharedState {
            options: options.clone(),
            records: Mutex::default(),
            token_count: AtomicU64::new(0),
            draining: cancellation.child_token(),
            cancellation: cancellation.clone(),
        });
        let mut users = JoinSet::new();
        for (user_index, endpoint) in endpoints.iter().cycle().take(options.user_count).enumerate() {
            let client = ChatClient {
                endpoint: endpoint.clone(),
                event_timeout: Duration::from_secs(options.event_timeout_seconds),
                cancellation: cancellation.clone(),
            };
            let mut user = ChatUser::new(seed, user_index, options.user_count, context_tokens);
            user.extra_answer_tokens = options.extra_answer_tokens;
            let think_random = ChaCha8Rng::seed_from_u64(seed.wrapping_add((user_index as u64) << 32));
            users.spawn(run_user(user, client, think_random, shared.clone()));
        }
        let duration = Duration::from_secs(options.duration_seconds);
        tokio::spawn(async move {
            tokio::time::sleep(duration).await;
            cancellation.cancel();
        });
        Self { users, shared }
    }

    /// The number of chunks with text that all users have received.
    pub fn get_token_count(&self) -> u64 {
        self.shared.token_count.load(Ordering::Relaxed)
    }

    /// Waits for the duration or the token limit, at which open streams are cancelled.
    pub async fn wait_for_limit(self) -> Vec<RequestRecord> {
        self.users.join_all().await;
        std::mem::take(&mut self.shared.records.lock())
    }

    /// Sends no further request, and waits for the open streams.
    pub async fn drain_requests(self) -> Vec<RequestRecord> {
        self.shared.draining.cancel();
        self.wait_for_limit().await
    }
}

async fn run_user(mut user: ChatUser, client: ChatClient, mut think_random: ChaCha8Rng, shared: Arc<SharedState>) {
    let count_token = |_: &RequestRecord| {
        if shared.token_count.fetch_add(1, Ordering::Relaxed) + 1 >= shared.options.token_limit {
            shared.cancellation.cancel();
        }
    };
    loop {
        if shared.options.think_seconds > 0.0 {
            let seconds = shared.options.think_seconds * think_random.sample::<f64, _>(rand_distr::Exp1);
            shared.draining.run_until_cancelled(tokio::time::sleep(Duration::from_secs_f64(seconds))).await;
        }
        if shared.draining.is_cancelled() {
            return;
        }
        let (kind, mut request) = user.create_request();
        if shared.options.requests_logprobs {
            request["logprobs"] = true.into();
        }
        let record = RequestRecord { kind, ..client.observe_request(request, count_token).await };
        let has_failed = record.has_failed();
        if !has_failed {
            user.add_reply(&record.text);
        }
        shared.records.lock().push(record);
        if has_failed {
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }
}

/// Brings the shared system prompts into the server's cache, as on a server that has been in use, then runs the load.
pub async fn run_warm_load(
    endpoints: &[Endpoint],
    options: &LoadOptions,
    context_tokens: u32,
    seed: u64,
) -> Result<Vec<RequestRecord>> {
    let client = ChatClient::new(&endpoints[0], Duration::from_secs(options.event_timeout_seconds));
    send_system_prompts(&client, context_tokens, seed).await?;
    Ok(RunningLoad::start_users(endpoints, options, context_tokens, seed).wait_for_limit().await)
}

async fn send_system_prompts(client: &ChatClient, context_tokens: u32, seed: u64) -> Result<()> {
    for request in ChatUser::new(seed, 0, 1, context_tokens).list_warm_up_requests() {
        client.complete_request(request).await?;
    }
    Ok(())
}

/// Writes one JSON value on each line of `path`.
pub fn write_json_lines<T: serde::Serialize>(path: &Path, values: &[T]) -> Result<()> {
    let mut writer = std::io::BufWriter::new(std::fs::File::create(path)?);
    for value in values {
        serde_json::to_writer(&mut writer, value)?;
        writeln!(writer)?;
    }
    Ok(writer.flush()?)
}
