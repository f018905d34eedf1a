//! Finds the content parts of all chat protocols that hold an image or a document.

use super::reader::{EncodedFile, FileError, PdfClaim};
use crate::error::ApiError;
use crate::protocols::replace_lone_surrogates;
use axum::body::Bytes;
use layerpool_media::normalize_text;
use regex::bytes::Regex;
use serde_json::value::{RawValue, to_raw_value};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::LazyLock;

const IMAGE_TYPES: [&str; 3] = ["image", "image_url", "input_image"];
const DOCUMENT_TYPES: [&str; 3] = ["document", "file", "input_file"];
/// The fields of a part, or of the object in it, that hold a URL or base64.
const DATA_FIELDS: [&str; 5] = ["data", "file_data", "image_url", "url", "base64"];
/// The other fields of the protocols' and MCP's parts that are read, or that mean nothing to a model.
const PART_FIELDS: [&str; 13] = [
    "type",
    "source_type",
    "detail",
    "transformations",
    "citations",
    "cache_control",
    "prompt_cache_breakpoint",
    "annotations",
    "_meta",
    "mimeType",
    "mime_type",
    "mediaType",
    "media_type",
];
/// `list_header_attributes` reads these.
const HEADER_FIELDS: [&str; 3] = ["filename", "title", "context"];
const DOCUMENT_END: &str = "</file>";
/// A longer word in another of `DATA_FIELDS` than the one that is read is a second copy of the file.
const MAX_LINK_BYTES: usize = 2048;
const MAX_ATTACHMENT_COUNT: usize = 1000;

static TYPE_PATTERN: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(&format!("\"({})\"", [IMAGE_TYPES, DOCUMENT_TYPES].concat().join("|"))).expect("the pattern is valid")
});

static IMAGE_LIST_PATTERN: LazyLock<Regex> = LazyLock::new(|| Regex::new("\"images\"").expect("the pattern is valid"));

#[derive(Default)]
pub struct AttachmentList {
    /// In the order of the body.
    pub(super) attachments: Vec<Attachment>,
    /// The parameters that subdivide the caller's cache scope.
    pub(super) cache_labels: Vec<Option<String>>,
}

pub(super) struct Attachment {
    /// The part's bytes in the body. Empty for an attachment that comes from the same part as the previous one.
    pub range: Range<usize>,
    /// Such as `messages[0].content[1]`.
    pub path: String,
    /// Empty in an image list.
    pub type_name: String,
    /// The user cannot remove a tool's result from the conversation, so it must not be refused.
    pub is_in_result: bool,
    pub content: Content,
}

pub(super) enum Content {
    Image { file: Result<EncodedFile, FileError>, is_low_detail: bool, oversize_mode: Option<String> },
    Document { file: Result<EncodedFile, FileError>, header: String, claim: PdfClaim },
    Text(String),
}

/// A JSON object whose values are slices of the body. Any other value counts as an empty object, and is left to the
/// protocol's parser.
struct RawObject<'a>(BTreeMap<String, &'a RawValue>);

impl<'a> RawObject<'a> {
    fn parse_json(json: &'a str) -> Self {
        Self(serde_json::from_str(json).unwrap_or_default())
    }

    fn get_json(&self, name: &str) -> &'a str {
        self.0.get(name).map_or("", |value| value.get())
    }

    fn get_text(&self, name: &str) -> Option<String> {
        serde_json::from_slice(&replace_lone_surrogates(self.get_json(name).as_bytes())).ok()
    }

    fn list_elements(&self, name: &str) -> impl Iterator<Item = (usize, &'a str)> + use<'a> {
        let json = Some(self.get_json(name)).filter(|json| json.starts_with('[')).unwrap_or("[]");
        serde_json::from_str::<Vec<&RawValue>>(json).unwrap_or_default().into_iter().map(RawValue::get).enumerate()
    }
}

/// Where a protocol has its files.
#[derive(Clone, Copy)]
pub enum AttachmentSyntax {
    Parts,
    /// Base64 strings under `images`, in a message or in the request itself.
    ImageLists,
}

