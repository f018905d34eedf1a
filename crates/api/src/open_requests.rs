//! The generation requests that are open on this node: their progress, their limits and their cancellation.

use crate::caller::Caller;
use crate::capacity::{CONNECTION_BYTES, Capacity};
use crate::error::ApiError;
use crate::key_usage::{KeyUsage, KeyUsageTable};
use axum::http::StatusCode;
use layerpool_types::{GenerationError, GenerationEvent, PrefillProgress, WaitReason};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::sync::{Notify, SetOnce};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

/// One caller may hold this many times what remains free of a limit: 80% of it alone, and never all of it.
const MAX_SHARE_OF_FREE: u64 = 4;
/// The same for the output of requests that are already admitted, so that admission stops before a running request fails.
const MAX_OUTPUT_SHARE_OF_FREE: u64 = 16;
/// A request's output is charged but never refused up to this size: 16,000 tokens of text, or a backlog of 1,000.
const MIN_OUTPUT_BYTES: u64 = 64 << 10;
/// A request's speed is measured over one to two of these.
const SPEED_INTERVAL: Duration = Duration::from_secs(5);
/// Several summaries must fit one datagram.
const MAX_MODEL_NAME_BYTES: usize = 64;
const MAX_FIRST_TOKEN_COUNT: usize = 32;

#[derive(Default)]
pub struct OpenRequests {
    /// Oldest first.
    requests: Mutex<Vec<Weak<OpenRequest>>>,
    arrivals: Notify,
    /// Of the requests that have entered through this node.
    pub key_usage: Arc<KeyUsageTable>,
    /// The number of `AdmissionBlock`s.
    block_count: AtomicUsize,
    /// Since the last `take_first_token_times`.
    first_token_seconds: Arc<Mutex<Vec<f32>>>,
}

/// The node refuses new requests until this is dropped.
pub struct AdmissionBlock(Arc<OpenRequests>);

impl Drop for AdmissionBlock {
    fn drop(&mut self) {
        self.0.block_count.fetch_sub(1, Ordering::SeqCst);
    }
}

/// A request is open until the last reference to this is dropped.
pub(crate) struct OpenRequest {
    pub id: u64,
    /// See `OpenRequests::open_overflow_request`.
    pub is_overflow: bool,
    caller: Caller,
    key_usage: Arc<KeyUsageTable>,
    first_token_seconds: Arc<Mutex<Vec<f32>>>,
    start_time: Instant,
    progress: Mutex<RequestProgress>,
    cancellation: SetOnce<ApiError>,
}

#[derive(Default)]
struct RequestProgress {
    /// `None` before the request is validated, and after its generation has ended.
    state: Option<RequestState>,
    /// This node has ended the generation with an error.
    is_aborted: bool,
    /// Closes the connection. Present while the client has exceeded the write timeout.
    eviction_token: Option<CancellationToken>,
    queue_position: Option<u32>,
    /// The latest event has said that no chain can run the request.
    lacks_chain: bool,
    /// It is queued or computed, or its model is loading.
    is_progressing: bool,
    model_name: String,
    prompt_tokens: u32,
    prompt_progress: Option<PromptProgress>,
    output_tokens: u32,
    /// The most that `output_tokens` has been. A resumed stream repeats tokens, which count only once.
    counted_tokens: u32,
    charged_bytes: u64,
    /// `charged_bytes` are outside the limit. One request at a time can have this, so that the largest valid request is
    /// possible, and takes nothing from other callers.
    is_exempt: bool,
    /// Of output that is not yet written to the client.
    output_bytes: u64,
    /// Two times at which a token arrived, the older first, each with the value of `output_tokens`.
    speed_samples: Option<[(Instant, u32); 2]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RequestState {
    Waiting,
    Prefilling,
    Generating,
}

/// What nodes tell each other about a request. It holds none of the request's text.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RequestSummary {
    pub id: u64,
    pub queue_key: u64,
    pub user: String,
    /// At most `MAX_MODEL_NAME_BYTES` of the name.
    pub model: String,
    pub state: RequestState,
    pub queue_position: Option<u32>,
    pub elapsed_seconds: f32,
    pub prompt_tokens: u32,
    pub output_tokens: u32,
    pub tokens_per_second: Option<f32>,
    pub prompt_progress: Option<PromptProgress>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PromptProgress {
    pub done_percent: u8,
    /// `None` until a rate has been measured.
    pub remaining_seconds: Option<f32>,
}

impl OpenRequests {
    /// In seconds, for the first requests that have got a token since the previous call.
    pub fn take_first_token_times(&self) -> Vec<f32> {
        std::mem::take(&mut self.first_token_seconds.lock())
    }

