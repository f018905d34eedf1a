//! The primary's side: what its handlers and runners share during one term.

use super::job::{Contents, Job};
use super::response_runner::EventLog;
use super::{batches, files, responses, runner, stored_answers};
use crate::body_queue::FairSemaphore;
use crate::caller::Caller;
use crate::error::{ApiError, convert_failure};
use crate::state::ApiState;
use axum::Router;
use axum::body::{Body, Bytes};
use axum::extract::FromRequestParts;
use axum::http::{HeaderMap, StatusCode, header, request::Parts};
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, TryStreamExt, stream};
use hyper_util::{rt::TokioIo, service::TowerToHyperService};
use layerpool_jobs::{Content, ContentWriter, JobService, JobStore, StoreError};
use layerpool_types::JobId;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::Value;
use std::collections::HashMap;
use std::sync::{Arc, Weak};
use tokio::sync::{Semaphore, watch};

pub const REQUESTER_HEADER: &str = "layerpool-requester";
/// Reading a content up to this size needs no permit.
pub const SMALL_CONTENT_BYTES: usize = 128 << 10;
/// The requests of all batches that are open at once. They fill a chain's sessions, and never its queue.
pub const BATCH_REQUEST_COUNT: usize = 128;

/// The client, as the node that has authenticated it says.
#[derive(Serialize, Deserialize)]
pub struct Requester {
    pub caller: Caller,
    pub owner: [u8; 32],
}

impl<S: Sync> FromRequestParts<S> for Requester {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        decode_header(&parts.headers, REQUESTER_HEADER)
    }
}

pub fn decode_header<T: DeserializeOwned>(headers: &HeaderMap, name: &str) -> Result<T, ApiError> {
    let bytes = hex::decode(headers.get(name).map_or(&b""[..], |value| value.as_bytes())).map_err(convert_failure)?;
    postcard::from_bytes(&bytes).map_err(convert_failure)
}

pub struct JobHost {
    pub state: Arc<ApiState>,
    pub store: Arc<JobStore>,
    /// The callers of the responses that were created in this term, until their runners begin. These use the caller's own
    /// cache scope, which is not stored.
    pub new_callers: Mutex<HashMap<JobId, Caller>>,
    event_logs: Mutex<HashMap<JobId, Weak<watch::Sender<Option<EventLog>>>>>,
    /// Each holder of these three has a part in memory.
    pub creation_permits: FairSemaphore,
    pub upload_permits: FairSemaphore,
    download_permits: FairSemaphore,
    pub response_permits: FairSemaphore,
    pub batch_permits: FairSemaphore,
    pub batch_request_permits: Arc<Semaphore>,
}

pub fn start_service(state: &Arc<ApiState>) {
    if let Some(service) = state.cluster.as_ref().and_then(|cluster| cluster.get_job_service()) {
        tokio::spawn(state.shutdown.clone().run_until_cancelled_owned(serve_terms(state.clone(), service)));
    }
}

async fn serve_terms(state: Arc<ApiState>, service: Arc<JobService>) {
    let (mut stores, mut current) = (service.watch_store(), None::<(Arc<JobStore>, Router)>);
    stores.mark_changed();
    loop {
        let request = tokio::select! {
            Ok(()) = stores.changed() => None,
            request = service.accept_request() => request,
        };
        let store = stores.borrow_and_update().clone();
        if store.as_ref().map(Arc::as_ptr) != current.as_ref().map(|(store, _)| Arc::as_ptr(store)) {
            current = store.map(|store| (store.clone(), JobHost::start_term(state.clone(), store)));
        }
        if let (Some(connection), Some((store, router))) = (request, current.clone()) {
            let service = TowerToHyperService::new(router);
            let http = hyper::server::conn::http1::Builder::new().serve_connection(TokioIo::new(connection), service);
            tokio::spawn(store.run_during_term(http));
        }
    }
}

impl JobHost {
    fn start_term(state: Arc<ApiState>, store: Arc<JobStore>) -> Router {
        let host = Arc::new(Self {
            state,
            store,
            new_callers: Mutex::default(),
            event_logs: Mutex::default(),
            creation_permits: FairSemaphore::new(16, 8),
            upload_permits: FairSemaphore::new(8, 2),
            download_permits: FairSemaphore::new(16, 4),
            response_permits: FairSemaphore::new(96, 48),
            batch_permits: FairSemaphore::new(8, 2),
            batch_request_permits: Arc::new(Semaphore::new(BATCH_REQUEST_COUNT)),
        });
        tokio::spawn(host.store.run_during_term(runner::supervise_jobs(host.clone())));
        responses::build_router()
            .merge(files::build_router())
            .merge(batches::build_router())
            .merge(stored_answers::build_router())
            .with_state(host)
    }