impl AttachmentSyntax {
    /// Much faster than [`Self::find_attachments`].
    pub fn may_have_attachments(self, body: &[u8]) -> bool {
        match self {
            Self::Parts => TYPE_PATTERN.is_match(body),
            Self::ImageLists => IMAGE_LIST_PATTERN.is_match(body),
        }
    }

    pub fn find_attachments(self, body: &Bytes) -> Result<AttachmentList, ApiError> {
        find_attachments(body, self)
    }
}

fn find_attachments(body: &Bytes, syntax: AttachmentSyntax) -> Result<AttachmentList, ApiError> {
    let request = RawObject::parse_json(str::from_utf8(body).unwrap_or_default().trim_start_matches('\u{feff}'));
    let mut search = Search { body, attachments: Vec::new() };
    if let AttachmentSyntax::ImageLists = syntax {
        search.visit_image_list(&request, "", false);
    }
    for name in ["messages", "input"] {
        for (index, message) in request.list_elements(name) {
            let (message, path) = (RawObject::parse_json(message), format!("{name}[{index}]"));
            match (syntax, message.get_text("role").as_deref()) {
                (_, Some("assistant")) => {}
                (AttachmentSyntax::ImageLists, role) => {
                    search.visit_image_list(&message, &format!("{path}."), role == Some("tool"))
                }
                (AttachmentSyntax::Parts, Some(role)) => search.visit_parts(&message, &path, "content", role == "tool"),
                (AttachmentSyntax::Parts, None) => search.visit_parts(&message, &path, "output", true),
            }
        }
        if search.attachments.len() > MAX_ATTACHMENT_COUNT {
            let reason = format!(
                "expected at most {MAX_ATTACHMENT_COUNT} images and documents, got {}",
                search.attachments.len()
            );
            return Err(ApiError::from_parameter(name, reason));
        }
    }
    search.attachments.sort_by_key(|attachment| attachment.range.start);
    let user_id = RawObject::parse_json(request.get_json("metadata")).get_text("user_id");
    let labels = ["user", "safety_identifier", "cache_salt"].map(|name| request.get_text(name));
    Ok(AttachmentList { attachments: search.attachments, cache_labels: labels.into_iter().chain([user_id]).collect() })
}

struct Search<'a> {
    body: &'a Bytes,
    attachments: Vec<Attachment>,
}