    /// The requests that wait or run.
    pub fn list_summaries(&self) -> Vec<RequestSummary> {
        self.list_requests().iter().filter_map(|request| request.build_summary()).collect()
    }

    pub fn block_admission(self: &Arc<Self>) -> AdmissionBlock {
        self.block_count.fetch_add(1, Ordering::SeqCst);
        AdmissionBlock(self.clone())
    }

    pub fn is_admission_blocked(&self) -> bool {
        self.block_count.load(Ordering::SeqCst) > 0
    }

    /// The requests whose response is not yet written to its socket in full, without those that were cancelled or have
    /// a stalled client.
    pub fn count_unaborted_requests(&self) -> usize {
        let is_unaborted = |progress: &RequestProgress| !progress.is_aborted && progress.eviction_token.is_none();
        self.list_requests().iter().filter(|request| is_unaborted(&request.progress.lock())).count()
    }

    pub(crate) fn count_requests(&self) -> usize {
        self.list_requests().len()
    }

    /// Returns at once if a request was validated since the previous call.
    pub async fn wait_for_arrival(&self) {
        self.arrivals.notified().await;
    }

    /// Ends request `id` with an error. Returns whether it was open.
    pub fn cancel_request(&self, id: u64) -> bool {
        // Not 409, on which the OpenAI SDKs retry.
        let error = ApiError::new(StatusCode::GONE, "request_cancelled", "an administrator cancelled this request");
        self.list_requests().iter().find(|request| request.id == id).map(|each| each.cancellation.set(error)).is_some()
    }

    /// Ends each request with `error` that is older than `min_age`, has no token yet and waits for a chain.
    pub fn fail_requests_without_chain(&self, min_age: Duration, error: &GenerationError) {
        for request in self.list_requests().iter().filter(|request| request.start_time.elapsed() >= min_age) {
            let progress = request.progress.lock();
            if progress.lacks_chain && progress.output_tokens == 0 {
                _ = request.cancellation.set(error.clone().into());
            }
        }
    }

    /// Ends each request for whose key `find_error` returns an error.
    pub(crate) fn cancel_by_key(&self, find_error: impl Fn(layerpool_types::KeyId) -> Option<ApiError>) {
        for request in self.list_requests() {
            if let Some(error) = request.caller.key_id.and_then(&find_error) {
                _ = request.cancellation.set(error);
            }
        }
    }

    pub(crate) fn open_request(&self, caller: &Caller, max_count: usize) -> Result<Arc<OpenRequest>, ApiError> {
        self.insert_request(caller, false, |requests| check_count_share(requests, caller, false, max_count as u64))
    }

    /// Opens a request beyond `Capacity::request_count`. Its connection is charged like a prompt, and must leave the
    /// connection table. It must not use a second descriptor while it waits.
    pub(crate) fn open_overflow_request(
        &self,
        caller: &Caller,
        capacity: Capacity,
    ) -> Result<Arc<OpenRequest>, ApiError> {
        self.insert_request(caller, true, |requests| {
            check_count_share(requests, caller, true, capacity.overflow_count as u64)?;
            check_byte_share(requests, caller, CONNECTION_BYTES, capacity.prompt_bytes)
        })
    }

    fn insert_request(
        &self,
        caller: &Caller,
        is_overflow: bool,
        check_limits: impl Fn(&[Weak<OpenRequest>]) -> Result<(), ApiError>,
    ) -> Result<Arc<OpenRequest>, ApiError> {
        let mut requests = self.requests.lock();
        if self.is_admission_blocked() {
            return Err(GenerationError::Unavailable("this node is shutting down".into()).into());
        }
        requests.retain(|request| request.strong_count() > 0);
        while let Err(error) = check_limits(&requests) {
            if !evict_stalled_request(&mut requests) {
                return Err(error);
            }
        }
        let request = Arc::new(OpenRequest {
            first_token_seconds: self.first_token_seconds.clone(),
            id: rand::random(),
            is_overflow,
            caller: caller.clone(),
            key_usage: self.key_usage.clone(),
            start_time: Instant::now(),
            progress: Mutex::default(),
            cancellation: SetOnce::new(),
        });
        requests.push(Arc::downgrade(&request));
        Ok(request)
    }

