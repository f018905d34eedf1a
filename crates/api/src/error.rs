//! Errors in OpenAI's shape, as HTTP responses and as stream events.

use crate::AdminError;
use axum::extract::rejection::JsonRejection;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use layerpool_types::GenerationError;
use serde_json::{Number, Value, json};

const RETRY_AFTER_SECONDS: u16 = 2;
/// Messages quote the offending value, which can be as long as the request.
const MAX_MESSAGE_CHARACTERS: usize = 1000;

#[derive(Clone, Debug)]
pub struct ApiError {
    pub status: StatusCode,
    pub code: &'static str,
    pub message: String,
    pub parameter: Option<Box<str>>,
    /// Present once the request has a seed, with which a retry reproduces the text.
    pub seed: Option<Number>,
    pub context_overflow: Option<ContextOverflow>,
}

#[derive(Clone, Copy, Debug)]
pub struct ContextOverflow {
    prompt_tokens: u32,
    context_tokens: u32,
}

impl ApiError {
    pub fn new(status: StatusCode, code: &'static str, message: impl AsRef<str>) -> Self {
        let message = message.as_ref().chars().take(MAX_MESSAGE_CHARACTERS).collect();
        Self { status, code, message, parameter: None, seed: None, context_overflow: None }
    }

    /// A 400 whose message is `parameter` followed by `reason`.
    pub fn from_parameter(parameter: &str, reason: impl std::fmt::Display) -> Self {
        let parameter: String = parameter.chars().take(MAX_MESSAGE_CHARACTERS / 4).collect();
        let error = Self::new(StatusCode::BAD_REQUEST, "invalid_parameter", format!("{parameter}: {reason}"));
        Self { parameter: Some(parameter.into()), ..error }
    }

    pub fn from_context_overflow(parameter: &str, prompt_tokens: u32, context_tokens: u32) -> Self {
        let reason = format!(
            "the prompt has {prompt_tokens} tokens, and the maximum context length is {context_tokens} tokens, \
             including at least one of output"
        );
        let context_overflow = Some(ContextOverflow { prompt_tokens, context_tokens });
        Self { code: "context_length_exceeded", context_overflow, ..Self::from_parameter(parameter, reason) }
    }

    pub fn is_retryable(&self) -> bool {
        matches!(
            self.status,
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE | StatusCode::REQUEST_TIMEOUT
        )
    }

    pub fn build_body(&self) -> Value {
        let error_type = match self.status {
            StatusCode::UNAUTHORIZED => "authentication_error",
            StatusCode::FORBIDDEN => "permission_error",
            StatusCode::TOO_MANY_REQUESTS => "rate_limit_error",
            status if status.is_server_error() => "server_error",
            _ => "invalid_request_error",
        };
        let mut body = json!({"error": {
            "message": self.message,
            "type": error_type,
            "param": self.parameter,
            "code": self.code,
            "retryable": self.is_retryable(),
            "seed": self.seed,
        }});
        if let Some(overflow) = self.context_overflow {
            body["error"]["prompt_tokens"] = overflow.prompt_tokens.into();
            body["error"]["context_tokens"] = overflow.context_tokens.into();
        }
        body
    }
}

/// The response has the error as an extension, from which `protocols::convert_errors` builds other shapes.
impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let mut response = (self.status, axum::Json(self.build_body())).into_response();
        if self.is_retryable() {
            response.headers_mut().insert(header::RETRY_AFTER, RETRY_AFTER_SECONDS.into());
        }
        if self.status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response.extensions_mut().insert(self);
        response
    }
}

impl From<GenerationError> for ApiError {
    fn from(error: GenerationError) -> Self {
        let (status, code) = match error {
            GenerationError::QueueFull => (StatusCode::TOO_MANY_REQUESTS, "queue_full"),
            GenerationError::Unavailable(_) => (StatusCode::SERVICE_UNAVAILABLE, "not_serving"),
            GenerationError::ChainFailed(_) => (StatusCode::SERVICE_UNAVAILABLE, "chain_failed"),
            GenerationError::ModelChanged => (StatusCode::SERVICE_UNAVAILABLE, "model_changed"),
            GenerationError::Invalid(_) => (StatusCode::BAD_REQUEST, "invalid_request"),
        };
        Self::new(status, code, error.to_string())
    }
}

impl From<AdminError> for ApiError {
    fn from(error: AdminError) -> Self {
        match error {
            AdminError::Refused(message) => Self::new(StatusCode::CONFLICT, "command_refused", message),
            AdminError::Unavailable(message) => Self::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", message),
        }
    }
}

pub fn convert_rejection(rejection: JsonRejection) -> ApiError {
    // The source omits the preamble about deserialization, which means nothing to a user of the dashboard.
    let message = std::error::Error::source(&rejection).map_or_else(|| rejection.body_text(), ToString::to_string);
    ApiError::new(rejection.status(), "invalid_json", message)
}

pub fn convert_failure(error: impl std::error::Error) -> ApiError {
    ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, "internal_error", error.to_string())
}
