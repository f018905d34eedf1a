//! Keeps one task for each active job, and ends the jobs whose key or time has ended.

use super::host::JobHost;
use super::job::{Job, Kind, Outcome};
use super::{batch_runner, files, response_runner};
use crate::caller::Caller;
use crate::error::ApiError;
use axum::http::StatusCode;
use layerpool_jobs::StoreError;
use layerpool_types::JobId;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::{Instant, sleep};
use tokio_util::task::JoinMap;

/// Bounds how often a busy store's active records are listed.
const MIN_SCAN_INTERVAL: Duration = Duration::from_millis(20);
const EXPIRY_INTERVAL: Duration = Duration::from_secs(60);
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(8);

/// The store changes at least once a second while it has any record.
pub async fn supervise_jobs(host: Arc<JobHost>) {
    let (mut changes, mut tasks) = (host.store.watch_changes(), JoinMap::new());
    let (mut expiry_tasks, mut expiry_time) = (tokio::task::JoinSet::new(), Instant::now());
    while changes.changed().await.is_ok() {
        // The next primary runs the jobs, so an exit does not wait for them.
        let is_exiting = host.state.open_requests.is_admission_blocked();
        let ids = BTreeSet::from_iter(host.store.list_active_ids().into_iter().filter(|_| !is_exiting));
        tasks.abort_matching(|id| !ids.contains(id));
        while futures::FutureExt::now_or_never(tasks.join_next()).flatten().is_some() {}
        for id in ids {
            if !tasks.contains_key(&id) {
                tasks.spawn(id, run_job(host.clone(), id));
            }
        }
        expiry_tasks.try_join_next();
        if expiry_tasks.is_empty() && Instant::now() >= expiry_time {
            expiry_time = Instant::now() + EXPIRY_INTERVAL;
            expiry_tasks.spawn(delete_expired_data(host.clone()));
        }
        sleep(MIN_SCAN_INTERVAL).await;
    }
}

async fn run_job(host: Arc<JobHost>, id: JobId) -> Option<()> {
    let job = host.get_job(id)?;
    let caller = host.new_callers.lock().remove(&id).unwrap_or(job.details.caller);
    let run_attempt = async || {
        let Some(job) = host.get_job(id).filter(|job| job.details.end.is_none()) else { return Ok(()) };
        match &job.details.kind {
            Kind::Response(details) => response_runner::run_response(&host, &caller, &job, details).await,
            Kind::Batch(details) => batch_runner::run_batch(&host, &caller, &job, details).await,
            _ => Ok(()),
        }
    };
    let error = tokio::select! {
        biased;
        error = wait_for_revocation(&host, &caller) => error,
        result = retry_request(run_attempt) => result.err()?,
    };
    retry_write(|| host.update_job(id, |job| job.end_job(Outcome::from_error(&error)))).await;
    None
}

async fn wait_for_revocation(host: &JobHost, caller: &Caller) -> ApiError {
    let mut policy = host.state.policy.clone();
    loop {
        let validity =
            caller.key_id.and_then(|id| policy.borrow_and_update().keys.get(&id).map(|key| key.check_validity()));
        if let Some(Err(error)) = validity {
            return error;
        }
        if caller.key_id.is_none() || policy.changed().await.is_err() {
            return std::future::pending().await;
        }
    }
}

impl JobHost {
    /// The confirmed version, as far as this node knows.
    pub fn get_job(&self, id: JobId) -> Option<Job> {
        Job::decode_record(&*self.store.get_record(id)?)
    }

    /// `caller` with the current cache generation and shared prompts. Only its own node knows a link that is not committed.
    pub fn refresh_caller(&self, caller: &Caller) -> Caller {
        let policy = self.state.policy.borrow();
        let mut caller = caller.clone().apply_policy(&policy);
        caller.key_id.take_if(|id| !policy.keys.contains_key(id));
        caller
    }
}

/// Repeats `request` until it has a result that a client would not retry. A refused key ends the whole job instead.
pub async fn retry_request<T, F: Future<Output = Result<T, ApiError>>>(request: impl Fn() -> F) -> Result<T, ApiError> {
    let mut delay = FIRST_RETRY_DELAY;
    loop {
        match request().await {
            Err(error) if error.is_retryable() || error.status == StatusCode::UNAUTHORIZED => sleep(delay).await,
            result => return result,
        }
        delay = MAX_RETRY_DELAY.min(2 * delay);
    }
}

/// A result stays in memory until the disks take it.
pub async fn retry_write<T, F: Future<Output = Result<T, StoreError>>>(write: impl Fn() -> F) -> T {
    loop {
        match write().await {
            Ok(value) => return value,
            Err(error) => wait_after_failed_write(&error).await,
        }
    }
}

pub async fn wait_after_failed_write(error: &StoreError) {
    tracing::debug!("a job's result is not stored yet: {error}");
    sleep(4 * FIRST_RETRY_DELAY).await;
}

async fn delete_expired_data(host: Arc<JobHost>) -> Result<(), StoreError> {
    let is_due = |job: Job| job.is_expired() || files::remove_expired_outputs(job).is_some();
    for record in host.store.select_records(|record| Job::decode_record(record).is_some_and(is_due)) {
        match Job::decode_record(&record).is_some_and(|job| job.is_expired()) {
            true => host.delete_job(record.id).await?,
            false => drop(host.update_job(record.id, files::remove_expired_outputs).await?),
        }
    }
    Ok(())
}
