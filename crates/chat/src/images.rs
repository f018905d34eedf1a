//! Images travel through the history inside the messages' texts, as an index between two marks. Only the template sees
//! content parts. The marks stay behind each image, and show which image a placeholder of the template stands for.

use super::ChatError;
use super::escape::IMAGE_MARK;
use serde_json::{Value, json};

#[derive(Clone, Debug)]
pub struct ImageTexts {
    /// Surrounds the index of an image in a message's content. No text of the request contains it.
    pub delimiter: String,
    /// What the template writes for an image.
    pub placeholder: &'static str,
    /// By index, the text that replaces the placeholder. Its control tokens are genuine.
    pub expansions: Vec<String>,
}

impl ImageTexts {
    /// `message` is escaped. The line feeds that have joined an image to the adjacent parts are removed.
    pub(crate) fn mark_images(&self, message: &mut Value) {
        let Some(Value::String(content)) = message.get_mut("content") else { return };
        let mut pieces = Vec::from_iter(content.split(&self.delimiter));
        for index in 1..pieces.len() {
            pieces[index - 1] = pieces[index - 1].strip_suffix('\n').unwrap_or(pieces[index - 1]);
            pieces[index] = pieces[index].strip_prefix('\n').unwrap_or(pieces[index]);
        }
        *content = pieces.join(&IMAGE_MARK.to_string());
    }

    /// Returns the indexes of the images in the rendered `text`, in order.
    pub(crate) fn expand_placeholders(&self, text: &mut String) -> Result<Vec<usize>, ChatError> {
        let (marked_text, mut indexes) = (std::mem::take(text), Vec::new());
        let mut pieces = marked_text.split(IMAGE_MARK);
        while let Some(piece) = pieces.next() {
            let Some(digits) = pieces.next() else {
                text.push_str(piece);
                break;
            };
            let index = digits.parse().ok().filter(|&index: &usize| index < self.expansions.len());
            let (index, (head, tail)) = (index.zip(piece.rsplit_once(self.placeholder)))
                .ok_or_else(|| ChatError::Template("it does not render an image in a message of this role".into()))?;
            text.extend([head, &self.expansions[index], tail]);
            indexes.push(index);
        }
        Ok(indexes)
    }
}

pub fn has_images(message: &Value) -> bool {
    message["content"].as_str().is_some_and(|content| content.contains(IMAGE_MARK))
}

/// `message` with the content parts of Transformers.
pub fn split_content(message: &Value) -> Value {
    let (mut result, Some(content)) = (message.clone(), message["content"].as_str()) else { return message.clone() };
    let mut pieces = content.split(IMAGE_MARK);
    let first_text = pieces.next().filter(|text| !text.is_empty() || content.is_empty());
    let mut parts = Vec::from_iter(first_text.map(|text| json!({"type": "text", "text": text})));
    while let Some((index, text)) = pieces.next().zip(pieces.next()) {
        parts.push(json!({"type": "image"}));
        parts.push(json!({"type": "text", "text": format!("{IMAGE_MARK}{index}{IMAGE_MARK}{text}")}));
    }
    result["content"] = parts.into();
    result
}
