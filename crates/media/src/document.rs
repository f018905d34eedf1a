//! The text of a document.

use crate::pdf::{extract_pdf_text, find_pdf_start};

const HTML_PREFIXES: [&str; 4] = ["<!doctype html", "<html", "<head", "<body"];

/// The file's content decides its format. If `requires_pdf`, text is refused.
pub fn extract_text(mut file: Vec<u8>, max_text_bytes: usize, requires_pdf: bool) -> Result<String, String> {
    let text = match find_pdf_start(&file) {
        Some(offset) => {
            file.drain(..offset);
            extract_pdf_text(file, max_text_bytes)?
        }
        None if requires_pdf => return Err(describe_false_pdf(&file).unwrap_or("the file is not a PDF").into()),
        None => {
            let text = str::from_utf8(&file).ok().filter(|text| !text.contains('\0'));
            normalize_text(text.ok_or("the document is neither a PDF nor UTF-8 text")?)
        }
    };
    if text.len() > max_text_bytes {
        return Err(format!("the document has more than {max_text_bytes} bytes of text"));
    }
    Ok(text)
}

/// The reason for refusing `file` as a PDF, if it is what a failed download leaves.
pub fn describe_false_pdf(file: &[u8]) -> Option<&'static str> {
    let content = file.strip_prefix("\u{feff}".as_bytes()).unwrap_or(file).trim_ascii_start();
    let has_prefix =
        |prefix: &&str| content.get(..prefix.len()).is_some_and(|start| start.eq_ignore_ascii_case(prefix.as_bytes()));
    match content {
        [] => Some("the file is empty; download the PDF again"),
        _ => HTML_PREFIXES
            .iter()
            .any(has_prefix)
            .then_some("the file is a web page and not a PDF; download the PDF again"),
    }
}

/// Removes a byte-order mark, and the carriage returns of line ends.
pub fn normalize_text(text: &str) -> String {
    text.trim_start_matches('\u{feff}').replace("\r\n", "\n")
}