    /// Charges the `byte_count` that a validated request occupies until it ends, in place of an earlier charge, and lists
    /// it as waiting.
    pub(crate) fn charge_request(
        &self,
        request: &OpenRequest,
        prompt_tokens: u32,
        byte_count: u64,
        max_bytes: u64,
    ) -> Result<(), ApiError> {
        self.charge_bytes(request, byte_count, max_bytes)?;
        let state = Some(RequestState::Waiting);
        let progress = &mut *request.progress.lock();
        let (is_exempt, model_name) = (progress.is_exempt, std::mem::take(&mut progress.model_name));
        *progress = RequestProgress {
            state,
            model_name,
            prompt_tokens,
            charged_bytes: byte_count,
            is_exempt,
            ..Default::default()
        };
        self.arrivals.notify_one();
        Ok(())
    }

    /// Replaces the request's earlier charge. Only a higher one can fail.
    pub(crate) fn charge_bytes(&self, request: &OpenRequest, byte_count: u64, max_bytes: u64) -> Result<(), ApiError> {
        let mut requests = self.requests.lock();
        let old_bytes = std::mem::take(&mut request.progress.lock().charged_bytes);
        while old_bytes < byte_count
            && !request.progress.lock().is_exempt
            && let Err(error) = check_byte_share(&requests, &request.caller, byte_count, max_bytes)
        {
            let (own_bytes, _) = sum_amounts(&requests, &request.caller, OpenRequest::count_bytes);
            if own_bytes == 0 && end_exemption(&requests, max_bytes) {
                request.progress.lock().is_exempt = true;
            } else if !evict_stalled_request(&mut requests) {
                return Err(error);
            }
        }
        request.progress.lock().charged_bytes = byte_count;
        Ok(())
    }

    fn list_requests(&self) -> Vec<Arc<OpenRequest>> {
        self.requests.lock().iter().filter_map(Weak::upgrade).collect()
    }
}

fn is_within_share(own_amount: u64, total_amount: u64, limit: u64) -> bool {
    own_amount <= limit.saturating_sub(total_amount).saturating_mul(MAX_SHARE_OF_FREE)
}

/// A caller's first request needs only a `max_count` that is not yet reached.
fn check_count_share(
    requests: &[Weak<OpenRequest>],
    caller: &Caller,
    is_overflow: bool,
    max_count: u64,
) -> Result<(), ApiError> {
    let (own_count, total_count) = sum_amounts(requests, caller, |each| (each.is_overflow == is_overflow).into());
    match (own_count == 0 && total_count < max_count) || is_within_share(own_count + 1, total_count + 1, max_count) {
        true => Ok(()),
        false => Err(build_limit_error(own_count, total_count, max_count, "open requests")),
    }
}

fn check_byte_share(
    requests: &[Weak<OpenRequest>],
    caller: &Caller,
    byte_count: u64,
    max_bytes: u64,
) -> Result<(), ApiError> {
    let (own_bytes, total_bytes) = sum_amounts(requests, caller, OpenRequest::count_bytes);
    match is_within_share(own_bytes + byte_count, total_bytes + byte_count, max_bytes) {
        true => Ok(()),
        false => Err(build_limit_error(own_bytes, total_bytes, max_bytes, "bytes for open requests")),
    }
}

/// Moves the exempt request into its caller's share, if it fits by now. Returns whether no request is exempt.
fn end_exemption(requests: &[Weak<OpenRequest>], max_bytes: u64) -> bool {
    let exempt_request = requests.iter().filter_map(Weak::upgrade).find(|request| request.progress.lock().is_exempt);
    let Some(request) = exempt_request else { return true };
    let byte_count = request.progress.lock().charged_bytes;
    let is_within_share = check_byte_share(requests, &request.caller, byte_count, max_bytes).is_ok();
    request.progress.lock().is_exempt = !is_within_share;
    is_within_share
}

/// Removes the oldest request that has an `eviction_token`, and closes its connection. Returns whether there was one.
fn evict_stalled_request(requests: &mut Vec<Weak<OpenRequest>>) -> bool {
    let get_token = |request: &Weak<OpenRequest>| request.upgrade()?.progress.lock().eviction_token.clone();
    let candidate = requests.iter().enumerate().find_map(|(index, request)| Some((index, get_token(request)?)));
    let Some((index, token)) = candidate else { return false };
    requests.remove(index);
    token.cancel();
    true
}

/// Returns the sums of `get_amount` over the requests of `caller`, and over all requests.
fn sum_amounts(
    requests: &[Weak<OpenRequest>],
    caller: &Caller,
    get_amount: impl Fn(&OpenRequest) -> u64,
) -> (u64, u64) {
    let (mut own_amount, mut total_amount) = (0, 0);
    for request in requests.iter().filter_map(Weak::upgrade) {
        let each = get_amount(&request);
        total_amount += each;
        own_amount += if request.caller.get_queue_key() == caller.get_queue_key() { each } else { 0 };
    }
    (own_amount, total_amount)
}

fn build_limit_error(own_amount: u64, total_amount: u64, limit: u64, unit: &str) -> ApiError {
    let message = format!("{total_amount} of this node's {limit} {unit} are in use, {own_amount} of them by this user");
    ApiError::new(StatusCode::TOO_MANY_REQUESTS, "queue_full", message)
}

/// Charges the output of one request as it grows. What is not released stays charged while the request is open.
#[derive(Clone)]
pub(crate) struct OutputCharge {
    table: Arc<OpenRequests>,
    pub request: Arc<OpenRequest>,
    max_bytes: u64,
}

impl OutputCharge {
    pub fn new(table: Arc<OpenRequests>, request: Arc<OpenRequest>, max_bytes: u64) -> Self {
        Self { table, request, max_bytes }
    }