impl Search<'_> {
    fn visit_parts(&mut self, parent: &RawObject, parent_path: &str, name: &str, is_in_result: bool) {
        for (index, json) in parent.list_elements(name) {
            let (part, path) = (RawObject::parse_json(json), format!("{parent_path}.{name}[{index}]"));
            let type_name = part.get_text("type").unwrap_or_default();
            if type_name == "tool_result" && !is_in_result {
                self.visit_parts(&part, &path, "content", true);
            }
            let mut contents = self.read_part(&part, &type_name);
            // A result can hold records that merely resemble parts.
            let has_file = matches!(
                contents[..],
                [Content::Image { file: Ok(_), .. } | Content::Document { file: Ok(_), .. } | Content::Text(_), ..]
            );
            if is_in_result && has_file {
                let has_header = !matches!(contents[0], Content::Image { .. });
                let fields = format_record_fields(&part, &type_name, has_header);
                contents.splice(..0, fields.map(|fields| Content::Text(fields.get().to_owned())));
            }
            let start = json.as_ptr().addr() - self.body.as_ptr().addr();
            let mut range = start..start + json.len();
            for content in contents.into_iter().filter(|_| has_file || !is_in_result) {
                let (path, type_name) = (path.clone(), type_name.clone());
                self.attachments.push(Attachment { range: range.clone(), path, type_name, is_in_result, content });
                range.start = range.end;
            }
        }
    }

    fn visit_image_list(&mut self, parent: &RawObject, path_prefix: &str, is_in_result: bool) {
        for (index, json) in parent.list_elements("images").filter(|(_, json)| json.starts_with('"')) {
            let source =
                RawObject(serde_json::from_str(json).into_iter().map(|data| ("data".to_owned(), data)).collect());
            let start = json.as_ptr().addr() - self.body.as_ptr().addr();
            let (range, path) = (start..start + json.len(), format!("{path_prefix}images[{index}]"));
            let content = self.read_image(&source, "image");
            self.attachments.push(Attachment { range, path, type_name: String::new(), is_in_result, content });
        }
    }

    fn read_part(&self, part: &RawObject, type_name: &str) -> Vec<Content> {
        if IMAGE_TYPES.contains(&type_name) {
            vec![self.read_image(part, type_name)]
        } else if DOCUMENT_TYPES.contains(&type_name) {
            self.read_document(part, type_name).unwrap_or_else(|reason| {
                vec![Content::Document {
                    file: Err(FileError::Refused(reason.into())),
                    header: String::new(),
                    claim: PdfClaim::None,
                }]
            })
        } else {
            Vec::new()
        }
    }

    fn read_image(&self, part: &RawObject, type_name: &str) -> Content {
        let source = select_source(part, type_name);
        let file = self.find_file(&source).map(|(file, _)| file).map_err(|reason| FileError::Refused(reason.into()));
        let oversize_mode = RawObject::parse_json(part.get_json("transformations")).get_text("oversized_image");
        Content::Image { file, is_low_detail: source.get_json("detail") == "\"low\"", oversize_mode }
    }

    fn read_document(&self, part: &RawObject, type_name: &str) -> Result<Vec<Content>, &'static str> {
        let mut source = select_source(part, type_name);
        if RawObject::parse_json(part.get_json("citations")).get_json("enabled") == "true" {
            return Err("citations are not supported");
        }
        let attributes = list_header_attributes(part, &source)
            .into_iter()
            .filter_map(|(name, value)| Some(format!(" {name}={}", serde_json::json!(value?))));
        let header = format!("<file{}>", String::from_iter(attributes));
        let source_type = source.get_text("type").unwrap_or_default();
        if !matches!(source_type.as_str(), "text" | "content") {
            // Elsewhere that field can hold plain text.
            source.0.retain(|name, _| name != "data" || source_type == "base64");
            return Ok(vec![match self.find_file(&source)? {
                (file, media_type) if media_type.starts_with("image") && !media_type.contains("svg") => {
                    Content::Image { file: Ok(file), is_low_detail: false, oversize_mode: None }
                }
                (file, media_type) => {
                    Content::Document { file: Ok(file), header, claim: find_pdf_claim(part, &source, &media_type) }
                }
            }]);
        }
        if let Some(text) = source.get_text("data").or(source.get_text("content")) {
            return Ok(vec![Content::Text(format_document(&header, &normalize_text(&text)))]);
        }
        let blocks = source.list_elements("content").map(|(_, json)| RawObject::parse_json(json)).map(|block| {
            block
                .get_text("text")
                .map(Content::Text)
                .or_else(|| block.0.get("source").map(|_| self.read_image(&block, "image")))
        });
        let blocks = blocks.collect::<Option<Vec<_>>>().filter(|blocks| !blocks.is_empty());
        let blocks = blocks.ok_or("expected a source with a string, or with text and image blocks")?;
        Ok([Content::Text(header)].into_iter().chain(blocks).chain([Content::Text(DOCUMENT_END.into())]).collect())
    }

    /// Also returns the media type of a data URL, in lowercase.
    fn find_file(&self, source: &RawObject) -> Result<(EncodedFile, String), &'static str> {
        const REFUSAL: &str =
            "expected base64 or a base64 data URL, because the node fetches no URL and stores no files";
        let read_string = |name| Some((name, source.get_json(name).strip_prefix('"')?.strip_suffix('"')?));
        let (name, text) = DATA_FIELDS.into_iter().find_map(read_string).ok_or(REFUSAL)?;
        let (header, data) =
            text.split_once(',').map_or((String::new(), text), |(header, data)| (header.to_lowercase(), data));
        let media_type = match header.trim().strip_prefix("data:").and_then(|header| header.strip_suffix("base64")) {
            None if name.ends_with("url") || !header.is_empty() => return Err(REFUSAL),
            media_type => media_type.unwrap_or_default(),
        };
        Ok((EncodedFile::new(self.body.slice_ref(data.as_bytes())), media_type.into()))
    }
}

