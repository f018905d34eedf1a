//! Replaces the images and documents of a request body by text parts, before a protocol parses it. A document becomes
//! its text, and an image a reference. The files stay in the body, of which no copy is made.

mod images;
mod parts;
mod reader;

pub use images::RequestImages;
pub use parts::{AttachmentList, AttachmentSyntax};
pub use reader::FileReader;

use crate::ServedModel;
use crate::caller::Caller;
use crate::error::ApiError;
use axum::body::Bytes;
use axum::http::StatusCode;
use parts::{Attachment, Content};
use serde_json::json;
use std::sync::Arc;

/// A request body in which every content part is text.
pub struct ResolvedBody {
    pub original: Bytes,
    pub json: Bytes,
    pub images: RequestImages,
}

impl AttachmentList {
    pub fn is_empty(&self) -> bool {
        self.attachments.is_empty()
    }

    fn count_heap_bytes(&self) -> usize {
        let count_bytes = |Attachment { path, content, .. }: &Attachment| match content {
            Content::Text(text) | Content::Document { header: text, .. } => path.len() + text.len(),
            Content::Image { .. } => path.len(),
        };
        size_of_val(&self.attachments[..]) + self.attachments.iter().map(count_bytes).sum::<usize>()
    }

    /// `max_text_bytes` limits the resulting JSON. Before each wait for a file, and at the end, `charge_bytes` is called
    /// with the memory that is in use.
    pub async fn resolve_body(
        self,
        original: Bytes,
        max_text_bytes: usize,
        reader: &Arc<FileReader>,
        model: &ServedModel,
        caller: &Caller,
        charge_bytes: impl Fn(usize) -> Result<(), ApiError>,
    ) -> Result<ResolvedBody, ApiError> {
        let (mut images, reader) = (
            RequestImages::new(reader.clone(), caller.get_queue_key()),
            reader.select_scope(caller, &self.cache_labels),
        );
        let (mut json, mut offset) = (Vec::new(), 0);
        let mut byte_count = original.len() - self.attachments.iter().map(|part| part.range.len()).sum::<usize>();
        check_text_size(byte_count, max_text_bytes)?;
        let input_bytes = original.len() + self.count_heap_bytes();
        for Attachment { range, path, type_name, is_in_result, content } in self.attachments {
            charge_bytes(input_bytes + byte_count)?;
            let build_text_part = |text| json!({"type": "text", "text": text});
            let part = match (content, model.vision) {
                (Content::Image { .. }, None) if is_in_result => Ok(json!({"type": type_name})),
                (Content::Image { .. }, None) => {
                    let reason = format!("the model {:?} reads only text, and cannot read images", model.name);
                    let name = if type_name.is_empty() { path } else { format!("{path}.type") };
                    return Err(ApiError::from_parameter(&name, reason));
                }
                (Content::Image { file, is_low_detail, oversize_mode }, Some(vision)) => {
                    let result = async {
                        let file = file?;
                        Ok((reader.measure_image(&file).await?, file))
                    };
                    let result = result.await;
                    if let Ok((size, _)) = result {
                        images::check_image_size(size, vision.layout, oversize_mode.as_deref()).map_err(|reason| {
                            ApiError::from_parameter(&format!("{path}.transformations.oversized_image"), reason)
                        })?;
                    }
                    result.map(|(size, file)| build_text_part(images.add_image(file, size, &vision, is_low_detail)))
                }
                (Content::Document { file, header, claim }, _) => {
                    async {
                        let text = reader.extract_text(&file?, claim, max_text_bytes).await?;
                        Ok(build_text_part(parts::format_document(&header, &text)))
                    }
                    .await
                }
                (Content::Text(text), _) => Ok(build_text_part(text)),
            };
            let part = part.or_else(|error| match error {
                reader::FileError::Refused(reason) if is_in_result => {
                    Ok(build_text_part(format!("[Content of type {type_name:?} is omitted: {reason}.]")))
                }
                // A notice would make the prompt depend on this machine's speed.
                reader::FileError::CpuLimit(reason) if is_in_result => {
                    Err(reader::FileError::Unavailable(reason).into_api_error(&path))
                }
                error => Err(error.into_api_error(&path)),
            })?;
            let part = part.to_string();
            byte_count += part.len();
            check_text_size(byte_count, max_text_bytes)?;
            // Several parts can replace one.
            json.extend(
                [if range.is_empty() { b"," } else { &original[offset..range.start] }, part.as_bytes()].concat(),
            );
            offset = range.end;
        }
        if offset == 0 {
            return Ok(ResolvedBody { json: original.clone(), original, images });
        }
        charge_bytes(original.len() + byte_count)?;
        Ok(ResolvedBody { json: [&json, &original[offset..]].concat().into(), original, images })
    }
}

fn check_text_size(byte_count: usize, max_text_bytes: usize) -> Result<(), ApiError> {
    if byte_count > max_text_bytes {
        let message =
            format!("the request body is larger than {max_text_bytes} bytes, with only the text of its attachments");
        return Err(ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, "body_too_large", message));
    }
    Ok(())
}
