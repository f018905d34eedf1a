//! Streams the form of an uploaded file to the primary's disk.

use super::files::check_retention;
use super::host::{JobHost, Requester};
use super::job::{Contents, Job, Kind, generate_id};
use crate::body_queue::discard_body;
use crate::error::ApiError;
use axum::body::{Body, BodyDataStream, Bytes};
use axum::extract::multipart::{Field, Multipart, MultipartError};
use axum::extract::{FromRequest, Request};
use axum::http::StatusCode;
use futures::{SinkExt, StreamExt, TryStreamExt, channel::mpsc};
use layerpool_jobs::ContentWriter;
use std::convert::Infallible;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;
use tokio::time::timeout;

/// OpenAI's limit.
const MAX_FILE_BYTES: usize = 200 << 20;
const MAX_TEXT_BYTES: usize = 255;
/// The form's parser buffers a preamble or a field's headers, however long.
const MAX_UNPARSED_BYTES: usize = 4 << 20;
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

/// The writer keeps the file's parts until the job is stored.
pub async fn receive_upload(
    host: &JobHost,
    requester: &Requester,
    request: Request,
) -> Result<(Job, ContentWriter), ApiError> {
    let permits = host.upload_permits.acquire_permits(requester.caller.get_queue_key()).await;
    let ((parts, body), (sender, receiver)) = (request.into_parts(), mpsc::channel(0));
    let (mut chunks, unparsed_bytes) = (body.into_data_stream(), AtomicUsize::new(0));
    let parse_form = async {
        let request = Request::from_parts(parts, Body::from_stream(receiver.map(Ok::<_, Infallible>)));
        let form = Multipart::from_request(request, &()).await;
        read_form(host, requester, form.map_err(|rejection| build_form_error(rejection.body_text()))?, &unparsed_bytes)
            .await
    };
    let result = tokio::try_join!(forward_chunks(&mut chunks, sender, &unparsed_bytes), parse_form);
    drop(permits);
    // A client that is still sending would miss the error.
    discard_body(Body::from_stream(chunks)).await;
    result.map(|((), upload)| upload)
}

async fn forward_chunks(
    chunks: &mut BodyDataStream,
    mut sender: mpsc::Sender<Bytes>,
    unparsed_bytes: &AtomicUsize,
) -> Result<(), ApiError> {
    let build_timeout_error = |_| {
        ApiError::new(
            StatusCode::REQUEST_TIMEOUT,
            "body_timeout",
            format!("no byte of the upload has arrived for {IDLE_TIMEOUT:?}"),
        )
    };
    while let Some(chunk) =
        timeout(IDLE_TIMEOUT, chunks.try_next()).await.map_err(build_timeout_error)?.map_err(build_form_error)?
    {
        if unparsed_bytes.fetch_add(chunk.len(), Ordering::Relaxed) > MAX_UNPARSED_BYTES {
            return Err(build_form_error(format!("it has over {MAX_UNPARSED_BYTES} bytes outside the file")));
        }
        if sender.send(chunk).await.is_err() {
            break;
        }
    }
    Ok(())
}

async fn read_form(
    host: &JobHost,
    requester: &Requester,
    mut form: Multipart,
    unparsed_bytes: &AtomicUsize,
) -> Result<(Job, ContentWriter), ApiError> {
    host.store.check_capacity(requester.caller.get_queue_key(), 0).await?;
    let mut writer = ContentWriter::new(&host.store);
    let (mut name, mut purpose, mut anchor, mut seconds) = (None, None, None, None);
    while let Some(mut field) = form.next_field().await? {
        match field.name().unwrap_or_default() {
            "file" if name.is_none() => {
                let (file_name, mut byte_count) = (field.file_name().unwrap_or("file"), 0);
                name = Some(file_name[..file_name.floor_char_boundary(MAX_TEXT_BYTES)].to_owned());
                while let Some(chunk) = field.chunk().await? {
                    unparsed_bytes.store(0, Ordering::Relaxed);
                    byte_count += chunk.len();
                    if byte_count > MAX_FILE_BYTES {
                        let message = format!("the file is larger than {MAX_FILE_BYTES} bytes");
                        return Err(ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, "body_too_large", message));
                    }
                    writer.append_bytes(&chunk).await?;
                }
            }
            "purpose" => purpose = Some(check_purpose(&read_text(field).await?)?),
            "expires_after[anchor]" => anchor = Some(read_text(field).await?),
            "expires_after[seconds]" => seconds = Some(read_text(field).await?.parse().unwrap_or(0)),
            other => return Err(build_unsupported_error(other, "this field is unknown or repeated")),
        }
    }
    purpose.ok_or_else(|| ApiError::from_parameter("purpose", "this field is required"))?;
    let name = name.ok_or_else(|| ApiError::from_parameter("file", "this field is required"))?;
    let retention_seconds = check_retention("expires_after", anchor.as_deref(), seconds)?;
    let contents = Contents { input: writer.flush_content().await?, ..Contents::default() };
    Ok((Job::new(generate_id(), &requester.caller, Kind::File { name }, contents, retention_seconds), writer))
}

fn check_purpose(purpose: &str) -> Result<(), ApiError> {
    let reason = format!("only \"batch\" is supported, got {purpose:?}; send a document inside its request, as base64");
    if purpose == "batch" { Ok(()) } else { Err(build_unsupported_error("purpose", &reason)) }
}

async fn read_text(field: Field<'_>) -> Result<String, ApiError> {
    Ok(field.text().await?.trim().to_owned())
}

fn build_unsupported_error(parameter: &str, reason: &str) -> ApiError {
    ApiError { code: "unsupported_parameter", ..ApiError::from_parameter(parameter, reason) }
}

fn build_form_error(reason: impl std::fmt::Display) -> ApiError {
    ApiError::new(StatusCode::BAD_REQUEST, "invalid_request", format!("the form cannot be read: {reason}"))
}

impl From<MultipartError> for ApiError {
    fn from(error: MultipartError) -> Self {
        build_form_error(error.body_text())
    }
}