    #[cfg(test)]
    pub fn create_for_test(max_bytes: u64) -> Self {
        let table = Arc::new(OpenRequests::default());
        Self::new(table.clone(), table.open_request(&Caller::from_personal_key("key"), 1).unwrap(), max_bytes)
    }

    /// Adds nothing if the caller's share of `max_bytes` would be exceeded.
    pub fn add_bytes(&self, byte_count: usize) -> Result<(), ApiError> {
        let byte_count = byte_count as u64;
        let old_bytes = self.request.progress.lock().output_bytes;
        // The table is scanned once for each `MIN_OUTPUT_BYTES`, not for each token.
        if (old_bytes + byte_count) / MIN_OUTPUT_BYTES > old_bytes / MIN_OUTPUT_BYTES {
            let mut requests = self.table.requests.lock();
            loop {
                let (own_bytes, total_bytes) = sum_amounts(&requests, &self.request.caller, OpenRequest::count_bytes);
                let free_bytes = self.max_bytes.saturating_sub(total_bytes + byte_count);
                if own_bytes + byte_count <= free_bytes.saturating_mul(MAX_OUTPUT_SHARE_OF_FREE) {
                    break;
                }
                if !evict_stalled_request(&mut requests) {
                    let unit = "bytes for open requests and their unsent output";
                    return Err(build_limit_error(own_bytes, total_bytes, self.max_bytes, unit));
                }
            }
        }
        self.request.progress.lock().output_bytes += byte_count;
        Ok(())
    }

    /// The request runs again, after the `token_count` tokens that its client has.
    pub fn record_resumption(&self, token_count: u32) {
        {
            let progress = &mut *self.request.progress.lock();
            (progress.state, progress.is_aborted) = (Some(RequestState::Waiting), false);
            (progress.output_tokens, progress.speed_samples) = (token_count, None);
        }
        self.table.arrivals.notify_one();
    }

    pub fn release_bytes(&self, byte_count: usize) {
        self.request.progress.lock().output_bytes -= byte_count as u64;
    }
}

impl OpenRequest {
    #[cfg(test)]
    pub fn create_for_test() -> Arc<Self> {
        OpenRequests::default().open_request(&Caller::from_personal_key("key"), 1).unwrap()
    }

    pub fn get_caller(&self) -> &Caller {
        &self.caller
    }

    pub fn get_age(&self) -> Duration {
        self.start_time.elapsed()
    }

    pub fn is_progressing(&self) -> bool {
        self.progress.lock().is_progressing
    }

    fn count_bytes(&self) -> u64 {
        let (progress, connection_bytes) = (self.progress.lock(), if self.is_overflow { CONNECTION_BYTES } else { 0 });
        connection_bytes + progress.output_bytes + if progress.is_exempt { 0 } else { progress.charged_bytes }
    }

    /// Returns a part of what `charge_request` has charged.
    pub fn release_charge(&self, byte_count: usize) {
        self.progress.lock().charged_bytes -= byte_count as u64;
    }