    /// The events of the running attempt of response `id`.
    pub fn get_event_log(&self, id: JobId) -> Arc<watch::Sender<Option<EventLog>>> {
        let mut logs = self.event_logs.lock();
        logs.retain(|_, log| log.strong_count() > 0);
        let log = logs.get(&id).and_then(Weak::upgrade).unwrap_or_default();
        logs.insert(id, Arc::downgrade(&log));
        log
    }

    /// Another owner's job is as unknown as a deleted or expired one. `name` is `prefix` and the id.
    pub async fn find_job(&self, requester: &Requester, prefix: &str, name: &str) -> Result<Job, ApiError> {
        let id = name.strip_prefix(prefix).and_then(|id| id.parse().ok()).ok_or_else(|| build_not_found_error(name))?;
        let record = self.store.read_record(id).await?.filter(|record| record.owner == requester.owner);
        let job = record.and_then(|record| Job::decode_record(&record));
        job.filter(|job| !job.is_expired() && job.details.kind.get_prefix() == prefix)
            .ok_or_else(|| build_not_found_error(name))
    }

    pub async fn list_jobs(&self, requester: &Requester) -> Result<Vec<Job>, ApiError> {
        let records = self.store.list_records(requester.owner).await?;
        Ok(records.iter().filter_map(|record| Job::decode_record(record)).filter(|job| !job.is_expired()).collect())
    }

    pub async fn create_job(&self, requester: &Requester, job: &Job) -> Result<(), ApiError> {
        self.store.create_record(job.clone().encode_new_record(requester.owner)).await?;
        Ok(())
    }

    /// As `JobStore::update_record`. Returns `None` once the job is deleted.
    pub async fn update_job(
        &self,
        id: JobId,
        derive_job: impl Fn(Job) -> Option<Job>,
    ) -> Result<Option<Job>, StoreError> {
        let record =
            self.store.update_record(id, |record| Some(derive_job(Job::decode_record(record)?)?.encode_record(record)));
        Ok(record.await?.and_then(|record| Job::decode_record(&record)))
    }

    pub async fn delete_job(&self, id: JobId) -> Result<(), StoreError> {
        self.store.update_record(id, |record| Some(record.build_deletion())).await.map(drop)
    }

    /// The writer keeps the content until a record has it.
    pub async fn write_content(&self, bytes: &[u8]) -> Result<(Content, ContentWriter), StoreError> {
        let mut writer = ContentWriter::new(&self.store);
        writer.append_bytes(bytes).await?;
        Ok((writer.flush_content().await?, writer))
    }

    pub async fn read_content(&self, content: &Content) -> Result<Vec<u8>, StoreError> {
        self.stream_content(content).map_ok(Vec::from).try_concat().await
    }

    pub async fn read_description(&self, contents: &Contents) -> Result<Value, ApiError> {
        serde_json::from_slice(&self.read_content(&contents.description).await?).map_err(convert_failure)
    }

    /// A deletion does not interrupt it.
    pub fn stream_content(&self, content: &Content) -> stream::BoxStream<'static, Result<Bytes, StoreError>> {
        let (store, lease) = (self.store.clone(), self.store.lease_parts(content.parts.iter().copied()));
        let read_part = move |part| {
            let (store, _lease) = (store.clone(), &lease);
            async move { store.read_part(part).await.map(Bytes::from) }
        };
        stream::iter(content.parts.clone()).then(read_part).boxed()
    }

    pub async fn send_content(
        &self,
        requester: &Requester,
        content: &Content,
        content_type: &'static str,
    ) -> Result<Response, ApiError> {
        let mut parts = self.stream_content(content);
        let permits = match content.count_bytes() > SMALL_CONTENT_BYTES as u64 {
            true => Some(self.download_permits.acquire_permits(requester.caller.get_queue_key()).await),
            false => None,
        };
        // Its failure is still an HTTP error.
        let first_part = parts.try_next().await?;
        let parts = stream::iter(first_part.map(Ok)).chain(parts).inspect(move |_| _ = &permits);
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::CACHE_CONTROL, "no-store"),
        ];
        Ok((headers, [(header::CONTENT_LENGTH, content.count_bytes())], Body::from_stream(parts)).into_response())
    }
}

pub fn build_not_found_error(name: &str) -> ApiError {
    let message = format!(
        "nothing with the id {name:?} is stored for this caller. Only background responses are stored. If it was created with \
         `user`, `safety_identifier` or `cache_salt`, send those as query parameters"
    );
    ApiError::new(StatusCode::NOT_FOUND, "not_found", message)
}
