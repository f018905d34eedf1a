//! The text of a document.

use crate::pdf::{extract_pdf_text, find_pdf_start};

/// The file's content decides its format.
pub fn extract_text(mut file: Vec<u8>, max_text_bytes: usize) -> Result<String, String> {
    let text = match find_pdf_start(&file) {
        Some(offset) => {
            file.drain(..offset);
            extract_pdf_text(file, max_text_bytes)?
        }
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

/// Removes a byte-order mark, and the carriage returns of line ends.
pub fn normalize_text(text: &str) -> String {
    text.trim_start_matches('\u{feff}').replace("\r\n", "\n")
}