/// `url_media_type` is that of the data URL in `source`.
fn find_pdf_claim(part: &RawObject, source: &RawObject, url_media_type: &str) -> PdfClaim {
    let [(_, name), _] = list_header_attributes(part, source);
    if name.is_some_and(|name| name.trim_end().to_lowercase().ends_with(".pdf")) {
        PdfClaim::FileName
    } else if source.get_text("media_type").as_deref().unwrap_or(url_media_type).contains("/pdf") {
        PdfClaim::MediaType
    } else {
        PdfClaim::None
    }
}

fn list_header_attributes(part: &RawObject, source: &RawObject) -> [(&'static str, Option<String>); 2] {
    [("name", source.get_text("filename").or(part.get_text("title"))), ("context", part.get_text("context"))]
}

/// The fields of a record, such as its name, that the model would lose with the replacement of its file. Those of its
/// source, and of the blocks in that source, keep their position.
fn format_record_fields(part: &RawObject, type_name: &str, has_header: bool) -> Option<Box<RawValue>> {
    let source = select_source(part, type_name);
    let header_texts = list_header_attributes(part, &source).map(|(_, text)| text.filter(|_| has_header));
    let is_text = has_header && matches!(source.get_text("type").as_deref(), Some("text" | "content"));
    let is_data = |name: &&str| {
        source.get_json(name).starts_with('"')
            && (*name != "data" || !has_header || is_text || source.get_json("type") == "\"base64\"")
    };
    let data_name = match is_text {
        true => ["data"].into_iter().find(is_data).or(Some("content")),
        false => DATA_FIELDS.into_iter().find(is_data),
    };
    let list_other_fields = |object: &RawObject, data_name: Option<&str>| {
        let is_other = |name: &str, json: &str| {
            let is_in_header = || HEADER_FIELDS.contains(&name) && header_texts.contains(&object.get_text(name));
            let is_copy = || json.starts_with("\"data:") || json.len() > MAX_LINK_BYTES && !json.contains(' ');
            (json != "null" && Some(name) != data_name && !PART_FIELDS.contains(&name))
                && !(json.starts_with('"') && is_in_header())
                && !(DATA_FIELDS.contains(&name) && json.starts_with('"') && is_copy())
        };
        let fields = object.0.iter().filter(|(name, value)| is_other(name, value.get()));
        BTreeMap::from_iter(fields.map(|(name, &value)| (name.clone(), value.to_owned())))
    };
    let format_fields = |fields: BTreeMap<_, _>| to_raw_value(&fields).ok().filter(|_| !fields.is_empty());
    let mut fields = list_other_fields(&source, data_name);
    if data_name == Some("content") {
        let blocks = source.list_elements("content").map(|(_, json)| RawObject::parse_json(json));
        let blocks = Vec::from_iter(blocks.map(|block| match block.get_text("text") {
            Some(_) => format_fields(list_other_fields(&block, Some("text"))),
            None => format_record_fields(&block, "image", false),
        }));
        let blocks = to_raw_value(&blocks).ok().filter(|_| blocks.iter().any(Option::is_some));
        fields.extend(blocks.map(|blocks| ("content".to_owned(), blocks)));
    }
    if let Some(source_name) = find_source_name(part, type_name) {
        let source_fields = std::mem::replace(&mut fields, list_other_fields(part, Some(source_name)));
        fields.extend(format_fields(source_fields).map(|json| (source_name.to_owned(), json)));
    }
    format_fields(fields)
}

/// The field of `part` that has its file as an object.
fn find_source_name<'a>(part: &RawObject, type_name: &'a str) -> Option<&'a str> {
    ["source", type_name].into_iter().find(|name| part.get_json(name).starts_with('{'))
}

/// The object that has the file of `part`.
fn select_source<'a>(part: &RawObject<'a>, type_name: &str) -> RawObject<'a> {
    let json = find_source_name(part, type_name).map(|name| part.get_json(name));
    json.map_or_else(|| RawObject(part.0.clone()), RawObject::parse_json)
}

pub(super) fn format_document(header: &str, text: &str) -> String {
    format!("{header}\n{}\n{DOCUMENT_END}", text.trim_end())
}
