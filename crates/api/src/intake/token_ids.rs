//! In OpenAI's protocol, the token ids of an embedding request are those of `cl100k_base`. LangChain sends them by default.

use crate::error::ApiError;
use axum::body::Bytes;
use serde::Deserialize;
use serde_json::{json, value::RawValue};

/// OpenAI allows 300,000 ids in 2,048 inputs.
pub const MAX_VALUE_COUNT: usize = 310_000;
const TEXTS: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/cl100k_texts"));
/// Where each token's text starts, and where the last one ends.
const OFFSETS: &[[u8; 4]] = include_bytes!(concat!(env!("OUT_DIR"), "/cl100k_offsets")).as_chunks().0;

#[derive(Deserialize)]
struct RequestBody<'a> {
    #[serde(borrow)]
    input: &'a RawValue,
}

/// Returns `body` with strings instead of the ids in its `input`, which would exceed the limit on JSON values.
pub fn decode_token_ids(body: &Bytes, max_text_bytes: usize) -> Result<Bytes, ApiError> {
    let json = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    let Ok(input) = serde_json::from_slice(json).map(|body: RequestBody| body.input.get()) else {
        return Ok(body.clone());
    };
    let id_lists =
        serde_json::from_str::<Vec<Vec<u32>>>(input).or_else(|_| serde_json::from_str(input).map(|ids| vec![ids]));
    let Ok(id_lists) = id_lists else { return Ok(body.clone()) };
    let byte_count: usize = id_lists.iter().flatten().filter_map(|&id| get_token_text(id)).map(<[u8]>::len).sum();
    if byte_count > max_text_bytes {
        let reason = format!("its text has {byte_count} bytes, and the limit is {max_text_bytes}");
        return Err(ApiError::from_parameter("input", reason));
    }
    let decode_input = |(index, ids): (usize, &Vec<u32>)| {
        let reason = "expected the token ids of a text in OpenAI's cl100k_base; send a string instead";
        decode_text(ids).ok_or_else(|| ApiError::from_parameter(&format!("input[{index}]"), reason))
    };
    let texts = id_lists.iter().enumerate().map(decode_input).collect::<Result<Vec<_>, _>>()?;
    let start = input.as_ptr().addr() - body.as_ptr().addr();
    Ok([&body[..start], json!(texts).to_string().as_bytes(), &body[start + input.len()..]].concat().into())
}

fn get_token_text(id: u32) -> Option<&'static [u8]> {
    let [start, end] = OFFSETS.get(id as usize..)?.first_chunk()?.map(|offset| u32::from_le_bytes(offset) as usize);
    Some(&TEXTS[start..end])
}

/// A client that splits a long text may cut a character at either end. The ids of BERT's own tokenizer fail, since its
/// separator is a stray continuation byte here.
fn decode_text(ids: &[u32]) -> Option<String> {
    let bytes = ids.iter().map(|&id| get_token_text(id)).collect::<Option<Vec<_>>>()?.concat();
    let bytes = &bytes[bytes.iter().take(3).take_while(|&&byte| byte & 0xc0 == 0x80).count()..];
    match str::from_utf8(bytes) {
        Err(error) if error.error_len().is_some() => None,
        _ => Some(String::from_utf8_lossy(bytes).into_owned()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ids_become_their_text() {
        for (input, expected) in [
            ("[15339, 1917]", Some(r#"["hello world"]"#)),
            ("[[15339], [], [1]]", Some(r#"["hello","","\""]"#)),
            // The last byte of a character, "hello", and the first byte of another.
            ("[101, 15339, 127]", Some("[\"hello\u{fffd}\"]")),
            (r#"["text"]"#, Some(r#"["text"]"#)),
            ("[101, 7592, 102]", None),
            ("[100256]", None),
            ("[15339, 15339, 15339, 15339, 15339]", None),
        ] {
            let build_body = |input| Bytes::from(format!(r#"{{"input": {input}, "user": "a"}}"#));
            assert_eq!(decode_token_ids(&build_body(input), 20).ok(), expected.map(build_body), "{input}");
        }
    }
}