    /// Adds this request and its prompt to the usage of the caller's key.
    pub fn record_prompt_usage(&self) {
        let prompt_tokens = self.progress.lock().prompt_tokens.into();
        self.record_usage(KeyUsage { request_count: 1, prompt_tokens, output_tokens: 0 });
    }

    fn record_usage(&self, usage: KeyUsage) {
        self.key_usage.add_usage(self.caller.key_id.map(|id| (id, usage)));
    }

    pub fn record_event(&self, event: &GenerationEvent) {
        if matches!(event, GenerationEvent::Started { .. }) {
            self.record_prompt_usage();
        }
        let progress = &mut *self.progress.lock();
        (progress.queue_position, progress.prompt_progress) = (None, None);
        progress.lacks_chain =
            matches!(event, GenerationEvent::Waiting(WaitReason::ModelLoading | WaitReason::StageUnavailable));
        progress.is_progressing = *event != GenerationEvent::Waiting(WaitReason::StageUnavailable);
        progress.state = match *event {
            GenerationEvent::Prefill(PrefillProgress { processed_tokens, prompt_tokens, remaining_seconds }) => {
                let done_percent = (100 * u64::from(processed_tokens) / u64::from(prompt_tokens.max(1))) as u8;
                progress.prompt_progress = Some(PromptProgress { done_percent, remaining_seconds });
                Some(RequestState::Prefilling)
            }
            GenerationEvent::Queued { position, .. } => {
                progress.queue_position = Some(position);
                Some(RequestState::Waiting)
            }
            GenerationEvent::Waiting(_) => Some(RequestState::Waiting),
            GenerationEvent::Started { .. } | GenerationEvent::Chain(_) => Some(RequestState::Generating),
            GenerationEvent::Token(_) => {
                progress.output_tokens += 1;
                if progress.output_tokens > progress.counted_tokens {
                    progress.counted_tokens = progress.output_tokens;
                    self.record_usage(KeyUsage { output_tokens: 1, ..KeyUsage::default() });
                }
                let sample = (Instant::now(), progress.output_tokens);
                let samples = progress.speed_samples.get_or_insert([sample; 2]);
                if sample.0 - samples[1].0 >= SPEED_INTERVAL {
                    *samples = [samples[1], sample];
                }
                Some(RequestState::Generating)
            }
            GenerationEvent::Finished(_) | GenerationEvent::Failed(_) => None,
        };
    }

    pub fn record_first_token(&self) {
        let mut times = self.first_token_seconds.lock();
        if times.len() < MAX_FIRST_TOKEN_COUNT {
            times.push(self.get_age().as_secs_f32());
        }
    }

    pub fn record_model_name(&self, name: &str) {
        self.progress.lock().model_name = name[..name.floor_char_boundary(MAX_MODEL_NAME_BYTES)].into();
    }

    /// An embedding request has no events.
    pub fn record_encoding_start(&self) {
        let progress = &mut *self.progress.lock();
        (progress.state, progress.is_progressing) = (Some(RequestState::Prefilling), true);
    }

    /// The request no longer waits or runs, although its client may not have read the whole response.
    pub fn record_end(&self, is_aborted: bool) {
        let progress = &mut *self.progress.lock();
        (progress.state, progress.is_aborted) = (None, is_aborted);
    }

    /// With a `token`, a request that would otherwise be refused cancels it and takes this request's share.
    pub fn set_eviction_token(&self, token: Option<CancellationToken>) {
        self.progress.lock().eviction_token = token;
    }

    pub async fn wait_for_cancellation(&self) -> ApiError {
        self.cancellation.wait().await.clone()
    }

    fn build_summary(&self) -> Option<RequestSummary> {
        let progress = self.progress.lock();
        let speed_sample = progress.speed_samples.filter(|_| progress.output_tokens > 1).map(|[older, _]| older);
        Some(RequestSummary {
            id: self.id,
            queue_key: self.caller.get_queue_key(),
            state: progress.state?,
            user: self.caller.name.clone(),
            model: progress.model_name.clone(),
            queue_position: progress.queue_position,
            elapsed_seconds: self.start_time.elapsed().as_secs_f32(),
            prompt_tokens: progress.prompt_tokens,
            output_tokens: progress.output_tokens,
            prompt_progress: progress.prompt_progress,
            tokens_per_second: speed_sample.map(|(time, token_count)| {
                (progress.output_tokens - token_count) as f32 / time.elapsed().as_secs_f32()
            }),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_unstarted_request_without_a_chain_is_failed() {
        let (table, error) = (OpenRequests::default(), GenerationError::Unavailable(String::new()));
        for (reason, output_tokens, min_age, is_failed) in [
            (WaitReason::ModelLoading, 0, Duration::ZERO, true),
            (WaitReason::ModelLoading, 0, Duration::MAX, false),
            (WaitReason::StageUnavailable, 1, Duration::ZERO, false),
            (WaitReason::ReadingPages, 0, Duration::ZERO, false),
        ] {
            let request = table.open_request(&Caller::from_personal_key("key"), 100).unwrap();
            request.progress.lock().output_tokens = output_tokens;
            request.record_event(&GenerationEvent::Waiting(reason));
            table.fail_requests_without_chain(min_age, &error);
            assert_eq!(request.cancellation.initialized(), is_failed, "{reason:?}");
        }
    }

    #[test]
    fn callers_at_their_limits_leave_room_for_others() {
        let table = OpenRequests::default();
        let open_all = |key| {
            let caller = Caller::from_personal_key(key);
            std::iter::from_fn(|| table.open_request(&caller, 100).ok()).collect::<Vec<_>>()
        };
        let requests = ["a", "b", "c", "d", "e"].map(open_all);
        assert_eq!(requests.each_ref().map(Vec::len), [80, 16, 3, 1, 0]);
        let charged = requests[0].iter().filter(|request| table.charge_request(request, 1, 100, 1000).is_ok());
        assert_eq!(charged.count(), 8);
        assert!(table.charge_request(&requests[1][0], 1, 100, 1000).is_ok());
        drop(requests);
        assert_eq!(open_all("e").len(), 80);
    }

    #[test]
    fn largest_request_takes_nothing_from_other_callers() {
        const MAX_BYTES: u64 = 1 << 20;
        let table = Arc::new(OpenRequests::default());
        let [first, second, third] =
            ["a", "b", "c"].map(|key| table.open_request(&Caller::from_personal_key(key), 10).unwrap());
        table.charge_request(&first, 1, MAX_BYTES + 1, MAX_BYTES).unwrap();
        table.charge_request(&second, 1, 1000, MAX_BYTES).unwrap();
        OutputCharge::new(table.clone(), second.clone(), MAX_BYTES).add_bytes(100_000).unwrap();
        assert!(table.charge_request(&third, 1, MAX_BYTES, MAX_BYTES).is_err());
        first.release_charge(MAX_BYTES as usize);
        table.charge_request(&third, 1, MAX_BYTES, MAX_BYTES).unwrap();
        assert_eq!(first.count_bytes(), 1);
    }

    #[test]
    fn stalled_request_is_evicted_only_when_another_would_be_refused() {
        let (table, caller) = (Arc::new(OpenRequests::default()), Caller::from_personal_key("a"));
        let open_stalled_request = || {
            let (request, token) = (table.open_request(&caller, 10).unwrap(), CancellationToken::new());
            table.charge_request(&request, 1, 700_000, 1_000_000).unwrap();
            request.set_eviction_token(Some(token.clone()));
            (request, token)
        };
        let (_first, first_token) = open_stalled_request();
        let running = table.open_request(&caller, 10).unwrap();
        assert_eq!((first_token.is_cancelled(), table.count_unaborted_requests()), (false, 1));
        let (_second, second_token) = open_stalled_request();
        assert_eq!([&first_token, &second_token].map(CancellationToken::is_cancelled), [true, false]);
        OutputCharge::new(table.clone(), running.clone(), 1_000_000).add_bytes(400_000).unwrap();
        assert!(second_token.is_cancelled());
        running.set_eviction_token(Some(CancellationToken::new()));
        assert!(table.open_request(&caller, 1).is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn speed_follows_the_recent_tokens() {
        let table = OpenRequests::default();
        let request = table.open_request(&Caller::from_personal_key("a"), 1).unwrap();
        let token = layerpool_types::SampledToken::default();
        for (gap_milliseconds, expected) in [(125, 8.0), (1000, 1.0)] {
            for _ in 0..20 {
                tokio::time::advance(Duration::from_millis(gap_milliseconds)).await;
                request.record_event(&GenerationEvent::Token(token.clone()));
            }
            assert_eq!(table.list_summaries()[0].tokens_per_second, Some(expected));
        }
    }
}
